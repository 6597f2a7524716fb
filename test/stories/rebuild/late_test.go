package rebuild_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/node"
)

// haunt boots a replaced machine in b's place until it says that it may be switched off, and then its successor again.
func haunt(r *rig.Rig, old *vfs.MemFS) {
	r.T.Helper()
	successor := r.Sides[b].FS
	r.Restart(b, old)
	r.Await("the hand-over", func() bool {
		s := r.Sides[b].Status()
		return r.Sides[b].Replaced() && s.Backlog.Changes+s.Backlog.Messages == 0
	})
	r.Restart(b, successor)
}

// renew has a side rebuilt on an empty disk.
func renew(r *rig.Rig, side int) {
	r.T.Helper()
	r.Restore(side, vfs.NewCrashableMem())
	r.Start(side)
	r.Settle()
}

// Bug K1.
func TestALateDiskIsToldFromWhatHasCrossedWhateverCameBetween(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		old := strandOnReplaced(r, true)
		for i := range 12 {
			if side := i % 2; i%5 < 2 {
				renew(r, side)
			} else {
				r.Restart(side, r.Sides[side].FS)
			}
			r.Settle()
			r.Must(r.Send(b, "u0", fmt.Sprint("later ", i), 100))
			r.Settle()
		}
		r.Restore(b, old)
		r.Start(b)
		r.Settle()
		if !hasMail(r, a, "only on the old disk") {
			t.Error("the late disk's mail is lost")
		}
	})
}

// The line that made the message never crosses, as the message is gone by then.
func TestABackupBringsBackNoMailThatWasDeletedBeforeItCrossed(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		const window = 10 * time.Second
		r.Tweak = func(o *node.Options) { o.RetryWindow = window }
		rig.Stock(r)
		r.Part()
		r.Must(r.Send(b, "u0", "short-lived", 100))
		backup := r.Image(b, 100)
		r.Restart(b, r.Sides[b].FS)
		rig.MoveNamed(r, b, mailbox.Inbox, "", "short-lived")
		r.Wire.Repair()
		r.Settle()
		time.Sleep(12 * window)
		r.Restore(b, backup)
		r.Start(b)
		r.Settle()
		if hasMail(r, a, "short-lived") {
			t.Error("deleted mail has come back")
		}
	})
}

// Bug K1.
func TestAReplacedMachinesDamagedMailIsNamedAsLost(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		rig.Stock(r)
		r.Part()
		r.Must(r.Send(b, "u0", "rotten", 2000))
		r.Stop(b)
		r.DamageBody(b, "u0", "rotten")
		old := r.Sides[b].FS
		r.Restart(b, vfs.NewCrashableMem())
		r.Wire.Repair()
		r.Settle()
		haunt(r, old)
		r.AwaitLosses(a, 0, 1, "u0")
	})
}

// Bug O1. Side a's disk is lost with the mail, and the old machine's metadata meanwhile. Only its outbox is left.
func TestAReplacedMachineHandsOverAgainAfterARecovery(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	for _, restarts := range []bool{false, true} { // a start renews the outbox
		t.Run(fmt.Sprint("restarted first=", restarts), func(t *testing.T) {
			rig.Story(t, func(r *rig.Rig) {
				old := strandOnReplaced(r, false)
				successor := r.Sides[b].FS
				r.Restart(b, old)
				if time.Sleep(time.Minute); restarts {
					r.Restart(b, old)
					time.Sleep(time.Minute)
				}
				r.Restore(a, vfs.NewCrashableMem())
				r.Restart(b, successor)
				r.Start(a)
				r.Settle()
				r.Must(old.RemoveAll("/data/meta"))
				haunt(r, old)
				if r.Settle(); !hasMail(r, b, "only on the old disk") {
					t.Error("the pair lacks mail that the replaced machine still has")
				}
			})
		})
	}
}

