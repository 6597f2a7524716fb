package meta

import "bytes"

// The first byte of every key is in one of these two lists. What follows the arrow is the value.

// Package store's keys.
const (
	ShelfKey      = 'A' // shelf, account, 0, the ledger's key: see store/shelf.go
	BinBehindKey  = 'D' // 0, account, 0: the accounts whose bins may lack what the peer's have
	ScouredKey    = 'E' // -> the mark of the last Scour
	AwaitedBinKey = 'F' // a hash of the value -> bodies of deleted mail that nobody has looked for
	OwnerKey      = 'I' // account -> its id in a database
	ReleaseKey    = 'R' // see store/release.go
	SlipKey       = 'P' // number -> protocol.Message: the peer's slips
	AccountKey    = 'a' // account, 0, the ledger's key
	ChainKey      = 'c' // nothing, or a ledger.Position: see store/damage.go
	RecoveringKey = 'd' // -> recovery.Omission: is there from a recovery until its rebuild has ended
	ReplayedKey   = 'e' // -> epochs: those whose frames the last recovery has used
	GuestKey      = 'g' // guest, 0, account, 0, folder: the entries of access lists
	HeardKey      = 'h' // -> ledger.Position: the peer's, which may be ahead of progress
	ImportingKey  = 'i' // 0, account, 0: the accounts that are being imported
	BinsWholeKey  = 'j' // -> since when the bins have all that was deleted
	BinKey        = 'k' // state, age, account -> ledger.Tally: the accounts that keep deleted mail
	FilledKey     = 'f' // shelf
	FillingKey    = 'n' // shelf
	HandoffKey    = 'o' // target, 0, account, 0, identity: the mail that is moving between accounts
	PostKey       = 'p' // account, 0, identity: the mail that waits for the relay
	QueueKey      = 'q' // account -> ledger.Due: the dirty accounts
	ReminderKey   = 'r' // age, account, 0, the ledger's key
	ScrubKey      = 's' // -> Scrub
	ClockKey      = 't' // -> clock.Record
	UnsentKey     = 'u' // age, segment, offset -> Unsent
	AwaitedKey    = 'v' // see store/awaited.go
	WatermarkKey  = 'w' // likewise
	OfferedKey    = 'x' // -> Offered
	DiskKey       = 'y' // -> protocol.Disk
	ProgressKey   = 'z' // -> progress: the parts of Disk that change with every sync
)

// Package body's keys.
const (
	FilledPeerKey  = 'B' // -> the birth of the last of the peer's disks to have had all our bodies
	LineKey        = 'C' // segment, offset -> the body that lies there: see body/contents.go
	SuspectKey     = 'G' // id, owner: the bodies that may be garbage
	RetainedKey    = 'K' // id, owner: the bodies of deleted mail
	SummaryKey     = 'M' // see body/summary.go
	CountKey       = 'N' // segment -> its live bytes
	UnlistedKey    = 'O' // see body/unlisted.go
	SweptKey       = 'S' // segment: see body/digest.go
	UnreadKey      = 'U' // segment: those that could not be read to their end
	WhereaboutsKey = 'W' // see body/summary.go
	BodyKey        = 'b' // id -> where it lies; id, 0, owner: a reference
	LossKey        = 'l' // id: the bodies that are damaged or lost
	OldSummaryKey  = 'm' // a summary of format 5 or before, which nothing reads
)

// IsOfBodies reports whether a key is in the second list.
func IsOfBodies(key []byte) bool {
	switch key[0] {
	case FilledPeerKey, LineKey, SuspectKey, RetainedKey, SummaryKey, CountKey, UnlistedKey, SweptKey, UnreadKey, WhereaboutsKey, BodyKey, LossKey, OldSummaryKey:
		return true
	}
	return false
}

// A Span is the keys from one up to, but without, another. An iterator takes nil for no bound.
type Span struct{ From, To []byte }

// AllKeys is the span of a whole store.
var AllKeys = Span{[]byte{0}, []byte{0xff}}

// Under returns the span of the keys that begin with a byte.
func Under(first byte) Span { return Span{[]byte{first}, []byte{first + 1}} }

// Overlaps reports whether a key could be in both.
func (s Span) Overlaps(t Span) bool {
	return bytes.Compare(s.From, t.To) < 0 && bytes.Compare(t.From, s.To) < 0
}

// Has reports whether a key is in it.
func (s Span) Has(key []byte) bool {
	return bytes.Compare(s.From, key) <= 0 && bytes.Compare(key, s.To) < 0
}
