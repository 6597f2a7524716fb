package standin_test

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/ops/status"
)

func (s *story) alarmed() bool {
	side := func(i int) status.Side { return status.NewMonitor(s.Sides[i].Node, "").Side(false) }
	return strings.HasPrefix(status.Judge("", [2]status.Side{side(a), side(b)}).Headline(), "CRITICAL: acknowledged changes may be lost")
}

// dieBeforeAnswering has side a commit a delivery beside a lagging peer, and lose power while the answer waits for that peer.
func (s *story) dieBeforeAnswering() *vfs.MemFS {
	s.Wire.SetRoundTrip(600 * time.Millisecond) // a receipt takes so long, and a silent peer would not be waited for
	time.Sleep(rig.Bound)
	s.Wire.HoldUpAllButSignals(a, time.Minute)
	answered := make(chan error, 2)
	go func() { answered <- s.Send(a, users[0], "makes the peer late", 100) }()
	time.Sleep(4*wait + wait/5)
	go func() { answered <- s.Send(a, users[1], "unanswered", 100) }()
	time.Sleep(wait / 2)
	if len(answered) > 0 {
		s.T.Fatal("the delivery was answered")
	}
	s.Sides[a].Dead.Store(true)
	left := s.Image(a, 0) // first, as the link's end lets the answers go
	s.Wire.Cut()
	s.kill(a)
	s.Wire.HoldUpAllButSignals(a, 0)
	s.Wire.SetRoundTrip(0)
	s.Wire.Repair()
	return left
}

// Bug WS2.
func TestMailThatWasNeverAcknowledgedRaisesNoAlarm(t *testing.T) {
	for _, lost := range []string{"/data", "/data /state"} {
		t.Run(lost, func(t *testing.T) {
			tell(t, func(s *story) {
				s.Pair()
				s.deliverToAll(a, "first")
				s.rest()
				left := s.dieBeforeAnswering()
				for dir := range strings.FieldsSeq(lost) {
					s.Must(left.RemoveAll(dir))
				}
				s.Restart(a, left)
				if s.rest(); s.alarmed() {
					s.T.Error("status says that acknowledged changes may be lost")
				}
			}, control, byDefault, third)
		})
	}
}

// Bug WS2. The notice has come, but the answer is still waiting for the third machine.
func TestANoticeOfMailThatWasNeverLodgedRaisesNoAlarm(t *testing.T) {
	tell(t, func(s *story) {
		s.Pair()
		s.rest()
		s.Wire.HoldUpAllButSignals(a, time.Minute)
		s.thirds[0].hung.Store(true)
		go func() { _ = s.Send(a, users[0], "unanswered", 100) }()
		time.Sleep(wait)
		s.Wire.Cut()
		s.Sides[a].Dead.Store(true)
		s.thirds[0].hung.Store(false)
		next := s.destroy(a)
		s.Wire.HoldUpAllButSignals(a, 0)
		s.Wire.Repair()
		s.Restart(a, next)
		if s.rest(); s.alarmed() {
			s.T.Error("status says that acknowledged changes may be lost")
		}
	}, third, both)
}

// Bug WS1.
func TestTheSurvivorTellsOfMailThatALostMachineHadGivenNoticeOf(t *testing.T) {
	lag := func(s *story) {
		s.Wire.HoldUpAllButSignals(a, time.Minute)
		s.deliverToAll(a, "late")
	}
	for name, c := range map[string]struct {
		lost   bool // unless a third machine has it
		before func(s *story)
	}{
		"the peer lags": {true, lag},
		"the peer lags, and the third machine is away": {true, func(s *story) {
			for _, m := range s.thirds {
				m.away.Store(true)
			}
			lag(s)
		}},
		"a catch-up has begun": {true, func(s *story) {
			s.Part()
			s.deliverToAll(a, "late")
			s.Wire.SetRoundTrip(200 * time.Millisecond)
			s.Wire.Repair()
			s.Await("the link", func() bool { return s.Sides[b].Status().Linked })
		}},
		"the peer has just caught up": {false, func(s *story) {
			s.Wire.HoldUpAllButSignals(a, time.Second)
			s.deliverToAll(a, "late")
			s.Wire.HoldUpAllButSignals(a, 0)
			s.Settle()
		}},
		"a catch-up has just ended": {false, func(s *story) {
			s.Part()
			s.deliverToAll(a, "late")
			s.Rejoin()
			s.Settle()
		}},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s *story) {
				s.Pair()
				s.rest()
				c.before(s)
				want := c.lost && (s.machines == 0 || s.thirds[0].away.Load())
				s.Wire.Cut()
				s.kill(a)
				time.Sleep(time.Second)
				s.Restart(b, s.kill(b))
				for _, m := range s.thirds {
					m.away.Store(false)
				}
				s.Wire.HoldUpAllButSignals(a, 0)
				s.Wire.Repair()
				s.Restart(a, vfs.NewCrashableMem())
				s.rest()
				if lacks := len(s.mailOf(b).texts) < len(users); lacks != want {
					s.T.Fatalf("the pair lacks mail: %v", lacks)
				}
				if s.alarmed() != want {
					s.T.Fatalf("status says that acknowledged changes may be lost: %v", !want)
				}
				must.Get(s.Sides[b].Acknowledge(s.T.Context(), "", false))(s.T)
				if s.Restart(b, s.kill(b)); s.alarmed() {
					s.T.Error("it is still critical once it is acknowledged")
				}
			}, byDefault, both)
		})
	}
}

// Bug WS1.
func TestTheSurvivorsAlarmBeginsWithADeclarationAndEndsWhenTheMailTurnsUp(t *testing.T) {
	for _, back := range []string{"the machine, in time", "its disk, in the new machine"} {
		t.Run(back, func(t *testing.T) {
			tell(t, func(s *story) {
				s.Pair()
				s.Wire.HoldUpAllButSignals(a, time.Minute)
				s.deliverToAll(a, "late")
				s.Wire.Cut()
				lost := s.kill(a)
				s.Wire.HoldUpAllButSignals(a, 0)
				s.Wire.Repair()
				if s.declareGone(b); !s.Sides[b].LostDisk().Any() {
					s.T.Error("the declaration raises no alarm")
				}
				if back == "the machine, in time" {
					s.Restart(a, lost)
				} else {
					s.Restart(a, vfs.NewCrashableMem())
					s.rest()
					s.Restore(a, lost)
					s.Start(a)
				}
				if s.rest(); s.Sides[b].LostDisk().Any() || len(s.mailOf(b).texts) != len(users) {
					s.T.Errorf("side b has %s, and says %+v", s.mailOf(b).names(), s.Sides[b].LostDisk())
				}
			}, byDefault)
		})
	}
}
