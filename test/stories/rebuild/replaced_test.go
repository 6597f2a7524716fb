package rebuild_test

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/body/bodytest"
	"twinbox.dev/twinbox/internal/storage/meta"
)

// Bug K1. A disk that turns up late, as a replaced machine or as a restored data folder, holds acknowledged mail that no other
// disk has. If its side has since been started eight times, or the other side has been rebuilt, the peer takes those
// changes for ones that it has had (ledger.Heard). It confirms them and drops them. The replaced machine then reports that
// it has handed over all that it held, and a restored folder is emptied. Nothing is logged.

// strandOnReplaced leaves a delivery on b's disk alone, and returns that machine. A new one has taken its place.
func strandOnReplaced(r *rig.Rig, sameMachine bool) (old *vfs.MemFS) {
	rig.Stock(r)
	r.Part()
	r.Must(r.Send(b, "u0", "only on the old disk", 1000))
	r.Sides[b].Dead.Store(true)
	r.Unplug(b)
	old = r.Image(b, 100)
	if sameMachine {
		r.Restore(b, vfs.NewCrashableMem())
		r.Start(b)
	} else {
		r.Restart(b, vfs.NewCrashableMem())
	}
	r.Wire.Repair()
	r.Settle()
	return old
}

var meanwhiles = []struct {
	name string
	do   func(*rig.Rig)
}{
	{"control: nothing", func(*rig.Rig) {}},
	{"b is restarted eight times", func(r *rig.Rig) {
		for i := range 8 {
			r.Restart(b, r.Sides[b].FS)
			r.Settle()
			r.Must(r.Send(b, "u0", fmt.Sprint("later ", i), 100))
			r.Settle()
		}
	}},
	{"a recovers from damaged metadata", func(r *rig.Rig) {
		r.Stop(a)
		r.Must(r.Sides[a].FS.RemoveAll("/data/meta"))
		r.Restart(a, r.Sides[a].FS)
		r.Settle()
	}},
}

func hasMail(r *rig.Rig, side int, name string) bool {
	_, messages, err := rig.Inbox(r.T.Context(), r.Sides[side].Node, "u0")
	r.Must(err)
	for _, m := range messages {
		if rig.NameOf(m.Text) == name {
			return true
		}
	}
	return false
}

// Bug K1.
func TestAReplacedMachineThatSaysItHasHandedOverAllHasDoneSo(t *testing.T) {
	t.Parallel()
	for _, meanwhile := range meanwhiles {
		t.Run(meanwhile.name, func(t *testing.T) {
			rig.Story(t, func(r *rig.Rig) {
				old := strandOnReplaced(r, false)
				meanwhile.do(r)
				r.Restart(b, old)
				r.Await("the hand-over", func() bool {
					s := r.Sides[b].Status()
					return r.Sides[b].Replaced() && s.Backlog.Changes+s.Backlog.Messages == 0
				})
				time.Sleep(rig.Bound)
				if !hasMail(r, a, "only on the old disk") {
					t.Error("the replaced machine has nothing left to hand over, and may be switched off, but side a lacks its mail")
				}
			})
		})
	}
}

// Bug K1.
func TestADataFolderThatIsPutBackLosesNoMail(t *testing.T) {
	t.Parallel()
	for _, meanwhile := range meanwhiles {
		t.Run(meanwhile.name, func(t *testing.T) {
			rig.Story(t, func(r *rig.Rig) {
				old := strandOnReplaced(r, true)
				meanwhile.do(r)
				r.Restore(b, old)
				r.Start(b)
				r.Converge()
			})
		})
	}
}

// Bug O7. Side a's disk dies while b's machine is down. As the runbook says, a is restored from a backup, and a new machine becomes b. When the old b
// has been repaired and boots, it has met a later disk of side a than the backup, so a doesn't tell it that it was replaced. It serves stale mail
// alone, and at the next restart of its successor it takes the link. Both sides then count as old, and salvage: every folder gets
// a new UIDVALIDITY again, and whatever users have deleted since, that came by APPEND or COPY, is back.
func TestAMachineThatWasReplacedBesideARestoredPeerBringsNoDeletedMailBack(t *testing.T) {
	t.Parallel()
	for name, restored := range map[string]bool{"control: a keeps its disk": false, "a is restored from a backup": true} {
		t.Run(name, func(t *testing.T) {
			rig.Story(t, func(r *rig.Rig) {
				rig.Stock(r)
				body, err := r.Sides[a].Receive(r.T.Context(), strings.NewReader("a draft\n"))
				r.Must(err)
				h := r.Sides[a].Open("u0")
				_, err = h.Append(r.T.Context(), mailbox.Inbox, mailbox.Quota{}, backend.NewMessage{Body: body})
				body.Release()
				h.Close()
				r.Must(err)
				r.Settle()
				backup := r.Image(a, 100)
				r.Must(r.Send(a, "u1", "after the backup", 100))
				r.Settle()

				r.Stop(b)
				old := r.Sides[b].FS
				if restored {
					r.Restore(a, backup)
					r.Start(a)
				}
				r.Restart(b, vfs.NewCrashableMem())
				r.Settle()
				r.Must(r.Mark(a, "u0", "a draft", mailbox.Deleted))
				r.Settle()
				time.Sleep(time.Minute)
				before, err := r.Look(a, "u0")
				r.Must(err)

				r.Restart(b, old) // while its successor is being restarted
				time.Sleep(time.Minute)
				after, err := r.Look(a, "u0")
				r.Must(err)
				if len(after.Listed) != len(before.Listed) {
					t.Errorf("the inbox had %d messages and has %d: the deleted draft is back", len(before.Listed), len(after.Listed))
				}
				if !r.Sides[b].Replaced() {
					t.Errorf("the replaced machine has taken the link, and UIDVALIDITY has gone from %d to %d", before.Validity, after.Validity)
				}
			})
		})
	}
}

