// Package ledger is one account's records: its facts, its views, and the log of
// changes between them. It keeps their indexes and counts right, and holds no rules.
//
// It does no I/O of its own, so the server and the simulator run the same code.
package ledger

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// KV is an ordered map with one account's keys. Reads see earlier writes. Its owner
// commits the writes together after Flush. No side keeps the other's slices.
type KV interface {
	// Get returns nil for a key that is absent. The value lasts until the next call.
	Get(key []byte) []byte
	// GetAll is Get for many keys, whose values the caller owns.
	GetAll(keys [][]byte) [][]byte
	// Scan visits from <= key < to in order, until visit returns false. The visitor may
	// read, and may write any key but those still to be visited.
	Scan(from, to []byte, visit func(key, value []byte) bool)
	Set(key, value []byte)
	Delete(key []byte)
	// DeleteRange deletes from <= key < to, at a cost that is high but the same however many they are.
	DeleteRange(from, to []byte)

	// Link and Unlink record whether a message needs a body.
	Link(mailbox.ContentID, mailbox.ID)
	Unlink(mailbox.ContentID, mailbox.ID)
	// LinkAll is Link for many bodies that are probably still to come. It may reorder them.
	LinkAll([]Reference)
	// Retain records whether the bin keeps a body, which it can do without.
	Retain(content mailbox.ContentID, owner mailbox.ID, retained bool)
	// Release is Unlink, or the end of a Retain, for a step that has very many. It takes no memory for each.
	Release(r Reference, retained bool)
	// ListBin changes the account's line in the list of bins.
	ListBin(was, now BinSummary)
	// ListBinBehind has the server read the peer's bin.
	ListBinBehind(listed bool)
	// AwaitBinned has the server look for some bodies of deleted mail, once the peer has offered its backlog's.
	AwaitBinned([]AwaitedBody)
	// ListImporting keeps the list of the accounts that are UnderImport.
	ListImporting(listed bool)
	// Post records whether a message is waiting for the relay.
	Post(id mailbox.ID, waiting bool)
	// Handoff records whether a message is on its way to another account.
	Handoff(id mailbox.ID, target string, waiting bool)
	// Share records whether somebody has any right to a folder.
	Share(who string, f mailbox.FolderID, shared bool)
	// Queue moves the account into, within or out of the queue of dirty accounts.
	// Nil stands for "not in the queue".
	Queue(was, now *Due)
	Watermarks
	// Remind asks for Expire(key) once the retry window has passed since age.
	Remind(age Age, key []byte)
	// Fail reports a record that can't be read. Nothing may be committed after it.
	Fail(error)
}

// Age is how many seconds a server has run in all. Unlike the time of day it
// never jumps, so a wrong clock can't cut the retry window short.
type Age uint64

// The first byte of a key.
const (
	headKey      = 'h' // -> Head
	folderKey    = 'f' // folder -> Folder
	nameKey      = 'n' // name -> Name
	MessageKey   = 'm' // identity -> Message
	LogKey       = 'l' // a position -> lines that end there
	EntryKey     = 'e' // folder, UID -> Entry
	modSeqKey    = 's' // folder, modseq, UID: the entries in order of change
	vanishedKey  = 'v' // folder, modseq, UID -> Vanished
	indexKey     = 'i' // folder, first UID -> chunk
	promotionKey = 'p' // folder, UID -> Promotion
	RepeatKey    = 'r' // a delivery's identity -> that of the latest message that repeats it
	lackingKey   = 'w' // identity -> Lack
	lostKey      = 'x' // identity
	batchKey     = 'b' // a batch's number, the index of a copy -> page
	doubtedKey   = 'd' // identity -> Message
	noteKey      = 'o' // kind, name -> note
	heardKey     = 'k' // epoch -> Position
	omittedKey   = 'g' // identity -> Omission
	uidlKey      = 'u' // UIDL -> bearers
	forwardKey   = 'a' // identity -> Departure
	binKey       = 't' // serial -> Binned
	flagPageKey  = 'j' // folder, first UID -> flagPage
	groupKey     = 'q' // folder, modseq, first UID: the pages' groups in order of change
)

