package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/node"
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
		old := strandOnReplaced(r, true)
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
		if !hasMail(r, a, "only on the old disk") {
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
		moveNamed(r, b, mailbox.Inbox, "", "short-lived")
		r.wire.repair()
		r.settle()
		time.Sleep(12 * window)
		r.restore(b, backup)
		r.start(b)
		r.settle()
		if hasMail(r, a, "short-lived") {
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

// Side a's disk is lost with the mail, and the old machine's metadata meanwhile. Only its outbox is left.
func TestBugO1AReplacedMachineHandsOverAgainAfterARecovery(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	for _, restarts := range []bool{false, true} { // a start renews the outbox
		t.Run(fmt.Sprint("restarted first=", restarts), func(t *testing.T) {
			story(t, func(r *rig) {
				old := strandOnReplaced(r, false)
				successor := r.sides[b].disk
				r.restart(b, old)
				if time.Sleep(time.Minute); restarts {
					r.restart(b, old)
					time.Sleep(time.Minute)
				}
				r.restore(a, vfs.NewCrashableMem())
				r.restart(b, successor)
				r.start(a)
				r.settle()
				r.must(old.RemoveAll("/data/meta"))
				r.haunt(old)
				if r.settle(); !hasMail(r, b, "only on the old disk") {
					t.Error("the pair lacks mail that the replaced machine still has")
				}
			})
		})
	}
}

// The deletion is made while b is down to have its first disk put back, so its second disk never hears of that.
func TestBugK2AMoveThatWasLostLongAgoRevivesNothingAtALaterLoss(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		stock(r)
		r.must(r.send(a, "u0", "secret", 1000))
		r.settle()
		r.part()
		moveNamed(r, b, mailbox.Inbox, "Sent", "secret")
		first := r.image(b, 100)
		time.Sleep(time.Second) // stamps tell the two disks' moves apart, and this clock stands still otherwise
		r.restore(b, vfs.NewCrashableMem())
		r.start(b)
		r.wire.repair()
		r.settle()
		r.part()
		moveNamed(r, a, mailbox.Inbox, "", "secret")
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
		moveNamed(r, a, mailbox.Inbox, "Junk", "no spam")
		r.settle()
		r.part()
		moveNamed(r, b, "Junk", mailbox.Inbox, "no spam")
		moveNamed(r, a, "Junk", "", "no spam")
		old := r.image(b, 100)
		r.restart(b, vfs.NewCrashableMem())
		r.wire.repair()
		r.settle()
		r.renew(a) // no disk of the pair has ever had the body, or made the deletion
		r.haunt(old)
		r.settle()
		for side := range r.sides {
			if !hasMail(r, side, "no spam") {
				t.Errorf("side %d lacks the message that was moved", side)
			}
		}
	})
}

// loseMoverInReunion has b move a message that a deletes, and gives b a new machine so long after they have linked again.
// It returns the old one, and whether the move had crossed, which a second move shows.
func loseMoverInReunion(r *rig, after time.Duration, collected bool) (old *vfs.MemFS, crossed bool) {
	if collected {
		r.keepDeleted = 0
	}
	r.pair()
	r.must(r.send(a, "u0", "saved", 100<<10))
	r.must(r.send(a, "u0", "marker", 10<<10))
	r.settle()
	r.part()
	moveNamed(r, b, mailbox.Inbox, "Sent", "saved")
	moveNamed(r, b, mailbox.Inbox, "Sent", "marker")
	moveNamed(r, a, mailbox.Inbox, "", "saved")
	if collected {
		r.awaitSpace(a)
	} else {
		time.Sleep(2 * time.Minute) // long enough for a collection
	}
	r.wire.setRoundTrip(100 * time.Millisecond)
	r.wire.repair()
	r.await("the link", func() bool { return r.sides[b].Status().Linked })
	time.Sleep(after)
	r.part()
	r.must(r.sides[a].Peek("u0", func(l *ledger.Ledger) { crossed = l.Lookup("Sent").Holds > 0 }))
	old = r.image(b, 100)
	r.restart(b, vfs.NewCrashableMem())
	r.wire.repair()
	r.await("the rebuild", func() bool { return r.sides[a].Status().CaughtUp && r.sides[b].Status().CaughtUp })
	time.Sleep(bound)
	return old, crossed
}

