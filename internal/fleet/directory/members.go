package directory

import (
	"context"
	"errors"
	"fmt"
	"slices"

	etcd "go.etcd.io/etcd/client/v3"

	"twinbox.dev/twinbox/internal/frontend/auth"
)

// A shared mailbox carries its members' password hashes, so that its pair can let them in
// without the directory. Whoever changes either end then calls gatherPasswords, which reads both afresh.

const memberMark = "*" // no name has one

// noteMembers comes before the mailbox is stored: a note too many does no harm.
func (c *Client) noteMembers(ctx context.Context, a Account) error {
	for members := range slices.Chunk(slices.Compact(slices.Sorted(slices.Values(a.Record().MemberNames()))), maxOps) {
		var ops []etcd.Op
		for _, member := range members {
			ops = append(ops, etcd.OpPut(memberKey+member+memberMark+a.Name, ""))
		}
		if _, err := c.txn(ctx, nil, ops); err != nil {
			return err
		}
	}
	return nil
}

// spreadPassword updates the shared mailboxes of a member.
func (c *Client) spreadPassword(ctx context.Context, member string) error {
	mailboxes, err := c.names(ctx, memberKey+member+memberMark)
	for _, name := range mailboxes {
		if err = c.gatherPasswords(ctx, name); err != nil {
			break
		}
	}
	if err != nil {
		return fmt.Errorf("the shared mailboxes of %s may still have the old password, so run the command again: %w", member, err)
	}
	return nil
}

func (c *Client) gatherPasswords(ctx context.Context, mailbox string) error {
	_, err := c.Update(ctx, mailbox, func(a *Account) error {
		a.MemberPasswords, a.MemberNets = map[string]string{}, map[string][]string{}
		for _, key := range a.Members {
			member, err := c.Account(ctx, auth.NameOf(key))
			if err != nil && !errors.Is(err, auth.ErrUnknown) {
				return err
			}
			if member.Key() != key { // removed, or a later owner of the name
				member = Account{}
			}
			if a.MemberPasswords[auth.NameOf(key)] = member.Password; member.Nets != nil {
				a.MemberNets[member.Name] = member.Nets
			}
		}
		return nil
	})
	if errors.Is(err, auth.ErrUnknown) {
		return nil
	}
	return err
}
