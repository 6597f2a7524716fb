package merge_test

import (
	"errors"
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

// Bugs KC1 and KC2.
func TestALoneSideKeepsOnlySoMuchDiscardedMail(t *testing.T) {
	const size, offered = 1000, 20
	for name, c := range map[string]struct {
		held, peerGone bool
		kept, deferred int64
	}{
		"a quota's worth":    {kept: 10, deferred: 10},
		"half of a hold":     {held: true, kept: 3, deferred: 17},
		"with the peer gone": {peerGone: true, kept: 10},
	} {
		r := newRace(t)
		r.a.Self.Bin = merge.BinRules{Keeps: true, MaxHeld: 36 * size}
		r.a.SetLegalHold(c.held)
		r.must(r.a.Deliver(mailbox.ID{'x'}, merge.Mail{Size: 15 * size}, "", mailbox.Quota{}))
		r.dispose("") // more than the quota, but before the outage
		r.a.Ledger.Confirm(r.a.Ledger.Seq)
		r.a.Self.PeerGone = c.peerGone
		discard := func(n byte) error {
			_, err := r.a.FileOrSpare(mailbox.ID{n}, merge.Mail{Size: size}, mailbox.Filing{Unverified: true}, mailbox.Quota{Bytes: 10 * size})
			return err
		}
		var deferred int64
		for n := range byte(offered) {
			if errors.Is(discard(n), merge.ErrUnverified) {
				deferred++
			}
		}
		r.must(discard(0)) // a retry needs no room
		if kept := r.a.Ledger.Bin.Messages - 1; kept != c.kept || deferred != c.deferred {
			t.Errorf("%s: %d are kept and %d deferred, want %d and %d", name, kept, deferred, c.kept, c.deferred)
		}
	}
}

// Bug SH7.
func TestALoneSideMarksOnlyMailThatAnExpungeWouldKeep(t *testing.T) {
	for _, keeps := range []bool{false, true} {
		r := newRace(t)
		r.a.Self.Bin.Keeps = keeps
		want := mailbox.Filing{Unverified: true, Copies: []mailbox.Copy{{Folder: mailbox.Inbox, Flags: []string{mailbox.Deleted}}}}
		if _, err := r.a.FileOrSpare(mailbox.ID{1}, merge.Mail{}, want, mailbox.Quota{}); errors.Is(err, merge.ErrUnverified) == keeps {
			t.Errorf("deleted mail is kept: %v; the delivery gets %v", keeps, err)
		}
	}
}
