package moves_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/replication/replica"
	"twinbox.dev/twinbox/internal/storage/body"
)

// Bug M7. A move begins by emptying the account on the new pair, with a line of the log. If home goes down before that line has
// crossed, and another disk stands in, the move starts again and ends well. When the first disk is put back, it hands
// the line over like any other, and the peer obeys it: the account's mail is wiped from both sides, with no copy left.
// The lines of a copy that was given up are taken in the same way, and bring back mail that has been deleted since.
func TestADiskThatTurnsUpLateEmptiesNoAccount(t *testing.T) {
	for name, crosses := range map[string]bool{"control: the line had crossed": true, "home lost power first": false} {
		t.Run(name, func(t *testing.T) {
			rig.Story(t, func(r *rig.Rig) {
				account, old := rig.AccountAt(a), rig.StartOldPair(r)
				realDisk := losePowerInStep(r, account, crosses, rig.VacateAccount)
				rig.MoveAccount(old, r, account)
				r.Must(r.Send(b, account, "new mail", 100))
				rig.ExpectMessages(r, "after the move", account, rig.MovedMessages+1)

				r.Restore(a, realDisk)
				r.Start(a)
				rig.ExpectMessages(r, "with the first disk back", account, rig.MovedMessages+1)
			})
		})
	}
}

// Bug M7.
func TestADiskThatTurnsUpLateBringsBackNothingOfAMoveThatStartedAgain(t *testing.T) {
	for name, crosses := range map[string]bool{"control: the copy had crossed": true, "home lost power first": false} {
		t.Run(name, func(t *testing.T) {
			rig.Story(t, func(r *rig.Rig) {
				account, old := rig.AccountAt(a), rig.StartOldPair(r)
				r.Must(r.Sides[a].Install(r.T.Context(), account, rig.VacateAccount))
				realDisk := losePowerInStep(r, account, crosses, rig.CopyAccount(old, r, account))
				rig.MoveAccount(old, r, account)
				v, err := r.List(b, account)
				r.Must(err)
				h := r.Sides[b].Open(account)
				r.Must(h.Remove(r.T.Context(), v.Ref, []mailbox.UID{v.Listed[0].UID}))
				h.Close()
				rig.ExpectMessages(r, "after a deletion", account, rig.MovedMessages-1)

				r.Restore(a, realDisk)
				r.Start(a)
				rig.ExpectMessages(r, "with the first disk back", account, rig.MovedMessages-1)
			})
		})
	}
}

// losePowerInStep has a lose power in a step of a move, and returns its disk. Then a is rebuilt on an empty one.
func losePowerInStep(r *rig.Rig, account string, crosses bool, step func(replica.Installer) error) *vfs.MemFS {
	var mover sync.WaitGroup
	mover.Go(func() {
		_ = r.Sides[a].Install(r.T.Context(), account, func(acc replica.Installer) error { // the move will start again
			if !crosses {
				r.Wire.HoldUp(a, time.Second)
			}
			return step(acc)
		})
	})
	time.Sleep(100 * time.Millisecond)
	r.Sides[a].Dead.Store(true)
	r.Unplug(a)
	disk := r.Image(a, 0)
	time.Sleep(rig.Bound)
	mover.Wait()
	r.Restore(a, vfs.NewCrashableMem())
	r.Start(a)
	r.Settle()
	return disk
}

