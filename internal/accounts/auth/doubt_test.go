package auth

import (
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/fakeclock"
)

// Bug N3. Guesses fell due faster than they were hashed, so a login that came a little later was behind most of them.
func TestALoginBeyondDoubtWaitsForOneGuessAtMost(t *testing.T) {
	const hashTime = 80 * time.Millisecond
	for cores, longest := range map[int]time.Duration{2: hashTime, 4: 0} {
		fakeclock.Test(t, func(t *testing.T) {
			v := verifierFor(cores)
			hash := func(doubt int) (waited time.Duration) {
				job, began := newHashing(0, doubt), time.Now()
				defer v.end(job)
				v.begin(t.Context(), job)
				defer time.Sleep(hashTime)
				return time.Since(began)
			}
			hash(0)
			for doubt := range 100 {
				go hash(doubt)
			}
			for range 5 {
				time.Sleep(time.Second)
				if waited := hash(0); waited > longest {
					t.Errorf("on %d cores it waited %v", cores, waited)
				}
			}
			time.Sleep(time.Minute)
		})
	}
}
