package standin_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/ops/status"
	"twinbox.dev/twinbox/internal/replication/lodging"
)

// overfill has a, alone, take more than the stand-in has room for.
func (s *story) overfill() {
	s.thirds[0].folder.Load().SetBudget(1 << 20)
	s.alone()
	s.send("large", 10, 300_000, wait+instant)
	time.Sleep(rig.Bound)
}

func (s *story) wantCutShort() {
	s.T.Helper()
	s.AwaitLink()
	s.beforeAndAfterRestarts(func(when string) {
		time.Sleep(rig.Bound)
		if p := s.health(); p.Health != status.Critical || !strings.Contains(fmt.Sprint(p.Problems), "was full") {
			s.T.Fatalf("%s, status says %v", when, p.Problems)
		}
	})
}

// Bug LX10.
func TestAStreamThatAFullStandInHasCutShortDoesNotPassForWhole(t *testing.T) {
	for name, restarts := range map[string]int{"in the run that filled it": 0, "after many more": 12} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s *story) {
				s.overfill()
				for range restarts {
					s.boot(a)
					s.send("later", 1, 300_000, rig.Bound)
					time.Sleep(rig.Bound)
				}
				next := s.destroy(a)
				s.boot(b)
				s.Restart(a, next)
				s.wantCutShort()
			}, third)
		})
	}
}

// Bug LX3.
func TestAFullStandInStillTellsARollback(t *testing.T) {
	tell(t, func(s *story) {
		s.overfill()
		snapshot := s.Image(a, 100)
		s.deliverToAll(a, "after the snapshot")
		time.Sleep(rig.Bound)
		s.kill(a)
		s.Restart(a, snapshot)
		s.boot(b)
		s.wantCutShort()
	}, third)
}

// Bug GX1.
func TestACutStreamIsNoLossOnceTheFolderHasBroughtTheRest(t *testing.T) {
	for name, restarts := range map[string]int{"in the run that filled it": 0, "after more": 2} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s *story) {
				s.overfill()
				for i := range restarts {
					s.boot(a)
					s.send(fmt.Sprint("later ", i), 1, 300_000, rig.Bound)
					time.Sleep(rig.Bound)
				}
				next := s.kill(a)
				s.Must(next.RemoveAll("/data"))
				s.boot(b)
				s.Restart(a, next)
				s.rest()
				if p := s.health(); p.Health != status.OK {
					s.T.Errorf("status says %v", p.Problems)
				}
				s.Converge()
			}, both)
		})
	}
}

func TestACutStreamIsALossIfTheFolderLacksSomeOfTheRest(t *testing.T) {
	for name, lose := range map[string]func(s *story, earlier *vfs.MemFS) *vfs.MemFS{
		"a new machine":  func(s *story, _ *vfs.MemFS) *vfs.MemFS { return s.destroy(a) },
		"an old machine": func(s *story, earlier *vfs.MemFS) *vfs.MemFS { s.kill(a); return earlier },
		"an old machine with a new disk": func(s *story, earlier *vfs.MemFS) *vfs.MemFS {
			s.kill(a)
			s.Must(earlier.RemoveAll("/data"))
			return earlier
		},
		"a new disk and an empty folder": func(s *story, _ *vfs.MemFS) *vfs.MemFS {
			left := s.kill(a)
			s.Must(left.RemoveAll("/data"))
			s.Must(left.RemoveAll(node.StandInDir("/state/witness")))
			return left
		},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s *story) {
				s.overfill()
				snapshot := s.Image(a, 100)
				s.deliverToAll(a, "after the snapshot")
				time.Sleep(rig.Bound)
				s.Restart(a, lose(s, snapshot))
				s.boot(b)
				s.wantCutShort()
			}, both)
		})
	}
}

func TestAStandInThatWasFullAndHasCaughtUpRaisesNoAlarm(t *testing.T) {
	tell(t, func(s *story) {
		s.overfill()
		s.thirds[0].folder.Load().SetBudget(budget)
		s.awaitWhole(a)
		s.replace()
	}, third)
}

// Bug GK9.
func TestAnOldKeyIsNeededOnlyForAsLongAsStatusSays(t *testing.T) {
	tell(t, func(s *story) {
		s.alone()
		s.send("lodged", 4, 1000, instant)
		next := s.destroy(a)
		s.boot(b)
		time.Sleep(rig.Bound)
		s.keys.Store(&[]string{"the second key", "the first key"})
		time.Sleep(100 * time.Millisecond)
		s.InTime(rig.Bound, "the stand-in's turn", func() error {
			s.Await("it to have the old key", func() bool { return !s.status(b).Places[0].OldKey })
			return nil
		})
		s.keys.Store(&[]string{"the second key"})
		s.boot(b)
		s.Restart(a, next)
		s.rest()
		s.Converge()
	}, third)
}