// Head is the account's summary.
type Head struct {
	// Positions in the log. Covered <= Stored <= Seq, and the log keeps what lies above Covered.
	Seq     uint64 // the last change
	Own     uint64 // the last change that is for the peer
	Stored  uint64 // the peer has stored our changes up to here
	Covered uint64 // the agreed views reflect the facts up to here
	Backlog Backlog
	Safe    uint64 // the peer has said, while joined, that it has the bodies too up to here
	// The bodies that this side lacks, and those that the peer last said it does.
	Lacking, PeerLacks Tally
	Awaited            [Ways]Awaited // more of both; see awaited.go
	Heard              Heard
	HeardForgotten     uint64 // where the log stood when that record was last dropped, or lost
	Omissions          int64  // how many messages are exceptions to that; see omissions.go
	HandOver           HandOver
	Proposals          []Proposal
	VersionsFrom       uint64   // our lines from here on keep their subjects; 0 until one does
	TreeChanged        Position // our last line about a folder, or the rights to one
	AfterSteering      uint64   // see steering.go; 0 if unknown
	Replacements       bool     // it has had restored mail
	StandIns           bool     // see StandInMemo
	UIDLsIndexed       bool     // see uidl.go

	// Mark rises before a view is shown that the peer has not stored. It is live until the peer has absorbed it.
	// Absorbed is how much of the peer's mark our views account for, and Confirmed how much of ours the peer's are known to.
	Mark, Absorbed, Confirmed uint64

	Touched   []mailbox.FolderID // the folders whose views are not agreed, sorted
	TreeStale bool               // folder facts may be ahead of the views' names

	Clock           mailbox.Stamp
	Bytes, Messages int64
	Surcharge       int64 // what the messages count for against a quota, beyond their bytes
	NameBytes       int64 // and what the records of folders and names do

	// UIDVALIDITY: where the default folders' began, what a new folder's must
	// exceed, the highest so far, and the highest that the peer knows of.
	Base, Floor, Counter, AgreedCounter uint32

	// The births of the two disks that these records belong to, and for how many harmful ones
	// the numbers have jumped. See package merge's rebuild.go.
	Birth, PeerBirth, Jumped uint32
	Extra                    uint64 // how much further they have gone for those
	Declared                 uint32 // the last declaration that the peer is gone for which they have
	Reborn                   uint64 // where the log stood when these records were last an old disk's
	Rebuilding               bool   // the views were discarded, and no verdict has replaced them
	PeerNeedsAll             bool   // the peer has said that its records are stale
	SnapshotOwed             bool   // all of a resupply is done but its snapshot, which the peer has yet to confirm
	SnapshotsTaken           uint32 // for the resupply that is owed
	Refilling                bool   // since then, this side has never had all of the account's bodies
	Doubts                   bool   // it has doubted facts; see doubted.go
	Partial                  bool   // its facts were taken for all there is, in a salvage or by an override
	Offered                  uint64 // the last gap for which it has offered the peer all its mail

	// These are merge.Limits', as far as the account has dealt with them.
	Passed, Spared uint64
	Afresh         uint32
	AnnouncedLine  uint64 // our last line to announce an import's UIDs

	// Renewed is when either side last resupplied the other. All that the present disks have done since has a later stamp.
	Renewed mailbox.Stamp
	// LostLacks is the first line that the peer's last lost disk had not stored, or 0 if this disk has outlived none. LostAs is that loss's number.
	LostLacks, LostAs uint64
	// Resumed is when the operator had these records serve though they were old. The next rebuild clears it.
	Resumed mailbox.Stamp

	// WaryUntil is set if the account came from a pair that had just lost a disk. See package merge's pinned.go.
	WaryUntil Age
	Pins      Pins
	Unmarked  Stretch // see unheard.go

	// Importing is that of INBOX's name. It last changed at a line of the log. See package merge's importing.go.
	Importing     mailbox.Importing
	ImportingLine uint64

	// Textless is the last line of ours that had no room for its script.
	Textless uint64

	Filtered bool  // a script has been chosen
	Posts    int64 // how many of the Messages wait for the relay

	Grants   int64 // the records of access lists' entries
	Handoffs int64 // how many messages are on their way to other accounts
	Forwards int64 // how many have flags that are to follow them; see forward.go
	Invited  bool  // it has a note of that kind

	Batches   []Batch
	LastBatch uint64 // its number

	Bin Bin

	Flagged mailbox.Stamp // the latest that a flag of any message has been given here
	Paged   bool          // a folder has had pages of flags
}

