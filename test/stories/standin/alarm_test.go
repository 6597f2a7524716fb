package standin_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/node"
)

// Bug PC4.
func TestTheAlarmAboutALostDiskEndsThoughTheNewOneRestarts(t *testing.T) {
	for after := 100 * time.Millisecond; after < 5*time.Second; after *= 2 {
		t.Run(fmt.Sprint(after), func(t *testing.T) {
			tell(t, func(s *story) {
				s.alone()
				s.send("lodged", 4, 1000, instant)
				next := s.destroy(a)
				s.boot(b)
				s.Restart(a, next)
				s.AwaitLink()
				time.Sleep(after)
				s.Restart(a, s.kill(a))
				if s.rest(); s.Sides[a].LostDisk().Any() {
					s.T.Error("the alarm is still on")
				}
			}, byDefault)
		})
	}
}

// Bug TA1. The stand-in has yet to be swept or trimmed, but there is nothing that it could lack.
func TestTheAlarmEndsThoughTheDiskIsLostAtItsFirstAnswerAlone(t *testing.T) {
	tell(t, func(s *story) {
		s.Pair()
		s.Stop(b)
		s.thirds[0].delay.Store(int64(10 * time.Millisecond))
		s.slowDisk(a, 10*time.Millisecond)
		var mta sync.WaitGroup
		mta.Go(func() {
			time.Sleep(5 * time.Millisecond)
			_ = s.Send(a, users[1], "behind it", 1000) // the first sweep waits for this
		})
		s.send("lodged", 1, 1000, rig.Bound)
		if st := s.status(a); st.OneDisk > 0 {
			s.T.Fatalf("side a has %+v", st)
		}
		next := s.kill(a)
		mta.Wait()
		s.Must(next.RemoveAll("/data"))
		s.boot(b)
		s.Restart(a, next)
		s.rest()
		if s.Converge(); s.Sides[a].LostDisk().Any() {
			s.T.Error("the alarm is still on")
		}
	}, third)
}

func TestTheAlarmStaysIfAnEarlierRunsAnswerWasNeverLodged(t *testing.T) {
	tell(t, func(s *story) {
		s.alone()
		s.thirds[0].away.Store(true)
		s.Must(s.Send(a, users[0], "on one disk", 1000))
		left := s.kill(a)
		s.thirds[0].away.Store(false)
		s.Restart(a, left)
		s.slowDisk(a, 10*time.Millisecond)
		s.Must(s.Send(a, users[1], "lodged", 1000))
		next := s.kill(a)
		s.Must(next.RemoveAll("/data"))
		s.boot(b)
		s.Restart(a, next)
		if s.rest(); len(s.mailOf(b).texts) < 2 && !s.Sides[a].LostDisk().Any() {
			s.T.Error("the mail is gone, and so is the alarm")
		}
	}, third)
}

// The limit: an answer waits for a stand-in only for peer.wait. The peer then reads a stream, but that has only a part of the body.
func TestTheAlarmStaysIfASlowStandInHadOnlyBegunAMessage(t *testing.T) {
	tell(t, func(s *story) {
		s.alone()
		s.send("lodged", 1, 1000, instant)
		s.Inject(func(_ int, op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && strings.Contains(op.Path, ".stand-in") {
				time.Sleep(wait * 3 / 4)
			}
			return nil
		})
		s.send("large", 1, 2_900_000, wait+instant)
		next := s.destroy(a)
		s.Fault.Store(nil)
		s.boot(b)
		s.Restart(a, next)
		s.rest()
		if got := s.mailOf(b); len(got.texts) != 1 || !s.Sides[a].LostDisk().Any() {
			s.T.Errorf("b has %s, and a says %+v", got.names(), s.Sides[a].LostDisk())
		}
	}, byDefault)
}

// Bug HL5. Nothing is written to the last stand-in, so no other warning names it.
func TestARestartDoesNotHideThatTheLastStandInIsUnread(t *testing.T) {
	tell(t, func(s *story) {
		s.alone()
		s.send("lodged", 4, 1000, instant)
		want, next := s.mailOf(a), s.destroy(a)
		s.thirds[0].away.Store(true)
		usual := s.Tweak
		s.Tweak = func(o *node.Options) {
			usual(o)
			o.StandIns.Last, o.StandIns.Machines = o.StandIns.Machines[0], o.StandIns.Machines[1:]
		}
		s.boot(b)
		s.Restart(a, next)
		s.AwaitLink()
		s.Settle()
		s.Restart(b, s.kill(b))
		s.AwaitLink()
		s.Settle()
		time.Sleep(rig.Bound)
		if st := s.status(b); len(st.Unheard) != 1 {
			s.T.Errorf("b has %q, and says %+v", s.mailOf(b).names(), st)
		}
		s.thirds[0].away.Store(false)
		s.rest()
		s.expect(b, want, "once it is back")
		s.thirds[0].away.Store(true)
		s.Restart(a, s.kill(a))
		s.AwaitLink()
		time.Sleep(rig.Bound)
		if st := s.status(b); len(st.Unheard) > 0 {
			s.T.Errorf("b has read it, and says %+v", st)
		}
	}, setup{machines: 2})
}
