package backend

import (
	"context"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Guests is how one account reaches the folders of others.
type Guests interface {
	// Visit is Open for a guest, whose rights each call checks. To it, a folder that it may not know of is not there.
	Visit(host string, guest mailbox.Guest) Account
	// Hosts returns the next page of the accounts that give a guest any right, by this side's disk. Start after "".
	Hosts(guest, after string) ([]string, error)
}

// Sharing is the part of an Account that is about other accounts.
type Sharing interface {
	// MyRights returns a folder, and what the handle may do there.
	MyRights(ctx context.Context, name string) (mailbox.FolderID, mailbox.Rights, error)
	// ACL returns a folder's access list. The owner is not in it.
	ACL(ctx context.Context, name string) ([]mailbox.Access, error)
	SetRights(ctx context.Context, name, who string, c mailbox.RightsChange) error

	// CopyTo and MoveTo are Copy and Move for a folder of another account.
	CopyTo(ctx context.Context, f Ref, uids []mailbox.UID, to Destination) (Placed, error)
	MoveTo(ctx context.Context, f Ref, uids []mailbox.UID, to Destination) (Placed, error)
}

// Destination is such a folder.
type Destination struct {
	Account Account // as the same Store returned it
	Name    string
	Quota   mailbox.Quota
	Watcher func([]mailbox.Deed) // hears what is done there; see WithWatcher
}
