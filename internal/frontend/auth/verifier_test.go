package auth

import (
	"testing"

	"twinbox.dev/twinbox/internal/lab/fakeclock"
)

// Bug N21.
func TestHashingGrowsWithTheCoresWithinItsMemory(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		for _, c := range []struct {
			cores  int
			memory int64
			want   int
		}{{1, 0, 1}, {2, argon2Memory, 1}, {8, argon2Memory, 7}, {32, argon2Memory, 28}, {8, 64 << 20, 4}, {32, 64 << 20, 14}} {
			v, running := verifierFor(c.cores), 0
			for v.begin(t.Context(), newHashing(max(c.memory, v.share), 0)) {
				running++
			}
			if running != c.want {
				t.Errorf("%+v: %d run at once", c, running)
			}
		}
	})
}
