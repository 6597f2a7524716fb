package standin_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/replication/lodging"
)

func (s *story) slowDisk(slow int, sync time.Duration) {
	s.Inject(func(side int, op errorfs.Op) error {
		if side == slow && op.Kind == errorfs.OpFileWriteAt && rig.Touches(op, "witness") { // Each sync ends with that. Pebble holds a mutex over some of the others, which would stop the fake clock
			time.Sleep(sync)
		}
		return nil
	})
}

// alone starts a pair, and stops b.
func (s *story) alone() {
	s.Pair()
	s.Stop(b)
	time.Sleep(rig.Bound)
}

// send delivers n messages in turn, of which none may take longer than limit. It returns how long they took in all.
func (s *story) send(name string, n, size int, limit time.Duration) time.Duration {
	s.T.Helper()
	began := time.Now()
	for i := range n {
		s.InTime(limit, name, func() error { return s.Send(a, users[i%2], fmt.Sprint(name, " ", i), size) })
	}
	return time.Since(began)
}

// replace destroys a, and holds the pair to all that clients were told.
func (s *story) replace() {
	s.T.Helper()
	next := s.destroy(a)
	s.boot(b)
	s.Restart(a, next)
	s.rest()
	s.Converge()
}

const instant = 20 * time.Millisecond // on disks that take no time

func TestAStandInInTroubleCostsOneWaitAndIsCaughtUp(t *testing.T) {
	for name, trouble := range map[string]func(m *machine, on bool){
		"hung": func(m *machine, on bool) { m.hung.Store(on) },
		"away": func(m *machine, on bool) { m.away.Store(on) },
		"slow": func(m *machine, on bool) {
			if m.delay.Store(0); on {
				m.delay.Store(int64(2 * wait))
			}
		},
		"full": func(m *machine, on bool) {
			if m.folder.Load().SetBudget(budget); on {
				m.folder.Load().SetBudget(1)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s *story) {
				s.alone()
				s.send("before", 4, 1000, instant)
				trouble(s.thirds[0], true)
				if took := s.send("during", 20, 100_000, wait+instant); took > wait+20*instant {
					s.T.Errorf("twenty answers took %v", took)
				}
				time.Sleep(time.Second)
				st, where, oneDisk := s.status(a), lodging.Nowhere, int64(20)
				if s.folder {
					where, oneDisk = lodging.InFolder, 0
				}
				if name != "slow" && (st.SecondCopy != where || st.Exposed == s.folder || st.Places[0].Full != (name == "full")) || st.OneDisk != oneDisk {
					s.T.Errorf("side a has %+v", st)
				}
				trouble(s.thirds[0], false)
				s.awaitWhole(a)
				s.send("after", 4, 1000, instant)
				if st := s.status(a); st.SecondCopy != lodging.OnMachine || st.OneDisk != oneDisk {
					s.T.Errorf("side a has %+v", st)
				}
				s.replace()
			}, third, both)
		})
	}
}

func TestAFolderThatHangsOrFailsStopsNoMail(t *testing.T) {
	for name, fault := range map[string]func() error{
		"hangs": func() error { time.Sleep(20 * time.Second); return nil },
		"fails": func() error { return errorfs.ErrInjected },
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s *story) {
				s.alone()
				s.send("before", 4, 1000, instant)
				s.Inject(func(_ int, op errorfs.Op) error {
					if rig.IsSync(op) && strings.Contains(op.Path, ".stand-in") {
						return fault()
					}
					return nil
				})
				s.send("during", 10, 1000, wait+instant)
				if st := s.status(a); st.OneDisk != 10 || !st.Exposed {
					s.T.Errorf("side a has %+v", st)
				}
				s.Fault.Store(nil)
				s.awaitWhole(a)
				s.replace()
			}, byDefault)
		})
	}
}

func TestTheFolderHasWhatAThirdMachineHasMissed(t *testing.T) {
	tell(t, func(s *story) {
		s.alone()
		s.send("before", 4, 1000, instant)
		s.thirds[0].hung.Store(true)
		s.send("during", 4, 1000, wait+instant)
		next := s.kill(a)
		s.Must(next.RemoveAll("/data"))
		s.boot(b)
		s.Restart(a, next)
		s.AwaitLink()
		s.Converge()
		if unheard := s.status(b).Unheard; len(unheard) != 1 {
			s.T.Errorf("b has yet to hear from %v", unheard)
		}
		s.thirds[0].hung.Store(false)
		s.rest()
		s.Converge()
	}, both)
}

