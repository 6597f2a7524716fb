package ledger

import (
	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// The record of a delivery is part of its message, and then of its tombstone: so nearly all mail
// needs no key for it. Only a message that couldn't take its delivery's identity has one, under RepeatKey.

// Elapsed returns how long ago the message was delivered.
func (m *Message) Elapsed(now Age) Age { return m.Prior + now - min(now, m.Seen) }

// GivenUp reports whether it is the tombstone of a message whose bytes were lost. m may be nil.
func (m *Message) GivenUp() bool { return m != nil && m.Gone && m.Disposal == mailbox.Unreadable }

// Receipt is the record of a delivery, as it goes to another server.
type Receipt struct {
	Message, Repeats mailbox.ID
	Elapsed          Age
	GivenUp          bool
	// These are as in a tombstone. 1.2.0 sends none, and takes each tombstone for a delivery's.
	Undelivered bool
	Date        int64
	Was         [8]byte
}

// Tombstone returns the one that it is the record of.
func (r Receipt) Tombstone() mailbox.Message {
	return mailbox.Message{ID: r.Message, Gone: true, Delivered: !r.Undelivered, Repeats: r.Repeats, Date: r.Date, Was: r.Was}
}

// Receipt returns the record of the message's delivery. Ages are whole seconds, so
// it leaves out one: the retry window must not shrink each time that it changes hands.
func (m *Message) Receipt(now Age) Receipt {
	return Receipt{m.ID, m.Repeats, m.Elapsed(max(now, 1) - 1), m.GivenUp(), !m.Delivered, m.Date, m.Was}
}

// NoteDelivery notes that a message, which is stored, was delivered at least so long ago.
func (l *Ledger) NoteDelivery(m *Message, elapsed, now Age) {
	if known := m.Elapsed(now); elapsed > known {
		m.Prior += elapsed - known
		l.messages.put(m.ID, m)
	}
	if m.Repeats == (mailbox.ID{}) {
		return
	}
	if latest := l.Repeat(m.Repeats); latest == nil || !m.GivenUp() && (latest.GivenUp() || latest.Elapsed(now) > m.Elapsed(now)) {
		l.kv.Set(l.repeatKey(m.Repeats), m.ID[:])
	}
}

func (l *Ledger) repeatKey(delivery mailbox.ID) []byte {
	l.keyBuf = append(l.key(RepeatKey), delivery[:]...)
	return l.keyBuf
}

// Repeat returns the latest message that repeats a delivery, or its tombstone, or nil.
func (l *Ledger) Repeat(delivery mailbox.ID) *Message {
	if value := l.kv.Get(l.repeatKey(delivery)); len(value) == len(mailbox.ID{}) {
		return l.Message(mailbox.ID(value))
	}
	return nil
}

func (l *Ledger) forgetRepeat(m *Message) {
	if m.Repeats != (mailbox.ID{}) && l.Repeat(m.Repeats) == m {
		l.kv.Delete(l.repeatKey(m.Repeats))
	}
}

// Expunged reports whether it is a tombstone that no view shows.
func (m *Message) Expunged() bool { return m.Gone && len(m.Places) == 0 }

// AllExpunged yields all of those, and keeps none in memory.
func (l *Ledger) AllExpunged(yield func(*Message) bool) {
	l.flushMessages()
	var peek glance // a move waits for this scan, and most records are no tombstones
	l.scan(l.key(MessageKey), 0, func(key, value []byte) bool {
		ok := l.decode(key, value, &peek)
		if ok && peek.fact.gone {
			if m := l.decodeMessage(key, value); m.Expunged() {
				return yield(m)
			}
		}
		return ok
	})
}

// glance reads only whether a Message is Gone.
type glance struct{ fact factGlance }

type factGlance struct{ gone bool }

func (g *glance) Code(c *codec.Coder)     { codec.Nested(c, 1, &g.fact) }
func (g *factGlance) Code(c *codec.Coder) { codec.Bool(c, 2, &g.gone) }
