package standin_test

import (
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/rig"
)

// Bug RS8. The drill's witness vouches for the drill's runs, and knows nothing of the real machine's.
func TestADrillsStreamIsDoubtfulThoughItsWitnessJoinsThePair(t *testing.T) {
	for _, c := range []struct {
		name                        string
		ranAlone, running, replaced bool
	}{
		{name: "a copy of a stopped server"},
		{name: "that had last run alone", ranAlone: true},
		{name: "a copy of a running server", running: true},
		{name: "reinstated after another machine", replaced: true},
	} {
		t.Run(c.name, func(t *testing.T) {
			tell(t, func(s *story) {
				s.Pair()
				s.deliverToAll(a, "one")
				s.Settle()
				if c.ranAlone {
					s.Part()
					s.boot(a)
					time.Sleep(rig.Bound)
				}
				if !c.running {
					s.Stop(a)
				}
				clone := s.Image(a, 100)
				if !c.running {
					s.Wire.Repair()
					s.boot(a)
				}
				s.AwaitLink()
				s.deliverToAll(a, "two")
				s.Settle()
				if c.replaced {
					other := s.destroy(a)
					s.Must(other.Remove("/state/witness"))
					s.Restart(a, other)
					s.AwaitLink()
					time.Sleep(time.Minute)
				}
				want := s.mailOf(b)
				s.Part()
				s.Restart(a, clone)
				time.Sleep(rig.Bound)
				s.expunge(a, users[0], "one")
				next := s.destroy(a)
				s.Wire.Repair()
				s.Restart(a, next)
				if c.replaced {
					time.Sleep(time.Minute)
					s.Must(s.Sides[a].Reinstate())
				}
				for _, when := range []string{"at first", "after b's restart"} {
					s.AwaitLink()
					time.Sleep(time.Minute)
					s.expect(b, want, when)
					if kept := s.status(b).Kept; len(kept) != 1 {
						s.T.Errorf("%s, b keeps %+v", when, kept)
					}
					s.boot(b)
				}
			}, byDefault)
		})
	}
}
