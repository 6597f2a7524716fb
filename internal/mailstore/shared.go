package mailstore

import (
	"context"
	"slices"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/replication/replica"
)

// These implement backend.Guests, and the part of backend.Sharing that stays within one account.

// Visit opens an account for a guest.
func (r *Store) Visit(host string, guest mailbox.Guest) backend.Account {
	return &account{r.engine.OpenSession(host, &guest), r}
}

// Hosts returns the next page of the accounts that give a guest any right.
func (r *Store) Hosts(guest, after string) ([]string, error) { return r.opts.Store.Hosts(guest, after) }

func (h *account) MyRights(ctx context.Context, name string) (id mailbox.FolderID, rights mailbox.Rights, err error) {
	err = h.Look(ctx, func() (err error) {
		id, rights, err = h.Rules().MyRights(name)
		return err
	})
	return id, rights, err
}

func (h *account) ACL(ctx context.Context, name string) (entries []mailbox.Access, err error) {
	err = h.Look(ctx, func() (err error) {
		entries, err = h.Rules().ACL(name)
		return err
	})
	return entries, err
}

func (h *account) SetRights(ctx context.Context, name, who string, c mailbox.RightsChange) error {
	acl, err := h.ACL(ctx, name)
	if err == nil && c.Grant != 0 && !slices.ContainsFunc(acl, func(e mailbox.Access) bool { return e.Who == who }) {
		err = h.all.engine.Invite(ctx, h.Name(), who)
	}
	if err != nil {
		return err
	}
	if c.Grant == 0 || slices.ContainsFunc(acl, func(e mailbox.Access) bool { return e.Who == who && e.Rights.Has(c.Grant) }) { // it adds no right
		ctx = replica.Unrationed(ctx)
	}
	return h.Write(ctx, func() error { return h.Rules().SetRights(name, who, c) }, nothing)
}
