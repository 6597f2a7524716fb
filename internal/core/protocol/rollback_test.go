package protocol

import (
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

// Bug KN19.
func TestALostDisksWitnessGivesARolledBackPeerAway(t *testing.T) {
	for _, rolledBack := range []bool{false, true} {
		f := newFork(t, false)
		a := snapshot(f.a, f.b1)
		if !rolledBack {
			a = *f.a
		}
		f.b1.sync()
		b := f.boot(*f.boot(f.b1.emptied()))
		f.link(f.boot(a), b)
		if gaps := b.disk.Gaps.Open(); (len(gaps) > 0) != rolledBack {
			t.Errorf("rolled back: %v, and the gaps are %v", rolledBack, gaps)
		}
	}
}

// Bug DR3.
func TestARealSideIsNoSpareAfterHalfAMeetingWithoutItsDisk(t *testing.T) {
	f := newFork(t, false)
	a := used(f.a)
	clone := snapshot(a, f.b1)
	bare := f.boot(*f.boot(a.emptied()))
	f.link(&machine{bare.disk.Clone(), bare.witness}, f.b1)

	if err := meeting(f.boot(clone), &machine{f.b1.disk.Clone(), f.b1.witness}); err == nil {
		t.Error("a clone from before that start gets a link")
	}
	if err := meeting(f.boot(machine{a.disk, bare.witness}), f.b1); err != nil || f.b1.disk.PeerMayBeClone {
		t.Errorf("the real side gets the error %v, and may be a clone: %v", err, f.b1.disk.PeerMayBeClone)
	}
}

// Limit 3.
func TestAResumedCopyJumpsThoughItHasEveryAccount(t *testing.T) {
	f := newFork(t, false)
	if d := resumed(f.boot(machine{disk: f.a.disk})).disk; d.Declared != 1 || !d.MayServe() {
		t.Errorf("the disk has %+v", d.Births)
	}
}

// Limit 3.
func TestASnapshotThatServesAloneUsesNoUIDAgain(t *testing.T) {
	f := newFork(t, false)
	var highest mailbox.UID
	for _, later := range []uint32{0, 1, 100, 100_000} { // each run starts from the same records
		d, s, shown := f.boot(*f.a), newServer(0), history{}
		if later > 0 {
			d.disk.SkipUnheard(f.now + later)
		}
		s.self.Skip = d.disk.Skip
		s.deliver(mailbox.ID{1})
		shown.lookAlone(s)
		uid := shown[mailbox.ID{1}][0]
		if uid <= highest {
			t.Errorf("after %d s it shows UID %d, and an earlier run has shown %d", later, uid, highest)
		}
		highest = uid
		if err := meeting(d, &machine{f.b1.disk.Clone(), f.b1.witness}); err != nil || d.disk.Skip != 0 {
			t.Errorf("it still skips %d after a meeting (%v)", d.disk.Skip, err)
		}
	}
}

// afterReplacement returns INBOX's numbers once side a has skipped so far while alone, and has then rebuilt a new b.
// The first b has heard of the skip if it came back in between.
func afterReplacement(skip, extra uint64, cameBack bool) mailbox.HighWater {
	pair := [2]*server{newServer(0), newServer(1)}
	a := pair[0]
	a.deliver(mailbox.ID{1})
	exchange(pair, 100, func(int, []byte) {})
	a.self.Skip = skip
	history{}.lookAlone(a)
	a.deliver(mailbox.ID{2})
	history{}.lookAlone(a)
	a.self.Skip = 0
	if cameBack {
		exchange(pair, 100, func(int, []byte) {})
		history{}.lookAlone(a)
	}
	pair[1] = newServer(1)
	pair[1].self.Births = merge.Births{Birth: 1, Harmful: 1, Extra: extra}
	a.self.Births = merge.Births{PeerBirth: 1, Harmful: 1, Extra: extra, Fill: merge.Whole}
	exchange(pair, 100, func(int, []byte) {})
	return a.account.Ledger.Folder(mailbox.InboxID).HighWater
}

// Bug TB1.
func TestAJumpCountsOnlyAnUnagreedSkipTowardsItsExtra(t *testing.T) {
	const skip, slack = 100_000, 2 * mailbox.BlockUIDs
	for name, c := range map[string]struct {
		extra    uint64
		cameBack bool
		further  int64
	}{
		"a skip within the extra":     {3 * skip, false, 0},
		"a skip beyond the extra":     {skip / 4, false, skip * 3 / 4},
		"a skip that the peer stored": {3 * skip, true, skip},
	} {
		extra := c.extra + merge.UnwitnessedExtra
		with, without := afterReplacement(skip, extra, c.cameBack), afterReplacement(0, extra, c.cameBack)
		for _, further := range []int64{int64(with.Next) - int64(without.Next), int64(with.ModSeq) - int64(without.ModSeq)} {
			if further < c.further-slack || further > c.further+slack {
				t.Errorf("%s: the numbers end %d further, want about %d", name, further, c.further)
			}
		}
	}
}

// Bug RP7.
func TestAHarmlessLossTakesNoUIDFromMailThatWasBeingMoved(t *testing.T) {
	id := mailbox.ID{1}
	for side := range 2 {
		for cut := range 20 {
			pair := [2]*server{newServer(0), newServer(1)}
			lost, sound, shown := pair[side], pair[1-side], history{}
			lost.deliverTo(id, "Junk")
			exchange(pair, 100, func(int, []byte) {})
			lost.alone(func() {
				a := lost.account
				f, _ := a.Rules.OpenName("Junk")
				_, _, _ = a.Rules.Move(f.Ref(), []mailbox.UID{a.Ledger.Message(id).UIDIn(f.ID())}, mailbox.Inbox)
			})
			exchange(pair, cut, func(int, []byte) {})
			shown.lookAlone(sound)

			pair[side] = newServer(side)
			pair[side].self.Births, sound.self.Births = merge.Births{Birth: 1}, merge.Births{PeerBirth: 1, Fill: merge.Whole}
			exchange(pair, 100, func(int, []byte) {})
			if shown.lookAlone(sound); len(shown[id]) > 1 {
				t.Errorf("side %d, cut after %d: it had the UIDs %v", side, cut, shown[id])
			}
		}
	}
}

// Bug RP6. A second pair, with the same past, is stopped where the backup is taken.
func TestABackupFromTheMiddleOfAVerdictTakesNoAgreedUID(t *testing.T) {
	side := mailbox.Home("u").Peer()
	apart := func(cut int) [2]*server {
		pair := [2]*server{newServer(0), newServer(1)}
		leader := pair[side.Peer()]
		history{}.lookAlone(pair[side])
		history{}.lookAlone(leader)
		leader.alone(func() { deliverMany(leader.account, mailbox.Inbox) })
		exchange(pair, cut, func(int, []byte) {})
		return pair
	}
	for cut, whole := 0, false; !whole; cut++ {
		pair, backup, shown := apart(1000), apart(cut)[side], history{}
		whole = backup.account.Current()
		sound := pair[side.Peer()]
		shown.lookAlone(sound)
		exchange(pair, 1000, func(int, []byte) {})

		pair[side] = backup
		backup.self.Births, sound.self.Births = merge.Births{Birth: 1}, merge.Births{PeerBirth: 1, Fill: merge.Whole}
		exchange(pair, 1000, func(int, []byte) {})
		shown.lookAlone(sound)
		for _, uids := range shown {
			if len(uids) != 1 {
				t.Fatalf("cut after %d: a message had the UIDs %v", cut, uids)
			}
		}
	}
}
