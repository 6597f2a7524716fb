package ledger

import (
	"cmp"
	"encoding/binary"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// The bin has the mail that was deleted from an account, in the order in which this side saw it go. It is no fact: it is in
// no log, view or quota, and no merge rule or delivery reads it. It keeps its bodies from being collected, but doesn't use
// them, so only a scrub looks after them, and none is listed as lost. Only under a legal hold does it use them, as live mail does.

// Binned is a deleted message.
type Binned struct {
	Serial      uint64 // its place in this side's bin, from 1
	ID          mailbox.ID
	Content     mailbox.ContentID
	Size, Date  int64
	Flags       []string // without \Deleted
	UIDL        string   // as in its fact
	FolderID    mailbox.FolderID
	Folder, Use string // as they were then
	At          int64  // when it was deleted, in Unix microseconds
	// Age is this disk's at that time. It is negative if that was before the disk's first start.
	Age int64
	// Line is where the log has the deletion, or 0 if that is not this side's.
	Line     uint64
	Disposal mailbox.Disposal
	// When it was made, and marked \Deleted if it was. They tell undelete which copies a client has made to file mail.
	Arrived, Marked mailbox.Stamp
	// Deleted is its Deletion's stamp. If it is 0, the flags and the time are only those with which this side saw it go.
	Deleted mailbox.Stamp
	// Presumed says that a rebuild found it gone, with no tombstone. At is then the rebuild's time, and the rest is the old disk's.
	Presumed bool
	// These are its Deletion's.
	Apart   bool
	Granted [2]mailbox.Stamp
}

// Code implements codec.Record.
func (b *Binned) Code(c *codec.Coder) {
	codec.Int(c, 1, &b.Serial)
	codec.Array(c, 2, b.ID[:])
	codec.Array(c, 3, b.Content[:])
	codec.Int(c, 4, &b.Size)
	codec.Int(c, 5, &b.Date)
	codec.Strings(c, 6, &b.Flags)
	codec.String(c, 7, &b.UIDL)
	codec.String(c, 8, &b.Folder)
	codec.String(c, 9, &b.Use)
	codec.Int(c, 10, &b.At)
	codec.Int(c, 11, &b.Age)
	codec.Int(c, 12, &b.Line)
	codec.Int(c, 13, &b.Disposal)
	codec.Int(c, 14, &b.FolderID)
	codec.Int(c, 15, &b.Arrived)
	codec.Int(c, 16, &b.Marked)
	codec.Int(c, 17, &b.Deleted)
	codec.Bool(c, 18, &b.Presumed)
	codec.Bool(c, 19, &b.Apart)
	codec.Int(c, 20, &b.Granted[mailbox.A])
	codec.Int(c, 21, &b.Granted[mailbox.B])
}

// Entry returns the message as a folder would list it, but with no UID.
func (b *Binned) Entry() mailbox.Entry {
	return mailbox.Entry{Message: b.ID, Content: b.Content, Size: b.Size, Date: b.Date, Flags: b.Flags, UIDL: b.UIDL}
}

// Charge is what it counts for in the bin's size, so that no message is free.
func (b *Binned) Charge() int64 { return mailbox.Charge(b.Size, mailbox.KeywordBytes(b.Flags...)) }

// Lineage is what a message shares with its rescued and restored copies, and with no copy that a client has made.
type Lineage struct {
	Content mailbox.ContentID
	First   mailbox.ID
}

// Lineage returns the message's.
func (b *Binned) Lineage() Lineage { return Lineage{b.Content, b.ID.First(b.UIDL, b.Content)} }

// Supersedes chooses between two records of the same mail, which may have been deleted twice.
// It prefers one that is not presumed, and then the later. Of one deletion's two records, it prefers that with the stamp.
func (b *Binned) Supersedes(other *Binned) bool {
	if b.Presumed != other.Presumed {
		return other.Presumed
	}
	if b.ID != other.ID && min(b.Deleted, other.Deleted) == 0 {
		return b.At > other.At
	}
	return cmp.Or(cmp.Compare(b.Deleted, other.Deleted), cmp.Compare(b.At, other.At)) > 0
}

// Bin is the bin's part of the Head.
type Bin struct {
	Tally
	Held bool   // the account is under a legal hold
	Last uint64 // the highest serial so far
	// Missed counts the calls of MissBinned since the peer's bin was last read. Refilling says that a rebuild made one.
	Missed      uint64
	Refilling   bool
	MissedFrom  int64 // the earliest time that they named
	ShedThrough int64 // the latest At of a message that has expired or given way
	// CopiedThrough is the latest At of a record that has come in another way than with its deletion.
	CopiedThrough int64
	// Awaits counts the steps that have left bodies to be looked for, since the account was opened.
	Awaits uint64

	// Of the first message.
	first, line uint64
	age         int64
}

// Code implements codec.Record.
func (b *Bin) Code(c *codec.Coder) {
	codec.Nested(c, 1, &b.Tally)
	codec.Bool(c, 2, &b.Held)
	codec.Int(c, 3, &b.Last)
	codec.Int(c, 4, &b.first)
	codec.Int(c, 5, &b.line)
	codec.Int(c, 6, &b.age)
	codec.Int(c, 7, &b.Missed)
	codec.Bool(c, 8, &b.Refilling)
	codec.Int(c, 9, &b.ShedThrough)
	codec.Int(c, 10, &b.MissedFrom)
	codec.Int(c, 11, &b.CopiedThrough)
}

func (b *Bin) beginWith(m *Binned) { b.first, b.line, b.age = m.Serial, m.Line, m.Age }

// BinState says when a bin's first message may go.
type BinState uint8

// The states.
const (
	BinConfirmed   BinState = iota // when it is old, or the disk is crowded
	BinUnconfirmed                 // only when the disk is full: the peer may have moved it, and will then need the body
	BinHeld                        // never
	BinStates                      // how many there are
)

// BinSummary is an account's line in the server's list of bins. With the zero value it has none.
type BinSummary struct {
	Tally
	State BinState
	Age   int64 // of its first message
}

func (h *Head) binSummary() BinSummary {
	switch {
	case h.Bin.Held:
		return BinSummary{Tally: h.Bin.Tally, State: BinHeld}
	case h.Bin.Messages == 0:
		return BinSummary{}
	case h.Bin.line > h.Covered:
		return BinSummary{h.Bin.Tally, BinUnconfirmed, h.Bin.age}
	}
	return BinSummary{h.Bin.Tally, BinConfirmed, h.Bin.age}
}

func (l *Ledger) flushBin() {
	if len(l.awaitedBin) > 0 {
		l.kv.AwaitBinned(l.awaitedBin)
		l.awaitedBin, l.Bin.Awaits = nil, l.Bin.Awaits+1
	}
	if now := l.binSummary(); now != l.savedBin {
		l.kv.ListBin(l.savedBin, now)
		l.savedBin = now
	}
}

const maxNewBinned = 1024

// PutBinned is BinTraffic.Put for a record from another bin.
func (l *Ledger) PutBinned(b Binned) {
	l.Bin.CopiedThrough = max(l.Bin.CopiedThrough, b.At)
	BinTraffic{l}.Put(b)
}

// Put adds a message to the end of the bin, unless it has been purged. It returns its serial, or 0.
func (t BinTraffic) Put(b Binned) (serial uint64) {
	l := t.Of
	if l.IsPurged(&b) {
		return 0
	}
	l.linkHeld()
	l.Bin.Last++
	b.Serial = l.Bin.Last
	if l.Bin.Messages == 0 {
		l.Bin.beginWith(&b)
	}
	l.Bin.add(b.Charge(), +1)
	l.set(l.key(binKey, b.Serial), &b)
	if b.Line != 0 && len(l.newBinned) < maxNewBinned {
		l.newBinned = append(l.newBinned, b)
	}
	l.kv.Retain(b.Content, binOwner(b.Serial), true)
	if l.Bin.Held {
		l.kv.Link(b.Content, binOwner(b.Serial))
	}
	return b.Serial
}

// binOwner is the identity under which the bin has a body. No message's begins with zeros, as no epoch is zero.
func binOwner(serial uint64) (id mailbox.ID) {
	binary.BigEndian.PutUint64(id[8:], serial)
	return id
}

// BinnedAs returns the message that uses a body under an identity, or nil.
func (l *Ledger) BinnedAs(owner mailbox.ID) *Binned {
	serial := binary.BigEndian.Uint64(owner[8:])
	if owner != binOwner(serial) {
		return nil
	}
	return l.Binned(serial)
}

// Binned returns the message with a serial, or nil.
func (l *Ledger) Binned(serial uint64) *Binned {
	b := new(Binned)
	if !l.get(l.key(binKey, serial), b) {
		return nil
	}
	return b
}

// EachBinned visits the messages whose serials are above after, in order, until visit returns false.
func (l *Ledger) EachBinned(after uint64, visit func(*Binned) bool) {
	if l.Bin.Messages > 0 && after < l.Bin.Last {
		l.scanBin(max(after+1, l.Bin.first), visit)
	}
}

func (l *Ledger) scanBin(from uint64, visit func(*Binned) bool) {
	l.scan(l.key(binKey, from), 0, func(key, value []byte) bool {
		b := new(Binned)
		return !l.decode(key, value, b) || visit(b)
	})
}

// Unbin drops messages that this step has read from the bin.
func (l *Ledger) Unbin(messages ...*Binned) {
	l.linkHeld()
	l.newBinned = nil
	for _, b := range messages {
		l.Bin.add(b.Charge(), -1)
		l.kv.Delete(l.key(binKey, b.Serial))
		l.kv.Retain(b.Content, binOwner(b.Serial), false)
		if l.Bin.Held {
			l.kv.Unlink(b.Content, binOwner(b.Serial))
		}
		if b.Serial == l.Bin.first {
			l.Bin.first++
		}
	}
	l.EachBinned(0, func(first *Binned) bool {
		l.Bin.beginWith(first)
		return false
	})
}

// Shed drops up to so many messages from the start of a bin that is in a state, for as long as goes agrees. left is the bin's size with that message.
func (l *Ledger) Shed(state BinState, most int, goes func(b *Binned, left int64) bool) (shed []*Binned) {
	if l.binSummary().State != state {
		return nil
	}
	left := l.Bin.Bytes
	l.EachBinned(0, func(b *Binned) bool {
		if state == BinConfirmed && b.Line > l.Covered || !goes(b, left) {
			return false
		}
		l.Bin.ShedThrough = max(l.Bin.ShedThrough, b.At)
		shed, left = append(shed, b), left-b.Charge()
		return len(shed) < most
	})
	l.Unbin(shed...)
	return shed
}

// AllBinned returns the whole bin.
func (l *Ledger) AllBinned() (all []*Binned) {
	l.EachBinned(0, func(b *Binned) bool {
		all = append(all, b)
		return true
	})
	return all
}

// HeldContents returns the bodies that the bin uses, as it is under a legal hold.
func (l *Ledger) HeldContents() (ids []mailbox.ContentID) {
	if l.Bin.Held {
		for _, b := range l.AllBinned() {
			ids = append(ids, b.Content)
		}
	}
	return ids
}

// salvageBin takes over what can be read of a bin, whose head may be gone.
func (l *Ledger) salvageBin(damaged *Ledger) {
	damaged.scanBin(0, func(b *Binned) bool {
		b.Line = 0 // of another log
		l.PutBinned(*b)
		return true
	})
}
