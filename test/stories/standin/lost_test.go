package standin_test

import (
	"fmt"
	"maps"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/lab/rig"
)

// work does some of everything that a user can.
func (s *story) work(side int) {
	s.deliverToAll(side, "new0", "new1", "new2", "new3")
	s.Must(s.Send(side, users[0], "large", 5<<20))
	for _, u := range users {
		s.run(side, u, "CREATE Work", "CREATE Tmp", "APPEND Work (\\Draft) {8+}\r\nappended", "NOOP",
			`UID STORE <old0> +FLAGS (\Seen $Todo)`, "UID MOVE <old1>,<new0> Work", "UID COPY <new1>,<old3> Tmp",
			`UID STORE <old2>,<new1>,<new2> +FLAGS (\Deleted)`, "EXPUNGE", "RENAME Tmp Kept")
	}
}

// outage has a work while b is down.
func (s *story) outage() mail {
	s.Pair()
	s.deliverToAll(a, "old0", "old1", "old2", "old3")
	s.Settle()
	s.Stop(b)
	s.work(a)
	return s.mailOf(a)
}

func (s *story) expectOnBoth(want mail, when string) {
	s.T.Helper()
	s.rest()
	s.expect(a, want, when)
	s.expect(b, want, when)
	if onA, onB := s.mailOf(a), s.mailOf(b); !maps.Equal(onA.numbers, onB.numbers) || onA.reuses(want) {
		s.T.Errorf("%s, the sides' UIDs differ, or one is used again: %v, %v; they were %v", when, onA.numbers, onB.numbers, want.numbers)
	}
	if n := s.lodgedStreams(); n > 0 {
		s.T.Errorf("%s, %d streams are left", when, n)
	}
}

func TestWhatALostDiskHadAnsweredAloneComesBack(t *testing.T) {
	tell(t, func(s *story) {
		want := s.outage()
		next := s.destroy(a)
		s.boot(b)
		s.Restart(a, next)
		if s.Settle(); s.setup != control {
			s.expect(b, want, "as soon as status says that the sides have caught up")
		}
		s.expectOnBoth(want, "after the rebuild")
		s.boot(b)
		s.expectOnBoth(want, "after a restart")
	}, control, byDefault, third, both)
}

func TestAMachineThatIsDeclaredGoneLeavesItsMail(t *testing.T) {
	tell(t, func(s *story) {
		want := s.outage()
		next := s.destroy(a)
		s.boot(b)
		s.declareGone(b)
		s.expect(b, want, "after declare-gone")
		declared := s.mailOf(b)
		if declared.reuses(want) {
			s.T.Error("a UID was used again")
		}
		s.boot(b) // it reads the stream again
		time.Sleep(rig.Bound)
		s.awaitRead(b)
		s.Restart(a, next)
		s.expectOnBoth(want, "after the rebuild")
		if now := s.mailOf(b); s.setup != control && !maps.Equal(now.numbers, declared.numbers) {
			s.T.Errorf("the rebuild has renumbered %v to %v", declared.numbers, now.numbers)
		}
	}, control, third, both)
}

func TestNothingIsReadWhileItsDiskMayComeBack(t *testing.T) {
	tell(t, func(s *story) {
		want := s.outage()
		left := s.kill(a)
		s.boot(b)
		time.Sleep(time.Minute)
		if names := s.mailOf(b).names(); strings.Contains(names, "new") {
			s.T.Errorf("b shows %s", names)
		}
		s.Restart(a, left)
		s.expectOnBoth(want, "after a's return")
	}, both)
}

func TestAMachineThatIsDeclaredGoneByMistakeConverges(t *testing.T) {
	tell(t, func(s *story) {
		want := s.outage()
		left := s.kill(a)
		s.boot(b)
		s.declareGone(b)
		if s.expect(b, want, "after declare-gone"); s.setup == control {
			return
		}
		for _, u := range users {
			s.expunge(b, u, "new3")
		}
		want = s.mailOf(b)
		s.Restart(a, left)
		s.expectOnBoth(want, "after a's return")
	}, control, third, both)
}

func TestALostDisksMoveKeepsWhatThePeerHasDeleted(t *testing.T) {
	tell(t, func(s *story) {
		s.Pair()
		s.deliverToAll(a, "one")
		s.Settle()
		s.Part()
		for _, u := range users {
			s.run(a, u, "CREATE Work", "UID MOVE <one> Work")
			s.expunge(b, u, "one")
		}
		want := s.mailOf(a)
		next := s.destroy(a)
		s.declareGone(b)
		s.Wire.Repair()
		s.Restart(a, next)
		s.expectOnBoth(want, "after the rebuild")
	}, control, byDefault, third)
}

