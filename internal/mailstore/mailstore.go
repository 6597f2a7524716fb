// Package mailstore is what the front ends ask of an account: its folders, entries, rights, scripts and summaries.
// Each command here runs a rule of package merge in a replica.Session, which does all the waiting for the disk and the peer.
package mailstore

import (
	"context"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/replication/listed"
	"twinbox.dev/twinbox/internal/replication/replica"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/store"
)

// Engine is all that this package needs of a replica.
type Engine interface {
	OpenSession(account string, guest *mailbox.Guest) *replica.Session
	ReadRules(ctx context.Context, account string, look func(*merge.Account) error) error
	WriteRules(ctx context.Context, account string, change func(*merge.Account) error) error
	Invite(ctx context.Context, host, guest string) error
	Peek(account string, look func(*ledger.Ledger)) error
	CatchingUp() bool
}

// Options are a Store's parts.
type Options struct {
	Engine   Engine
	Store    *store.Store
	Bodies   *body.Store
	Listings *listed.Book
}

// Store implements backend.ScriptStore, and all of backend.Store but deliveries, which the replica takes itself.
type Store struct {
	opts   Options
	engine Engine
}

// New returns one. It has nothing to start or close.
func New(o Options) *Store { return &Store{opts: o, engine: o.Engine} }

// Open implements backend.Store.
func (r *Store) Open(name string) backend.Account {
	return &account{r.engine.OpenSession(name, nil), r}
}
