package mail_test

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/replication/replica"
	"twinbox.dev/twinbox/internal/storage/body/bodytest"
)

func TestDeletedMailIsKeptUntilItExpires(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.KeepDeleted = 4 * time.Minute
		r.Pair()
		r.SendAndDelete(a, "u0", "first", 2, 50<<10)
		time.Sleep(2 * time.Minute)
		r.SendAndDelete(b, "u0", "second", 1, 50<<10)
		r.Restart(a, r.Image(a, 0))
		time.Sleep(100 * time.Second)
		r.WantBinned("within keep_deleted", "u0", 3, 3)
		r.WantBinsReadable("u0")
		if s := r.Sides[a].Status().Deleted; s.Messages != 3 || s.Bytes < 150<<10 || s.Reach < 220*time.Second {
			t.Errorf("after a power cut, the status has %+v", s)
		}
		if used := must.Get(r.Sides[a].Usage("u0"))(t); used.Bytes+used.Messages > 0 {
			t.Errorf("%+v counts against the quota", used)
		}
		time.Sleep(time.Minute)
		r.WantBinned("later", "u0", 1, 1)
		time.Sleep(100 * time.Second)
		r.AwaitSpace(a)
		r.AwaitSpace(b)
		if s := r.Sides[a].Status().Deleted; s.Tally != (ledger.Tally{}) || s.Reach != r.KeepDeleted {
			t.Errorf("in the end, the status has %+v", s)
		}
	})
}

func TestTheLargestAccountsDeletedMailGivesWayBeforeMailIsDeferred(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		const budget = 1 << 20
		r.Tweak = func(o *node.Options) { o.DiskBudget = budget }
		r.Pair()
		began := time.Now()
		r.SendAndDelete(a, "modest", "oldest", 2, 20<<10)
		for i := range 50 { // twice the disk
			r.SendAndDelete(i%2, "greedy", fmt.Sprint("loop ", i), 1, 40<<10)
			time.Sleep(3 * time.Second)
		}
		r.Await("the disk to be 75% full", func() bool { return r.Sides[a].Status().Bodies.Bytes <= budget*3/4 })
		r.WantBinned("after another account's churn", "modest", 2, 2)
		if s := r.Sides[a].Status().Deleted; s.Bytes < budget/2 || s.Reach > time.Since(began)/2 || s.Reach == 0 {
			t.Errorf("after %v, the status has %+v", time.Since(began), s)
		}
	})
}

// Bug CV6.
func TestNoDeletedMailGivesWayOnADiskWithRoom(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.Tweak = func(o *node.Options) { o.DiskBudget = 1 << 20 }
		r.Pair()
		time.Sleep(3 * time.Second)
		r.SendAndDelete(a, "u0", "a burst", 10, 20<<10)
		time.Sleep(time.Minute)
		r.WantBinned("with a fifth of the disk used", "u0", 10, 10)
	})
}

func TestDeletedCopiesThatFreeNothingFlushNoOtherAccount(t *testing.T) {
	t.Parallel()
	for _, size := range []int{100 << 10, 130 << 10, 170 << 10} {
		rig.Story(t, func(r *rig.Rig) {
			const budget = 1 << 20
			r.Tweak = func(o *node.Options) { o.DiskBudget = budget }
			r.Pair()
			r.Must(r.Send(a, "copier", "original", size))
			r.Multiply("copier", 7)
			r.Must(r.Sides[a].Change(r.T.Context(), "copier", func(a replica.Editor) error { return a.(*merge.Account).Delete("Trash") }))
			r.SendAndDelete(a, "modest", "mail", 80-size/(10<<10), 10<<10)
			time.Sleep(5 * time.Minute)
			if kept, stored := len(r.BinOf(a, "modest")), r.Sides[a].Status().Bodies.Bytes; kept < 30 || stored > budget*3/4 {
				t.Errorf("the other account keeps %d deleted messages, and the disk has %d bytes", kept, stored)
			}
		})
	}
}

// Bug KC7. A body is stored before its delivery is refused.
func TestBodiesThatNoMessageUsesGiveWayBeforeDeletedMail(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.Tweak = func(o *node.Options) { o.DiskBudget = 1 << 20 }
		r.Pair()
		r.SendAndDelete(a, "u0", "dear", 6, 5<<10)
		for i := range 300 { // three times the disk
			text := fmt.Append(bodytest.Noise(10<<10), i)
			h := r.Sides[a].Open("full")
			body := must.Get(r.Sides[a].Receive(r.T.Context(), bytes.NewReader(text)))(r.T)
			if _, err := h.Append(r.T.Context(), mailbox.Inbox, mailbox.Quota{Bytes: 1}, backend.NewMessage{Body: body}); err == nil {
				t.Error("mail was taken over the quota")
			}
			body.Release()
			h.Close()
			time.Sleep(500 * time.Millisecond)
		}
		r.WantBinned("after a flood of refused mail", "u0", 6, 6)
	})
}

