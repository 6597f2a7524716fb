package standin_test

import (
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/node"
)

const roundTrip = 20 * time.Millisecond

// besideALatePeer returns how long a delivery takes. A heartbeat that was on its way counts towards the wait.
func (s *story) besideALatePeer(holdUp func(side int, while time.Duration)) time.Duration {
	s.Wire.SetRoundTrip(roundTrip)
	s.Pair()
	s.Must(s.Send(a, users[0], "in time", 10))
	time.Sleep(3 * time.Second)
	holdUp(b, time.Second)
	began := time.Now()
	s.Must(s.Send(a, users[0], "late", 10))
	defer s.Converge()
	return time.Since(began)
}

func TestOnlyAThirdMachineShortensTheWaitForThePeer(t *testing.T) {
	const short = roundTrip + 50*time.Millisecond
	for name, receipt := range map[string]time.Duration{"silent": 0, "slow": roundTrip} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s *story) {
				holdUp, least := s.Wire.HoldUp, wait
				if receipt > 0 {
					holdUp = func(side int, while time.Duration) {
						s.Wire.HoldUpAllButSignals(side, while)
						s.Wire.HoldUpAllButSignals(1-side, while) // or it would have the slip, and its receipt is a signal
					}
				}
				if s.machines > 0 {
					least = short
				}
				if took := s.besideALatePeer(holdUp); took < least-roundTrip || took > least+receipt+least/4 {
					s.T.Errorf("it took %v, where the wait is %v", took, least)
				}
			}, control, byDefault, third, both)
		})
	}
}

func TestAConfiguredWaitStandsBesideAThirdMachine(t *testing.T) {
	tell(t, func(s *story) {
		usual := s.Tweak
		s.Tweak = func(o *node.Options) {
			usual(o)
			o.Wait = wait
		}
		if took := s.besideALatePeer(s.Wire.HoldUp); took < wait-roundTrip {
			s.T.Errorf("it took %v", took)
		}
	}, third)
}
