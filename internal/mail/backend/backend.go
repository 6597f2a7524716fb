// Package backend is all that the IMAP and LMTP front ends know of the mail store.
//
// Every answer is one that clients may be shown, and every change is durable when
// its call returns. Calls wait for the peer only while it keeps up, or holds what they need.
package backend

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// ErrUnavailable means that this server can't give a right answer now; the client
// should try again. Refusals that a retry won't change are mailbox's errors.
var ErrUnavailable = errors.New("the mailbox is catching up with its peer; try again")

// ErrWithdrawn means that a message's bytes can't be had, and that it has given up its UID as if it had been expunged. It will get a new one when they can.
var ErrWithdrawn = errors.New("a message can't be read for now, and has been taken out of the folder")

// ErrMoved means that another pair has the account, or is about to. Nothing was changed.
var ErrMoved = errors.New("the account has moved to another server; connect again")

// ErrOutOfService means that the server takes no mail until its peer or an operator has seen to it.
var ErrOutOfService = fmt.Errorf("this server's disk is missing, or the machine has been replaced (%w)", ErrUnavailable)

// ErrUnconfirmed means that a change has been made, but that this server became unavailable before it could tell of that. It is no refusal.
var ErrUnconfirmed = fmt.Errorf("the change was made, but can't be confirmed (%w)", ErrUnavailable)

// ErrStopped means that the store has stopped for good. A change that gets it may have been made even so.
var ErrStopped = errors.New("the mail store has stopped")

// ErrSlowScripts means that a delivery would have had to wait too long for its scripts to run. Nothing was changed.
var ErrSlowScripts = errors.New("the account's Sieve scripts are too slow for the rate of its mail")

// ErrCostlyMail defers a message that its recipient's scripts can't decide on within their limits.
var ErrCostlyMail = errors.New("the message takes too much work for the account's Sieve scripts")

// ErrFlooded means that a delivery would have made its account's readers wait too long. Nothing was changed.
var ErrFlooded = errors.New("the account gets mail faster than the link to the peer carries it")

// ErrDiskFull means that the server takes no new mail until space is freed.
var ErrDiskFull = errors.New("the disk is full")

// ErrNoVolume is the ErrDiskFull of a server whose volumes have all gone.
var ErrNoVolume error = noVolume{}

type noVolume struct{}

func (noVolume) Error() string { return "the disks for mail are missing" }
func (noVolume) Unwrap() error { return ErrDiskFull }

// Store holds the accounts of one server. It is safe for concurrent use.
type Store interface {
	// Receive streams a message's bytes to disk. The caller releases the body
	// after the Deliver or Append calls that use it.
	Receive(ctx context.Context, r io.Reader) (Body, error)
	// Deliver files a body. A repeat of an earlier delivery succeeds and changes nothing.
	Deliver(ctx context.Context, d Delivery) error
	// Open returns an account, by its key. It does not wait.
	Open(account string) Account
	Guests
}

// Body is a received message, kept on disk until it is released.
type Body interface {
	Content() mailbox.ContentID
	Size() int64
	Release()
}

// Delivery is one recipient's share of an LMTP transaction.
type Delivery struct {
	Account string // its key
	Detail  string // what followed the "+"; the folder to use, if there is one of that name
	Alias   string // the recipient without that, in lower case, unless it is the account's own name
	Sender  string
	Body    Body
	Quota   mailbox.Quota
	// IgnoreDetail lets the detail choose no folder. It still tells one delivery from another.
	IgnoreDetail bool

	// For scripts: the recipient as the MTA spelled it, and the first of the body's bytes if the caller still has them.
	Recipient string
	Start     []byte

	// Began, if set, is when the transaction's deliveries began. They share one limit on waiting.
	Began time.Time
	// Running, if set, is a semaphore that they share too. A delivery has a place in it while its scripts run.
	Running chan struct{}
	// Followed says that another recipient's answer has to wait for this one's.
	Followed bool
	// Filed, if set, is called once the message has its place in the account, and only the disks
	// are still waited for. It is not called after a refusal, nor for an account that has moved.
	Filed func()
}