// Dirty reports whether the account needs a round.
func (h *Head) Dirty() bool {
	return h.Seq > h.Covered || len(h.Touched) > 0 || h.Rebuilding || h.Mark > h.Confirmed
}

func (h *Head) queued() *Due {
	if !h.Dirty() && h.Lacking.Messages == 0 && h.PeerLacks.Messages == 0 && len(h.Batches) == 0 {
		return nil
	}
	return &Due{h.Backlog, h.Lacking, h.PeerLacks, h.Mark > h.Confirmed, h.Refilling && h.Awaited[In].Messages == 0, h.HandOver.Last.Seq != 0}
}

// Due is why an account is in the queue.
type Due struct {
	Backlog
	Lacking, PeerLacks Tally
	Marked             bool // its mark is live, as far as we know
	Refilling          bool
	Bequeathed         bool // it has lines that it may have to hand over again
}

// Code implements codec.Record.
func (d *Due) Code(c *codec.Coder) {
	codec.Nested(c, 1, &d.Backlog)
	codec.Nested(c, 2, &d.Lacking)
	codec.Nested(c, 3, &d.PeerLacks)
	codec.Bool(c, 4, &d.Marked)
	codec.Bool(c, 5, &d.Refilling)
	codec.Bool(c, 10, &d.Bequeathed)
}

// Code implements codec.Record.
func (h *Head) Code(c *codec.Coder) {
	codec.Int(c, 1, &h.Seq)
	codec.Int(c, 2, &h.Own)
	codec.Int(c, 3, &h.Stored)
	codec.Int(c, 4, &h.Covered)
	codec.Nested(c, 5, &h.Backlog)
	codec.Nested(c, 6, &h.Heard)
	codec.Ints(c, 7, &h.Touched)
	codec.Bool(c, 8, &h.TreeStale)
	codec.Int(c, 9, &h.Clock)
	codec.Int(c, 10, &h.Bytes)
	codec.Int(c, 11, &h.Messages)
	codec.Int(c, 12, &h.Base)
	codec.Int(c, 13, &h.Floor)
	codec.Int(c, 14, &h.Counter)
	codec.Int(c, 15, &h.AgreedCounter)
	codec.Int(c, 16, &h.Birth)
	codec.Int(c, 17, &h.PeerBirth)
	codec.Int(c, 18, &h.Jumped)
	codec.Bool(c, 19, &h.Rebuilding)
	codec.Bool(c, 20, &h.PeerNeedsAll)
	codec.Int(c, 21, &h.WaryUntil)
	codec.Int(c, 22, &h.Surcharge)
	codec.Int(c, 23, &h.NameBytes)
	codec.Int(c, 30, &h.Declared)
	codec.Int(c, 31, &h.Mark)
	codec.Int(c, 32, &h.Absorbed)
	codec.Int(c, 33, &h.Confirmed)
	codec.Int(c, 34, &h.Safe)
	codec.Nested(c, 35, &h.Lacking)
	codec.Nested(c, 36, &h.PeerLacks)
	codec.Bool(c, 37, &h.Refilling)
	codec.Bool(c, 40, &h.Doubts)
	codec.Int(c, 41, &h.Offered)
	codec.Bool(c, 42, &h.Partial)
	codec.Int(c, 47, &h.Omissions)
	codec.Bool(c, 49, &h.Replacements) // tag 48 is retired
	codec.Bool(c, 60, &h.Filtered)
	codec.Int(c, 61, &h.Posts)
	codec.Int(c, 70, &h.Grants)
	codec.Int(c, 71, &h.Handoffs)
	codec.Bool(c, 72, &h.Invited)
	codec.List(c, 80, &h.Batches)
	codec.Int(c, 81, &h.LastBatch)
	codec.Int(c, 90, &h.Reborn)
	codec.Int(c, 91, &h.Renewed)
	codec.Nested(c, 95, &h.HandOver)
	codec.Int(c, 110, &h.Extra)
	codec.Nested(c, 120, &h.Bin)
	codec.Bool(c, 130, &h.UIDLsIndexed)
	codec.Int(c, 131, &h.Forwards)
	codec.Nested(c, 132, &h.Importing)
	codec.Int(c, 133, &h.ImportingLine)
	codec.Int(c, 134, &h.HeardForgotten)
	codec.Nested(c, 140, &h.Awaited[In])
	codec.Nested(c, 141, &h.Awaited[Out])
	codec.Nested(c, 150, &h.Pins)
	codec.Bool(c, 151, &h.SnapshotOwed)
	codec.Int(c, 152, &h.SnapshotsTaken)
	codec.List(c, 170, &h.Proposals)
	codec.Nested(c, 171, &h.TreeChanged)
	codec.Bool(c, 172, &h.StandIns)
	codec.Int(c, 173, &h.VersionsFrom)
	codec.Int(c, 179, &h.AfterSteering)
	codec.Int(c, 185, &h.Textless)
	codec.Int(c, 197, &h.Resumed)
	codec.Int(c, 220, &h.Passed)
	codec.Int(c, 221, &h.Spared)
	codec.Int(c, 222, &h.Afresh)
	codec.Int(c, 223, &h.AnnouncedLine)
	codec.Int(c, 230, &h.Flagged)
	codec.Bool(c, 231, &h.Paged)
	codec.Nested(c, 236, &h.Unmarked)
	codec.Int(c, 410, &h.LostLacks)
	codec.Int(c, 411, &h.LostAs)
}

