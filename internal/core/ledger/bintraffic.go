package ledger

import "twinbox.dev/twinbox/internal/core/mailbox"

// Mail that comes and goes in an outage never crosses as mail. Its record in the bin crosses with the line of its deletion, and
// its body in the backlog's stream. That is a short cut: the receiver lists any other such deletion, and reads the peer's bin later.

// BinTraffic is the records that come with deletions.
type BinTraffic struct{ Of *Ledger }

// AwaitedBody is that of such a record. The other fields are the record's.
type AwaitedBody struct {
	Content    mailbox.ContentID
	At, Charge int64
}

// Take adds the peer's record of a message that this side never had, unless it may be here already, or may have to go at once.
// Nobody has looked for its body.
func (t BinTraffic) Take(b Binned) (taken bool) {
	l := t.Of
	if l.Bin.Held || l.Bin.Missed > 0 || b.At <= max(l.Bin.ShedThrough, l.Bin.CopiedThrough) {
		return false
	}
	if t.Put(b) != 0 {
		l.awaitedBin = append(l.awaitedBin, AwaitedBody{b.Content, b.At, b.Charge()})
	}
	return true
}

// TakeBack is for a body that has not come, and one of its owners. If that is the record that Take has added, it goes the long way after all.
func (t BinTraffic) TakeBack(lacking AwaitedBody, owner mailbox.ID) {
	l := t.Of
	if b := l.BinnedAs(owner); b != nil && !l.Bin.Held && b.Content == lacking.Content && b.At == lacking.At {
		l.Unbin(b)
		l.MissBinned(b.At)
	}
}

// BinReader finds the records of our deletions, which lie in the order of their lines. The bin must not change meanwhile.
type BinReader struct {
	Of    *Ledger
	ahead []*Binned
}

// At returns the record of a line's deletion, or nil if that has gone.
func (r *BinReader) At(line *Change) *Binned {
	const atOnce = 64
	for len(r.ahead) > 0 && r.ahead[0].Serial < line.Binned {
		r.ahead = r.ahead[1:]
	}
	if len(r.ahead) == 0 && line.Binned != 0 {
		r.Of.EachBinned(line.Binned-1, func(b *Binned) bool {
			r.ahead = append(r.ahead, b)
			return len(r.ahead) < atOnce
		})
	}
	if len(r.ahead) == 0 || r.ahead[0].Line != line.Seq || r.ahead[0].ID != line.Message {
		return nil
	}
	return r.ahead[0]
}