// Bug G5. a's disk fails for a moment, just as b asks for a body. a has found its copy sound again by the time it hears that b calls it lost.
func TestMailThatOnlyAReplacedDiskCalledLostComesBack(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		r.Wire.SetRoundTrip(400 * time.Millisecond)
		var passed atomic.Bool
		r.FailReads(a, errorfs.OpFileReadAt, func() bool { return !passed.Load() })
		r.Must(r.Send(a, "u0", "the only copy", body.Small+1))
		r.Await("the failure", func() bool { return r.Sides[a].Status().Losses.Damaged > 0 })
		passed.Store(true)
		r.Wire.HoldUpAllButSignals(b, 1500*time.Millisecond)
		r.Must(r.Sides[a].Reread([]mailbox.ContentID{bodytest.ID([]byte(r.Fates[rig.Subject{Account: "u0", Name: "the only copy"}].Text))}))
		r.AwaitLosses(b, 0, 1, "u0")
		time.Sleep(rig.Bound)

		r.Restore(b, vfs.NewCrashableMem())
		r.Start(b)
		r.Settle()
		time.Sleep(rig.Bound)
		r.Converge()
		r.ConvergeApart()
	})
}

// Bug G5. The copy passes its test, and then can't be read as it is sent.
func TestASideKnowsOfABodyThatItCouldNotSend(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		var opens atomic.Int64
		r.Inject(func(side int, op errorfs.Op) error {
			if side != a || !strings.HasSuffix(op.Path, rig.Bodies) {
				return nil
			} else if op.Kind == errorfs.OpOpen {
				opens.Add(1)
			} else if op.Kind == errorfs.OpFileReadAt && opens.Load() > 2 { // the first is to learn its length, and the second to test it
				return syscall.EIO
			}
			return nil
		})
		if r.Send(a, "u0", "large", body.Small+1) == nil && r.Sides[b].Status().Losses.Lost > 0 {
			t.Error("a delivery that neither disk can read was acknowledged")
		}
		r.AwaitLosses(a, 0, 1, "u0")
		r.Fault.Store(nil)
		r.Must(r.Send(a, "u0", "large", 0))
		r.AwaitLosses(b, 0, 0)
		r.Converge()
		r.ConvergeApart()
	})
}

// Bug G5. A crash may come between a fact and the look at its body, and earlier builds never looked.
func TestTheScrubBringsBackMailThatNoSideLists(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		r.Part()
		r.Must(r.Send(a, "u0", "the only copy", 1000))
		r.FailReads(a, errorfs.OpFileReadAt, func() bool { return true })
		r.Rejoin()
		r.AwaitLosses(a, 0, 1, "u0")
		r.AwaitLosses(b, 0, 1, "u0")
		r.Settle()
		for side, s := range r.Sides {
			r.Stop(side)
			db, err := meta.Open(meta.Options{FS: s.FS, Dir: "/data/meta"}, meta.Plain)
			r.Must(err)
			r.Must(errors.Join(errors.Join(db.DeleteRange([]byte("l"), []byte("m")), db.Sync()), db.Close()))
		}
		r.Fault.Store(nil)
		r.Restart(a, r.Sides[a].FS)
		r.Restart(b, r.Sides[b].FS)
		r.Settle()
		_, err := r.Sides[a].Verify(r.T.Context())
		r.Must(err)
		r.Converge()
		r.ConvergeApart()
	})
}

// Bug G5. A rebuild brings the fact that a message is lost, and the peer is gone before it has answered for the body.
func TestASideThatHidesLostMailNamesIt(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		r.Must(r.Send(a, "u0", "unlucky", 1000))
		r.Settle()
		r.Part()
		r.DamageBody(a, "u0", "unlucky")
		r.DamageBody(b, "u0", "unlucky")
		r.Rejoin()
		_, err := r.Sides[a].Verify(r.T.Context())
		r.Must(err)
		r.AwaitLosses(b, 0, 1, "u0")
		r.Settle()

		r.Restore(b, vfs.NewCrashableMem())
		r.Inject(func(side int, op errorfs.Op) error {
			if side == a && op.Kind == errorfs.OpOpen && strings.HasSuffix(op.Path, rig.Bodies) {
				return syscall.EMFILE // so it gives no answer about the body
			}
			return nil
		})
		r.Start(b)
		time.Sleep(rig.Bound)
		r.Part()
		if v, err := r.List(b, "u0"); err != nil || len(v.Listed) > 0 {
			t.Fatalf("it shows %d messages, with error %v", len(v.Listed), err)
		}
		if lost, err := r.Sides[b].LostMail(r.T.Context(), ""); err != nil || lost.Count != 1 {
			t.Errorf("it names %d messages, with error %v", lost.Count, err)
		}
	})
}

// Bug S31.
func TestAReplacedMachineHandsOverItsDeletedMail(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		r.SetHold("held", true)
		r.Part()
		for _, account := range []string{"held", "held since", "free"} {
			r.SendAndDelete(b, account, "only on b, "+account, 2, 100)
		}
		old := r.Image(b, 100)
		r.Restart(b, vfs.NewCrashableMem())
		r.Wire.Repair()
		r.Settle()
		r.SetHold("held since", true)

		successor := r.Sides[b].FS
		r.Restart(b, old)
		time.Sleep(time.Minute)
		r.Restart(b, successor)
		r.Settle()
		for _, account := range []string{"held", "held since", "free"} {
			r.WantBinned("after the old machine's visit", account, 2, 2)
			r.WantBinsReadable(account)
		}
	})
}
