package ledger

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Intake gathers the extracts of a snapshot in memory, and makes them ready to be written. The account is not
// touched until Replace, so it goes on taking mail meanwhile, and a snapshot that breaks off leaves nothing behind.
type Intake struct {
	// For the rules to merge.
	Names     []mailbox.Name
	Notes     []mailbox.Note
	Omissions []Omission
	// Recent is the messages that were delivered within the retry window.
	Recent []Filed

	window   Age
	unusual  []*Message
	messages []rewritten // the plain ones, in order
	entries  []run
	changes  []change
	vanished run
	// counts has no records. It keeps the counts and bitmaps of the entries and of the plain messages.
	counts Ledger
	// balance is the sum of what the entries show, less that of what the messages say that they should.
	balance uint64
	lastKey []byte
	err     error
}

// Filed is a message and its folder.
type Filed struct {
	Message  mailbox.ID
	Folder   mailbox.FolderID
	StandsIn bool // see mailbox.Message.StandsFor
}

// rewritten is a message's record as this server will have it.
type rewritten struct {
	Reference // with no content for a tombstone
	value     []byte
	linked    bool // the record that it replaces has the reference already
}

// change is the key of an entry in the order of change.
type change struct {
	folder mailbox.FolderID
	point
}

// NewIntake begins one for this account. It is told the retry window.
func (l *Ledger) NewIntake(window Age) *Intake {
	return &Intake{window: window, counts: Ledger{kv: nothing, Head: Head{Pins: l.Pins}}}
}

// nothing is the KV of a ledger that is never flushed.
var nothing = &blank{}

// plain reports whether a message needs no more than its record, its counts and its reference. Nearly all are.
func plain(m *Message) bool {
	if m.Repeats != (mailbox.ID{}) {
		return false
	}
	if m.Gone {
		lasting := m.Pinned || m.Unheard != 0
		return lasting && m.Went == nil && m.Escape == nil
	}
	return m.Post == nil && m.Handoff == nil && !m.Lost()
}

// Add takes the next extract, and keeps its bytes. If they make no sense, Check will say so.
func (in *Intake) Add(x *Extract, now Age) {
	var values []byte
	var entryBytes int
	var m Message
	var e mailbox.Entry
	for rest := x.Records; len(rest) > 0 && in.err == nil; {
		var key, value []byte
		key, value, rest = rest.cut()
		if bytes.Compare(key, in.lastKey) <= 0 {
			in.err = errors.New("its records are cut short, or out of order")
			return
		}
		in.lastKey = key
		switch {
		case key[0] == EntryKey && len(key) == 1+2*8:
			in.decode(value, &e)
			in.addEntry(mailbox.FolderID(part(key, 0)), &e, xxhash.Sum64(value))
			entryBytes = len(x.Records) - len(rest)
		case key[0] == MessageKey && len(key) == 1+len(m.ID):
			in.decode(value, &m)
			m.ID = mailbox.ID(key[1:])
			if values == nil {
				values = make([]byte, 0, (len(value)+len(rest))*9/8) // a record may gain a field
			}
			x.adopt(&m, now)
			values = in.addMessage(values, &m)
		case key[0] == vanishedKey && len(key) == 1+3*8:
			in.decode(value, new(mailbox.Vanished))
			in.vanished = in.vanished.with(key, value)
			f := in.counts.Folder(mailbox.FolderID(part(key, 0)))
			f.vanished++
			in.counts.PutFolder(f)
		default:
			in.addFact(key[0], value)
		}
	}
	if entryBytes > 0 {
		in.entries = append(in.entries, x.Records[:entryBytes])
	}
}

func (in *Intake) decode(value []byte, r codec.Record) {
	if err := in.counts.coder.Decode(value, r); err != nil {
		in.err = fmt.Errorf("record %q: %w", in.lastKey, err)
	}
}

