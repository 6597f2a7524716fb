package ledger

import (
	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// The lines of a message are left out of the stream if its deletion is to follow, and their positions count as heard.
// But the sender's disk may be lost first, with the copy that a client made of it. So the receiver lists such a message
// until it has the deletion, or the message that it lacked, and until then a late disk's lines about it are news.

// Omission stands for a message's lines that were left out.
type Omission struct {
	Message mailbox.ID
	Creates bool
	Deletes bool // an earlier line for its deletion than the one at which that crosses
	// These are of the last move in those lines, if we lack the message: where it led, and the message's LastMove after it.
	MovedTo mailbox.FolderID
	MovedAt mailbox.Stamp
}

// Code implements codec.Record.
func (o *Omission) Code(c *codec.Coder) {
	codec.Array(c, 1, o.Message[:])
	codec.Bool(c, 2, &o.Deletes)
	codec.Bool(c, 3, &o.Creates)
	codec.Int(c, 4, &o.MovedTo)
	codec.Int(c, 5, &o.MovedAt)
}

// Omitted reports whether a message is listed.
func (l *Ledger) Omitted(id mailbox.ID) bool {
	_, listed := l.Omission(id)
	return listed
}

// HasAllThrough is HasHeard for a line and all before it, of which none may have been left out.
func (l *Ledger) HasAllThrough(p Position) bool { return l.HasHeard(p) && l.Omissions == 0 }

// NoteOmission lists a message, unless the facts have what its lines would have brought.
// A deletion finds no message if its tombstone has been pruned, and to list that would let a backup revive it.
func (l *Ledger) NoteOmission(o Omission) {
	was, listed := l.Omission(o.Message)
	o.Creates, o.Deletes = o.Creates || was.Creates, o.Deletes || was.Deletes
	if o.MovedTo == 0 {
		o.MovedTo, o.MovedAt = was.MovedTo, was.MovedAt
	}
	l.relist(o, listed)
}

// settleOmission is for a message that has just come, or been deleted.
func (l *Ledger) settleOmission(id mailbox.ID) {
	o, listed := l.Omission(id)
	if listed {
		l.relist(o, listed)
	}
}

// relist keeps as much of an omission as the facts still lack.
func (l *Ledger) relist(o Omission, listed bool) {
	m := l.Message(o.Message)
	o.Creates = o.Creates && m == nil
	o.Deletes = o.Deletes && (o.Creates || m != nil && !m.Gone)
	if listed {
		l.unlistOmission(o.Message)
	}
	if o.Creates || o.Deletes {
		if l.newOmissions == nil {
			l.newOmissions = map[mailbox.ID]Omission{}
		}
		l.newOmissions[o.Message] = o
		l.Omissions++
	}
}

func (l *Ledger) unlistOmission(id mailbox.ID) {
	if _, isNew := l.newOmissions[id]; !isNew {
		l.kv.Delete(l.listKey(omittedKey, id))
	}
	delete(l.newOmissions, id)
	l.Omissions--
}

// flushOmissions stores those that are left at the end of a step. Most meet their deletions before that.
func (l *Ledger) flushOmissions() {
	for id, o := range l.newOmissions {
		l.set(l.listKey(omittedKey, id), &o)
	}
	l.newOmissions = nil
}

// Omission returns what is listed for a message.
func (l *Ledger) Omission(id mailbox.ID) (_ Omission, listed bool) {
	if o, isNew := l.newOmissions[id]; isNew || l.Omissions <= int64(len(l.newOmissions)) {
		return o, isNew
	}
	var o Omission // which is on the heap
	listed = l.get(l.listKey(omittedKey, id), &o)
	return o, listed
}

func (l *Ledger) dropOmission(id mailbox.ID) {
	if l.Omitted(id) {
		l.unlistOmission(id)
	}
}

// AllOmissions returns the whole list.
func (l *Ledger) AllOmissions() (all []Omission) {
	if l.Omissions == 0 {
		return nil
	}
	l.flushOmissions()
	l.scan(l.key(omittedKey), 0, func(key, value []byte) bool {
		all = append(all, Omission{})
		return l.decode(key, value, &all[len(all)-1])
	})
	return all
}