// Bug K2. The deletion is made while b is down to have its first disk put back, so its second disk never hears of that.
func TestAMoveThatWasLostLongAgoRevivesNothingAtALaterLoss(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		rig.Stock(r)
		r.Must(r.Send(a, "u0", "secret", 1000))
		r.Settle()
		r.Part()
		rig.MoveNamed(r, b, mailbox.Inbox, "Sent", "secret")
		first := r.Image(b, 100)
		time.Sleep(time.Second) // stamps tell the two disks' moves apart, and this clock stands still otherwise
		r.Restore(b, vfs.NewCrashableMem())
		r.Start(b)
		r.Wire.Repair()
		r.Settle()
		r.Part()
		rig.MoveNamed(r, a, mailbox.Inbox, "", "secret")
		r.Restore(b, first)
		r.Start(b)
		r.Wire.Repair()
		r.Settle()
		if _, messages, err := rig.ReadFolder(r.T.Context(), r.Sides[a].Node, "u0", "Sent"); err != nil || len(messages) > 0 {
			t.Errorf("the deleted message is back (%v)", err)
		}
	})
}

// Bug K2.
func TestAReplacedMachineBringsTheBodyOfWhatItRescues(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		rig.Stock(r)
		r.Must(r.Send(a, "u0", "no spam", 1000))
		rig.MoveNamed(r, a, mailbox.Inbox, "Junk", "no spam")
		r.Settle()
		r.Part()
		rig.MoveNamed(r, b, "Junk", mailbox.Inbox, "no spam")
		rig.MoveNamed(r, a, "Junk", "", "no spam")
		old := r.Image(b, 100)
		r.Restart(b, vfs.NewCrashableMem())
		r.Wire.Repair()
		r.Settle()
		renew(r, a) // no disk of the pair has ever had the body, or made the deletion
		haunt(r, old)
		r.Settle()
		for side := range r.Sides {
			if !hasMail(r, side, "no spam") {
				t.Errorf("side %d lacks the message that was moved", side)
			}
		}
	})
}

// loseMoverInReunion has b move a message that a deletes, and gives b a new machine so long after they have linked again.
// It returns the old one, and whether the move had crossed, which a second move shows.
func loseMoverInReunion(r *rig.Rig, after time.Duration, collected bool) (old *vfs.MemFS, crossed bool) {
	if collected {
		r.KeepDeleted = 0
	}
	r.Pair()
	r.Must(r.Send(a, "u0", "saved", 100<<10))
	r.Must(r.Send(a, "u0", "marker", 10<<10))
	r.Settle()
	r.Part()
	rig.MoveNamed(r, b, mailbox.Inbox, "Sent", "saved")
	rig.MoveNamed(r, b, mailbox.Inbox, "Sent", "marker")
	rig.MoveNamed(r, a, mailbox.Inbox, "", "saved")
	if collected {
		r.AwaitSpace(a)
	} else {
		time.Sleep(2 * time.Minute) // long enough for a collection
	}
	r.Wire.SetRoundTrip(100 * time.Millisecond)
	r.Wire.Repair()
	r.Await("the link", func() bool { return r.Sides[b].Status().Linked })
	time.Sleep(after)
	r.Part()
	r.Must(r.Sides[a].Peek("u0", func(l *ledger.Ledger) { crossed = l.Lookup("Sent").Holds > 0 }))
	old = r.Image(b, 100)
	r.Restart(b, vfs.NewCrashableMem())
	r.Wire.Repair()
	r.Await("the rebuild", func() bool { return r.Sides[a].Status().CaughtUp && r.Sides[b].Status().CaughtUp })
	time.Sleep(rig.Bound)
	return old, crossed
}

func inSent(r *rig.Rig, side int) int {
	_, messages, err := rig.ReadFolder(r.T.Context(), r.Sides[side].Node, "u0", "Sent")
	r.Must(err)
	return len(messages)
}

func atEachMomentOfAReunion(t *testing.T, name string, play func(r *rig.Rig, after time.Duration)) {
	for after := 0 * time.Millisecond; after < 400*time.Millisecond; after += 50 * time.Millisecond {
		t.Run(fmt.Sprint(name, " after ", after), func(t *testing.T) { rig.Story(t, func(r *rig.Rig) { play(r, after) }) })
	}
}

// Bug K2.
func TestAMoveThatHasCrossedOutlastsItsMachine(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	for _, collected := range []bool{false, true} {
		atEachMomentOfAReunion(t, fmt.Sprint("collected=", collected), func(r *rig.Rig, after time.Duration) {
			old, crossed := loseMoverInReunion(r, after, collected)
			want := 2
			switch shown := inSent(r, b); {
			case !crossed, collected && r.Sides[a].Status().Losses.Lost == 1:
			case shown != want:
				r.T.Fatalf("after the rebuild %d of the moved messages are left, and none is named as lost", shown)
			default:
				rig.MoveNamed(r, a, "Sent", "", "saved")
				r.Settle()
				want--
			}
			haunt(r, old)
			time.Sleep(rig.Bound) // a lost body that has been found is shown after the next review
			r.Settle()
			for side := range r.Sides {
				if got := inSent(r, side); got != want {
					r.T.Errorf("with the old machine's mail, side %d has %d of the moved messages, want %d", side, got, want)
				}
			}
		})
	}
}

