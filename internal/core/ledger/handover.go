package ledger

import "twinbox.dev/twinbox/internal/core/codec"

// HandOver is the part of its log that a replaced machine has handed over. One disk took that, and may be lost
// before its peer has it. The machine agrees on nothing more, so its log stays whole, and it can offer those lines again.
type HandOver struct {
	After uint64   // where Stored stood before
	Last  Position // the last line, or zero if there is none
}

// Code implements codec.Record.
func (b *HandOver) Code(c *codec.Coder) {
	codec.Int(c, 1, &b.After)
	codec.Nested(c, 2, &b.Last)
}

// NoteHandOver is Confirm for a replaced machine. last is the last line that it has handed over.
func (l *Ledger) NoteHandOver(seq uint64, last Position) {
	if l.HandOver.Last.Seq == 0 {
		l.HandOver.After = l.Stored
	}
	l.HandOver.Last = last
	l.Confirm(seq)
}

// passedOn is how much of the log will never be offered again, and so needs no second copy.
func (l *Ledger) passedOn() uint64 {
	if l.HandOver.Last.Seq == 0 {
		return l.Stored
	}
	return max(l.HandOver.After, l.Covered)
}

// Reclaim counts all that has been handed over as still to be stored.
func (l *Ledger) Reclaim() {
	if l.HandOver.Last.Seq == 0 {
		return
	}
	after := l.passedOn()
	l.Log(after, func(ch *Change) bool {
		if ch.Own && ch.Seq <= l.Stored {
			l.Backlog.Add(ch, +1)
		}
		return ch.Seq < l.Stored
	})
	l.Stored, l.HandOver = after, HandOver{}
}
