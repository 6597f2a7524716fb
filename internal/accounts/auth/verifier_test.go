package auth

import (
	"runtime"
	"testing"
)

// Bug N21.
func TestHashingGrowsWithTheCoresForRightPasswordsWithinItsMemory(t *testing.T) {
	for _, c := range []struct {
		cores      int
		memory     int64
		wrongOneIn int
		want       int
	}{
		{1, 0, 20, 1}, {2, argon2Memory, 20, 2}, {8, argon2Memory, 20, 8}, {32, argon2Memory, 20, 32},
		{8, 64 << 20, 20, 4}, {32, 64 << 20, 20, 16},
		{8, argon2Memory, 2, 4}, {32, argon2Memory, 1, 8},
	} {
		v, threads := verifierFor(c.cores), runtime.GOMAXPROCS(0)
		for range 200 {
			v.waiting = append(v.waiting, newHashing(c.memory, 0))
		}
		crowd := v.waiting
		v.startNext()
		for i, job := range crowd[:100] {
			job.right = i%c.wrongOneIn != 0
			v.end(job)
		}
		if running := 100 - len(v.waiting); running != c.want {
			t.Errorf("%+v: %d run at once", c, running)
		}
		if added := runtime.GOMAXPROCS(0) - threads; (added > 0) != (c.want > v.usual) {
			t.Errorf("%+v: %d threads were added", c, added)
		}
		for _, job := range crowd[100:] {
			v.end(job)
		}
		if left := runtime.GOMAXPROCS(0) - threads; left != 0 {
			t.Errorf("%+v: %d added threads are left", c, left)
		}
	}
}