// Bug K2. The deleting side keeps the body until its peer has confirmed the deletion, though that outlasts keep_deleted, or the disk is crowded.
func TestAMoveThatHasCrossedADeletionOutlastsItsDisk(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	for name, tweak := range map[string]func(*node.Options){
		"by default": func(*node.Options) {},
		"expired":    func(o *node.Options) { o.KeepDeleted = time.Second },
		"crowded":    func(o *node.Options) { o.DiskBudget = 130 << 10 },
	} {
		atEachMomentOfAReunion(t, name, func(r *rig.Rig, after time.Duration) {
			r.Tweak = tweak
			if _, crossed := loseMoverInReunion(r, after, false); crossed && inSent(r, a) != 2 {
				r.T.Error("the moved message is lost")
			}
		})
	}
}

// Bug K2. From the move until the other disk has the body again, the status counts something as on one disk, and neither side says that it has caught up.
func TestAMoveWhoseBodyThePeerHasCollectedCountsAsOnOneDisk(t *testing.T) {
	t.Parallel()
	for mover := range 2 {
		rig.Story(t, func(r *rig.Rig) {
			r.KeepDeleted = 0
			deleter := 1 - mover
			r.Pair()
			r.Must(r.Send(a, "u0", "saved", 100<<10))
			r.Settle()
			r.Part()
			rig.MoveNamed(r, mover, mailbox.Inbox, "Sent", "saved")
			rig.MoveNamed(r, deleter, mailbox.Inbox, "", "saved")
			r.AwaitSpace(deleter)
			r.Wire.SetRoundTrip(100 * time.Millisecond)
			r.Wire.Repair()
			r.Await("the body", func() bool {
				from, to := r.Sides[mover].Status(), r.Sides[deleter].Status()
				if r.Sides[deleter].Status().Bodies.Bytes > 20<<10 {
					return true
				}
				if from.CaughtUp || to.CaughtUp || from.Backlog.Changes+from.Backlog.Messages+to.Backlog.Changes == 0 {
					r.T.Fatalf("one disk has the only body, and the sides say:\n%+v\n%+v", from, to)
				}
				return false
			})
		})
	}
}

// A late disk may lack a message that it has heard of, and yet the pair's copy be the last. So it deletes nothing for lacking it.

// Bug O9.
func TestALateDiskKeepsMailThatItHadGivenUpAsLost(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		const window = time.Minute
		r.Tweak = func(o *node.Options) { o.RetryWindow = window }
		r.Pair()
		r.Must(r.Send(a, "u0", "rotten", 100))
		r.Settle()
		backup := r.Image(a, 100)
		for side := range r.Sides {
			r.DamageBody(side, "u0", "rotten")
		}
		_, err := r.Sides[a].Verify(r.T.Context())
		r.Must(err)
		r.AwaitLosses(a, 0, 1, "u0")
		acknowledge(r)
		r.Settle()
		time.Sleep(10 * window) // until its tombstone has gone
		right := loseAllBut(r, backup)
		rig.ExpectDrafts(r, "from the backup", "rotten")
		rig.PutBack(r, b, right)
		rig.ExpectDrafts(r, "with the right disk", "rotten")
	})
}

// Bug O9. Many clients move mail by a copy and a deletion. Older copies then bring back both, and the user deletes either.
func TestALateDiskKeepsTheOneOfTwoCopiesThatAUserHasKept(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		rig.SaveDraft(r, "precious")
		status, messages, err := rig.Inbox(r.T.Context(), r.Sides[a].Node, "u0")
		r.Must(err)
		h := r.Sides[a].Open("u0")
		_, err = h.Copy(r.T.Context(), status.Ref, []mailbox.UID{messages[0].UID}, "Sent", mailbox.Quota{})
		h.Close()
		r.Must(err)
		r.Settle()
		backup := r.Image(a, 100)
		deleteDraft(r, "precious")
		right := loseAllBut(r, backup)
		moveOrDelete(r, a, "Sent", "", "precious")
		r.Settle()
		rig.PutBack(r, b, right)
		if n := r.Copies(a, "u0", "Sent"); n != 0 {
			r.T.Errorf("Sent has %d again", n)
		}
		rig.ExpectDrafts(r, "with the right disk", "precious")
	})
}