func TestASwitchBetweenTwoStandInsLosesNothing(t *testing.T) {
	tell(t, func(s *story) {
		s.alone()
		for round := range 4 {
			s.send(fmt.Sprint("before ", round), 3, 1000, instant)
			s.thirds[round%2].hung.Store(true)
			s.send(fmt.Sprint("during ", round), 3, 1000, wait+instant)
			if round < 3 {
				s.thirds[round%2].hung.Store(false)
				s.awaitWhole(a)
			}
		}
		if st := s.status(a); st.OneDisk > 0 {
			s.T.Errorf("side a has %+v", st)
		}
		s.Sides[a].Dead.Store(true)
		s.thirds[1].hung.Store(false)
		s.replace()
	}, setup{machines: 2})
}

func TestAStandInThatHasGoneBackGetsItAllAgain(t *testing.T) {
	for name, meanwhile := range map[string]func(s *story){
		"at the next answer": func(s *story) { s.send("after", 1, 1000, instant) },
		"with no answer":     func(*story) { time.Sleep(15 * time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s *story) {
				s.alone()
				s.send("early", 4, 1000, instant)
				earlier := s.thirds[0].image()
				s.send("late", 4, 1000, instant)
				s.thirds[0].boot(s.Rig, earlier)
				meanwhile(s)
				s.awaitWhole(a)
				s.replace()
			}, third)
		})
	}
}

func TestAnAppendWhoseAnswerIsLostIsNotSentAgain(t *testing.T) {
	tell(t, func(s *story) {
		s.alone()
		s.send("before", 10, 100_000, instant)
		s.thirds[0].forgets.Store(1)
		s.send("during", 1, 1000, instant)
		s.awaitWhole(a)
		if sent := s.thirds[0].bytes.Load(); sent > 1_200_000 {
			s.T.Errorf("%d bytes were sent for a megabyte of mail", sent)
		}
		s.replace()
	}, third)
}

func TestAnswersShareAppendsAndWaitOneRoundTrip(t *testing.T) {
	const roundTrip = 50 * time.Millisecond
	tell(t, func(s *story) {
		s.alone()
		s.slowDisk(a, 5*time.Millisecond)
		without := s.send("alone", 1, 1000, wait)
		s.thirds[0].delay.Store(int64(roundTrip))
		before := s.thirds[0].appends.Load()
		var clients sync.WaitGroup
		for i := range 200 {
			time.Sleep(time.Millisecond)
			clients.Go(func() {
				s.InTime(2*without+roundTrip+instant, "a delivery", func() error { return s.Send(a, users[i%2], fmt.Sprint(i), 1000) })
			})
		}
		clients.Wait()
		if n := s.thirds[0].appends.Load() - before; n > 60 {
			s.T.Errorf("200 answers took %d appends", n)
		}
		s.Fault.Store(nil)
		s.replace()
	}, third)
}

func TestAStandInThatIsAwayKeepsStatusFromSayingOK(t *testing.T) {
	tell(t, func(s *story) {
		s.alone()
		s.send("mail", 4, 1000, instant)
		next := s.destroy(a)
		s.thirds[0].away.Store(true)
		s.boot(b)
		s.Restart(a, next)
		s.Settle()
		time.Sleep(time.Minute)
		if unheard := s.status(b).Unheard; len(unheard) != 1 {
			s.T.Errorf("b has yet to hear from %v", unheard)
		}
		s.thirds[0].away.Store(false)
		s.rest()
		s.Converge()
	}, third)
}

func TestAKeyChangeInAnOutageLosesNothing(t *testing.T) {
	tell(t, func(s *story) {
		s.alone()
		s.send("before", 4, 1000, instant)
		s.keys.Store(&[]string{"the second key", "the first key"})
		s.send("after", 1, 1000, instant)
		time.Sleep(15 * time.Second)
		if st := s.status(a); st.Places[0].OldKey || st.OneDisk > 0 {
			s.T.Errorf("side a has %+v", st)
		}
		s.keys.Store(&[]string{"the second key"})
		next := s.destroy(a)
		s.boot(b)
		s.Restart(a, next)
		s.Converge()
	}, byDefault, third)
}
