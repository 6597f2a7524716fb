package ledger

import (
	"encoding/hex"
	"slices"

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
	return !l.Bin.Held && l.Note(PurgeOf(b.Content)).Changed > max(b.Deleted, b.Arrived)
}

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

// A purge lapses once the mail that it took would have expired. One note with no name then has the stamp of the latest that has.
// A disk that has missed that one can't be told which of its deleted mail was purged, and so keeps none from before it.
var lapsedPurges = mailbox.NoteKey{Kind: mailbox.PurgedBody}

func (l *Ledger) noteLapsed(fact mailbox.Note) {
	if fact.Kind != mailbox.PurgedBody {
		return
	}
	var n note
	l.get(l.noteKey(lapsedPurges), &n)
	n.fact = mailbox.Note{NoteKey: lapsedPurges, Exists: true, Changed: max(n.fact.Changed, fact.Changed)}
	l.set(l.noteKey(lapsedPurges), &n)
}

// PurgesLapsedThrough returns that stamp, or 0.
func (l *Ledger) PurgesLapsedThrough() mailbox.Stamp { return l.Note(lapsedPurges).Changed }

// missesPurges reports whether this disk is being rebuilt, and had not heard of all that have lapsed.
func (l *Ledger) missesPurges(lapsed mailbox.Stamp) bool {
	if !l.Rebuilding && !l.Doubts {
		return false
	}
	return l.MissedPurges() || !slices.ContainsFunc(l.Notes(mailbox.PurgedBody), func(n mailbox.Note) bool { return n.Changed >= lapsed })
}

// MissedPurges reports whether the running rebuild has found that. The note with no name is retold before the others.
func (l *Ledger) MissedPurges() bool {
	var n note
	return l.get(l.noteKey(lapsedPurges), &n) && n.missed
}

// ObeyMissedPurges ends such a rebuild. It spares the deletions that the peer has yet to confirm, as that may have no copy.
func (l *Ledger) ObeyMissedPurges() {
	lapsed := l.Note(lapsedPurges)
	l.Unbin(slices.DeleteFunc(l.AllBinned(), func(b *Binned) bool {
		return l.Bin.Held || b.Line > l.Covered || mailbox.StampAt(b.At) > lapsed.Changed
	})...)
	l.set(l.noteKey(lapsedPurges), &note{fact: lapsed})
}
