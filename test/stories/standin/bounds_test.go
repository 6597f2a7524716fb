package standin_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/lab/rig"
)

// lodges fails the test if some work sends the stand-in more than so many bytes.
func (s *story) lodges(most int64, what string, work func()) {
	s.T.Helper()
	before := s.thirds[0].bytes.Load()
	work()
	if sent := s.thirds[0].bytes.Load() - before; sent > most {
		s.T.Errorf("%s lodged %d bytes, want up to %d", what, sent, most)
	}
}

func TestARestartInALongOutageGoesOnFromTheLastStream(t *testing.T) {
	tell(t, func(s *story) {
		s.alone()
		s.send("backlog", 40, 300_000, instant) // long enough to list the cursors
		for round := range 3 {
			s.lodges(20_000, "a restart", func() {
				s.Restart(a, s.kill(a))
				time.Sleep(10 * time.Second)
				s.Must(s.Send(a, users[round%2], fmt.Sprint("round ", round), 1000))
			})
		}
		s.replace()
	}, third)
}

func TestARestartLodgesWhatTheLastRunCouldNot(t *testing.T) {
	tell(t, func(s *story) {
		s.alone()
		s.thirds[0].away.Store(true)
		s.send("backlog", 4, 1000, instant)
		left := s.kill(a)
		s.thirds[0].away.Store(false)
		s.Restart(a, left)
		time.Sleep(10 * time.Second)
		s.replace()
	}, third)
}

func TestAHugeCopyLodgesEachBodyOnce(t *testing.T) {
	tell(t, func(s *story) {
		s.Pair()
		for i := range 10 {
			s.Must(s.Send(a, users[0], fmt.Sprint(i), 100_000))
		}
		s.Settle()
		s.Stop(b)
		const copies = 10 << 8
		s.lodges(1_100_000+400*copies, "a COPY", func() { s.Multiply(users[0], 8) })
		s.awaitWhole(a)
		s.replace()
		h := s.Sides[b].Open(users[0])
		defer h.Close()
		if status, err := h.Status(s.T.Context(), "Trash"); err != nil || status.Messages != copies {
			s.T.Errorf("of %d copies there are %+v, %v", copies, status, err)
		}
	}, third)
}

func TestARebuildLodgesNoOldBodies(t *testing.T) {
	tell(t, func(s *story) {
		s.Pair()
		s.send("old", 40, 100_000, wait)
		s.Settle()
		s.kill(b)
		s.Wire.Limit(200 << 10)
		s.lodges(200_000, "a rebuild", func() {
			s.Restart(b, vfs.NewCrashableMem())
			for i := range 10 {
				time.Sleep(time.Second)
				s.send(fmt.Sprint("new ", i), 2, 1000, rig.Bound)
			}
			s.Part()
			s.send("apart", 2, 1000, rig.Bound)
			s.RejoinAtFullSpeed()
			s.rest()
		})
		s.Converge()
	}, third)
}

func TestAFullFolderStopsNoMailAndEmptiesWhenThePeerIsBack(t *testing.T) {
	rig.Long(t)
	tell(t, func(s *story) {
		s.alone()
		s.send("backlog", 70, 1<<20, wait+instant)
		time.Sleep(15 * time.Second)
		if st := s.status(a); !st.Places[0].Full || st.OneDisk == 0 || st.Places[0].Bytes > budget {
			s.T.Errorf("side a has %+v", st)
		}
		s.boot(b)
		s.rest()
		if n := s.lodgedStreams(); n > 0 {
			s.T.Errorf("%d streams are left", n)
		}
		s.Stop(b)
		s.send("next outage", 2, 1<<20, instant)
		s.replace()
	}, byDefault)
}

func TestAnErasedAccountsStreamThatIsPutBackRevivesNothing(t *testing.T) {
	tell(t, func(s *story) {
		s.alone()
		s.send("erased", 4, 1000, instant)
		earlier := s.thirds[0].image()
		s.replace()
		for home, u := range users {
			s.Must(s.Sides[home].Install(s.T.Context(), u, rig.VacateAccount))
		}
		s.giveUp()
		s.Settle()
		s.thirds[0].boot(s.Rig, earlier)
		time.Sleep(time.Minute)
		s.rest()
		if names := s.mailOf(b).names(); names != "" || s.lodgedStreams() > 0 {
			s.T.Errorf("b has %s, and %d streams are left", names, s.lodgedStreams())
		}
	}, third)
}

func TestAPeerThatAlwaysLagsDoesNotFillTheStandIn(t *testing.T) {
	tell(t, func(s *story) {
		s.Pair()
		s.slowDisk(b, 400*time.Millisecond)
		stop := s.Every(100*time.Millisecond, func(i int, _ *sync.WaitGroup) { s.Must(s.Send(a, users[0], fmt.Sprint(i), 20_000)) })
		time.Sleep(time.Minute)
		used, _ := s.thirds[0].folder.Load().Usage()
		stop()
		if sent := s.thirds[0].bytes.Load(); sent < 2<<20 || used > sent/3 || s.status(a).OneDisk > 0 {
			s.T.Errorf("of %d bytes the stand-in still has %d; side a has %+v", sent, used, s.status(a))
		}
		s.Fault.Store(nil)
		s.Converge()
	}, third)
}

func TestAnErasureIsNotCompleteWhileAStandInHasOlderMail(t *testing.T) {
	tell(t, func(s *story) {
		s.alone()
		s.send("erased", 2, 1000, instant)
		s.thirds[0].away.Store(true)
		s.boot(b)
		s.Settle()
		if done, err := s.Sides[a].Scour(1); done || err == nil {
			s.T.Errorf("with the stand-in away it is done: %v, %v", done, err)
		}
		s.thirds[0].away.Store(false)
		if done, err := s.Sides[a].Scour(1); !done || s.lodgedStreams() > 0 { // its last part, in Pebble, finds no room on a disk in memory
			s.T.Errorf("it is done: %v, %v, with %d streams left", done, err, s.lodgedStreams())
		}
	}, third)
}