// Bug KC7.
func TestBodiesThatNoMessageUsesKeepNoDeletedMailFromCrossing(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		const budget = 4 << 20
		r.Tweak = func(o *node.Options) { o.DiskBudget = budget }
		r.Pair()
		r.Part()
		r.SendAndDelete(a, "u0", "dear", 6, 5<<10)
		time.Sleep(time.Minute)
		for i := 0; r.Sides[b].Status().Bodies.Bytes <= budget*77/100; i++ {
			text := fmt.Append(bodytest.Noise(40<<10), i)
			must.Get(r.Sides[b].Receive(r.T.Context(), bytes.NewReader(text)))(r.T).Release()
		}
		r.Rejoin()
		r.Settle()
		time.Sleep(time.Minute)
		r.WantBinned("after a catch-up beside refused mail", "u0", 6, 6)
		r.WantBinsReadable("u0")
	})
}

func TestAnUnconfirmedDeletionGivesWayOnlyToNewMail(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.Tweak = func(o *node.Options) { o.DiskBudget = 200 << 10 }
		r.Pair()
		r.Part()
		r.SendAndDelete(a, "u0", "apart", 1, 170<<10)
		time.Sleep(time.Minute)
		r.WantBinned("on a crowded disk", "u0", 1, 0)
		r.Must(r.Send(a, "u0", "filling", 50<<10))
		time.Sleep(10 * time.Second)
		r.Must(r.Send(a, "u0", "more", 100))
		r.WantBinned("on a full disk", "u0", 0, 0)
	})
}

func TestDeletedMailHoldsUpNoCatchUpOrRebuild(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		r.Part()
		r.SendAndDelete(a, "u0", "apart", 4, 100<<10)
		r.Sides[a].Collect()
		time.Sleep(time.Minute)
		r.Wire.Limit(20 << 10)
		for _, begin := range []func(){r.Rejoin, func() { rig.PutBack(r, b, vfs.NewCrashableMem()) }} {
			sent := r.Wire.Carried[a].Load()
			begin()
			r.Settle()
			if sent = r.Wire.Carried[a].Load() - sent; sent > 50<<10 {
				t.Errorf("%d bytes have crossed before all live mail had", sent)
			}
			awaitSafe(r)
			r.WantBinned("afterwards", "u0", 4, 4)
		}
	})
}

func TestDamageToDeletedMailIsALossOnlyUnderALegalHold(t *testing.T) {
	t.Parallel()
	for held, want := range map[bool]int64{false: 0, true: 1} {
		rig.Story(t, func(r *rig.Rig) {
			r.Pair()
			r.SetHold("u0", held)
			r.Must(r.Send(a, "u0", "rotten", 100))
			r.Settle()
			r.DamageBody(a, "u0", "rotten")
			r.DamageBody(b, "u0", "rotten")
			r.DeleteUnread(a, "u0", "rotten")
			r.Settle()
			if pins := must.Get(r.Sides[a].Bins().Pin(r.T.Context(), r.BinOf(a, "u0")))(t); pins[0] != nil {
				t.Error("a damaged body would be undeleted")
			}
			must.Get(r.Sides[a].Verify(r.T.Context()))(t)
			time.Sleep(rig.Bound)
			r.AwaitLosses(a, 0, want, []string{"u0"}[:want]...)
			must.Get(r.Sides[a].Acknowledge(r.T.Context(), "", false))(t)
			time.Sleep(time.Minute)
			r.AwaitLosses(a, 0, 0)
			r.AwaitLosses(b, 0, 0)
		})
	}
}

func TestAnOldDiskKeepsWhatARebuildDropsUnlessTheAccountWasErased(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		accounts := []string{rig.AccountAt(a), rig.AccountAt(b)}
		for _, account := range accounts {
			r.SendAndDelete(a, account, "early", 1, 100)
			r.Must(r.Send(a, account, "late", 100<<10))
		}
		r.Settle()
		backups := []*vfs.MemFS{r.Image(b, 100), r.Image(b, 100)}
		rig.Together(func(account string) { r.DeleteUnread(a, account, "late") })
		r.Settle()
		rig.PutBack(r, b, backups[0])
		r.Settle()
		for home, account := range accounts {
			r.WantBinned("after a rebuild", account, 2, 2)
			r.WantBinsReadable(account)
			r.Must(r.Sides[home].Install(r.T.Context(), account, func(a replica.Installer) error {
				a.Vacate()
				return nil
			}))
			r.WantBinned("after the erasure", account, 0, 0)
		}
		rig.PutBack(r, b, backups[1])
		r.Settle()
		for _, account := range accounts {
			r.WantBinned("with a disk from before the erasure", account, 0, 0)
		}
		r.AwaitSpace(a)
		r.AwaitSpace(b)
	})
}

