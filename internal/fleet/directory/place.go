package directory

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	etcd "go.etcd.io/etcd/client/v3"
)

// ErrNotStarted refuses to choose a pair for an account whose mail may be on one that has yet to say what it has.
var ErrNotStarted = errors.New("it has not run in the fleet yet, and may have this account's mail: " +
	"start one of its sides with `pair` and `[directory]` first (docs/runbook/second-pair.md)")

// origins says where the mail of names that are new to the directory is.
type origins struct {
	known   map[string]bool    // the directory's pairs
	silent  string             // one of them that has not run in the fleet, or ""
	brought map[string][]place // by name: the lone pairs that have had it
	domains Kept
}

func readOrigins(ctx context.Context, c *Client) (origins, error) {
	o := origins{known: map[string]bool{}, brought: map[string][]place{}}
	pairs, err := c.names(ctx, pairKey)
	if err != nil {
		return o, err
	}
	if o.domains, err = c.Kept(ctx); err != nil {
		return o, err
	}
	b, err := c.bulletin(ctx) // first, as a pair writes there last
	if err != nil {
		return o, err
	}
	for _, pair := range pairs {
		o.known[pair] = true
		if !b.started[pair] {
			o.silent = cmp.Or(o.silent, pair)
		}
	}
	_, err = c.scan(ctx, witnessKey, func(path string, key []byte, _ int64) error {
		if pair, name, found := strings.Cut(path, broughtMark); found {
			o.brought[name] = append(o.brought[name], place{pair: pair, assignedKey: string(key)})
		}
		return nil
	})
	return o, err
}

// keep gives a new account the pair and the key that its mail has. If it has none, and no pair keeps its domain, its pair stays as it is, which may be "".
func (o origins) keep(a *Account) error {
	from := o.brought[a.Name]
	if i := slices.IndexFunc(from, func(p place) bool { return p.pair == a.Pair }); i >= 0 {
		from = from[i : i+1]
	}
	switch {
	case len(from) == 0 && a.Pair == "" && o.silent != "" && len(o.known) > 1:
		return o.errSilent(a.Name)
	case len(from) == 0:
		a.Pair = cmp.Or(a.Pair, o.domains.PairOf(a.Name))
		return o.domains.Allows(a.Name, a.Pair)
	case len(from) > 1:
		return fmt.Errorf("pairs %s and %s have each brought an account %s: import its line with pair= and the one that is to serve it", from[0].pair, from[1].pair, a.Name)
	case a.Pair != "" && a.Pair != from[0].pair:
		return fmt.Errorf("the mail of %s is on pair %s: add it there, and then use `twinbox account move`", a.Name, from[0].pair)
	case !o.known[from[0].pair]:
		return fmt.Errorf("the mail of %s is on pair %s: run `twinbox pair add` for that first", a.Name, from[0].pair)
	}
	a.Pair = from[0].pair
	if key := from[0].assignedKey; key != a.Name {
		a.AssignedKey = cmp.Or(a.AssignedKey, key)
	}
	return nil
}

func (o origins) errSilent(name string) error {
	return fmt.Errorf("%s waits for pair %s: %w", name, o.silent, ErrNotStarted)
}

// placer picks pairs for new accounts.
type placer struct {
	client     *Client
	colleagues colleagues
	healing    map[string]bool // pairs that are passed over for now
	open       []Pair          // those that are not draining
	counts     []int
	origins    origins
	at         int // in open
	left       int // of the present run
}

func newPlacer(ctx context.Context, c *Client) (*placer, error) {
	pairs, err := c.Pairs(ctx)
	if err != nil {
		return nil, err
	}
	o, err := readOrigins(ctx, c)
	if err != nil {
		return nil, err
	}
	p := &placer{client: c, origins: o, healing: map[string]bool{}}
	if p.colleagues, err = readColleagues(ctx, c); err != nil {
		return nil, err
	}
	p.open = slices.DeleteFunc(pairs, func(pair Pair) bool { return pair.Draining })
	if len(p.open) == 0 {
		return nil, errors.New("no pair takes new accounts; add one with `twinbox pair add`")
	}
	if p.counts, err = c.Counts(ctx, p.open); err != nil {
		return nil, err
	}
	return p, p.weigh(ctx, c)
}

// weigh brings in what hosts report. A credential that may not read that goes by the counts alone.
func (p *placer) weigh(ctx context.Context, c *Client) error {
	orders, err := c.get(ctx, orderKey, etcd.WithPrefix(), etcd.WithCountOnly())
	if IsDenied(err) || err == nil && orders.Count == 0 {
		return nil
	}
	v, err := c.ReadFleet(ctx)
	if err != nil {
		return err
	}
	counts := map[string]int{}
	for i, pair := range p.open {
		counts[pair.Name] = p.counts[i]
	}
	weights, full := v.Weights(counts, time.Now()), v.NearlyFull(time.Now())
	p.open = slices.DeleteFunc(p.open, func(pair Pair) bool {
		_, takes := weights[pair.Name]
		p.healing[pair.Name] = !takes && !full[pair.Name]
		return !takes
	})
	p.counts = p.counts[:0]
	for _, pair := range p.open {
		p.counts = append(p.counts, weights[pair.Name])
	}
	return nil
}

// next returns the pair with the fewest accounts, as weighed. It stays with that pair for a short run,
// so that a bulk import wakes two servers with each transaction, and not a hundred.
func (p *placer) next() string {
	if p.left == 0 {
		p.at = slices.Index(p.counts, slices.Min(p.counts))
		p.left = min(1+p.counts[p.at]/32, importBatch)
	}
	p.left--
	p.counts[p.at]++
	return p.open[p.at].Name
}

// assign sees that an account of an import or a database has a pair, and can be stored.
func (p *placer) assign(ctx context.Context, a *Account) error {
	if a.Pair != "" && !p.origins.known[a.Pair] {
		return fmt.Errorf("%s: %w", a.Pair, ErrNoPair)
	}
	if recordBytes(*a) > maxBytes {
		return fmt.Errorf("%s has more aliases or members than etcd can store in one record", a.Name)
	}
	err := p.origins.keep(a)
	if err == nil && a.Pair == "" {
		a.Pair, err = p.choose(ctx, a.Name)
	} else if err == nil {
		p.colleagues.note(*a)
	}
	return err
}

// keepWithMail is keep for a command that adds one name. It reports whether that is a lone pair's account.
func keepWithMail(ctx context.Context, c *Client, a *Account, free vacancy) (bool, error) {
	if free.revision != 0 {
		return false, nil
	}
	o, err := readOrigins(ctx, c)
	if err != nil {
		return false, err
	}
	o.forget(a.Name, free.left)
	return len(o.brought[a.Name]) > 0, o.keep(a)
}

// forget drops the accounts that have lost a name since their pair last ran alone.
func (o origins) forget(name string, left map[string]departure) {
	o.brought[name] = slices.DeleteFunc(o.brought[name], func(p place) bool {
		_, gone := left[p.assignedKey]
		return gone
	})
}
