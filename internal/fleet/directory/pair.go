package directory

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"

	etcd "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/core/healing"
	"twinbox.dev/twinbox/internal/core/seating"
)

// ErrNoPair means that the directory has no pair of that name.
var ErrNoPair = errors.New("no such pair; see `twinbox pair list`")

// Pair is two servers, as others reach them: at the addresses that they have registered, or else at the operator's.
type Pair struct {
	Name     string  `json:"name"`
	Sides    [2]Side `json:"sides"`              // a, then b
	Draining bool    `json:"draining,omitempty"` // it gets no new accounts
	// Vacant says that the pair's record has no machine for that side, so that its addresses may be a former one's. It is never stored.
	Vacant [2]bool `json:"vacant,omitzero"`
}

// Side has a host and a port for each service.
type Side = seating.Services

// Admins returns the addresses of the two admin ports.
func (p Pair) Admins() [2]string { return [...]string{p.Sides[0].Admin, p.Sides[1].Admin} }

func (p Pair) check() error {
	if !config.IsPairName(p.Name) {
		return fmt.Errorf("%q: a pair's name %s", p.Name, config.PairNameRule)
	}
	for _, s := range p.Sides {
		_, port, _ := net.SplitHostPort(s.SASL)
		if n, err := strconv.ParseUint(port, 10, 16); s.SASL != "" && (err != nil || n == 0) {
			return fmt.Errorf("pair %s: %q is not a port", p.Name, port)
		}
		for _, address := range []string{s.IMAP, s.LMTP, s.Admin} {
			if host, port, _ := net.SplitHostPort(address); host == "" || port == "" {
				return fmt.Errorf("pair %s: %q is not a host and a port", p.Name, address)
			}
		}
	}
	return nil
}

// AddPair adds a pair. One that is there already is an error, unless its addresses are
// the same or replace is set; it then takes new accounts again.
func (c *Client) AddPair(ctx context.Context, p Pair, replace bool) error {
	if err := p.check(); err != nil {
		return err
	}
	if err := checkGuarded(ctx, c); errors.Is(err, ErrUnguarded) {
		return fmt.Errorf("the directory: %w", ErrUnguarded)
	} else if err != nil {
		return err
	}
	if err := c.found(ctx); err != nil {
		return err
	}
	seats := Seats{c, p.Name}
	record, err := seats.Read(ctx)
	if err != nil {
		return err
	}
	old, revision, err := c.pair(ctx, p.Name)
	switch {
	case err != nil && !errors.Is(err, ErrNoPair):
		return err
	case err == nil && old.seated(record.Record).Sides != p.Sides && !replace:
		return fmt.Errorf("pair %s exists, with other addresses; to change them, add --replace", p.Name)
	}
	if err := c.putPair(ctx, p, revision); err != nil {
		return err
	}
	return seats.forgetAddresses(ctx, p.Sides)
}

// DrainPair keeps new accounts off a pair.
func (c *Client) DrainPair(ctx context.Context, name string) error {
	p, revision, err := c.pair(ctx, name)
	if err != nil {
		return err
	}
	p.Draining = true
	return c.putPair(ctx, p, revision)
}

// RemovePair removes a pair that has no part in any account, once it has said that no mail is left on its disks.
func (c *Client) RemovePair(ctx context.Context, name string) error {
	return c.removePair(ctx, name, false)
}

// RemoveLostPair is RemovePair for one that is gone for good, with whatever it held. If it does answer, that counts.
func (c *Client) RemoveLostPair(ctx context.Context, name string) error {
	return c.removePair(ctx, name, true)
}

func (c *Client) removePair(ctx context.Context, name string, gone bool) error {
	if err := checkRemovable(ctx, c, name); err != nil {
		return err
	}
	if err := c.checkKeepsNone(ctx, name); err != nil {
		return err
	}
	errInUse := fmt.Errorf("pair %s still holds accounts; move them off with `twinbox pair drain %[1]s`", name)
	if counts, err := c.Counts(ctx, []Pair{{Name: name}}); err != nil || counts[0] > 0 {
		return cmp.Or(err, errInUse)
	}
	if err := c.checkHasNoMail(ctx, name, gone); err != nil {
		return err
	}
	if err := c.keepDepartures(ctx, name); err != nil {
		return err
	}
	ops, err := endOrders(ctx, c, name, gone)
	if err != nil {
		return err
	}
	r, err := c.txn(ctx, []etcd.Cmp{absent(portionOf(name)).WithPrefix()},
		append(ops, etcd.OpDelete(pairKey+name), etcd.OpDelete(witnessKey+name+"/", etcd.WithPrefix()), etcd.OpDelete(publicKey+name+"/", etcd.WithPrefix())))
	if err == nil && !r.Succeeded {
		return errInUse
	}
	if err != nil || len(ops) == 0 {
		return err
	}
	if err := (Root{c}).RevokePair(ctx, name, ""); err != nil {
		return fmt.Errorf("pair %s is removed, but its certificates work until `twinbox fleet serve` revokes them: %w", name, err)
	}
	return nil
}

