package directory

import (
	"context"
	"errors"
	"slices"
	"time"

	etcd "go.etcd.io/etcd/client/v3"

	"twinbox.dev/twinbox/internal/accounts/auth"
)

// The bulletin says that the directory is a database's copy, and whether that is fresh. Freshness is a lease of
// etcd's, so no clocks are compared, and a listing that goes well wakes no server. A word under any one pair counts for all.

// listingSlack is how long a copy stays fresh after three listings were due. It outlasts a restart of the service.
const listingSlack = 30 * time.Second

const (
	staleListing = "the directory's copy of the database is out of date, as `twinbox account follow` has stopped or its last listing failed. " +
		"No change arrives, and mail for unknown names is deferred: start that service, or see its log"
	noDatabase = "the accounts come from a database, and without its settings mail for unknown names is deferred, and never bounces: " +
		"give servers `database` and routers --database (docs/databases.md)"
)

func copiedPath(pair string) string { return publicKey + pair + "/copied" }
func freshPath(pair string) string  { return publicKey + pair + "/fresh" }

// notAdded is the error of a listing that was copied, but for some new accounts.
type notAdded struct{ error }

func (e notAdded) Unwrap() error { return e.error }

// AfterListing is a userdb.Follower's. It tells the fleet how a round has ended, and that the next is due within some time.
func (c *Client) AfterListing(ctx context.Context, outcome error, next time.Duration) error {
	return c.noteListing(ctx, outcome, 3*next+listingSlack)
}

func (c *Client) noteListing(ctx context.Context, outcome error, freshFor time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	pairs, err := c.names(ctx, pairKey)
	if err != nil {
		return err
	}
	b, err := c.bulletin(ctx)
	// Any word under a pair says that it has run.
	if pairs = slices.DeleteFunc(pairs, func(pair string) bool { return !b.started[pair] }); err != nil || len(pairs) == 0 {
		return err
	}
	var ops []etcd.Op
	if _, partly := outcome.(notAdded); outcome == nil || partly {
		err = c.keepFresh(ctx, freshPath(pairs[0]), int64(freshFor/time.Second))
	} else {
		ops = deletions(b.fresh, freshPath)
	}
	for _, pair := range without(pairs, b.copied...) { // so that it outlasts any of them
		ops = append(ops, etcd.OpPut(copiedPath(pair), ""))
	}
	return errors.Join(err, c.each(ctx, ops))
}

// keepFresh has a key last for about some seconds from now.
func (c *Client) keepFresh(ctx context.Context, path string, seconds int64) error {
	got, err := c.get(ctx, path)
	if err != nil {
		return err
	}
	for _, kv := range got.Kvs {
		if kept, err := c.etcd.KeepAliveOnce(ctx, etcd.LeaseID(kv.Lease)); err == nil && seconds*3/4 <= kept.TTL && kept.TTL <= seconds*3/2 {
			return nil
		}
	}
	return c.putFor(ctx, path, "", time.Duration(seconds)*time.Second)
}

// ForgetDatabase says that the directory is no longer a copy. Its accounts stay as they are.
func (c *Client) ForgetDatabase(ctx context.Context) error {
	b, err := c.bulletin(ctx)
	if err != nil {
		return err
	}
	return c.each(ctx, deletions(b.copied, copiedPath))
}

func deletions(pairs []string, path func(pair string) string) (ops []etcd.Op) {
	for _, pair := range pairs {
		ops = append(ops, etcd.OpDelete(path(pair)))
	}
	return ops
}

// listingTroubles says why this process can't know that a database lacks a name.
func (c *Client) listingTroubles(b *bulletin) (troubles []auth.Trouble) {
	if len(b.copied) > 0 && len(b.fresh) == 0 {
		troubles = append(troubles, auth.Trouble{What: staleListing})
	}
	if len(b.copied) > 0 && c.database == nil {
		troubles = append(troubles, auth.Trouble{What: noDatabase})
	}
	return troubles
}

// Troubles says what is wrong with the copy of a database, as far as the directory has told.
func (k *Keyring) Troubles() []auth.Trouble {
	if !k.copy.isFollowing() {
		return nil
	}
	b, _ := k.bulletinSoon() // there is a copy, so it doesn't wait
	return k.copy.client.listingTroubles(b)
}
