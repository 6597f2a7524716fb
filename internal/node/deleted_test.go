package node_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/storage/body"
)

// binOf returns the deleted mail that a side keeps.
func (r *rig) binOf(side int, account string) (all []ledger.Binned) {
	r.must(r.sides[side].Peek(account, func(l *ledger.Ledger) {
		l.EachBinned(0, func(m *ledger.Binned) bool {
			all = append(all, *m)
			return true
		})
	}))
	return all
}

func (r *rig) wantBinned(when, account string, onA, onB int) {
	r.t.Helper()
	if x, y := len(r.binOf(a, account)), len(r.binOf(b, account)); x != onA || y != onB {
		r.t.Errorf("%s, the sides keep %d and %d deleted messages of %s, want %d and %d", when, x, y, account, onA, onB)
	}
}

// wantBinsReadable parts the sides, so that each needs its own bodies.
func (r *rig) wantBinsReadable(account string) {
	r.t.Helper()
	r.part()
	for side, s := range r.sides {
		pins := must.Get(s.Bins().Pin(r.t.Context(), r.binOf(side, account)))(r.t)
		for i, pin := range pins {
			if pin == nil {
				r.t.Errorf("side %d lacks the body of deleted message %d", side, i)
			}
		}
		body.ReleaseAll(pins)
	}
	r.rejoin()
}

func (r *rig) sendAndDelete(side int, account, name string, n, size int) {
	r.t.Helper()
	for i := range n {
		r.must(r.send(side, account, fmt.Sprint(name, " ", i), size))
	}
	r.deleteUnread(side, account, name)
}

func (r *rig) setHold(account string, held bool) {
	r.must(r.sides[a].Change(r.t.Context(), account, func(a *merge.Account) error {
		a.SetLegalHold(held)
		return nil
	}))
}

func TestDeletedMailIsKeptUntilItExpires(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		r.keepDeleted = 4 * time.Minute
		r.pair()
		r.sendAndDelete(a, "u0", "first", 2, 50<<10)
		time.Sleep(2 * time.Minute)
		r.sendAndDelete(b, "u0", "second", 1, 50<<10)
		r.restart(a, r.image(a, 0))
		time.Sleep(100 * time.Second)
		r.wantBinned("within keep_deleted", "u0", 3, 3)
		r.wantBinsReadable("u0")
		if s := r.sides[a].Status().Deleted; s.Messages != 3 || s.Bytes < 150<<10 || s.Reach < 220*time.Second {
			t.Errorf("after a power cut, the status has %+v", s)
		}
		if used := must.Get(r.sides[a].Usage("u0"))(t); used.Bytes+used.Messages > 0 {
			t.Errorf("%+v counts against the quota", used)
		}
		time.Sleep(time.Minute)
		r.wantBinned("later", "u0", 1, 1)
		time.Sleep(100 * time.Second)
		r.awaitSpace(a)
		r.awaitSpace(b)
		if s := r.sides[a].Status().Deleted; s.Tally != (ledger.Tally{}) || s.Reach != r.keepDeleted {
			t.Errorf("in the end, the status has %+v", s)
		}
	})
}

func TestTheLargestAccountsDeletedMailGivesWayBeforeMailIsDeferred(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		const budget = 1 << 20
		r.tweak = func(o *node.Options) { o.DiskBudget = budget }
		r.pair()
		began := time.Now()
		r.sendAndDelete(a, "modest", "oldest", 2, 20<<10)
		for i := range 50 { // twice the disk
			r.sendAndDelete(i%2, "greedy", fmt.Sprint("loop ", i), 1, 40<<10)
			time.Sleep(3 * time.Second)
		}
		r.await("the disk to be 75% full", func() bool { return r.sides[a].Status().Bodies.Bytes <= budget*3/4 })
		r.wantBinned("after another account's churn", "modest", 2, 2)
		if s := r.sides[a].Status().Deleted; s.Bytes < budget/2 || s.Reach > time.Since(began)/2 || s.Reach == 0 {
			t.Errorf("after %v, the status has %+v", time.Since(began), s)
		}
	})
}

func TestDeletedCopiesThatFreeNothingFlushNoOtherAccount(t *testing.T) {
	t.Parallel()
	for _, size := range []int{100 << 10, 130 << 10, 170 << 10} {
		story(t, func(r *rig) {
			const budget = 1 << 20
			r.tweak = func(o *node.Options) { o.DiskBudget = budget }
			r.pair()
			r.must(r.send(a, "copier", "original", size))
			r.multiply("copier", 7)
			r.must(r.sides[a].Change(r.t.Context(), "copier", func(a *merge.Account) error { return a.Delete("Trash") }))
			r.sendAndDelete(a, "modest", "mail", 80-size/(10<<10), 10<<10)
			time.Sleep(5 * time.Minute)
			if kept, stored := len(r.binOf(a, "modest")), r.sides[a].Status().Bodies.Bytes; kept < 30 || stored > budget*3/4 {
				t.Errorf("the other account keeps %d deleted messages, and the disk has %d bytes", kept, stored)
			}
		})
	}
}

func TestAnUnconfirmedDeletionGivesWayOnlyToNewMail(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		r.tweak = func(o *node.Options) { o.DiskBudget = 200 << 10 }
		r.pair()
		r.part()
		r.sendAndDelete(a, "u0", "apart", 1, 170<<10)
		time.Sleep(time.Minute)
		r.wantBinned("on a crowded disk", "u0", 1, 0)
		r.must(r.send(a, "u0", "filling", 50<<10))
		time.Sleep(10 * time.Second)
		r.must(r.send(a, "u0", "more", 100))
		r.wantBinned("on a full disk", "u0", 0, 0)
	})
}

