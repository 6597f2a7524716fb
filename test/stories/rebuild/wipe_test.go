package rebuild_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/node"
)

// These stories look at may_wipe as an agent would: very often, and what counts is the first yes.

const onlyCopy = "what the old machine must not take with it"

func mayEverWipe(old *node.Node) bool {
	for end := time.Now().Add(time.Minute); time.Now().Before(end); time.Sleep(5 * time.Millisecond) {
		if old.Wipe().MayWipe {
			return true
		}
	}
	return false
}

// expectWipeLosesNothing ends with the sides apart, so that each needs its own copy.
func expectWipeLosesNothing(r *rig.Rig, old *node.Node) {
	r.T.Helper()
	if !mayEverWipe(old) {
		r.T.Fatalf("the old machine says %+v", old.Wipe())
	}
	r.Unplug(a)
	r.Part()
	for side := range r.Sides {
		if !hasMail(r, side, onlyCopy) {
			r.T.Errorf("the old machine may be wiped, and side %d lacks its mail", side)
		}
	}
}

func expectKept(r *rig.Rig, old *node.Node, why string) {
	r.T.Helper()
	if mayEverWipe(old) || !strings.Contains(old.Wipe().Keep, why) {
		r.T.Fatalf("the old machine says %+v", old.Wipe())
	}
}

// retireWithMail returns b's machine, which has stopped, and an image of a's from before their last message.
func retireWithMail(r *rig.Rig) (old, early *vfs.MemFS) {
	rig.Stock(r)
	early = r.Image(a, 100)
	r.Must(r.Send(a, "u0", onlyCopy, 100))
	r.Must(retire(r, b))
	r.Stop(b)
	return r.Sides[b].FS, early
}

func TestARetiredMachineMakesUpForWhatTheSurvivorLoses(t *testing.T) {
	t.Parallel()
	for name, mishap := range map[string]func(r *rig.Rig, early *vfs.MemFS){
		"nothing":     func(*rig.Rig, *vfs.MemFS) {},
		"a backup":    func(r *rig.Rig, early *vfs.MemFS) { r.Restore(a, early); r.Start(a) },
		"a recovery":  func(r *rig.Rig, _ *vfs.MemFS) { rig.RecoverSide(r, a) },
		"a bad body":  func(r *rig.Rig, _ *vfs.MemFS) { r.AwaitEmptyRing(a); r.DamageBody(a, "u0", onlyCopy) },
		"a power cut": func(r *rig.Rig, _ *vfs.MemFS) { r.Restart(a, r.Image(a, 0)) },
		"a new start": func(r *rig.Rig, _ *vfs.MemFS) {
			r.Restore(a, vfs.NewCrashableMem())
			r.Start(a)
			r.Must(r.Sides[a].Resume())
		},
		"its own replacement": func(r *rig.Rig, _ *vfs.MemFS) {
			for _, side := range []int{b, a} {
				r.Restart(side, vfs.NewCrashableMem())
				r.Settle()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			rig.Story(t, func(r *rig.Rig) {
				disk, early := retireWithMail(r)
				mishap(r, early)
				r.Restart(b, vfs.NewCrashableMem())
				old, _ := r.StartThird(b, disk)
				expectWipeLosesNothing(r, old)
			})
		})
	}
}

// Bug MW1.
func TestAMachineIsKeptIfThePairHasGoneBackToASnapshot(t *testing.T) {
	t.Parallel()
	for _, witnessToo := range []bool{true, false} {
		t.Run(fmt.Sprint("with its witness: ", witnessToo), func(t *testing.T) {
			rig.Story(t, func(r *rig.Rig) {
				disk, early := retireWithMail(r)
				if !witnessToo {
					r.Must(early.RemoveAll("/state"))
				}
				r.Restart(a, early)
				r.Restart(b, vfs.NewCrashableMem())
				r.Settle()
				r.Must(r.Send(b, "u0", "on the successor", 100))
				old, stop := r.StartThird(b, disk)
				if expectKept(r, old, "twinbox reinstate"); old.Status().HandedOver {
					t.Error("it says that it has handed over")
				}

				stop()
				r.Restart(b, disk)
				r.Must(r.Sides[b].Reinstate())
				r.AwaitLink()
				r.Settle()
				for side := range r.Sides {
					if !hasMail(r, side, onlyCopy) || !hasMail(r, side, "on the successor") {
						t.Errorf("side %d lacks mail, though the advice was followed", side)
					}
				}
			})
		})
	}
}

