package standin_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/replication/lodging"
	"twinbox.dev/twinbox/internal/storage/body/bodytest"
)

func TestAThirdMachineGivesAwayARollbackInAnOutage(t *testing.T) {
	for _, awayAtStart := range []bool{false, true} {
		t.Run(fmt.Sprint("away at the start ", awayAtStart), func(t *testing.T) {
			tell(t, func(s *story) {
				s.Pair()
				s.deliverToAll(a, "first")
				s.Settle()
				s.Stop(b)
				snapshot := s.Image(a, 100)
				s.deliverToAll(a, "second")
				before := s.mailOf(a)
				s.Stop(a)
				for _, m := range s.thirds {
					m.hung.Store(awayAtStart)
				}
				s.InTime(time.Second+instant, "the start", func() error { s.Restart(a, snapshot); return nil })
				for _, m := range s.thirds {
					m.hung.Store(false)
				}
				time.Sleep(rig.Bound)
				if ready := s.Sides[a].Status().Ready; ready != (s.machines == 0) {
					s.T.Errorf("a serves IMAP: %v", ready)
				}
				s.boot(b)
				s.rest()
				s.deliverToAll(b, "third")
				after := s.mailOf(b)
				if covered := s.machines > 0; after.reuses(before) == covered || strings.Contains(after.names(), "second") != covered {
					s.T.Errorf("the pair had %v, and has %v", before.numbers, after.numbers)
				}
				if s.machines == 0 { // the control: nothing is left that knows of that mail
					s.giveUp()
				}
			}, control, byDefault, third, both)
		})
	}
}

func TestARollbackOverAMereLookIsFoundToo(t *testing.T) {
	tell(t, func(s *story) {
		s.Pair()
		s.deliverToAll(a, "first")
		s.Settle()
		s.Part()
		s.deliverToAll(b, "on b")
		s.Stop(b)
		time.Sleep(time.Second)
		s.deliverToAll(a, "on a")
		snapshot := s.Image(a, 100)
		before := s.mailOf(a)
		s.Restart(a, snapshot)
		s.Wire.Repair()
		time.Sleep(rig.Bound)
		s.boot(b)
		s.rest()
		if after := s.mailOf(b); after.reuses(before) != (s.setup == control) {
			s.T.Errorf("the pair had %v, and has %v", before.numbers, after.numbers)
		}
	}, control, third)
}

// drill has a clone of a delete mail and take some, out of b's reach. Then the real a is lost.
func (s *story) drill() (machine string) {
	s.Pair()
	s.deliverToAll(a, "one")
	s.Settle()
	clone := s.Image(a, 100)
	s.deliverToAll(a, "two")
	s.Settle()
	s.Part()
	s.Stop(a)
	s.thirds[0].away.Store(true) // or it would know that it is a clone
	s.Restart(a, clone)
	time.Sleep(rig.Bound)
	s.expunge(a, users[0], "one")
	s.thirds[0].away.Store(false)
	s.Must(rig.Deliver(s.T.Context(), s.Sides[a].Node, users[0], "drill"))
	time.Sleep(rig.Bound)
	s.Wire.Repair()
	s.Restart(a, s.destroy(a))
	s.Converge()
	time.Sleep(time.Minute)
	kept := s.status(b).Kept
	if len(kept) == 0 || kept[len(kept)-1].Messages != 1 || strings.Contains(s.mailOf(b).names(), "drill") {
		s.T.Fatalf("b keeps %+v, and shows %s", kept, s.mailOf(b).names())
	}
	return kept[0].Machine
}

func TestADrillsStreamWaitsForTheOperatorWhoGetsOnlyItsMail(t *testing.T) {
	tell(t, func(s *story) {
		machine := s.drill()
		s.boot(b)
		s.Await("b to find it again", func() bool { return len(s.status(b).Kept) > 0 })
		s.Must(s.Sides[b].AdmitMachine(machine))
		s.rest()
		s.Note(users[0], "drill", func(f *rig.Fate) { f.Text, s.Texts[bodytest.ID([]byte("drill"))] = "drill", "drill" })
		s.Converge()
		if names := s.mailOf(a).names(); !strings.Contains(names, "drill") || s.lodgedStreams() > 0 {
			s.T.Errorf("a shows %s, and %d streams are left", names, s.lodgedStreams())
		}
	}, third)
}

func TestADrillsStreamCanBeDiscarded(t *testing.T) {
	tell(t, func(s *story) {
		if machine := s.drill(); !s.Sides[b].StandIn().GiveUp(machine) {
			s.T.Fatal("b knows no such machine")
		}
		s.rest()
		if names := s.mailOf(a).names(); strings.Contains(names, "drill") || s.lodgedStreams() > 0 {
			s.T.Errorf("a shows %s, and %d streams are left", names, s.lodgedStreams())
		}
	}, third)
}