// Bug KL13. Bug FH6.
func TestASideDropsItsStreamsAtTheLastStandIn(t *testing.T) {
	tell(t, func(s *story) {
		usual, first, second := s.Tweak, s.thirds[:1], s.thirds[1:]
		s.thirds = first
		s.alone()
		s.send("lodged", 4, 1000, instant)
		s.thirds = slices.Concat(first, second)
		s.Tweak = func(o *node.Options) {
			usual(o)
			o.StandIns.Last, o.StandIns.Machines = o.StandIns.Machines[0], o.StandIns.Machines[1:]
		}
		s.boot(a)
		if time.Sleep(rig.Bound); !s.status(a).Leaving || s.Sides[a].StandIn().AwaitDropped() == nil {
			s.T.Error("it has done with the last stand-in, though its peer lacks that mail")
		}
		s.boot(b)
		s.rest()
		infos, err := first[0].folder.Load().List(s.T.Context())
		for _, info := range infos {
			if s.Must(err); !info.Dropped {
				s.T.Errorf("the last stand-in keeps %s", info.Stream)
			}
		}
		if s.status(a).Leaving || s.status(b).Leaving {
			s.T.Error("a side has not done with it")
		}
	}, setup{machines: 2})
}

// Bug LG16.
func TestAReplacedMachineWhoseDiskHasDiedHandsOverItsFolder(t *testing.T) {
	tell(t, func(s *story) {
		s.alone()
		s.send("lodged", 4, 1000, instant)
		old := s.destroy(a)
		s.boot(b)
		s.Restart(a, vfs.NewCrashableMem())
		s.Settle()
		former, _ := s.StartThird(a, old)
		s.Await("it to be told", former.Replaced)
		s.Await("its folder to be emptied", func() bool { return former.StandIn().Allows(lodging.Wipe) == nil })
		s.rest()
		s.Converge()
	}, byDefault)
}

// Bug FH14.
func TestAMachineThatKeepsASeedMayNotBeWiped(t *testing.T) {
	tell(t, func(s *story) {
		s.Pair()
		s.Must(s.retire(a))
		old := s.kill(a)
		s.Restart(a, vfs.NewCrashableMem())
		s.Settle()
		former, _ := s.StartThird(a, old)
		s.Await("its receipt", func() bool { return former.Wipe().MayWipe })
		monitor := status.NewMonitor(former, "")
		monitor.AddFindings(func() []status.Finding { return []status.Finding{{Kind: "seed-kept"}} })
		if monitor.Copy(time.Minute).MayWipe || monitor.Side(false).Keep == "" {
			s.T.Error("its agent may wipe it")
		}
	}, byDefault)
}

// Bug FR3.
func TestAFormerMachinesStreamIsTakenByADiskThatIsNewerThanIt(t *testing.T) {
	tell(t, func(s *story) {
		s.Pair()
		s.Part()
		time.Sleep(rig.Bound)
		s.send("lodged", 4, 1000, instant)
		s.outliveBoth()
		s.rest()
		s.Converge()
	}, third)
}

// outliveBoth replaces a, and then b, while the stand-in is away. It returns a's old machine.
func (s *story) outliveBoth() *vfs.MemFS {
	old := s.kill(a)
	s.thirds[0].away.Store(true)
	s.Wire.Repair()
	s.boot(b)
	s.Restart(a, vfs.NewCrashableMem())
	s.Settle()
	s.Restart(b, s.destroy(b))
	s.Settle()
	s.thirds[0].away.Store(false)
	return old
}

// Bug FR3. The machine has restarted since it last linked, so its run may be a drill's.
func TestAKeptStreamGoesOnceItsMachineHasHandedOver(t *testing.T) {
	tell(t, func(s *story) {
		s.alone()
		s.boot(a)
		time.Sleep(rig.Bound)
		s.send("lodged", 4, 1000, instant)
		old := s.outliveBoth()
		s.Await("b to doubt it", func() bool {
			return slices.ContainsFunc(s.status(b).Kept, func(k lodging.Kept) bool { return k.Messages == 4 })
		})
		s.StartThird(a, old)
		s.Await("b to let it go", func() bool { return len(s.status(b).Kept) == 0 })
		s.rest()
		s.Converge()
	}, third)
}