// adopt drops from a message all that refers to its source's log, and dates it by our age.
func (x *Extract) adopt(m *Message, now Age) {
	x.Pins.apply(m)
	m.DroppedFor = mailbox.ID{} // a drop is judged where it first arrives
	var prior Age
	if m.Delivered {
		prior = m.Receipt(x.Age).Elapsed
	}
	*m = Message{Message: m.Message, Places: m.Places, Seen: now, Prior: prior}
}

func (in *Intake) addFact(kind byte, value []byte) {
	switch kind {
	case nameKey:
		var n Name
		in.decode(value, &n)
		in.Names = append(in.Names, n.Fact)
	case noteKey:
		var n note
		in.decode(value, &n)
		in.Notes = append(in.Notes, n.fact)
	case omittedKey:
		var o Omission
		in.decode(value, &o)
		in.Omissions = append(in.Omissions, o)
	default:
		in.err = fmt.Errorf("it has the unknown record %q", in.lastKey)
	}
}

func (in *Intake) addEntry(id mailbox.FolderID, e *mailbox.Entry, digest uint64) {
	f := in.counts.Folder(id)
	in.counts.countEntry(f, e, digest, true)
	f.listKeywords(e.Flags)
	in.changes = append(in.changes, change{id, point{e.ModSeq, e.UID}})
	var flags uint64
	for _, flag := range e.Flags {
		flags += xxhash.Sum64String(flag)
	}
	in.balance += showing(Place{id, e.UID}, e.Message, flags)
}

// addMessage appends a plain one's record to values.
func (in *Intake) addMessage(values []byte, m *Message) []byte {
	in.weigh(m)
	if m.Delivered && m.Prior < in.window {
		in.Recent = append(in.Recent, Filed{m.ID, m.Folder, m.StandsFor != mailbox.ID{}})
	}
	if !plain(m) {
		in.unusual = append(in.unusual, new(*m))
		return values
	}
	in.counts.count(&m.Message, +1)
	in.counts.noteExtremes(&m.Message)
	if in.messages == nil {
		in.messages = make([]rewritten, 0, len(in.changes)*9/8) // nearly each has an entry, and those have come
	}
	start := len(values)
	values = in.counts.appendMessage(values, m)
	in.messages = append(in.messages, rewritten{Reference: Reference{m.Content, m.ID}, value: values[start:]})
	return values
}

// weigh takes from the balance the entry that a message should have.
func (in *Intake) weigh(m *Message) {
	shown := m.Folder != 0 && m.ShownIn(m.Folder)
	switch {
	case shown && len(m.Places) == 1:
		var flags uint64
		for _, flag := range m.Flags {
			if flag.On {
				flags += xxhash.Sum64String(flag.Name)
			}
		}
		in.balance -= showing(Place{m.Folder, m.Places[0].UID}, m.ID, flags)
	case shown || len(m.Places) > 0:
		in.err = cmp.Or(in.err, fmt.Errorf("message %v has %d UIDs", m.ID, len(m.Places)))
	}
}

// showing hashes that a place shows a message with some flags.
func showing(p Place, id mailbox.ID, flags uint64) uint64 {
	text := append(make([]byte, 0, len(id)+3*8), id[:]...)
	for _, n := range [...]uint64{uint64(p.Folder), uint64(p.UID), flags} {
		text = binary.LittleEndian.AppendUint64(text, n)
	}
	return xxhash.Sum64(text)
}

// Check comes after the last extract. It reports whether the entries add up to their folders' digests, and show just what the messages say.
func (in *Intake) Check(digests map[mailbox.FolderID]uint64) error {
	if in.err != nil {
		return in.err
	}
	for id, digest := range digests {
		if digest != 0 {
			in.counts.Folder(id) // so that it is compared even if none of its entries has come
		}
	}
	for id, f := range in.counts.folders.items {
		if f.Digest != digests[id] {
			return errors.New("a folder's entries don't add up to its digest")
		}
	}
	if in.balance != 0 {
		return errors.New("its views don't show what its messages say")
	}
	return nil
}