func inSent(r *rig, side int) int {
	_, messages, err := readFolder(r.t.Context(), r.sides[side].Node, "u0", "Sent")
	r.must(err)
	return len(messages)
}

func atEachMomentOfAReunion(t *testing.T, name string, play func(r *rig, after time.Duration)) {
	for after := 0 * time.Millisecond; after < 400*time.Millisecond; after += 50 * time.Millisecond {
		t.Run(fmt.Sprint(name, " after ", after), func(t *testing.T) { story(t, func(r *rig) { play(r, after) }) })
	}
}

func TestBugK2AMoveThatHasCrossedOutlastsItsMachine(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	for _, collected := range []bool{false, true} {
		atEachMomentOfAReunion(t, fmt.Sprint("collected=", collected), func(r *rig, after time.Duration) {
			old, crossed := loseMoverInReunion(r, after, collected)
			want := 2
			switch shown := inSent(r, b); {
			case !crossed, collected && r.sides[a].Status().Losses.Lost == 1:
			case shown != want:
				r.t.Fatalf("after the rebuild %d of the moved messages are left, and none is named as lost", shown)
			default:
				moveNamed(r, a, "Sent", "", "saved")
				r.settle()
				want--
			}
			r.haunt(old)
			time.Sleep(bound) // a lost body that has been found is shown after the next review
			r.settle()
			for side := range r.sides {
				if got := inSent(r, side); got != want {
					r.t.Errorf("with the old machine's mail, side %d has %d of the moved messages, want %d", side, got, want)
				}
			}
		})
	}
}

// Bug K2. The deleting side keeps the body until its peer has confirmed the deletion, though that outlasts keep_deleted, or the disk is crowded.
func TestAMoveThatHasCrossedADeletionOutlastsItsDisk(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	for name, tweak := range map[string]func(*node.Options){
		"by default": func(*node.Options) {},
		"expired":    func(o *node.Options) { o.KeepDeleted = time.Second },
		"crowded":    func(o *node.Options) { o.DiskBudget = 130 << 10 },
	} {
		atEachMomentOfAReunion(t, name, func(r *rig, after time.Duration) {
			r.tweak = tweak
			if _, crossed := loseMoverInReunion(r, after, false); crossed && inSent(r, a) != 2 {
				r.t.Error("the moved message is lost")
			}
		})
	}
}

// From the move until the other disk has the body again, the status counts something as on one disk, and neither side says that it has caught up.
func TestBugK2AMoveWhoseBodyThePeerHasCollectedCountsAsOnOneDisk(t *testing.T) {
	t.Parallel()
	for mover := range 2 {
		story(t, func(r *rig) {
			r.keepDeleted = 0
			deleter := 1 - mover
			r.pair()
			r.must(r.send(a, "u0", "saved", 100<<10))
			r.settle()
			r.part()
			moveNamed(r, mover, mailbox.Inbox, "Sent", "saved")
			moveNamed(r, deleter, mailbox.Inbox, "", "saved")
			r.awaitSpace(deleter)
			r.wire.setRoundTrip(100 * time.Millisecond)
			r.wire.repair()
			r.await("the body", func() bool {
				from, to := r.sides[mover].Status(), r.sides[deleter].Status()
				if r.sides[deleter].Status().Bodies.Bytes > 20<<10 {
					return true
				}
				if from.CaughtUp || to.CaughtUp || from.Backlog.Changes+from.Backlog.Messages+to.Backlog.Changes == 0 {
					r.t.Fatalf("one disk has the only body, and the sides say:\n%+v\n%+v", from, to)
				}
				return false
			})
		})
	}
}
