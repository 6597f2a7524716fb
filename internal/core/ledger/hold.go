package ledger

import "twinbox.dev/twinbox/internal/core/mailbox"

// A legal hold is a note, and so goes wherever the account's facts do. The rules read Bin.Held,
// which follows the note when that is written, and again whenever the account is opened.

// HoldNote returns the note. It has never Changed if the account has had no hold.
func (l *Ledger) HoldNote() mailbox.Note { return l.Note(mailbox.NoteKey{Kind: mailbox.LegalHold}) }

// readHold finds a hold that the head lacks, as format 5 stores the note without knowing it.
// It writes nothing, as the caller may only be reading: linkHeld does the rest.
func (l *Ledger) readHold() {
	if !l.Bin.Held && l.HoldNote().Exists {
		l.Bin.Held, l.unlinked = true, true
	}
}

// linkHeld comes before the bin or the head is written.
func (l *Ledger) linkHeld() {
	if l.unlinked {
		l.Bin.Held, l.unlinked = false, false
		l.setHeld(true)
	}
}

// setHeld follows the note of the legal hold.
func (l *Ledger) setHeld(held bool) {
	l.linkHeld()
	l.dropPurged()
	if held == l.Bin.Held {
		return
	}
	l.Bin.Held = held
	l.EachBinned(0, func(b *Binned) bool {
		if held {
			l.kv.Link(b.Content, binOwner(b.Serial))
		} else {
			l.kv.Unlink(b.Content, binOwner(b.Serial))
		}
		return true
	})
}
