package directory

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	etcd "go.etcd.io/etcd/client/v3"

	"twinbox.dev/twinbox/internal/accounts/auth"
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

// isMember reports whether any shared mailbox has a key among its members.
func (c *Client) isMember(ctx context.Context, key string) (bool, error) {
	mailboxes, err := c.names(ctx, memberKey+auth.NameOf(key)+memberMark)
	if err != nil {
		return false, err
	}
	for _, name := range mailboxes {
		if a, err := c.Account(ctx, name); err != nil && !errors.Is(err, auth.ErrUnknown) {
			return false, err
		} else if slices.Contains(a.Members, key) {
			return true, nil
		}
	}
	return false, nil
}

// spreadPassword updates the shared mailboxes of a member.
func (c *Client) spreadPassword(ctx context.Context, key string) error {
	member := auth.NameOf(key)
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
	_, err := c.Update(ctx, mailbox, func(a *Account) error { return c.gather(ctx, a) })
	if errors.Is(err, auth.ErrUnknown) {
		return nil
	}
	return err
}

// gather sets what a shared mailbox carries of its members.
func (c *Client) gather(ctx context.Context, a *Account) error {
	members := map[string]auth.Record{}
	for _, key := range a.Members {
		name, err := c.nameNow(ctx, key)
		if err != nil {
			return err
		}
		member, err := c.Account(ctx, name)
		if err != nil && !errors.Is(err, auth.ErrUnknown) {
			return err
		}
		members[key] = member.Record()
	}
	a.MemberPasswords, a.MemberNets, a.MemberRules = carried(a.Members, func(key string) auth.Record { return members[key] })
	return nil
}

// carried returns what a shared mailbox has of its members. find returns whoever has the latest name of a key.
func carried(members []string, find func(key string) auth.Record) (passwords map[string]string, nets map[string][]string, rules map[string]auth.Rules) {
	passwords, nets, rules = map[string]string{}, map[string][]string{}, map[string]auth.Rules{}
	for _, key := range members {
		member := find(key)
		if member.Key() != key { // removed, or a later owner of the name
			member = auth.Record{Account: auth.Account{Name: auth.NameOf(key)}, Disabled: true}
		}
		switch all := member.AsMember(); {
		case all.Lock:
			member.Password = ""
		case !all.Equal(auth.Rules{}):
			rules[member.Name] = all
		}
		if passwords[member.Name] = cmp.Or(member.Password, passwords[member.Name]); member.Nets != nil {
			nets[member.Name] = member.Nets
		}
	}
	return passwords, nets, rules
}
