package rebuild_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/replication/machines"
)

func noSessions(context.Context, bool) error { return nil }

func retire(r *rig.Rig, side int) error { return r.Sides[side].Retire(r.T.Context(), noSessions) }

// succeedB starts a new machine, and reports whether new mail's UIDs have jumped. If not, none may have changed.
func succeedB(r *rig.Rig) (jumped bool) { return succeedBWith(r, vfs.NewCrashableMem()) }

func succeedBWith(r *rig.Rig, disk *vfs.MemFS) (jumped bool) {
	r.T.Helper()
	r.Stop(b)
	r.Wire.Repair()
	r.Must(r.Send(a, "u0", "between the machines", 100))
	must.Get(r.Look(a, "u0"))(r.T)
	r.Restart(b, disk)
	r.Settle()
	r.Must(r.Send(b, "u0", "on the new machine", 100))
	r.Converge()
	_, shown, err := rig.Inbox(r.T.Context(), r.Sides[b].Node, "u0")
	r.Must(err)
	jumped = shown[len(shown)-1].UID > 256*mailbox.BlockUIDs // a side that starts alone skips some
	if !jumped && r.Renumberings() > 0 {
		r.T.Error("a message was renumbered")
	}
	if r.Sides[a].LostDisk().Any() {
		r.T.Errorf("side a says that %s", r.Sides[a].LostDisk().Describe())
	}
	return jumped
}

func TestASideRetiresUnderLoadAndItsPeerNeverWaits(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		rig.Stock(r)
		r.Wire.SetRoundTrip(20 * time.Millisecond)
		old := r.Sides[b]
		stop := r.Every(20*time.Millisecond, func(i int, clients *sync.WaitGroup) {
			account := rig.AccountAt(i % 2)
			clients.Go(func() {
				r.Quickly("a delivery on the side that stays", func() error { return r.Send(a, account, fmt.Sprint("a", i), 100) })
				r.Quickly("a look there", func() error { _, err := r.Look(a, account); return err })
			})
			clients.Go(func() { _ = r.Send(b, account, fmt.Sprint("b", i), 100) }) // the later ones are deferred
			clients.Go(func() { _, _ = r.Look(b, account) })
		})
		time.Sleep(time.Second)
		r.Must(retire(r, b))
		r.Must(retire(r, b))
		time.Sleep(time.Second)
		stop()
		if q := old.Status().Backlog; q.Changes+q.Messages > 0 || old.Wipe().MayWipe {
			t.Errorf("the old machine has %+v, and says %+v with no successor", q, old.Wipe())
		}
		if succeedB(r) {
			t.Error("the UIDs have jumped")
		}
	})
}

func TestARetirementOutlastsAPowerCutAtAnyMoment(t *testing.T) {
	t.Parallel()
	for victim := range 2 {
		for _, after := range []time.Duration{0, 10, 30, 50, 70, 90, 200, 600, 1100, 2500} {
			t.Run(fmt.Sprint("side ", victim, " after ", after*time.Millisecond), func(t *testing.T) {
				t.Parallel()
				rig.Story(t, func(r *rig.Rig) {
					rig.Stock(r)
					r.AwaitClearWitness(b)
					r.Wire.SetRoundTrip(20 * time.Millisecond)
					var first sync.WaitGroup
					old := r.Sides[b]
					first.Go(func() { _ = old.Retire(r.T.Context(), noSessions) })
					time.Sleep(after * time.Millisecond)
					r.Sides[victim].Dead.Store(true)
					r.Unplug(victim)
					r.Restart(victim, r.Image(victim, 0))
					first.Wait()
					r.Await("the retirement", func() bool { return retire(r, b) == nil })
					r.Restart(a, r.Image(a, 0))
					if succeedB(r) {
						t.Error("the UIDs have jumped")
					}
				})
			})
		}
	}
}

func TestARetiredSideThatBootsAloneServesNobody(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		rig.Stock(r)
		backup := r.Image(b, 100)
		r.Must(retire(r, b))
		r.Wire.Cut()
		r.Restart(b, r.Image(b, 0))
		for _, disk := range []string{"its own disk", "a backup"} {
			time.Sleep(rig.Bound)
			if _, err := r.Look(b, "u0"); err == nil || r.Send(b, "u0", "refused on "+disk, 100) == nil || r.Sides[b].Resume() == nil {
				t.Errorf("it serves on %s", disk)
			}
			if disk == "its own disk" {
				r.Restore(b, backup)
				r.Start(b)
			}
		}
	})
}

func TestARetirementThatThePeerNeverHearsOfCostsAJump(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		rig.Stock(r)
		ended := make(chan error)
		go func() { ended <- retire(r, b) }()
		r.Await("the mark", r.Sides[b].Replaced)
		r.Wire.Cut()
		if err := <-ended; !errors.Is(err, machines.ErrUnheard) {
			t.Errorf("it ends with %v", err)
		}
		if !succeedB(r) {
			t.Error("the UIDs have not jumped")
		}
	})
}

