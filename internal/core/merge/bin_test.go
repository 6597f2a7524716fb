package merge_test

import (
	"errors"
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

// Bug S32.
func TestMailThatIsPurgedDuringAMoveIsNotKeptByTheNewPair(t *testing.T) {
	from, to := emptyAccount(1), emptyAccount(2)
	from.Self.Bin.Keeps, to.Self.Bin.Keeps = true, true
	r := race{t, from, to}
	takeMail(t, from, 1)
	to.Vacate()
	r.must(mirror(from, to))
	from.Watch(func() { r.must(from.Purge(r.sole(mailbox.Inbox))) })
	r.must(mirror(from, to))
	if to.Ledger.Messages != 0 || to.Ledger.Bin.Messages != 0 {
		t.Errorf("the new pair has %d messages, and keeps %d deleted ones", to.Ledger.Messages, to.Ledger.Bin.Messages)
	}
}

// Bug S34.
func TestQuarantinedMailIsNotDiscardedUnderALegalHold(t *testing.T) {
	r := newRace(t)
	r.a.Inherit(logOfFormat4(t))
	r.a.SetLegalHold(true)
	if err := r.a.DiscardQuarantined(r.a.Quarantined()); !errors.Is(err, merge.ErrHeld) {
		t.Errorf("got %v", err)
	}
	r.shows(mailbox.Inbox, 0, 2)
	r.a.SetLegalHold(false)
	r.must(r.a.DiscardQuarantined(r.a.Quarantined()))
	r.shows(mailbox.Inbox, 0, 0)
}
