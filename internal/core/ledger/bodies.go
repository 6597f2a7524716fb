package ledger

import (
	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// A fact may be here before its body, or outlive it. The ledger lists the messages whose bodies are still to be
// fetched from the peer (they are lacking), and those whose bodies neither side has (they are lost).

// Tally counts messages, and the size of their bodies.
type Tally struct{ Messages, Bytes int64 }

// Code implements codec.Record.
func (t *Tally) Code(c *codec.Coder) {
	codec.Int(c, 1, &t.Messages)
	codec.Int(c, 2, &t.Bytes)
}

// Plus returns the sum.
func (t Tally) Plus(o Tally) Tally { return Tally{t.Messages + o.Messages, t.Bytes + o.Bytes} }

func (t *Tally) add(size, sign int64) {
	t.Messages += sign
	t.Bytes += sign * size
}

func (l *Ledger) listKey(kind byte, id mailbox.ID) []byte {
	l.keyBuf = append(l.key(kind), id[:]...)
	return l.keyBuf
}

// Lack is a line of the list of bodies that are still to be fetched. It has all that crossing it off needs.
type Lack struct {
	Message mailbox.ID
	Content mailbox.ContentID
	Size    int64
}

// LackOf returns the line that a message has, or would have.
func LackOf(m *mailbox.Message) Lack { return Lack{m.ID, m.Content, m.Size} }

// Code implements codec.Record. The message is in the key.
func (line *Lack) Code(c *codec.Coder) {
	codec.Array(c, 1, line.Content[:])
	codec.Int(c, 2, &line.Size)
}

// Listed returns a message's line, if its body is listed as still to be fetched.
func (l *Ledger) Listed(id mailbox.ID) (line Lack, listed bool) {
	line.Message = id
	listed = l.Lacking.Messages > 0 && l.get(l.listKey(lackingKey, id), &line)
	return line, listed
}

// Lacks is Listed, without the line.
func (l *Ledger) Lacks(id mailbox.ID) bool {
	return l.Lacking.Messages > 0 && l.kv.Get(l.listKey(lackingKey, id)) != nil
}

// Lack lists a message's body as still to be fetched.
func (l *Ledger) Lack(m *Message) {
	if !m.Gone && !m.Lost() && !l.Lacks(m.ID) {
		l.set(l.listKey(lackingKey, m.ID), new(LackOf(&m.Message)))
		l.Lacking.add(m.Size, +1)
		l.unawait(m)
	}
}

// Unlack takes a line off that list.
func (l *Ledger) Unlack(line Lack) {
	l.kv.Delete(l.listKey(lackingKey, line.Message))
	l.Lacking.add(line.Size, -1)
	l.CrossedOff++
}

// AllLacking returns up to so many lines of that list.
func (l *Ledger) AllLacking(most int) []Lack { return l.LackingFrom(mailbox.ID{}, most) }

// LackingFrom is AllLacking from one message's line onwards.
func (l *Ledger) LackingFrom(first mailbox.ID, most int) (lines []Lack) {
	if l.Lacking.Messages > 0 {
		l.scan(l.listKey(lackingKey, first), 0, func(key, value []byte) bool {
			lines = append(lines, Lack{Message: mailbox.ID(key[1:])})
			return l.decode(key, value, &lines[len(lines)-1]) && len(lines) < most
		})
	}
	return lines
}

// AllLost returns the messages whose bodies neither side has. They are in no view.
func (l *Ledger) AllLost() (ids []mailbox.ID) {
	l.scan(l.key(lostKey), 0, func(key, _ []byte) bool {
		ids = append(ids, mailbox.ID(key[1:]))
		return true
	})
	return ids
}

// listBody keeps both lists in step with a message's new fact.
func (l *Ledger) listBody(old *Message, fact *mailbox.Message) {
	if !old.Gone && (fact.Gone || fact.Lost()) {
		l.unawait(old)
		if l.Lacks(old.ID) {
			l.Unlack(LackOf(&old.Message))
		}
	}
	switch {
	case fact.Lost() && !old.Lost():
		l.kv.Set(l.listKey(lostKey, fact.ID), nil)
	case old.Lost() && !fact.Lost():
		l.kv.Delete(l.listKey(lostKey, fact.ID))
	}
}
