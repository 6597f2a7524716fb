package ledger

import (
	"encoding/binary"
	"slices"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Batch is the copies of a COPY that is too large for one step. They wait here in pages, which keep
// their bodies and count against the quota. Neither clients nor the peer know of them.
type Batch struct {
	BatchID
	From, To mailbox.FolderID // From is 0 for a folder of another account
	// Committed says that all of the copies are here, and must be made. Until then none may be.
	Committed bool
	// Abandoned says that the command has left it. So has one of an earlier epoch.
	Abandoned bool
	// Deleted says that it was committed, and that a client has since deleted its folder. No more of it is made.
	Deleted bool

	first, end uint64 // the indexes of the copies that are left
	usage      mailbox.Usage
}

// BatchID is unique among all that either side has ever begun.
type BatchID struct{ Epoch, Number uint64 }

// Code implements codec.Record.
func (b *Batch) Code(c *codec.Coder) {
	codec.Int(c, 1, &b.Epoch)
	codec.Int(c, 2, &b.Number)
	codec.Int(c, 3, &b.From)
	codec.Int(c, 4, &b.To)
	codec.Bool(c, 5, &b.Committed)
	codec.Bool(c, 6, &b.Abandoned)
	codec.Int(c, 7, &b.first)
	codec.Int(c, 8, &b.end)
	codec.Int(c, 9, &b.usage.Bytes)
	codec.Int(c, 10, &b.usage.Messages)
	codec.Bool(c, 11, &b.Deleted)
}

// identity is that of the message which a copy becomes. The top bit of its second half keeps it apart from those that name a line of the log.
func (b *Batch) identity(index uint64) (id mailbox.ID) {
	binary.BigEndian.PutUint64(id[:], b.Epoch)
	binary.BigEndian.PutUint64(id[8:], 1<<63|b.Number<<32|index)
	return id
}

// page is some of a batch's copies, as the entries that they are made from.
type page []mailbox.Entry

func (p *page) Code(c *codec.Coder) { codec.List(c, 1, (*[]mailbox.Entry)(p)) }

// UsageOf returns what copies of some entries would count for.
func UsageOf(entries []mailbox.Entry) mailbox.Usage {
	used := mailbox.Usage{Messages: int64(len(entries))}
	for i := range entries {
		used.Bytes += mailbox.Charge(entries[i].Size, mailbox.KeywordBytes(entries[i].Flags...))
	}
	return used
}

// NewBatch begins one. Like that of Batch, the pointer lasts until another begins or ends.
func (l *Ledger) NewBatch(epoch uint64, from, to mailbox.FolderID) *Batch {
	l.LastBatch++
	l.Batches = append(l.Batches, Batch{BatchID: BatchID{epoch, l.LastBatch}, From: from, To: to})
	return &l.Batches[len(l.Batches)-1]
}

// Batch returns one, or nil if it has ended.
func (l *Ledger) Batch(id BatchID) *Batch {
	if i := slices.IndexFunc(l.Batches, func(b Batch) bool { return b.BatchID == id }); i >= 0 {
		return &l.Batches[i]
	}
	return nil
}

// Batched returns what all batches count for.
func (l *Ledger) Batched() (used mailbox.Usage) {
	for _, b := range l.Batches {
		used.Bytes, used.Messages = used.Bytes+b.usage.Bytes, used.Messages+b.usage.Messages
	}
	return used
}

// AddPage adds copies of some entries to a batch.
func (l *Ledger) AddPage(b *Batch, entries []mailbox.Entry) {
	if len(entries) == 0 {
		return
	}
	l.set(l.key(batchKey, b.Number, b.end), (*page)(&entries))
	for i := range entries {
		l.kv.Link(entries[i].Content, b.identity(b.end))
		b.end++
	}
	b.count(entries, +1)
}

func (b *Batch) count(entries []mailbox.Entry, sign int64) {
	used := UsageOf(entries)
	b.usage.Bytes, b.usage.Messages = b.usage.Bytes+sign*used.Bytes, b.usage.Messages+sign*used.Messages
}

// TakePage removes a batch's first page, and with the last the batch. If that is committed, create must make each copy's message.
func (l *Ledger) TakePage(b *Batch, create func(mailbox.ID, *mailbox.Entry)) (more bool) {
	var entries page
	if l.get(l.key(batchKey, b.Number, b.first), &entries) {
		l.kv.Delete(l.key(batchKey, b.Number, b.first))
	}
	l.LoadMessages(len(entries), func(i int) mailbox.ID { return b.identity(b.first + uint64(i)) })
	for i := range entries {
		id := b.identity(b.first)
		b.first++
		// A disk that has gone back in time may have heard from the peer what came of the copy.
		switch m := l.Message(id); {
		case m == nil && b.Committed:
			l.linked = id
			create(id, &entries[i])
			l.linked = mailbox.ID{}
		case m == nil || m.Gone:
			l.kv.Unlink(entries[i].Content, id)
		}
	}
	if b.count(entries, -1); len(entries) > 0 && b.first < b.end {
		return true
	}
	ended := b.BatchID
	l.Batches = slices.DeleteFunc(l.Batches, func(b Batch) bool { return b.BatchID == ended })
	return false
}

// DeleteBatches does to the rest of each committed COPY what the deletion of its folder does to the first copies.
func (l *Ledger) DeleteBatches(goesThere func(to mailbox.FolderID) bool) {
	for i := range l.Batches {
		if b := &l.Batches[i]; b.Committed && goesThere(b.To) {
			b.Committed, b.Deleted = false, true
		}
	}
}

// CancelBatches sees to it that no more of their copies are made.
func (l *Ledger) CancelBatches() {
	for i := range l.Batches {
		l.Batches[i].Committed, l.Batches[i].Abandoned = false, true
	}
}