func (c *Client) checkHasNoMail(ctx context.Context, name string, gone bool) error {
	removed, err := c.RemovedFrom(ctx, name)
	if err != nil {
		return err
	}
	if i := slices.IndexFunc(removed, func(r auth.Removed) bool { return !r.Erased }); i >= 0 && !gone {
		return fmt.Errorf("pair %s still holds the mail of removed accounts, such as %s; wait until that is erased, "+
			"or see `twinbox account list --removed --pair %[1]s` and `twinbox account erase`", name, removed[i].Name)
	}
	switch err := c.askConsent(ctx, name, request{}); {
	case !errors.Is(err, ErrNoAnswer):
		return err
	case !gone:
		return fmt.Errorf("%w. So it may still hold mail; if it is lost for good, add --gone", err)
	}
	return nil
}

// checkRemovable fails while a pair claims an account. It passes a name that servers have run under, and that was never added.
func checkRemovable(ctx context.Context, c *Client, name string) error {
	var claimed error
	err := c.Reclaim(ctx, name, true, func(a Account) { claimed = NeverHandedOver(a.Name, name) })
	if !errors.Is(err, ErrNoPair) {
		return errors.Join(err, claimed)
	}
	b, failure := c.bulletin(ctx)
	if failure != nil || b.started[name] {
		return failure
	}
	return err
}

// Pair fails with ErrNoPair if there is none.
func (c *Client) Pair(ctx context.Context, name string) (Pair, error) {
	p, _, err := c.pair(ctx, name)
	if err != nil {
		return p, err
	}
	one := []Pair{p}
	err = seatAll(ctx, c, one)
	return one[0], err
}

// Pairs returns all of them, by name.
func (c *Client) Pairs(ctx context.Context) ([]Pair, error) {
	var pairs []Pair
	_, err := c.scan(ctx, pairKey, func(name string, value []byte, _ int64) error {
		p, err := decodePair(name, value)
		pairs = append(pairs, p)
		return err
	})
	if err != nil {
		return pairs, err
	}
	return pairs, seatAll(ctx, c, pairs)
}

// Counts returns how many accounts each of the pairs has. One that is moving counts for both.
func (c *Client) Counts(ctx context.Context, pairs []Pair) ([]int, error) {
	counts := make([]int, len(pairs))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(8)
	for i, p := range pairs {
		group.Go(func() error {
			r, err := c.get(ctx, portionOf(p.Name), etcd.WithPrefix(), etcd.WithCountOnly())
			if err == nil {
				counts[i] = int(r.Count)
			}
			return err
		})
	}
	return counts, group.Wait()
}

func (c *Client) pair(ctx context.Context, name string) (Pair, int64, error) {
	r, err := c.get(ctx, pairKey+name)
	if err != nil {
		return Pair{}, 0, err
	}
	if len(r.Kvs) == 0 {
		return Pair{}, 0, fmt.Errorf("%s: %w", name, ErrNoPair)
	}
	p, err := decodePair(name, r.Kvs[0].Value)
	return p, r.Kvs[0].ModRevision, err
}

func (c *Client) putPair(ctx context.Context, p Pair, revision int64) error {
	p.Vacant = [2]bool{}
	r, err := c.txn(ctx, []etcd.Cmp{unchanged(pairKey+p.Name, revision)}, []etcd.Op{etcd.OpPut(pairKey+p.Name, encode(p))})
	if err == nil && !r.Succeeded {
		return fmt.Errorf("pair %s: %w", p.Name, ErrConflict)
	}
	return err
}

func decodePair(name string, value []byte) (p Pair, err error) {
	if err := json.Unmarshal(value, &p); err != nil {
		return p, fmt.Errorf("the directory's record of pair %s is damaged: %w", name, err)
	}
	return p, nil
}

func encode[T Pair | Account | Step | removal | departure | seal | request | storedRecord | seating.Report | storedOrder | healing.Wish | healing.Move | healing.Discard | healing.Terms | [2]uint64](record T) string {
	text, _ := json.Marshal(record) // these hold nothing that it could refuse
	return string(text)
}