func TestWhatWasHandedOverComesAgainAfterThePairGoesBack(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		disk := strandWithMail(r)
		early := r.Image(a, 100)
		old, stop := r.StartThird(b, disk)
		r.Await("the receipt", func() bool { return old.Wipe().MayWipe })
		stop()
		r.Stop(b)
		r.Restart(a, early)
		r.Restart(b, vfs.NewCrashableMem())
		old, _ = r.StartThird(b, disk)
		expectWipeLosesNothing(r, old)
	})
}

// strandWithMail returns b's machine, which has had a successor, and doesn't know that.
func strandWithMail(r *rig.Rig) *vfs.MemFS {
	rig.Stock(r)
	r.Part()
	r.Must(r.Send(b, "u0", onlyCopy, 100))
	r.AwaitEmptyRing(b)
	r.Stop(b)
	disk := r.Sides[b].FS
	r.Restart(b, vfs.NewCrashableMem())
	r.Wire.Repair()
	r.Settle()
	return disk
}

// Bug MW2.
func TestAMachineIsKeptIfItCouldNotReadWhatThePairLacks(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		disk := strandWithMail(r)
		files := r.Files(disk, "/data/bodies/*"+rig.Bodies)
		move := func(from, to string) (err error) {
			for _, file := range files {
				err = errors.Join(err, disk.Rename(file+from, file+to))
			}
			return err
		}
		r.Must(move("", ".away"))
		old, stop := r.StartThird(b, disk)
		expectKept(r, old, "can't read")
		stop()
		r.Must(move(".away", ""))
		old, _ = r.StartThird(b, disk)
		expectWipeLosesNothing(r, old)
	})
}

// Bug MW3.
func TestDeletedMailIsHandedOverAgainToAPairThatIsRestored(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		rig.Stock(r)
		early := r.Image(a, 100)
		r.SendAndDelete(a, "u0", "deleted", 1, 100)
		r.Must(retire(r, b))
		disk := r.Sides[b].FS
		r.Restart(b, vfs.NewCrashableMem())
		old, _ := r.StartThird(b, disk)
		r.Await("the receipt", func() bool { return old.Wipe().MayWipe })
		r.Stop(b)
		r.Restore(a, early)
		r.Await("its end", func() bool { return !old.Wipe().MayWipe })
		r.Start(a)
		r.Restart(b, vfs.NewCrashableMem())
		r.Await("the next", func() bool { return old.Wipe().MayWipe })
		r.WantBinned("at the receipt", "u0", 1, 1)
	})
}

// The other side has confirmed the message, so it is in no log.
func TestAMachineIsNeededUntilBothDisksHaveABodyThatNeverCrossed(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		rig.Stock(r)
		r.Part()
		r.Must(r.Send(b, "u0", onlyCopy, 1<<20))
		r.Wire.Limit(64 << 10)
		r.Rejoin()
		r.Await("the join", func() bool { return r.Sides[a].Status().Current && r.Sides[b].Status().Current })
		r.Wire.Cut()
		r.Stop(b)
		disk := r.Sides[b].FS
		r.Restart(b, vfs.NewCrashableMem())
		r.RejoinAtFullSpeed()
		r.AwaitLosses(b, 0, 1, "u0")
		old, _ := r.StartThird(b, disk)
		expectWipeLosesNothing(r, old)
	})
}

// Bug MW8. What the directory has heard of the successor's disk makes any of the old machine's look old.
func TestAFleetsMachineIsKeptOnlyOnAnOlderDataFolder(t *testing.T) {
	t.Parallel()
	for _, older := range []bool{false, true} {
		t.Run(fmt.Sprint("older: ", older), func(t *testing.T) {
			rig.Story(t, func(r *rig.Rig) {
				rig.Stock(r)
				backup := r.Image(b, 100)
				r.Must(r.Send(a, "u0", onlyCopy, 100))
				r.Must(retire(r, b))
				if older {
					r.Restore(b, backup)
				}
				disk := r.Sides[b].FS
				r.Restart(b, vfs.NewCrashableMem())
				r.Settle()
				successors := new(r.Sides[b].Disk()).Testimony()
				r.Tweak = func(o *node.Options) { o.Testimony = successors }
				for range 2 {
					old, stop := r.StartThird(b, disk)
					if mayEverWipe(old) == older {
						t.Errorf("it says %+v", old.Wipe())
					}
					stop()
				}
			})
		})
	}
}