// Ledger is an open account. It is not safe for concurrent use.
//
// Folders, names and messages are cached. Change one in place and Put it; it is
// written at Flush. Pointers to them last until then.
type Ledger struct {
	Head
	// TreeRevision is the Revision at which the list of folders last changed, or 0 if that is agreed.
	TreeRevision uint64
	// Roomy says that few other accounts can be making large changes, as all may be in a catch-up.
	Roomy bool
	// CrossedOff counts the bodies that have stopped lacking since the account was opened.
	CrossedOff uint64
	revision   uint64
	kv         KV

	savedHead   []byte
	savedQueue  *Due
	awaiting    awaiting
	savedBin    BinSummary
	unlinked    bool // see readHold
	newPurges   map[mailbox.NoteKey]bool
	savedImport bool
	copied      copied
	folders     cache[mailbox.FolderID, Folder]
	names       cache[string, Name]
	messages    cache[mailbox.ID, Message]
	chunks      cache[Place, chunk]
	pages       cache[Place, flagPage]
	rights      map[accessKey]mailbox.Rights
	entries     cache[Place, mailbox.Entry] // records, and only for large changes; each is written at once
	scanned     []scanned
	cachedBytes int
	wasClean    bool       // at the last Flush
	dropped     bool       // see TakeDropped
	unwritten   int        // of the tail's lines
	tail        []Change   // the end of the log
	bearings    *bearings  // nil until a long log is read for a folder
	linked      mailbox.ID // a batch has linked this message's body already
	keyBuf      []byte
	valueBuf    []byte
	coder       codec.Coder

	newBinned    []Binned                // the first of ours since the last copy; see copyBinned
	awaitedBin   []AwaitedBody           // see BinTraffic.Take
	newOmissions map[mailbox.ID]Omission // not stored yet
}

// Open reads an account's head. An account with no records is an empty one.
// base is the pair's first UIDVALIDITY, or 0 if this server has never met its peer.
func Open(kv KV, base uint32) *Ledger {
	const keyRoom, recordRoom = 32, 160 // which most need
	room := make([]byte, keyRoom+2*recordRoom)
	l := &Ledger{kv: kv, keyBuf: room[:0:keyRoom], valueBuf: room[keyRoom:][:0:recordRoom], savedHead: room[keyRoom+recordRoom:][:0]}
	if !l.get(l.key(headKey), &l.Head) && isEmpty(kv) {
		l.kv = &blank{KV: kv}
	}
	l.savedQueue, l.copied = l.queued(), copied{l.Seq, l.Own, l.passedOn()}
	l.awaiting.queued = [Ways]awaitedLine{l.awaitedLine(In), l.awaitedLine(Out)}
	if len(l.Touched) > 0 {
		l.revision, l.TreeRevision = 1, 1
	}
	l.SetBase(base)
	l.savedHead, l.savedBin, l.savedImport = l.coder.Append(l.savedHead, &l.Head), l.binSummary(), l.UnderImport()
	l.readHold()
	l.PassWatermarks()
	return l
}

