package mailbox

import (
	"slices"
	"strings"

	"twinbox.dev/twinbox/internal/core/codec"
)

// Stamp orders the changes of one thing. It is a hybrid logical clock: microseconds,
// then the side as the lowest bit. Zero is the stamp of creation, which undoes nothing.
type Stamp uint64

// Message is the fact of a message. Once it is Gone, only ID, Delivered and Pinned are kept.
type Message struct {
	ID        ID
	Gone      bool
	Delivered bool // it came by LMTP, so a retry may bring it again
	Pinned    bool // a lost disk may hold another attempt at that delivery, so its tombstone never expires
	Content   ContentID
	Size      int64
	Date      int64 // the internal date, in Unix seconds
	Arrived   Stamp
	Folder    FolderID
	Moved     Stamp
	Left      Number // if that move was within its folder, the number that it gave up
	// Poured lists the folders that a merge has taken it out of since a client placed it, oldest first.
	Poured []FolderID
	Flags  []Flag
}

// Number is a UID, and the era of the view that issued it.
type Number struct {
	Era uint32
	UID UID
}

// Flag is the last change of one flag.
type Flag struct {
	Name    string
	On      bool
	Changed Stamp
}

// In reports whether the message belongs in the folder.
func (m *Message) In(f FolderID) bool { return !m.Gone && m.Folder == f }

// FlagIndex returns where in Flags the named flag is, or -1.
func (m *Message) FlagIndex(name string) int {
	return slices.IndexFunc(m.Flags, func(f Flag) bool { return strings.EqualFold(f.Name, name) })
}

// Has reports whether the flag is on.
func (m *Message) Has(name string) bool {
	i := m.FlagIndex(name)
	return i >= 0 && m.Flags[i].On
}

// FlagsOn returns the flags that are on, sorted.
func (m *Message) FlagsOn() []string {
	var names []string
	for _, f := range m.Flags {
		if f.On {
			names = append(names, f.Name)
		}
	}
	slices.Sort(names)
	return names
}

// Code implements codec.Record. It leaves out the ID, which on disk is in the key.
func (m *Message) Code(c *codec.Coder) {
	left, poured := m.Left != Number{}, len(m.Poured) > 0
	if c.Bools(&m.Gone, &m.Delivered, &m.Pinned, &left, &poured); m.Gone {
		return
	}
	c.Array(m.Content[:])
	codec.Int(c, &m.Size)
	codec.Int(c, &m.Date)
	codec.Int(c, &m.Arrived)
	codec.Int(c, &m.Folder)
	if codec.Int(c, &m.Moved); left {
		codec.Int(c, &m.Left.Era)
		codec.Int(c, &m.Left.UID)
	}
	if poured {
		codec.Ints(c, &m.Poured)
	}
	codec.List(c, &m.Flags, func(f *Flag, c *codec.Coder) {
		codec.String(&f.Name, c)
		c.Bools(&f.On)
		codec.Int(c, &f.Changed)
	})
}

// Folder is the fact of a folder.
type Folder struct {
	ID      FolderID
	Name    string
	Renamed Stamp
	Exists  bool
	Changed Stamp  // when Exists last did
	Use     string // a special use (RFC 6154)
	// FirstValidity is fixed at creation, so that it doesn't matter which side first shows the folder.
	FirstValidity uint32
	// Merged is the Changed with which it last gave way to a twin. Parted is the last such merge that a rename has dealt with.
	Merged, Parted Stamp
}

// Code implements codec.Record.
func (f *Folder) Code(c *codec.Coder) {
	codec.Int(c, &f.ID)
	codec.String(&f.Name, c)
	codec.Int(c, &f.Renamed)
	merged := f.Merged != 0
	if c.Bools(&f.Exists, &merged); merged {
		codec.Int(c, &f.Merged)
		codec.Int(c, &f.Parted)
	}
	codec.Int(c, &f.Changed)
	codec.String(&f.Use, c)
	codec.Int(c, &f.FirstValidity)
}

// The default folders have the same ids in every account.
const (
	InboxID       FolderID = 1
	LastDefaultID FolderID = 5
)

// DefaultFolders returns the folders that every account has from the start, by ID.
func DefaultFolders() [LastDefaultID]Folder {
	return [...]Folder{
		{ID: InboxID, Name: Inbox, Exists: true},
		{ID: 2, Name: "Drafts", Use: `\Drafts`, Exists: true},
		{ID: 3, Name: "Sent", Use: `\Sent`, Exists: true},
		{ID: 4, Name: "Junk", Use: `\Junk`, Exists: true},
		{ID: 5, Name: "Trash", Use: `\Trash`, Exists: true},
	}
}

// Name is the fact of a folder name, which outlives the folders that bear it:
// IMAP ties both subscriptions and UIDVALIDITY to names.
type Name struct {
	Name       string
	Subscribed bool
	Changed    Stamp // when Subscribed last did
	Highest    Ref   // the highest UIDVALIDITY shown under the name, and for which folder
	Arrival    Arrival
}

// Arrival says when a name's folder last came from outside the pair. It brings its
// own UIDVALIDITY, which may be lower than the one that this pair had ready.
type Arrival struct {
	At Stamp
	// Vacated, on INBOX, says that the account has left this pair instead.
	Vacated bool

	// Of an import: the source's UIDVALIDITY, and the first of its UIDs that is still to come.
	Validity uint32
	Next     UID
	// ModSeq is where the import left the folder, or 0 if it had been changed here before that.
	ModSeq ModSeq
}

// Code implements codec.Record.
func (n *Name) Code(c *codec.Coder) {
	codec.String(&n.Name, c)
	c.Bools(&n.Subscribed)
	codec.Int(c, &n.Changed)
	n.Highest.Code(c)
	codec.Int(c, &n.Arrival.At)
	c.Bools(&n.Arrival.Vacated)
	codec.Int(c, &n.Arrival.Validity)
	codec.Int(c, &n.Arrival.Next)
	codec.Int(c, &n.Arrival.ModSeq)
}
