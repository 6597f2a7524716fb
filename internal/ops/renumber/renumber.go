// Package renumber counts the folders that have a wide gap in their UIDs, and closes one when the operator asks. See journal/closing-old-gaps.md.
package renumber

import (
	"context"
	"errors"
	"sync"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/replication/replica"
)

// ErrApart refuses a renumbering that the peer could not follow.
var ErrApart = errors.New("the sides must be linked, and both have release 1.3.0 or later, so nothing more was renumbered")

// Renumberer is one side's.
type Renumberer struct {
	node    *node.Node
	askPeer func(context.Context, request) (unused uint64, _ error)

	mu      sync.Mutex
	wide    map[string]tally // by account
	summary *Summary         // of that, or nil if it has changed
}

// request has the account's home close a folder's gaps. The other side only counts the account again.
type request struct {
	Account string
	Folder  mailbox.FolderID
	Least   uint64
	Above   uint32 // if set, it is for each folder whose UIDVALIDITY is no higher
}

// New starts answering the peer. Summary needs Run.
func New(n *node.Node) *Renumberer {
	r := &Renumberer{node: n, wide: map[string]tally{}}
	r.askPeer = replica.SecretTopic(n.Replica, "renumber", r.do)
	return r
}

// Folders returns an account's as they are on this disk. It shows no UID, so it does no harm while the sides are apart.
func (r *Renumberer) Folders(account string) (all []replica.Spacing, err error) {
	err = replica.PeekSpacing(r.node.Replica, account, func(folders []replica.Spacing) { all = folders })
	return all, err
}

// Close is merge.Account's CloseGaps, on either side. It returns once both have the new numbers.
func (r *Renumberer) Close(ctx context.Context, account string, folder mailbox.FolderID, least uint64) (unused uint64, err error) {
	return r.atHome(ctx, request{Account: account, Folder: folder, Least: least})
}

func (r *Renumberer) atHome(ctx context.Context, q request) (unused uint64, err error) {
	disk := r.node.Disk()
	if !disk.PeerProtocol15 {
		return 0, ErrApart
	}
	home, other := r.do, r.askPeer
	if mailbox.Home(q.Account) != disk.Side {
		home, other = other, home
	}
	if unused, err = home(ctx, q); errors.Is(err, replica.ErrApart) {
		return 0, ErrApart
	} else if err != nil {
		return 0, err
	}
	_, _ = other(ctx, q) // its next count makes up for that
	return unused, nil
}

func (r *Renumberer) do(ctx context.Context, q request) (unused uint64, err error) {
	err = r.node.Import(ctx, q.Account, func(a replica.Installer) (err error) {
		if q.Above != 0 {
			return a.Outbid(q.Above)
		}
		unused, err = a.CloseGaps(q.Folder, q.Least)
		return err
	})
	if err != nil && !errors.Is(err, replica.ErrNotHome) {
		return 0, err
	}
	return unused, r.count(q.Account)
}