// Under load, with the peer in each of the states in which an answer does without it.
func TestNoAnswerIsLostWithItsDisk(t *testing.T) {
	for name, trouble := range map[string]func(s *story){
		"stopped":            func(s *story) { s.Stop(b) },
		"cut off":            func(s *story) { s.Part() },
		"with a slow disk":   func(s *story) { s.slowDisk(b, 700*time.Millisecond) },
		"behind a thin line": func(s *story) { s.Wire.Limit(100 << 10) },
		"in a long catch-up": func(s *story) {
			s.Part()
			for i := range 60 {
				s.Must(s.Send(a, users[i%2], fmt.Sprint("backlog ", i), 50_000))
			}
			s.Wire.Limit(100 << 10)
			s.Rejoin()
		},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s *story) {
				s.Pair()
				trouble(s)
				stop := s.Every(50*time.Millisecond, func(i int, clients *sync.WaitGroup) {
					clients.Go(func() { _ = s.Send(a, users[i%2], fmt.Sprint("load ", i), 30_000) }) // the record has those that were answered
				})
				time.Sleep(4 * time.Second)
				if st := s.status(a); s.setup != control && (st.Lodged == 0 || st.OneDisk > 0) {
					s.T.Errorf("side a has %+v", st)
				}
				next := s.destroy(a)
				stop()
				s.Fault.Store(nil)
				s.Wire.Limit(0)
				s.Wire.Repair()
				s.Restart(b, s.kill(b)) // it loses what it had in memory
				s.Restart(a, next)
				if s.setup != control {
					s.rest()
					s.Converge()
				} else if s.AwaitLink(); len(s.checkSoon()) == 0 {
					s.T.Error("nothing was lost without a stand-in, so the story proves nothing")
				}
			}, control, byDefault, third)
		})
	}
}

func (s *story) checkSoon() []string {
	time.Sleep(30 * time.Second)
	return s.Check()
}

func TestAPeerThatKeepsUpCostsNothing(t *testing.T) {
	tell(t, func(s *story) {
		s.Pair()
		time.Sleep(rig.Bound)
		s.deliverToAll(a, "old0", "old1", "old2", "old3")
		s.work(a)
		if st := s.status(a); st.Lodged+st.OneDisk > 0 || s.lodgedStreams() > 0 {
			s.T.Errorf("side a has %+v", st)
		}
	}, byDefault, both)
}

func TestALegalHoldThatWasSetAloneOutlastsTheDisk(t *testing.T) {
	tell(t, func(s *story) {
		s.KeepDeleted = time.Minute
		s.Pair()
		s.Stop(b)
		s.SetHold(users[0], true)
		s.SendAndDelete(a, users[0], "evidence", 2, 1000)
		next := s.destroy(a)
		s.boot(b)
		s.Restart(a, next)
		s.rest()
		time.Sleep(20 * time.Minute)
		s.WantBinned("long after deleted mail is kept", users[0], 2, 2)
		s.WantBinsReadable(users[0])
	}, byDefault)
}

func TestTheAlarmAboutALostDiskEndsOnlyIfAllWasLodged(t *testing.T) {
	for name, missed := range map[string]bool{"all lodged": false, "the last answer not": true} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s *story) {
				s.alone()
				s.send("lodged", 4, 1000, instant)
				if missed {
					s.Inject(func(_ int, op errorfs.Op) error {
						if strings.Contains(op.Path, ".stand-in") {
							return errorfs.ErrInjected
						}
						return nil
					})
					for _, m := range s.thirds {
						m.away.Store(true)
					}
					s.send("on one disk", 1, 1000, instant)
				}
				next := s.kill(a)
				s.Must(next.RemoveAll("/data"))
				s.Fault.Store(nil)
				for _, m := range s.thirds {
					m.away.Store(false)
				}
				s.Restart(a, next)
				if time.Sleep(time.Minute); !s.Sides[a].LostDisk().Any() {
					s.T.Error("there is no alarm while the peer is away")
				}
				s.boot(b)
				s.rest()
				if alarm := s.Sides[a].LostDisk().Any(); alarm != (missed || s.setup == control) {
					s.T.Errorf("the alarm is on: %v", alarm)
				}
			}, control, byDefault, third, both)
		})
	}
}

func TestANewDiskShowsNothingFromBeforeWhatItsPredecessorHadLodged(t *testing.T) {
	tell(t, func(s *story) {
		want := s.outage()
		next := s.destroy(a)
		s.boot(b)
		time.Sleep(rig.Bound)
		s.thirds[0].readDelay.Store(int64(12 * time.Second))
		s.Restart(a, next)
		s.AwaitLink()
		s.KeepsTheLink(func() {
			stop := s.Every(time.Second, func(i int, _ *sync.WaitGroup) {
				s.Promptly("a delivery", func() error { return rig.Deliver(s.T.Context(), s.Sides[i%2].Node, "other", fmt.Sprint(i)) })
				s.Promptly("a look at the sound side", func() error {
					_, _, err := rig.Inbox(s.T.Context(), s.Sides[b].Node, users[i%2])
					return err
				})
			})
			defer stop()
			s.expect(a, want, "at its first answer")
		})
		s.expectOnBoth(want, "after the rebuild")
	}, third)
}