// A disk that turns up after a gap should delete again what an older copy has brought back. It must take nothing else: see rebuild/late_test.go too.

// One slip: a side is restored while its peer runs on an empty folder that its witness can't tell from a new disk. See unmounted_test.go for one that it can.
// Bug O9.
func TestDeletedMailThatABackupBroughtBackGoesWithTheDiskThatWasNotMounted(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	for restored := range 2 {
		t.Run(fmt.Sprint("side ", restored, " is restored"), func(t *testing.T) {
			rig.Story(t, func(r *rig.Rig) {
				other := 1 - restored
				r.Pair()
				for _, name := range []string{"kept", "deleted", "deleted, and moved since"} {
					rig.SaveDraft(r, name)
				}
				backup := r.Image(restored, 100)
				deleteDraft(r, "deleted")
				deleteDraft(r, "deleted, and moved since")
				rig.SaveDraft(r, "late")
				r.Stop(other)
				right := r.Image(other, 100)
				r.Restore(restored, backup)
				r.Start(restored)
				r.Must(r.Send(restored, "u0", "meanwhile", 100))
				rig.PutBack(r, other, vfs.NewCrashableMem())
				moveOrDelete(r, a, mailbox.Inbox, "Sent", "deleted, and moved since")
				moveOrDelete(r, b, "Sent", mailbox.Inbox, "deleted, and moved since")
				rig.SaveDraft(r, "new")
				rig.PutBack(r, restored, vfs.NewCrashableMem()) // so that only what has been passed on is left
				rig.PutBack(r, other, right)
				rig.ExpectDrafts(r, "with the right disk", "kept", "late", "meanwhile", "new")
			})
		})
	}
}

// Bug O9. Each of the two disks has mail that the other never had, so neither can speak of what it lacks.
func TestALateDiskDeletesNothingThatItNeverHad(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	for _, how := range []string{"a backup", "recovered", "resumed"} {
		t.Run(how, func(t *testing.T) {
			rig.Story(t, func(r *rig.Rig) {
				r.Pair()
				rig.SaveDraft(r, "on both")
				r.Stop(b)
				lateDisk := r.Image(b, 100)
				r.Restart(b, r.Sides[b].FS)
				r.Settle()
				r.Must(r.Send(a, "u0", "in the backup", 100))
				r.Settle()
				backup := r.Image(a, 100)
				rig.SaveDraft(r, "lost")
				r.Stop(a)
				r.Stop(b)
				r.Restart(b, lateDisk)
				r.Must(r.Send(b, "u0", "on the late disk", 100))
				r.Stop(b)
				lateDisk = r.Image(b, 100)

				r.Restore(a, backup)
				r.Start(a)
				switch how {
				case "recovered":
					rig.RecoverSide(r, a)
				case "resumed":
					r.Must(r.Sides[a].Resume())
				}
				rig.PutBack(r, b, vfs.NewCrashableMem())
				r.Restart(b, r.Sides[b].FS)
				rig.PutBack(r, b, lateDisk)
				rig.ExpectDrafts(r, "in the end", "in the backup", "on both", "on the late disk")
			})
		})
	}
}

// A replaced machine is never resupplied, so it doesn't learn what the pair has.
func TestDeletedMailThatABackupBroughtBackGoesWithAReplacedMachinesVisit(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		rig.SaveDraft(r, "deleted")
		backup := r.Image(a, 100)
		deleteDraft(r, "deleted")
		r.Stop(b)
		machine := r.Sides[b].FS
		r.Restore(a, backup)
		r.Start(a)
		r.Restart(b, vfs.NewCrashableMem())
		r.Settle()
		successor := r.Sides[b].FS
		r.Restart(b, machine)
		time.Sleep(time.Minute)
		r.Restart(b, successor)
		r.Settle()
		rig.ExpectDrafts(r, "after the hand-over")
		rig.ExpectGaps(r, "after the hand-over", 1)
	})
}
