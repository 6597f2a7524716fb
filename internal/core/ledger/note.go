package ledger

import (
	"strings"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// StandInMemo begins the names of the memos that every delivery looks for, in an account that has had any.
const StandInMemo = "stand-in "

// note is a note's record. A deleted script's stays, like a folder's. A memo's goes a retry window after it has lapsed.
type note struct {
	fact   mailbox.Note
	lapses Age
}

func (n *note) Code(c *codec.Coder) {
	codec.Nested(c, 1, &n.fact)
	codec.Int(c, 2, &n.lapses)
}

func (l *Ledger) noteKey(k mailbox.NoteKey) []byte {
	l.keyBuf = append(l.key(noteKey, uint64(k.Kind)), k.Name...)
	return l.keyBuf
}

// Note returns a note. One that is unknown has never Changed.
func (l *Ledger) Note(k mailbox.NoteKey) mailbox.Note {
	n := note{fact: mailbox.Note{NoteKey: k}}
	l.get(l.noteKey(k), &n)
	return n.fact
}

// Notes returns the notes of some kinds, deleted ones too, by kind and name.
func (l *Ledger) Notes(kinds ...mailbox.NoteKind) (all []mailbox.Note) {
	for _, kind := range kinds {
		all = l.appendNotes(all, uint64(kind))
	}
	return all
}

// AllNotes returns the notes of every kind.
func (l *Ledger) AllNotes() []mailbox.Note { return l.appendNotes(nil) }

func (l *Ledger) appendNotes(all []mailbox.Note, kind ...uint64) []mailbox.Note {
	l.scan(l.key(noteKey, kind...), len(kind), func(key, value []byte) bool {
		if n := new(note); l.decode(key, value, n) {
			all = append(all, n.fact)
		}
		return true
	})
	return all
}

// PutNote stores a note. now is in Unix seconds.
func (l *Ledger) PutNote(fact mailbox.Note, age Age, now int64) {
	n := note{fact: fact}
	switch fact.Kind {
	case mailbox.ActiveScript:
		l.Filtered = fact.Exists
	case mailbox.Granted:
		l.putGrant(fact)
		return
	case mailbox.LegalHold:
		l.setHeld(fact.Exists)
	case mailbox.PurgedBody:
		l.notePurge(fact.NoteKey)
	case mailbox.Invitation:
		l.Invited = true
	case mailbox.Memo:
		l.StandIns = l.StandIns || strings.HasPrefix(fact.Name, StandInMemo)
		n.lapses = age + Age(max(fact.Until-now, 0))
		l.kv.Remind(n.lapses, l.noteKey(fact.NoteKey))
	}
	l.set(l.noteKey(fact.NoteKey), &n)
}

// expireMemo drops a memo, unless it has been renewed.
func (l *Ledger) expireMemo(key []byte, before Age) {
	if n := new(note); l.get(key, n) && n.lapses <= before {
		l.kv.Delete(key)
	}
}