func TestDeletedMailSurvivesDamagedMetadata(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		r.SendAndDelete(a, "u0", "gone", 3, 50<<10)
		r.Settle()
		rig.RecoverSide(r, a)
		r.Settle()
		time.Sleep(time.Minute)
		r.WantBinned("after a recovery", "u0", 3, 3)
		r.WantBinsReadable("u0")
	})
}

func TestHeldMailOutlastsBothDisksAndDefersOnlyItsAccount(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.KeepDeleted = 10 * time.Second
		r.Tweak = func(o *node.Options) { o.DiskBudget, o.MaxHeld = 240<<10, 200<<10 }
		r.Pair()
		r.SendAndDelete(a, "u0", "before the hold", 1, 50<<10)
		r.SetHold("u0", true)
		r.SendAndDelete(b, "u0", "linked", 1, 50<<10)
		r.Part()
		r.SendAndDelete(a, "u0", "on a", 1, 50<<10)
		r.SendAndDelete(b, "u0", "on b", 1, 50<<10)
		r.Rejoin()
		for side := range r.Sides {
			r.Settle()
			rig.PutBack(r, side, vfs.NewCrashableMem())
			r.AwaitLink()
		}
		r.Settle()
		time.Sleep(time.Minute)
		r.WantBinned("on two new and crowded disks", "u0", 4, 4)
		r.WantBinsReadable("u0")
		for side := range r.Sides {
			if err := r.Send(side, "u0", "over the cap", 100); !errors.Is(err, mailbox.ErrFullForNow) {
				t.Errorf("a delivery at the cap got %v", err)
			}
			r.Must(r.Send(side, "u1", "to another", 100))
		}
		r.SetHold("u0", false)
		r.Must(r.Send(b, "u0", "over the cap", 100))
		r.AwaitSpace(a)
		r.AwaitSpace(b)
	})
}

// Bug T41. Either side may be moving the account, and must look again at what it has sent.
func TestAPurgeOutdatesWhatEitherSideHasReadOfTheDeletedMail(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		rig.Stock(r)
		r.Settle()
		for side, s := range r.Sides {
			purged, other := s.Bins().Reader("u0"), s.Bins().Reader("u1")
			before := purged.Outdated()
			r.Must(r.Sides[a].Bins().Purge(r.T.Context(), "u0", []mailbox.ContentID{{1}}))
			if before || !purged.Outdated() || other.Outdated() {
				t.Errorf("side %d: outdated before %v, after %v, and for another account %v", side, before, purged.Outdated(), other.Outdated())
			}
		}
	})
}

// Bug M4. When two records of a message have different last moves, \Deleted comes only from the later one. That is meant to
// leave behind a mark which the move had not seen, but it also drops the removal of a mark. So a message that the user
// has undeleted is marked again after a partition, and the next EXPUNGE or CLOSE in its new folder destroys it.
func TestAnUndeletionSurvivesAMoveOnTheOtherSide(t *testing.T) {
	t.Run("control: nobody moves it", func(t *testing.T) { undeleteBesideAMove(t, "INBOX") })
	t.Run("the other side moves it", func(t *testing.T) { undeleteBesideAMove(t, "Sent") })
}

func undeleteBesideAMove(t *testing.T, folder string) {
	rig.Story(t, func(r *rig.Rig) {
		account := rig.AccountAt(a)
		r.Pair()
		r.Must(r.Send(a, account, "wanted after all", 100))
		onA, onB := r.LoginAt(a, account), r.LoginAt(b, account)
		r.Must(onA.Do(`UID STORE 1 +FLAGS (\Deleted)`))

		r.Part()
		if folder != "INBOX" {
			r.Must(onA.Do("UID MOVE 1 " + folder))
		}
		time.Sleep(time.Minute)
		r.Must(onB.Do(`UID STORE 1 -FLAGS (\Deleted)`)) // the last change of that flag, and the only one while apart
		r.Rejoin()
		r.Settle()

		r.Must(onB.Do("SELECT " + folder))
		r.Must(onB.Do("CLOSE"))
		for side, s := range r.Sides {
			if _, messages, err := rig.ReadFolder(r.T.Context(), s.Node, account, folder); err != nil || len(messages) != 1 {
				t.Errorf("side %d: the message that was undeleted has been expunged from %s (%v)", side, folder, err)
			}
		}
	})
}