// Account is one session's handle on an account. Its calls are made one at a time.
//
// Folder names are UTF-8, with INBOX in capitals. System flags are spelled as in
// package mailbox; keywords are kept as given and compared without regard to case.
// Lists of UIDs ascend. A UID that names no message is passed over.
type Account interface {
	// Begin makes the calls up to End, or the next Begin, one command. They need
	// reflect only what came before the first of them, and each other.
	Begin()
	// End makes each call a command of its own again.
	End()

	// Tree lists the folders. A parent that exists only in its children's names is absent.
	Tree(ctx context.Context) (Tree, error)
	Create(ctx context.Context, name, use string) error
	// Delete removes a folder and its mail, but not its children.
	Delete(ctx context.Context, name string) error
	// DeletePart is a part of Delete for a large folder: it removes some of the messages or, with none, does the rest.
	// It refuses if the name no longer means that folder.
	DeletePart(ctx context.Context, name string, f Ref, uids []mailbox.UID) error
	// CreatePrivate makes a folder that inherits no rights.
	CreatePrivate(ctx context.Context, name string) error
	// Rename takes the children along. Renaming INBOX moves its mail instead.
	Rename(ctx context.Context, from, to string) error
	// RenameWith is Rename, but gives mailbox.ErrInUse if the folder has any but these children.
	RenameWith(ctx context.Context, from, to string, children map[string]bool) error
	Subscribe(ctx context.Context, name string, on bool) error
	// Usage returns the bytes and messages that count against the quota.
	Usage(ctx context.Context) (mailbox.Usage, error)

	// Status describes a folder, at a cost that doesn't depend on its size.
	Status(ctx context.Context, name string) (Status, error)
	// Statuses is Status for some folders, with one wait for the disk. It leaves out those that Status would refuse.
	Statuses(ctx context.Context, names []string) (map[string]Status, error)
	// Select is Status with the folder's index, from the same moment.
	Select(ctx context.Context, name string) (Status, Index, error)
	// Changes reports what happened in a folder after since. It reads no more entries than most.
	Changes(ctx context.Context, f Ref, since mailbox.ModSeq, most int) (Changes, error)
	// Deleted returns the UIDs that have \Deleted.
	Deleted(ctx context.Context, f Ref) (*roaring.Bitmap, error)
	// Unseen returns those that lack \Seen, and all.
	Unseen(ctx context.Context, f Ref) (Index, error)
	// Entries returns the entries with these UIDs. For a UID that promotion has
	// withdrawn it returns the message's current state under the old UID, as the
	// session may not have been told yet. Ask for a few thousand at a time.
	Entries(ctx context.Context, f Ref, uids []mailbox.UID) ([]mailbox.Entry, error)
	// Displaced returns those of the UIDs that have been promoted or withdrawn, while their messages are still in the folder.
	Displaced(ctx context.Context, f Ref, uids []mailbox.UID) ([]mailbox.Withdrawal, error)
	// HiddenDeleted returns the UIDs that went for want of a body, of the messages that have \Deleted.
	HiddenDeleted(ctx context.Context, f Ref) ([]mailbox.Withdrawal, error)
	// Read opens the bytes of an entry that this account returned. If only the peer has them, it waits for as long as the link lives.
	Read(ctx context.Context, e mailbox.Entry) (Reader, error)
	// ReadAhead hints that a few such entries are about to be read. It does not wait for them.
	ReadAhead(entries []mailbox.Entry)
	// RemoteHeaders fetches the headers of those entries whose bytes only the peer has, in one round trip.
	// Each ends with its blank line. For any that it leaves out, use Read. It reports false if it could not ask the peer for them.
	// fetched is how many had to cross the link for this call.
	RemoteHeaders(ctx context.Context, entries []mailbox.Entry) (headers map[mailbox.ContentID][]byte, fetched int, asked bool)
	// Skim is a cheaper Read for a few dozen entries. It passes visit their bytes, in any order, until that returns false.
	// It never waits for the peer: a body that only the peer has is passed over, or its ReadAt fails. Its calls may overlap any others.
	Skim(entries []mailbox.Entry, visit func(i int, body io.ReaderAt) bool)

	// Summaries returns what Summarize was told of the bodies of some of a folder's entries, or "". It never waits for the peer.
	Summaries(f mailbox.FolderID, kind SummaryKind, entries []mailbox.Entry) []string
	// Summarize offers something that has been worked out from a body, and from nothing else, to be kept for as
	// long as the body is. It may be dropped at any time, and is if it exceeds MaxSummary. Its calls may overlap any others.
	Summarize(f mailbox.FolderID, kind SummaryKind, e mailbox.Entry, summary string)
	// RuledOut returns UIDs that the account's search index knows not to match a term. Any others may, or may not.
	// It checks no rights and never waits for the peer, so use it only on UIDs that another call has returned.
	RuledOut(ctx context.Context, f Ref, q Inquiry) *roaring.Bitmap

	// The changes below also accept withdrawn UIDs. One that went for want of a body can't be copied, moved or marked \Deleted: that is mailbox.ErrExpunged.

	// Store changes flags. It returns the UIDs that failed the condition.
	Store(ctx context.Context, f Ref, uids []mailbox.UID, c mailbox.FlagChange) (modified []mailbox.UID, err error)
	// Expunge deletes those of the messages that have \Deleted; nil means the whole folder.
	Expunge(ctx context.Context, f Ref, uids []mailbox.UID) error
	// Remove deletes the messages, whatever their flags.
	Remove(ctx context.Context, f Ref, uids []mailbox.UID) error
	// Append adds all of the messages or none.
	Append(ctx context.Context, name string, quota mailbox.Quota, messages ...NewMessage) (Placed, error)
	Copy(ctx context.Context, f Ref, uids []mailbox.UID, to string, quota mailbox.Quota) (Placed, error)
	Move(ctx context.Context, f Ref, uids []mailbox.UID, to string) (Placed, error)
	// BeginCopy is for a COPY that is too large for one call. The folder may be this account's, or another's.
	BeginCopy(f Ref, to Destination) Copier

	Sharing

	// Changed receives when the account may have changed since it last did.
	Changed() <-chan struct{}
	Close()
}

