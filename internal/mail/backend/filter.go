package backend

import (
	"context"
	"io"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Filter decides where deliveries go. It is safe for concurrent use.
type Filter interface {
	// Always reports whether it must see the mail of accounts that have no script.
	Always() bool
	// Run is not called for a retry. Its error refuses the delivery: for good if it is a Rejection, which comes with a Stake too.
	Run(context.Context, Case) (mailbox.Filing, error)
}

// Case is a delivery for a Filter to decide.
type Case struct {
	Delivery
	Script  mailbox.Note // the active one, if it Exists
	Mail    io.ReaderAt
	Lookups Lookups
}

// Lookups answers a script's questions about its account.
type Lookups interface {
	Script(name string) (text string, exists bool)
	// HasFolder reports whether a folder has the name and the special use. Either may be "" for any.
	HasFolder(name, use string) bool
	// Remembers reports whether an earlier delivery has left a memo of that name.
	Remembers(name string) bool
}

// Rejection is a script's reason for refusing a delivery.
type Rejection string

func (Rejection) Error() string { return "the recipient's script has rejected the message" }

// ScriptStore holds the accounts' scripts, by the accounts' keys. It is safe for concurrent use. Refusals are mailbox's errors.
type ScriptStore interface {
	// Scripts returns an account's scripts by name, and the name of the active one or "".
	Scripts(ctx context.Context, account string) (all []mailbox.Note, active string, err error)
	// CheckScript returns the error that PutScript would, for a text of some size.
	CheckScript(ctx context.Context, account, name string, size int64) error
	PutScript(ctx context.Context, account, name, text string) error
	// ActivateScript chooses the script that filters mail; "" chooses none.
	ActivateScript(ctx context.Context, account, name string) error
	RenameScript(ctx context.Context, account, from, to string) error
	DeleteScript(ctx context.Context, account, name string) error
}

// PostID names mail that waits for the relay.
type PostID struct {
	Account string
	Message mailbox.ID
}

// Post is such mail. The caller closes Mail, which is nil unless the post Forwards.
type Post struct {
	mailbox.Post
	Mail   Reader
	Size   int64
	Queued time.Time
}

// PostStore holds the mail that waits for the relay. It is safe for concurrent use.
type PostStore interface {
	// Posts returns the next page of what either side has yet to send. Start after the zero value.
	Posts(after PostID) ([]PostID, error)
	// Posted receives when this side has queued more.
	Posted() <-chan struct{}
	// OpenPost returns nil for one that is gone, or is the other side's to send.
	OpenPost(ctx context.Context, id PostID) (*Post, error)
	// EndPost deletes one that the relay has taken, or refused for good. It reports whether the mail has gone to INBOX instead.
	EndPost(id PostID, refused bool) (returned bool, err error)
}

// Kept stands, in a Filter's copy, for the folder that the mail would go to if there were no scripts.
const Kept = ""
