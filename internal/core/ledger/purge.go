package ledger

import (
	"encoding/hex"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// A purge is a note that names a body. So it reaches the peer in order, and any old disk in its rebuild. On each side it takes
// the deleted messages with that body, but for those that were deleted later. Under a legal hold it takes nothing.

// PurgeOf names the note.
func PurgeOf(content mailbox.ContentID) mailbox.NoteKey {
	return mailbox.NoteKey{Kind: mailbox.PurgedBody, Name: hex.EncodeToString(content[:])}
}

// IsPurged reports whether a purge takes a deleted message.
func (l *Ledger) IsPurged(b *Binned) bool {
	return !l.Bin.Held && b.Precedes(l.Note(PurgeOf(b.Content)).Changed)
}

// Precedes reports whether a message had come and gone before a purge of its body.
func (b *Binned) Precedes(purge mailbox.Stamp) bool { return purge > max(b.Deleted, b.Arrived) }

func (l *Ledger) notePurge(key mailbox.NoteKey) {
	if l.newPurges == nil {
		l.newPurges = map[mailbox.NoteKey]bool{}
	}
	l.newPurges[key] = true
}

// dropPurged reads the bin once for all the purges of a step.
func (l *Ledger) dropPurged() {
	purges := l.newPurges
	if purges == nil {
		return
	}
	l.newPurges = nil
	var dropped []*Binned
	l.EachBinned(0, func(b *Binned) bool {
		if purges[PurgeOf(b.Content)] && l.IsPurged(b) {
			dropped = append(dropped, b)
		}
		return true
	})
	l.Unbin(dropped...)
}
