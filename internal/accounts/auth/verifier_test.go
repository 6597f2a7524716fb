package auth

import "testing"

// Bug N21.
func TestHashingGrowsWithTheCoresForRightPasswordsWithinItsMemory(t *testing.T) {
	for _, c := range []struct {
		cores      int
		memory     int64
		wrongOneIn int
		want       int
	}{
		{1, 0, 20, 1}, {2, argon2Memory, 20, 1}, {8, argon2Memory, 20, 7}, {32, argon2Memory, 20, 28},
		{8, 64 << 20, 20, 4}, {32, 64 << 20, 20, 14},
		{8, argon2Memory, 2, 4}, {32, argon2Memory, 1, 8},
	} {
		v := verifierFor(c.cores)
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
	}
}
