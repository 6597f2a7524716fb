package directory

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	etcd "go.etcd.io/etcd/client/v3"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/support/domain"
)

// Kept has the pair of each domain that is kept on one. Only commands read it, when they place or move an account.
// Servers and routers go by each account's own place, so an account that is elsewhere is served all the same.
type Kept map[string]string

// PairOf returns the pair that keeps an account's domain, or "".
func (k Kept) PairOf(account string) string {
	name := domain.Of(account)
	return cmp.Or(k[name], k[domain.OtherForm(name)])
}

// ErrKept refuses an account for any pair but the one that keeps its domain.
var ErrKept = errors.New("is kept on pair")

// Allows says why an account may not be put on a pair, if it may not.
func (k Kept) Allows(account, pair string) error {
	if keeper := k.PairOf(account); keeper != "" && keeper != pair {
		return fmt.Errorf("%s %w %s: move all of it with `twinbox domain keep`, or first run `twinbox domain release %[1]s`", domain.Of(account), ErrKept, keeper)
	}
	return nil
}

// Kept returns all such domains.
func (c *Client) Kept(ctx context.Context) (Kept, error) { return c.keptUnder(ctx, "") }

// KeptFor is a cheap Kept, which will do for one account.
func (c *Client) KeptFor(ctx context.Context, account string) (Kept, error) {
	name := domain.Of(auth.Canonical(account))
	if domain.OtherForm(name) != "" {
		return c.Kept(ctx)
	}
	return c.keptUnder(ctx, name)
}

func (c *Client) keptUnder(ctx context.Context, prefix string) (Kept, error) {
	kept := Kept{}
	_, err := c.scan(ctx, domainKey+prefix, func(rest string, pair []byte, _ int64) error {
		kept[prefix+rest] = string(pair)
		return nil
	})
	return kept, err
}

// Keep records the pairs of some domains. It moves no account.
func (c *Client) Keep(ctx context.Context, some Kept) error {
	before, err := c.Kept(ctx)
	if err != nil {
		return err
	}
	for name, pair := range some {
		if before[name] == pair {
			continue
		}
		r, err := c.txn(ctx, []etcd.Cmp{present(pairKey + pair)}, []etcd.Op{etcd.OpPut(domainKey+name, pair)})
		if err != nil {
			return err
		}
		if !r.Succeeded {
			return fmt.Errorf("%s: %w", pair, ErrNoPair)
		}
	}
	return nil
}

// Release undoes Keep for one domain.
func (c *Client) Release(ctx context.Context, name string) error {
	r, err := c.txn(ctx, []etcd.Cmp{present(domainKey + name)}, []etcd.Op{etcd.OpDelete(domainKey + name)})
	if err == nil && !r.Succeeded {
		return fmt.Errorf("%q is not kept on a pair; see `twinbox domain list`", name)
	}
	return err
}

// checkKeepsNone comes before a pair is removed.
func (c *Client) checkKeepsNone(ctx context.Context, pair string) error {
	kept, err := c.Kept(ctx)
	for name, keeper := range kept {
		if keeper == pair {
			return fmt.Errorf("pair %s still keeps the domain %s; move that off with `twinbox pair drain %[1]s`", pair, name)
		}
	}
	return err
}