// Copier makes all of its copies or none, even if the server crashes. Call Add for each part, then File until there is no more.
type Copier interface {
	// Add prepares copies, which nobody sees yet.
	Add(ctx context.Context, uids []mailbox.UID) error
	// File puts the next part in the folder. Once it has done so with one, the rest will follow whatever happens.
	File(ctx context.Context) (p Placed, more bool, err error)
	// Close reports whether that is so. If not, nothing has been copied.
	Close() (committed bool)
}

// SummaryKind tells the summaries of one body apart. It is stored, so a summary that changes its form or meaning takes a new one.
type SummaryKind byte

// MaxSummary is the size of the largest summary that is kept.
const MaxSummary = 16 << 10

// SlowOpen is how long a body takes to open only if it comes from the disk. The next ones are then worth reading ahead.
const SlowOpen = 100 * time.Microsecond

// Reader reads a message. It never returns damaged bytes, and reads little more than it is asked for.
type Reader interface {
	io.ReaderAt
	io.Closer
}

// Tree is an account's folders, and the names that it subscribes to.
type Tree struct {
	Folders    []Folder // by name
	Subscribed []string // sorted; they need not exist
	Former     []string // the names that folders have had, and none has now
	Hosts      []string // the accounts that have invited this one, at any time
}

// Folder is a line of a LIST response.
type Folder struct {
	ID   mailbox.FolderID
	Name string
	Use  string // a special use such as \Sent (RFC 6154), or ""
	// Named is when it got its name here, or 0 if it always had it.
	Named mailbox.Stamp
}

// Ref names a selected folder. Calls fail with mailbox.ErrGone once the folder is
// deleted or has another UIDVALIDITY, and the session must then say BYE.
type Ref = mailbox.Ref

// Status is a folder's summary.
type Status struct {
	Ref
	// ShownID is what clients know it by. A RENAME may change the id in Ref, but not this.
	ShownID  mailbox.FolderID
	Next     mailbox.UID
	ModSeq   mailbox.ModSeq // the highest
	Messages uint32
	Unseen   uint32
	Deleted  uint32
	Size     int64
	Keywords []string // those that the folder has had
	Heaviest int64    // no message has more bytes of keywords; the sides may differ in this
	Rights   mailbox.Rights
}

// Index is the UIDs of a folder. The caller owns the bitmaps.
type Index struct {
	All, Unseen *roaring.Bitmap
	// Apart says that this side has shown the folder with no regard for the peer, which may have shown other UIDs.
	Apart bool
}

// Changes is how a folder differs from what it was at some modseq.
type Changes struct {
	Status
	Entries  []mailbox.Entry // new or changed, by UID
	Unread   *roaring.Bitmap // their UIDs, in place of Entries, if they are too many
	Vanished []mailbox.UID   // ascending; may include some that the session never saw
	// Present is set, in place of Vanished, when the modseq is older than the
	// folder's horizon. Every UID that it lacks has vanished (RFC 7162, section 5.3).
	Present *roaring.Bitmap
	Apart   bool // see Index
	// QuickFlags says that a large STORE of system flags would now cost little for each message, and QuickMarks that one which sets \Deleted would too.
	QuickFlags, QuickMarks bool
}

// NewMessage is what APPEND adds.
type NewMessage struct {
	Body  Body
	Flags []string
	Date  time.Time
	UIDL  string      // if POP3 clients know it already
	From  mailbox.UID // if it is a copy from another account
}

// Placed tells where messages went, for APPENDUID and COPYUID (RFC 4315). From and To
// pair up (Append has no From). A message that was removed at once is left out.
type Placed struct {
	Validity uint32
	From, To []mailbox.UID
	None     bool // there was nothing left to place, so no number is missing
}