// Bug Z1. A guard for the fix of M7. It PASSES without any fix and with a right one, and fails if a Vacate writes off the peer's
// earlier epochs (Heard.AddAllBefore): mail that only a late disk has is then confirmed and dropped, as in K1.
func TestALateDiskHandsOverItsMailThoughTheAccountHasMovedAwayAndBack(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		rig.Stock(r)
		account, ctx := rig.AccountAt(a), r.T.Context()
		r.Part()
		r.Must(r.Send(a, account, "only on the late disk", 1000))
		r.Sides[a].Dead.Store(true)
		r.Unplug(a)
		late := r.Image(a, 100)
		r.Restore(a, vfs.NewCrashableMem())
		r.Start(a)
		r.Wire.Repair()
		r.Settle()

		// What a move away and a move back do to this pair.
		home := r.Sides[a]
		var parcel *merge.Parcel
		var ids []mailbox.ContentID
		r.Must(home.Survey(ctx, account, func(acc replica.Reader) { parcel, ids = acc.Pack(new(merge.Parcel)) }))
		var pins []*body.Pin
		for _, id := range ids {
			pin, err := home.Hold(ctx, id)
			r.Must(err)
			pins = append(pins, pin)
		}
		r.Must(home.Install(ctx, account, func(acc replica.Installer) error { acc.Vacate(); return nil }))
		r.Must(home.Install(ctx, account, func(acc replica.Installer) error { return acc.Mirror(parcel) }))
		body.ReleaseAll(pins)
		r.Settle()

		r.Restore(a, late)
		r.Start(a)
		r.Converge()
	})
}

// Bug Z10. More of M7, for whichever fix is taken: what turns up late is the whole machine, or both sides are old by then. Neither may
// empty the account, and the machine must not bring back what was deleted after the move. Without a fix the first case FAILS,
// and the others pass: a replaced machine's Vacate is dropped already, but not the lines of the copy that was given up.

// Bug Z10.
func TestAMovesLateLinesDoNoHarmByOtherWays(t *testing.T) {
	t.Parallel()
	for _, machine := range []bool{true, false} {
		for _, inCopy := range []bool{true, false} {
			t.Run(fmt.Sprint("a whole machine ", machine, ", in the copy ", inCopy), func(t *testing.T) {
				rig.Story(t, func(r *rig.Rig) { playLateLines(r, machine, inCopy) })
			})
		}
	}
}

func playLateLines(r *rig.Rig, machine, inCopy bool) {
	account, old, ctx := rig.AccountAt(a), rig.NewRig(r.T), r.T.Context()
	r.Pair()
	old.Pair()
	h := old.Sides[a].Open(account)
	for i := range rig.MovedMessages {
		body, err := old.Sides[a].Receive(ctx, strings.NewReader(fmt.Sprint("message ", i)))
		old.Must(err)
		_, err = h.Append(ctx, mailbox.Inbox, mailbox.Quota{}, backend.NewMessage{Body: body, Date: time.Now()})
		body.Release()
		old.Must(err)
	}
	h.Close()

	step := rig.VacateAccount
	if inCopy {
		r.Must(r.Sides[a].Install(ctx, account, rig.VacateAccount))
		step = rig.CopyAccount(old, r, account)
	}
	var mover sync.WaitGroup
	mover.Go(func() {
		_ = r.Sides[a].Install(ctx, account, func(acc replica.Installer) error {
			r.Wire.HoldUp(a, time.Second)
			return step(acc)
		})
	})
	time.Sleep(100 * time.Millisecond)
	r.Sides[a].Dead.Store(true)
	r.Unplug(a)
	late := r.Image(a, 0)
	time.Sleep(rig.Bound)
	mover.Wait()
	if machine {
		r.Restart(a, vfs.NewCrashableMem())
	} else {
		r.Restore(a, vfs.NewCrashableMem())
		r.Start(a)
	}
	r.Settle()

	r.Must(r.Sides[a].Install(ctx, account, rig.VacateAccount))
	r.Must(r.Sides[a].Install(ctx, account, rig.CopyAccount(old, r, account)))
	want := rig.MovedMessages
	if machine { // with no sound side, a deletion may be undone
		v, err := r.List(b, account)
		r.Must(err)
		h = r.Sides[b].Open(account)
		r.Must(h.Remove(ctx, v.Ref, []mailbox.UID{v.Listed[0].UID}))
		h.Close()
		want--
	}
	r.Settle()

	if machine {
		successor := r.Sides[a].FS
		r.Restart(a, late)
		time.Sleep(2 * rig.Bound)
		r.Restart(a, successor)
	} else {
		r.Wire.Cut()
		r.Restore(a, late)
		r.Start(a)
		backup := r.Image(b, 100)
		r.Restart(b, r.Sides[b].FS)
		r.Restore(b, backup)
		r.Start(b)
		r.Wire.Repair()
	}
	r.Settle()
	for side := range r.Sides {
		if v, err := r.List(side, account); err != nil || len(v.Listed) != want {
			r.T.Errorf("side %d has %d messages, want %d (%v)", side, len(v.Listed), want, err)
		}
	}
}

