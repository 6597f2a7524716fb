package mailbox

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"twinbox.dev/twinbox/internal/core/codec"
)

// Refusals of a request about scripts. Nothing was changed.
var (
	ErrNoScript     = errors.New("there is no script of that name")
	ErrScriptExists = errors.New("a script of that name exists")
	ErrScriptActive = errors.New("the active script can't be deleted")
	ErrScriptsAhead = errors.New("too many changes of the scripts have yet to reach the other server")
	ErrManyScripts  = errors.New("the account has too many scripts")
	ErrLargeScripts = errors.New("the script is too large, or the account's scripts would be")
)

// What an account's scripts may take.
const (
	MaxScripts      = 100
	MaxScriptBytes  = 1 << 20
	MaxScriptsBytes = 4 << 20
)

// NoteKind says what a note is for.
type NoteKind uint8

// The kinds.
const (
	Script       NoteKind = iota + 1 // its text is a Sieve script
	ActiveScript                     // it has no name, and its text names the script that filters mail
	Memo                             // something that scripts remember for a while, such as who has had a vacation reply
	Granted                          // an entry of a folder's access list; see GrantKey
	Invitation                       // its name is the key of an account that has, at some time, shared a folder with this one
	LegalHold                        // it has no name, and exists while none of the account's mail may be destroyed
	PurgedBody                       // see ledger/purge.go
)

// NoteKey names a note.
type NoteKey struct {
	Kind NoteKind
	Name string
}

// Code implements codec.Record.
func (k *NoteKey) Code(c *codec.Coder) {
	codec.Int(c, 1, &k.Kind)
	codec.String(c, 2, &k.Name)
}

// Note is the fact of a text that an account keeps under a name. The later change wins, whole, but for a Grant.
type Note struct {
	NoteKey
	Text    string
	Exists  bool
	Changed Stamp
	Until   int64 // when a memo lapses, in Unix seconds
	// Imported says that an import made the last change, so another may make the next.
	Imported bool
	Grant    *Grant // only of the kind Granted
	Brought  Brought
}

// Code implements codec.Record.
func (n *Note) Code(c *codec.Coder) {
	codec.Nested(c, 1, &n.NoteKey)
	codec.String(c, 2, &n.Text)
	codec.Bool(c, 3, &n.Exists)
	codec.Int(c, 4, &n.Changed)
	codec.Int(c, 5, &n.Until)
	codec.Bool(c, 6, &n.Imported)
	codec.Optional(c, 7, &n.Grant)
	codec.Nested(c, 410, &n.Brought)
}

// With returns the note with what another of its name adds, and whether that is anything.
// Stamps tie only if a disk was put back, and then any order will do.
func (n Note) With(other Note) (merged Note, changed bool) {
	merged = n
	if cmp.Or(cmp.Compare(other.Changed, n.Changed), cmp.Compare(other.Text, n.Text), cmp.Compare(other.Until, n.Until)) > 0 {
		merged, changed = other, true
	}
	if n.Kind == Granted {
		merged.Grant = n.Grant.With(other.Grant)
		merged.Exists, changed = merged.Grant.Rights != 0, changed || !merged.Grant.Equal(n.Grant)
	}
	return merged, changed
}

// Filing is what the scripts want done with a delivery. If it is empty, the mail is discarded.
type Filing struct {
	Copies    []Copy
	Redirects []Post
	Reply     *Reply
	Remember  []Remembrance
	Stake     Stake
	For       Recipient
	// AskedForFolders says that the scripts went by which folders there are.
	AskedForFolders bool
	// Unverified says that the side was alone, so the user may have replaced the scripts on its peer.
	Unverified bool
}

// Marks reports whether a copy is to have \Deleted, so that its user's next EXPUNGE takes it.
func (f *Filing) Marks() bool {
	return slices.ContainsFunc(f.Copies, func(c Copy) bool { return FindNames(c.Flags).Has(Deleted) })
}

