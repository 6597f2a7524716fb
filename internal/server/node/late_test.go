package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/server/node"
)

// haunt boots a replaced machine in b's place until it says that it may be switched off, and then its successor again.
func (r *rig) haunt(old *vfs.MemFS) {
	r.t.Helper()
	successor := r.sides[b].disk
	r.restart(b, old)
	r.await("the hand-over", func() bool {
		s := r.sides[b].Status()
		return r.sides[b].Replaced() && s.Backlog.Changes+s.Backlog.Messages == 0
	})
	r.restart(b, successor)
}

// renew has a side rebuilt on an empty disk.
func (r *rig) renew(side int) {
	r.t.Helper()
	r.restore(side, vfs.NewCrashableMem())
	r.start(side)
	r.settle()
}

func TestBugK1ALateDiskIsToldFromWhatHasCrossedWhateverCameBetween(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		old := k1Strand(r, true)
		for i := range 12 {
			if side := i % 2; i%5 < 2 {
				r.renew(side)
			} else {
				r.restart(side, r.sides[side].disk)
			}
			r.settle()
			r.must(r.send(b, "u0", fmt.Sprint("later ", i), 100))
			r.settle()
		}
		r.restore(b, old)
		r.start(b)
		r.settle()
		if !k1Has(r, a, "only on the old disk") {
			t.Error("the late disk's mail is lost")
		}
	})
}

// The line that made the message never crosses, as the message is gone by then.
func TestABackupBringsBackNoMailThatWasDeletedBeforeItCrossed(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		const window = 10 * time.Second
		r.tweak = func(o *node.Options) { o.RetryWindow = window }
		stock(r)
		r.part()
		r.must(r.send(b, "u0", "short-lived", 100))
		backup := r.image(b, 100)
		r.restart(b, r.sides[b].disk)
		k2Move(r, b, mailbox.Inbox, "", "short-lived")
		r.wire.repair()
		r.settle()
		time.Sleep(12 * window)
		r.restore(b, backup)
		r.start(b)
		r.settle()
		if k1Has(r, a, "short-lived") {
			t.Error("deleted mail has come back")
		}
	})
}

func TestBugK1AReplacedMachinesDamagedMailIsNamedAsLost(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		stock(r)
		r.part()
		r.must(r.send(b, "u0", "rotten", 2000))
		r.stop(b)
		r.damageBody(b, "u0", "rotten")
		old := r.sides[b].disk
		r.restart(b, vfs.NewCrashableMem())
		r.wire.repair()
		r.settle()
		r.haunt(old)
		r.awaitLosses(a, 0, 1, "u0")
	})
}

// The deletion is made while b is down to have its first disk put back, so its second disk never hears of that.
func TestBugK2AMoveThatWasLostLongAgoRevivesNothingAtALaterLoss(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		stock(r)
		r.must(r.send(a, "u0", "secret", 1000))
		r.settle()
		r.part()
		k2Move(r, b, mailbox.Inbox, "Sent", "secret")
		first := r.image(b, 100)
		time.Sleep(time.Second) // stamps tell the two disks' moves apart, and this clock stands still otherwise
		r.restore(b, vfs.NewCrashableMem())
		r.start(b)
		r.wire.repair()
		r.settle()
		r.part()
		k2Move(r, a, mailbox.Inbox, "", "secret")
		r.restore(b, first)
		r.start(b)
		r.wire.repair()
		r.settle()
		if _, messages, err := readFolder(t.Context(), r.sides[a].Node, "u0", "Sent"); err != nil || len(messages) > 0 {
			t.Errorf("the deleted message is back (%v)", err)
		}
	})
}

func TestBugK2AReplacedMachineBringsTheBodyOfWhatItRescues(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		stock(r)
		r.must(r.send(a, "u0", "no spam", 1000))
		k2Move(r, a, mailbox.Inbox, "Junk", "no spam")
		r.settle()
		r.part()
		k2Move(r, b, "Junk", mailbox.Inbox, "no spam")
		k2Move(r, a, "Junk", "", "no spam")
		old := r.image(b, 100)
		r.restart(b, vfs.NewCrashableMem())
		r.wire.repair()
		r.settle()
		r.renew(a) // no disk of the pair has ever had the body, or made the deletion
		r.haunt(old)
		r.settle()
		for side := range r.sides {
			if !k1Has(r, side, "no spam") {
				t.Errorf("side %d lacks the message that was moved", side)
			}
		}
	})
}