// Bug L5. Home empties an account that has left, and goes down before that has crossed. The machine that
// it had replaced then hands its mail to the other side, and is told that it may be switched off.
func TestAReplacedMachinesMailOutlastsTheEmptyingThatItCrosses(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		account := rig.AccountAt(b)
		r.Pair()
		r.Must(r.Send(a, account, "moved", 100))
		r.Settle()
		r.Part()
		r.Must(r.Send(b, account, "only on the old machine", 100))
		old := r.Image(b, 100)
		r.Restart(b, vfs.NewCrashableMem())
		r.Wire.Repair()
		r.Settle()

		var mover sync.WaitGroup
		emptied := make(chan struct{})
		mover.Go(func() {
			_ = r.Sides[b].Install(r.T.Context(), account, func(acc replica.Installer) error { // the move takes this step again
				r.Wire.HoldUp(b, time.Second)
				close(emptied)
				return rig.VacateAccount(acc)
			})
		})
		<-emptied
		time.Sleep(100 * time.Millisecond)
		r.Sides[b].Dead.Store(true)
		r.Unplug(b)
		successor := r.Image(b, 0)
		time.Sleep(rig.Bound)
		mover.Wait()
		r.Restart(b, old)
		r.Await("the hand-over", func() bool {
			s := r.Sides[b].Status()
			return r.Sides[b].Replaced() && s.Backlog.Changes+s.Backlog.Messages == 0
		})
		r.Restart(b, successor)
		r.Settle()
		for side, s := range r.Sides {
			r.Must(s.Peek(account, func(l *ledger.Ledger) {
				if acc := (merge.Account{Ledger: l}); l.Messages != 1 || !acc.Vacated() || !acc.HasLateMailBeside(merge.Stay{}) {
					t.Errorf("side %d has %d messages; vacated: %v", side, l.Messages, acc.Vacated())
				}
			}))
		}
	})
}

// Bug N5.
func TestAMoveHearsOfADeletionOnEitherSideBetweenItsPasses(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		rig.Stock(r)
		drain := func(side int, name string) {
			r.Must(r.Send(side, "u0", name, 100))
			rig.MoveNamed(r, side, mailbox.Inbox, "", name)
			r.Settle()
		}
		drain(a, "earlier")
		defer r.Sides[a].TrackChanges("u0")()
		drain(a, "here")
		drain(b, "there")
		r.Must(r.Sides[a].Survey(r.T.Context(), "u0", func(acc replica.Reader) {
			if p, _ := acc.PackAgain(new(merge.Parcel)); len(p.Deleted) != 2 {
				t.Errorf("the pass carries %d deletions, want 2", len(p.Deleted))
			}
		}))
	})
}

// Bug L22. The admin port's calls may outlast the node at a stop. AwaitHandoffs, which a move's freeze calls, reads the store
// even if its step has failed because that is closed, and Pebble panics. net/http recovers, and logs the stack.
func TestAFreezeThatMeetsAStopDoesNotPanic(t *testing.T) {
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		stopped := r.Sides[a]
		r.Must(stopped.AwaitHandoffs(r.T.Context(), rig.AccountAt(a)))
		r.Stop(a)
		defer func() {
			if p := recover(); p != nil {
				t.Errorf("it panics: %v", p)
			}
			r.Start(a)
			r.Settle()
		}()
		if stopped.AwaitHandoffs(r.T.Context(), rig.AccountAt(a)) == nil {
			t.Error("a node that has stopped says that nothing is on its way")
		}
	})
}