func TestADrillThatOnlyDeletesIsKeptToo(t *testing.T) {
	tell(t, func(s *story) {
		s.Pair()
		s.deliverToAll(a, "one")
		s.Settle()
		clone := s.Image(a, 100)
		s.deliverToAll(a, "two")
		s.Settle()
		want := s.mailOf(b)
		s.Part()
		s.Stop(a)
		s.thirds[0].away.Store(true)
		s.Restart(a, clone)
		time.Sleep(rig.Bound)
		s.expunge(a, users[0], "one")
		s.thirds[0].away.Store(false)
		time.Sleep(rig.Bound)
		s.kill(a)
		s.declareGone(b)
		s.expect(b, want, "after declare-gone")
		if kept := s.status(b).Kept; len(kept) != 1 || kept[0].Changes == 0 {
			s.T.Errorf("b keeps %+v", kept)
		}
	}, third)
}

func TestAClonesDeliveryDoesNotStopTheRealSide(t *testing.T) {
	tell(t, func(s *story) {
		s.Pair()
		s.deliverToAll(a, "one")
		s.Settle()
		clone := s.Image(a, 100)
		s.deliverToAll(a, "two")
		s.Settle()
		s.Stop(b)
		want := s.mailOf(a)
		s.Stop(a)
		real := s.Sides[a].FS
		s.Restart(a, clone)
		s.Must(rig.Deliver(s.T.Context(), s.Sides[a].Node, users[0], "drill"))
		s.Restart(a, real)
		time.Sleep(rig.Bound)
		s.expect(a, want, "after the drill")
	}, third, both)
}

func TestARestoredBackupThatTookMailRaisesNoAlarm(t *testing.T) {
	tell(t, func(s *story) {
		s.Pair()
		s.deliverToAll(a, "first")
		s.Settle()
		backup := s.Image(a, 100)
		s.deliverToAll(a, "second")
		s.Settle()
		s.Stop(b)
		s.deliverToAll(a, "alone")
		s.Restore(a, backup)
		s.Start(a)
		s.deliverToAll(a, "on the backup")
		s.boot(b)
		s.rest()
		s.Converge()
		if n := s.lodgedStreams(); n > 0 {
			s.T.Errorf("%d streams are left", n)
		}
	}, byDefault, third)
}

func TestAPowerCutAtAnySyncNeverMakesADiskOld(t *testing.T) {
	for cut := range int64(24) {
		t.Run(fmt.Sprint("sync ", cut), func(t *testing.T) {
			tell(t, func(s *story) {
				s.alone()
				var syncs atomic.Int64
				var left atomic.Pointer[vfs.MemFS]
				s.Inject(func(side int, op errorfs.Op) error {
					if side == a && rig.IsSync(op) {
						time.Sleep(time.Millisecond) // the stand-in would get ahead now, if it could
						if syncs.Add(1) == cut+1 {
							s.Sides[a].Dead.Store(true)
							left.Store(s.Image(a, 0))
						}
					}
					return nil
				})
				for i := 0; left.Load() == nil; i++ {
					rig.Together(func(u string) {
						if s.Send(a, u, fmt.Sprint(i), 1000) == nil {
							_ = s.Read(a, u) // it may be the one that loses power
						}
					})
				}
				s.Fault.Store(nil)
				s.Restart(a, left.Load())
				if time.Sleep(rig.Bound); !s.Sides[a].Status().Ready {
					s.T.Error("a takes itself for old")
				}
				s.send("after", 2, 1000, instant)
				s.replace()
			}, third)
		})
	}
}

// roster stands in for a lone pair's account commands.
type roster struct {
	mu             sync.Mutex
	unshared, have []string
}

func (r *roster) Unshared() (all [][]byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, command := range r.unshared {
		all = append(all, []byte(command))
	}
	return all
}

func (r *roster) Take(_ context.Context, memos [][]byte, trust lodging.Trust) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, memo := range memos {
		if trust == lodging.TrustAll {
			r.have = append(r.have, string(memo))
		}
	}
	return nil
}

func TestAnAccountCommandOutlastsItsDisk(t *testing.T) {
	tell(t, func(s *story) {
		onA, onB := &roster{}, &roster{}
		s.memos[a], s.memos[b] = onA, onB
		s.alone()
		onA.mu.Lock()
		onA.unshared = []string{"add newbie"}
		onA.mu.Unlock()
		s.Sides[a].StandIn().LodgeMemos()
		s.memos[a] = &roster{}
		s.replace()
		onB.mu.Lock()
		defer onB.mu.Unlock()
		if slices.Contains(onB.have, "add newbie") == (s.setup == control) {
			s.T.Errorf("b has %q", onB.have)
		}
	}, control, byDefault, third)
}
