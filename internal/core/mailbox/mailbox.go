// Package mailbox holds the words of the domain: sides, numbers, facts and views.
//
// A fact says which message exists, where, and with which flags. Either side
// records facts at any time. A view gives them the numbers that clients cache.
package mailbox

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"strings"

	"github.com/cespare/xxhash/v2"

	"twinbox.dev/twinbox/internal/core/codec"
)

// Side names one server of a pair.
type Side uint8

// The two sides.
const (
	A Side = iota
	B
)

// Peer returns the other side.
func (s Side) Peer() Side { return 1 - s }

func (s Side) String() string { return [...]string{"a", "b"}[s] }

// Sides is a set of sides.
type Sides uint8

// Both has both sides.
const Both Sides = 1<<A | 1<<B

// Only returns the set that has just this side.
func (s Side) Only() Sides { return 1 << s }

// Home returns the side that usually leads an account, and has its first block of UIDs. It goes by the account's key.
// Both sides must agree on it, so it is part of the peer protocol.
func Home(account string) Side { return Side(xxhash.Sum64String(account) & 1) }

// UID is a message's number in a folder.
type UID uint32

// BlockUIDs is the length of a block. The sides own alternating blocks, so that one UID never names two messages,
// whatever else goes wrong. Within one, UIDs are consecutive and clients can write them as ranges. Each change of
// the side that numbers a folder wastes the rest of one, so they are short.
const BlockUIDs = 1024

// OfHome reports whether a UID is in one of the blocks of the account's home.
func (u UID) OfHome() bool { return (u-1)/BlockUIDs%2 == 0 }

// ModSeq is a modification sequence (RFC 7162). It means the same on both sides.
type ModSeq uint64

// Real clients break on numbers above these.
const (
	MaxUID    UID    = 1<<31 - 1
	MaxModSeq ModSeq = 1<<53 - 1
)

// ContentID is the SHA-256 of a message's bytes.
type ContentID [sha256.Size]byte

func (c ContentID) String() string { return hex.EncodeToString(c[:]) }

// ID is a message's identity. It survives moves and promotion; a copy has its own.
type ID [16]byte

func (id ID) String() string { return hex.EncodeToString(id[:]) }

// Code implements codec.Record.
func (id *ID) Code(c *codec.Coder) { codec.Array(c, 1, id[:]) }

// UIDL returns what POP3 clients know the message by (RFC 1939, section 7), given what its fact or entry has stored.
func (id ID) UIDL(stored string) string {
	if stored != "" {
		return stored
	}
	return id.String()
}

// DeliveryID returns the identity of a delivery. It depends on nothing that
// differs between an MTA's attempts, so a retry on either side is the same message.
func DeliveryID(recipient, sender string, content ContentID) ID {
	text := binary.AppendUvarint(content[:], uint64(len(recipient)))
	sum := sha256.Sum256(append(append(text, recipient...), sender...))
	return ID(sum[:len(ID{})])
}

// Rescued returns the identity of the copy that is kept when a move and a deletion of the message cross.
func (id ID) Rescued() ID { return id.derive("rescued") }

// Repeated returns the next identity to try for a delivery whose mail has come before.
func (id ID) Repeated() ID { return id.derive("repeated") }

// Parted returns the identity for one of two deliveries that the sides have filed under this one. date is the later's.
func (id ID) Parted(date int64) ID { return id.derive(fmt.Sprint("parted ", date)) }

// Restored returns the identity under which a message comes back from a backup.
func (id ID) Restored() ID { return id.derive("restored") }

// First returns the identity that a message had before any rescue or restore, given its stored UIDL. That of imported mail doesn't tell, so it then returns a stand-in.
func (id ID) First(stored string, content ContentID) ID {
	if stored == "" {
		return id
	}
	if first, err := hex.DecodeString(stored); err == nil && len(first) == len(id) {
		return ID(first)
	}
	return ID(content[:len(ID{})]).derive("uidl " + stored)
}

// ImportedID returns the identity of a message on another IMAP server.
func ImportedID(folder string, validity uint32, uid UID, content ContentID) ID {
	return ID(content[:len(ID{})]).derive(fmt.Sprintf("import %d %d %s", validity, uid, folder))
}

// derive gives the same identity on both sides, so that if both make the message there is still only one.
func (id ID) derive(how string) ID {
	sum := sha256.Sum256(append(id[:], how...))
	return ID(sum[:len(ID{})])
}

// FolderID is a folder's identity. It survives renames.
type FolderID uint64

// Inbox is the name of the folder that takes deliveries by default.
const Inbox = "INBOX"

// SpecialUses are those that a folder can have. \All and \Flagged would be virtual folders (RFC 6154, section 2).
var SpecialUses = [...]string{`\Archive`, `\Drafts`, `\Junk`, `\Sent`, `\Trash`}

// Separator divides the levels of a folder name. Names are UTF-8.
const Separator = "/"

// NameFits reports whether a client may give a folder that name.
func NameFits(name string) bool {
	const maxSize, maxDepth = 1024, 64
	return len(name) <= maxSize && strings.Count(name, Separator) < maxDepth
}

// FolderName returns a name as it is stored. Only INBOX is the same in any case (RFC 9051, section 5.1).
func FolderName(name string) string {
	if top, _, _ := strings.Cut(name, Separator); strings.EqualFold(top, Inbox) {
		return Inbox + name[len(top):]
	}
	return name
}

// The system flags of RFC 9051, section 2.3.2, as they are stored.
const (
	Seen     = `\Seen`
	Answered = `\Answered`
	Flagged  = `\Flagged`
	Deleted  = `\Deleted`
	Draft    = `\Draft`
)