func TestARetirementIsRefusedUnlessThePeerCanGoOnAlone(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		rig.Stock(r)
		r.Part()
		if err := retire(r, b); !errors.Is(err, machines.ErrCannotRetire) {
			t.Errorf("apart, it ends with %v", err)
		}
		r.Must(r.Send(b, "u0", "still served", 100))
		r.Rejoin()
		r.Settle()
		var both sync.WaitGroup
		for side := range r.Sides {
			both.Go(func() { _ = retire(r, side) })
		}
		if both.Wait(); r.Sides[a].Replaced() && r.Sides[b].Replaced() {
			t.Error("both sides have retired")
		}
	})
}

func TestASideWhoseDiskHasDiedRetiresOnItsWitnessesWord(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		want   error
		before func(r *rig.Rig)
	}{
		"linked":             {nil, func(r *rig.Rig) {}},
		"it has taken mail":  {protocol.ErrOwesPeer, func(r *rig.Rig) { r.DeliverApart(b, "u0", 1) }},
		"it has been looked": {protocol.ErrNotClear, func(r *rig.Rig) { r.Part(); must.Get(r.Look(b, "u0"))(r.T) }},
	} {
		t.Run(name, func(t *testing.T) {
			rig.Story(t, func(r *rig.Rig) {
				rig.Stock(r)
				r.AwaitClearWitness(b)
				time.Sleep(rig.Bound)
				c.before(r)
				r.Sides[b].Dead.Store(true)
				r.Unplug(b)
				left := r.Image(b, 100)
				r.Must(left.RemoveAll("/data"))
				if err := node.RetireWitness(left, "/state/witness"); !errors.Is(err, c.want) {
					t.Fatalf("it ends with %v", err)
				} else if err != nil {
					return
				}
				r.Restart(b, left)
				r.Must(retire(r, b))
				if r.Sides[b].Wipe().Keep == "" {
					t.Error("an empty folder vouches for the disk")
				}
				if succeedB(r) {
					t.Error("the UIDs have jumped")
				}
			})
		})
	}
}

func TestARetiredSideCanBeReinstated(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		rig.Stock(r)
		r.Must(retire(r, b))
		r.Must(r.Sides[b].Reinstate())
		r.Restart(b, r.Image(b, 0))
		r.Must(r.Send(a, "u0", "meanwhile", 100))
		r.Converge()
	})
}

func TestARetiredSideIsTheWayBackIfItsPeerDies(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		rig.Stock(r)
		r.Must(r.Send(a, "u0", "kept", 100))
		r.Must(retire(r, b))
		r.Stop(a)
		r.Must(errors.Join(r.Sides[b].Reinstate(), r.Sides[b].Resume()))
		if !hasMail(r, b, "kept") {
			r.T.Error("it lacks the pair's mail")
		}
	})
}

func TestAMachineThatCannotVouchForItselfIsKept(t *testing.T) {
	t.Parallel()
	for why, spoil := range map[string]func(r *rig.Rig, backup *vfs.MemFS){
		"":                    func(*rig.Rig, *vfs.MemFS) {},
		"a volume is missing": func(r *rig.Rig, _ *vfs.MemFS) { r.Must(r.Sides[b].FS.RemoveAll("/one")) },
		"not its latest":      func(r *rig.Rig, backup *vfs.MemFS) { r.Restore(b, backup); r.Start(b) },
	} {
		t.Run(why, func(t *testing.T) {
			rig.Story(t, func(r *rig.Rig) {
				r.Tweak = func(o *node.Options) {
					if o.Side == b && why == "a volume is missing" {
						o.Volumes = []string{"/one", "/two"}
						r.Must(errors.Join(o.FS.MkdirAll("/one", 0o700), o.FS.MkdirAll("/two", 0o700)))
					}
				}
				rig.Stock(r)
				backup := r.Image(b, 100)
				r.Must(r.Send(b, "u0", "since the backup", 100))
				r.Must(retire(r, b))
				spoil(r, backup)
				time.Sleep(2 * time.Minute)
				if keep := r.Sides[b].Wipe().Keep; !strings.Contains(keep, why) || why == "" && keep != "" {
					t.Errorf("it is kept as %q", keep)
				}
			})
		})
	}
}

// Bug MW5.
func TestASuccessorThatIsStartedTooEarlyJoinsOnceTheSideHasRetired(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		rig.Stock(r)
		disk := vfs.NewCrashableMem()
		early, stop := r.StartThird(b, disk)
		r.Await("it to stand by", early.OutOfService)
		stop()
		r.Must(retire(r, b))
		if succeedBWith(r, disk) {
			t.Error("the UIDs have jumped")
		}
	})
}
