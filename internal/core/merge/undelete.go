package merge

import (
	"slices"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// An operator's commands on deleted mail.

// returnOf returns the live message that a deleted one has come back as, or nil.
func (a *Account) returnOf(b *ledger.Binned) *ledger.Message {
	like := &mailbox.Message{ID: b.ID, UIDL: b.UIDL, Content: b.Content, Date: b.Date}
	if m := a.Ledger.Message(b.Lineage().First.Restored()); a.Self.sameMail(m, like) { // the usual case, in one lookup and not six
		return m
	}
	if copies := a.restoredCopies(like); len(copies) > 0 {
		return copies[0]
	}
	return nil
}

// HasUndeleted reports whether a deleted message has come back, and this disk has its body.
func (a *Account) HasUndeleted(b *ledger.Binned) bool {
	m := a.returnOf(b)
	return m != nil && !m.Lost() && !a.lacks(m)
}

// Purge is Remove, but neither side keeps the messages, nor any copy that was deleted before, or is in quarantine.
func (a *Account) Purge(ref mailbox.Ref, uids []mailbox.UID) error {
	if err := a.MayDestroy(); err != nil {
		return err
	}
	f, err := a.openFor(ref, mailbox.MayRemove)
	if err != nil {
		return err
	}
	for _, m := range a.chooseWithHidden(f, uids) {
		a.writeNote(mailbox.Note{NoteKey: ledger.PurgeOf(m.Content), Exists: true})
		a.buryAs(m, mailbox.Purged)
	}
	return a.DiscardQuarantined(slices.DeleteFunc(a.Quarantined(), func(h Handed) bool { return !a.isPurged(h) }))
}

// mirrorPurges takes over another pair's, as an old disk of ours may have that mail from an earlier stay.
// A new stamp would also take the copies that have been deleted since.
func (a *Account) mirrorPurges(purges []mailbox.Note) {
	for _, fact := range purges {
		if fact.Changed > a.Ledger.Note(fact.NoteKey).Changed {
			a.Ledger.Clock = max(a.Ledger.Clock, fact.Changed)
			a.recordNote(fact, ours)
		}
	}
}