// Recipient is how a delivery has named its account.
type Recipient struct {
	Alias  string // "" for the account's own name
	Detail string // what followed the "+"
}

// Stake is the harm that a filing would do, if the account's scripts have changed on the peer since they were read.
type Stake uint8

// The stakes, from the least.
const (
	NothingAtStake Stake = iota // the mail is in some folder, and only the operator's scripts send anything
	ReplyAtStake                // a vacation reply that the user may have called off
	MailAtStake                 // the mail would be discarded, rejected, forwarded or marked \Deleted
)

// Copy asks for the mail in a folder. If there is no such folder it goes to INBOX.
type Copy struct {
	Folder string
	// Template is the name as the script spells it, if it has variables. The log gets that, as they may hold words from the mail.
	Template string
	Use      string // a folder with this special use comes first
	Create   bool
	Kept     bool // no script has named the folder, so its flags are for INBOX too
	Flags    []string
}

// Remembrance asks for a memo.
type Remembrance struct {
	Name    string
	Seconds int64
}

// Reply is a post that is sent only if its memo isn't there yet.
type Reply struct {
	Post
	Once Remembrance
}

// Post is mail that waits for the operator's relay. It is a message in no folder,
// so it crosses to the peer, and survives a lost disk, as any other does.
type Post struct {
	From, To string // the envelope
	Text     string // all of a reply, or the header fields that go before forwarded mail
	Forwards bool   // the message's own bytes follow
	Sole     bool   // no copy was filed, so one must be if the relay refuses it
	Delivery ID     // which a copy in INBOX is known by; zero in an older server's posts
	Charged  bool   // the text counts against the quota; that of an older server's posts doesn't
	Memo     string // the name of a reply's, which tells it from another alias's
	// These are set for a reply whose scripts may have been out of date: their digest, and the peer's last change of any that it knew.
	Scripts string
	Heard   Stamp
}

// Code implements codec.Record.
func (p *Post) Code(c *codec.Coder) {
	codec.String(c, 1, &p.From)
	codec.String(c, 2, &p.To)
	codec.String(c, 3, &p.Text)
	codec.Bool(c, 4, &p.Forwards)
	codec.Bool(c, 5, &p.Sole)
	codec.String(c, 6, &p.Scripts)
	codec.String(c, 7, &p.Memo)
	codec.Bool(c, 8, &p.Charged)
	codec.Array(c, 9, p.Delivery[:])
	codec.Int(c, 10, &p.Heard)
}

// CopiedTo returns the identity of a delivery's copy in a folder, unless that has the delivery's own.
func (id ID) CopiedTo(folder FolderID) ID { return id.derive("copy").toggle(folder) }

// Beside turns the identity of a delivery's copy in one folder into that of its copy in another.
func (id ID) Beside(in, other FolderID) ID { return id.toggle(in).toggle(other) }

// toggle mixes a folder into an identity, or takes it out again.
func (id ID) toggle(folder FolderID) ID {
	for i, b := range (ID{}).derive(fmt.Sprint("folder ", uint64(folder))) {
		id[i] ^= b
	}
	return id
}

// SecondCopy returns the identity that older servers gave the second of a delivery's copies, whichever folder that was in.
func (id ID) SecondCopy() ID { return id.derive("copy 1") }

// Posted returns the identity of a post that a delivery gives rise to.
func (id ID) Posted(p Post) ID {
	if !p.Forwards {
		return id.derive("reply " + p.Memo)
	}
	return id.derive("redirect " + p.To)
}

// Returned returns the identity of the copy that is filed when a handoff fails, or the relay refuses an older server's post.
func (id ID) Returned() ID { return id.derive("returned") }

// Spared returns the identity under which a delivery that no folder gets is kept as deleted mail.
func (id ID) Spared() ID { return id.derive("spared") }

// Side returns the side that made a stamp for a client or a delivery.
func (s Stamp) Side() Side { return Side(s & 1) }