func TestDeletedMailAddsNothingToACatchUpOrARebuild(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		r.pair()
		r.part()
		r.sendAndDelete(a, "u0", "apart", 4, 100<<10)
		r.sides[a].Collect()
		time.Sleep(time.Minute)
		sent := r.wire.carried[a].Load()
		r.rejoin()
		r.settle()
		putBack(r, b, vfs.NewCrashableMem())
		r.settle()
		if sent = r.wire.carried[a].Load() - sent; sent > 50<<10 {
			t.Errorf("%d bytes have crossed", sent)
		}
		r.wantBinned("afterwards", "u0", 4, 0)
	})
}

func TestDamageToDeletedMailIsALossOnlyUnderALegalHold(t *testing.T) {
	t.Parallel()
	for held, want := range map[bool]int64{false: 0, true: 1} {
		story(t, func(r *rig) {
			r.pair()
			r.setHold("u0", held)
			r.must(r.send(a, "u0", "rotten", 100))
			r.settle()
			r.damageBody(a, "u0", "rotten")
			r.damageBody(b, "u0", "rotten")
			r.deleteUnread(a, "u0", "rotten")
			r.settle()
			if pins := must.Get(r.sides[a].Bins().Pin(r.t.Context(), r.binOf(a, "u0")))(t); pins[0] != nil {
				t.Error("a damaged body would be undeleted")
			}
			must.Get(r.sides[a].Verify(r.t.Context()))(t)
			time.Sleep(bound)
			r.awaitLosses(a, 0, want, []string{"u0"}[:want]...)
			must.Get(r.sides[a].Acknowledge(r.t.Context(), "", false))(t)
			time.Sleep(time.Minute)
			r.awaitLosses(a, 0, 0)
			r.awaitLosses(b, 0, 0)
		})
	}
}

func TestAnOldDiskKeepsWhatARebuildDropsUnlessTheAccountWasErased(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		r.pair()
		accounts := []string{accountAt(a), accountAt(b)}
		for _, account := range accounts {
			r.sendAndDelete(a, account, "early", 1, 100)
			r.must(r.send(a, account, "late", 100<<10))
		}
		r.settle()
		backups := []*vfs.MemFS{r.image(b, 100), r.image(b, 100)}
		together(func(account string) { r.deleteUnread(a, account, "late") })
		r.settle()
		putBack(r, b, backups[0])
		r.settle()
		for home, account := range accounts {
			r.wantBinned("after a rebuild", account, 2, 2)
			r.wantBinsReadable(account)
			r.must(r.sides[home].Install(r.t.Context(), account, func(a *merge.Account) error {
				a.Vacate()
				return nil
			}))
			r.wantBinned("after the erasure", account, 0, 0)
		}
		putBack(r, b, backups[1])
		r.settle()
		for _, account := range accounts {
			r.wantBinned("with a disk from before the erasure", account, 0, 0)
		}
		r.awaitSpace(a)
		r.awaitSpace(b)
	})
}

func TestDeletedMailSurvivesDamagedMetadata(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		r.pair()
		r.sendAndDelete(a, "u0", "gone", 3, 50<<10)
		r.settle()
		recoverSide(r, a)
		r.settle()
		time.Sleep(time.Minute)
		r.wantBinned("after a recovery", "u0", 3, 3)
		r.wantBinsReadable("u0")
	})
}

func TestHeldMailOutlastsBothDisksAndDefersOnlyItsAccount(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		r.keepDeleted = 10 * time.Second
		r.tweak = func(o *node.Options) { o.DiskBudget, o.MaxHeld = 240<<10, 200<<10 }
		r.pair()
		r.sendAndDelete(a, "u0", "before the hold", 1, 50<<10)
		r.setHold("u0", true)
		r.sendAndDelete(b, "u0", "linked", 1, 50<<10)
		r.part()
		r.sendAndDelete(a, "u0", "on a", 1, 50<<10)
		r.sendAndDelete(b, "u0", "on b", 1, 50<<10)
		r.rejoin()
		for side := range r.sides {
			r.settle()
			putBack(r, side, vfs.NewCrashableMem())
			r.awaitLink()
		}
		r.settle()
		time.Sleep(time.Minute)
		r.wantBinned("on two new and crowded disks", "u0", 4, 4)
		r.wantBinsReadable("u0")
		for side := range r.sides {
			if err := r.send(side, "u0", "over the cap", 100); !errors.Is(err, mailbox.ErrFullForNow) {
				t.Errorf("a delivery at the cap got %v", err)
			}
			r.must(r.send(side, "u1", "to another", 100))
		}
		r.setHold("u0", false)
		r.must(r.send(b, "u0", "over the cap", 100))
		r.awaitSpace(a)
		r.awaitSpace(b)
	})
}

// Bug T41. Either side may be moving the account, and must look again at what it has sent.
func TestAPurgeOutdatesWhatEitherSideHasReadOfTheDeletedMail(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		stock(r)
		r.settle()
		for side, s := range r.sides {
			purged, other := s.Bins().Reader("u0"), s.Bins().Reader("u1")
			before := purged.Outdated()
			r.must(r.sides[a].Bins().Purge(r.t.Context(), "u0", []mailbox.ContentID{{1}}))
			if before || !purged.Outdated() || other.Outdated() {
				t.Errorf("side %d: outdated before %v, after %v, and for another account %v", side, before, purged.Outdated(), other.Outdated())
			}
		}
	})
}