// Revision counts the changes of views since the account was opened.
func (l *Ledger) Revision() uint64 { return l.revision }

// Flush writes what has changed.
func (l *Ledger) Flush() {
	l.linkHeld()
	l.dropPurged()
	l.folders.flush(func(id mailbox.FolderID, f *Folder) { l.set(l.key(folderKey, uint64(id)), f) })
	l.flushNames()
	l.flushMessages()
	l.Pages().flushPages()
	l.flushOmissions()
	l.chunks.flush(l.writeChunk)
	l.writeLines()

	l.valueBuf = l.coder.Append(l.valueBuf[:0], &l.Head)
	if !bytes.Equal(l.valueBuf, l.savedHead) {
		l.savedHead = append(l.savedHead[:0], l.valueBuf...)
		l.kv.Set(l.key(headKey), l.savedHead)
	}
	if was, now := l.savedQueue, l.queued(); (was == nil) != (now == nil) || was != nil && *was != *now {
		l.kv.Queue(was, now)
		l.savedQueue = now
	}
	l.flushAwaited()
	l.flushBin()
	if now := l.UnderImport(); now != l.savedImport {
		l.kv.ListImporting(now)
		l.savedImport = now
	}
	l.trimCaches()
}

// UnderImport reports whether an import has begun, and the sides have yet to agree that it has ended.
func (h *Head) UnderImport() bool { return h.Importing.On || h.ImportingLine > h.Covered }

// Shrink drops what only a busy account needs. Call it after Flush.
func (l *Ledger) Shrink() {
	if len(l.folders.items)+len(l.names.items) > 16 {
		l.folders, l.names = cache[mailbox.FolderID, Folder]{}, cache[string, Name]{}
	}
	for _, f := range l.folders.items {
		f.ForgetRecent()
	}
	l.dropCaches()
	l.tail, l.rights, l.bearings, l.pages.items = nil, nil, nil, nil
}

// key builds a key in a buffer that the next call reuses.
func (l *Ledger) key(kind byte, parts ...uint64) []byte {
	l.keyBuf = append(l.keyBuf[:0], kind)
	for _, p := range parts {
		l.keyBuf = binary.BigEndian.AppendUint64(l.keyBuf, p)
	}
	return l.keyBuf
}

// part returns the ith number in a key.
func part(key []byte, i int) uint64 { return binary.BigEndian.Uint64(key[1+8*i:]) }

func (l *Ledger) get(key []byte, r codec.Record) bool {
	value := l.kv.Get(key)
	return value != nil && l.decode(key, value, r)
}

func (l *Ledger) decode(key, value []byte, r codec.Record) bool {
	l.cachedBytes += len(value)
	err := l.coder.Decode(value, r)
	if err != nil {
		l.kv.Fail(fmt.Errorf("record %q: %w", key, err))
	}
	return err == nil
}

func (l *Ledger) set(key []byte, r codec.Record) {
	l.valueBuf = l.coder.Append(l.valueBuf[:0], r)
	l.kv.Set(key, l.valueBuf)
	l.cachedBytes += len(l.valueBuf)
}

// scan visits the keys from from on that share its first n numbers.
func (l *Ledger) scan(from []byte, n int, visit func(key, value []byte) bool) {
	from = bytes.Clone(from)
	to := bytes.Clone(from[:1+8*n])
	for to[len(to)-1] == 0xff {
		to = to[:len(to)-1]
	}
	to[len(to)-1]++
	l.kv.Scan(from, to, visit)
}

// deleteAll deletes the keys of one kind and folder.
func (l *Ledger) deleteAll(kind byte, f mailbox.FolderID) {
	l.scan(l.key(kind, uint64(f)), 1, func(key, _ []byte) bool {
		l.kv.Delete(key)
		return true
	})
}
