package directory

import (
	"context"
	"maps"
	"slices"

	etcd "go.etcd.io/etcd/client/v3"

	"twinbox.dev/twinbox/internal/support/domain"
)

// Only accounts of one pair can share folders, so a new account joins its domain's others while their pair has room.
// The directory names one account of each domain, and not a pair, so the choice follows moves and drains with no more writes.
// It is only a hint: nothing reads it but a placer, and to lose it costs nothing but that choice. See journal/the-front-door.md.

const (
	// A pair has room until it is this far ahead of the emptiest, plus a quarter of what that one has.
	leastLead = 1000
	// A domain that gets fewer accounts than this at a time may use twice that room, so that a large neighbour doesn't split it.
	smallDomain = 100
)

type colleagues struct {
	named   map[string]string // domain -> an account, as in the directory
	changed map[string]string // and what is to be written there
	pair    map[string]string // domain -> where that account is, once that is known
	added   map[string]int
}

func readColleagues(ctx context.Context, c *Client) (colleagues, error) {
	all := colleagues{named: map[string]string{}, changed: map[string]string{}, pair: map[string]string{}, added: map[string]int{}}
	_, err := c.scan(ctx, colleagueKey, func(name string, account []byte, _ int64) error {
		all.named[name] = string(account)
		return nil
	})
	if IsDenied(err) {
		err = nil
	}
	return all, err
}

// choose returns the pair for an account that nothing else has placed.
func (p *placer) choose(ctx context.Context, account string) (string, error) {
	name, all := domain.Of(account), p.colleagues
	if name == "" {
		return p.next(), nil
	}
	if _, known := all.pair[name]; !known && all.named[name] != "" {
		at, _, err := p.client.placeOf(ctx, all.named[name])
		if err != nil {
			return "", err
		}
		all.pair[name] = at.pair
	}
	least := slices.Min(p.counts)
	room := leastLead + least/4
	if all.added[name]++; all.added[name] < smallDomain {
		room *= 2
	}
	usual := all.pair[name]
	i := slices.IndexFunc(p.open, func(pair Pair) bool { return pair.Name == usual })
	if i < 0 || p.counts[i] >= least+room {
		i = slices.Index(p.counts, least)
		if !p.healing[usual] {
			all.pair[name], all.changed[name] = p.open[i].Name, account
		}
	}
	p.counts[i]++
	return p.open[i].Name, nil
}

// note takes an account that has been placed otherwise, in case it is its domain's first.
func (all colleagues) note(a Account) {
	if name := domain.Of(a.Name); name != "" && all.named[name] == "" && all.pair[name] == "" {
		all.pair[name], all.changed[name] = a.Pair, a.Name
	}
}

// save comes after the accounts have been written.
func (all colleagues) save(ctx context.Context, c *Client) error {
	for names := range slices.Chunk(slices.Collect(maps.Keys(all.changed)), maxOps) {
		var puts []etcd.Op
		for _, name := range names {
			puts = append(puts, etcd.OpPut(colleagueKey+name, all.changed[name]))
		}
		if _, err := c.txn(ctx, nil, puts); err != nil && !IsDenied(err) {
			return err
		}
	}
	return nil
}

// noteColleague is note and save, for one account that has been added with no placer.
func noteColleague(ctx context.Context, c *Client, account string) {
	if key := colleagueKey + domain.Of(account); key != colleagueKey {
		_, _ = c.txn(ctx, []etcd.Cmp{present(key)}, nil, etcd.OpPut(key, account)) // the account is there all the same
	}
}
