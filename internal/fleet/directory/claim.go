package directory

import (
	"context"
	"errors"
	"fmt"
	"slices"

	etcd "go.etcd.io/etcd/client/v3"

	"twinbox.dev/twinbox/internal/accounts/auth"
)

// A claim says that a pair has a mailbox of an account which the directory has put elsewhere: before that pair joined, or
// by a restore. Only the operator can know which is the real one. So nobody serves the account until they have named its pair.
type claim struct {
	pair  string
	key   string // as the directory has it
	since int64  // an account's Assumed settles the claim if it is above this revision
}

func (k claim) contests(a Account) bool { return k.key == a.Key() && a.settledAt() <= k.since }

// settledAt returns the revision below which no claim or doubt counts.
func (a Account) settledAt() int64 {
	if a.Unasked {
		return 0
	}
	return a.Assumed
}

// ClearClaims comes before a move, which forgets that the operator has named the owner. It fails if they have yet to.
func (c *Client) ClearClaims(ctx context.Context, name string) error {
	b, err := c.bulletin(ctx)
	if err != nil || len(b.claims) == 0 {
		return err
	}
	a, err := c.Account(ctx, name)
	if err != nil {
		return err
	}
	var settled []etcd.Op
	for _, k := range b.claims {
		if k.contests(a) {
			return NeverHandedOver(a.Name, k.pair)
		} else if k.key == a.Key() {
			settled = append(settled, etcd.OpDelete(k.path()))
		}
	}
	return c.each(ctx, settled)
}

// NeverHandedOver is why an account isn't moved while another pair than its owner has a mailbox of it.
func NeverHandedOver(name, pair string) error {
	return fmt.Errorf("pair %s still holds mail of %s that it never handed over, so that may be the real mailbox; "+
		"to serve it, run `twinbox account move --assume %[2]s %[1]s`, and see \"Mail on two pairs\" in docs/runbook/grow.md", pair, name)
}

// Reclaim is Assume for every account that waits because of a pair's claim. named hears of each.
func (c *Client) Reclaim(ctx context.Context, pair string, dryRun bool, named func(Account)) (failed error) {
	n, err := c.beginNaming(ctx, pair)
	if err != nil {
		return err
	}
	if _, err := c.Pair(ctx, pair); err != nil {
		return err
	}
	for _, k := range n.b.claims {
		if k.pair != pair {
			continue
		}
		name, err := c.nameNow(ctx, k.key)
		if err != nil {
			return err
		}
		a, err := c.Account(ctx, name)
		if err != nil && !errors.Is(err, auth.ErrUnknown) {
			return err
		} else if !k.contests(a) {
			continue
		}
		if !dryRun {
			err = c.assume(ctx, n, a)
		}
		if err == nil {
			named(a)
		}
		failed = errors.Join(failed, err)
	}
	return failed
}

// Assume names an account's owner, and ends any move.
func (c *Client) Assume(ctx context.Context, name, owner string) error {
	a, err := c.Account(ctx, name)
	if err != nil {
		return err
	}
	n, err := c.beginNaming(ctx, owner)
	if err != nil {
		return err
	}
	return c.assume(ctx, n, a)
}

func (c *Client) assume(ctx context.Context, n naming, before Account) (err error) {
	key, claimed := before.Key(), false
	var withdrawals, overruled []etcd.Op // each side may have made its own claim
	for _, k := range n.b.claims {
		switch {
		case k.key != key:
		case k.pair == n.owner:
			withdrawals, claimed = append(withdrawals, etcd.OpDelete(k.path())), true
		default:
			overruled = append(overruled, etcd.OpDelete(k.path()))
		}
	}
	if claimed {
		key, err = c.keyOfMail(ctx, before, n.owner)
		if err != nil {
			return err
		}
	}
	unasked, err := c.carryHold(ctx, n, before, key, claimed)
	if err != nil {
		return err
	}
	_, err = c.Update(ctx, before.Name, func(a *Account) error {
		if a.Key() != before.Key() {
			return fmt.Errorf("%s has just been given to another account", a.Name)
		}
		now, err := c.get(ctx, placeKey+a.Name) // a restore raises the directory's revision, but not the record's
		if err != nil {
			return err
		}
		a.EndMove(n.owner)
		a.Assumed, a.Unasked = now.Header.Revision, unasked
		if key != a.Key() {
			a.AssignedKey = key
		}
		return nil
	})
	if err == nil && unasked { // only claims that are yet to come count against it
		err = c.each(ctx, slices.Concat(withdrawals, overruled))
	}
	if err != nil || key == before.Key() {
		return err
	}
	err = c.each(ctx, withdrawals) // another account may be given the old key
	return errors.Join(err, c.spreadPassword(ctx, before.Key()), c.spreadPassword(ctx, key))
}

// keyOfMail returns the key that an account is to have on a pair that claims it: the one that it had there as a lone pair's.
func (c *Client) keyOfMail(ctx context.Context, a Account, pair string) (string, error) {
	brought, err := c.get(ctx, broughtPath(pair, a.Name))
	if err != nil || len(brought.Kvs) == 0 {
		return a.Key(), err
	}
	key := string(brought.Kvs[0].Value)
	left, err := c.departures(ctx, a.Name)
	if err != nil {
		return "", err
	}
	removal, err := c.get(ctx, formerOwners(a.Name)+key)
	if err != nil {
		return "", err
	}
	if _, gone := left[key]; gone || len(removal.Kvs) > 0 { // it is an earlier owner's
		return a.Key(), nil
	}
	w, err := c.recordRename(ctx, Account{Name: a.Name, AssignedKey: key, Pair: pair})
	if err == nil {
		_, err = c.txn(ctx, w.conditions, w.ops)
	}
	return key, err
}
