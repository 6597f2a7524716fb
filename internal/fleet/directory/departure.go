package directory

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	etcd "go.etcd.io/etcd/client/v3"

	"twinbox.dev/twinbox/internal/accounts/auth"
)

// A key is given out once. A name's place has only its last owner, and removals only those that were removed
// in the fleet. So every other way in which a key loses a name is recorded too: a rename, and whatever
// a lone pair did before it joined. Commands write these departures, and a pair can add notes to them.

// departure says that a key has had a name, and has lost it.
type departure struct {
	Pair string `json:"pair,omitempty"` // that had its mail then, if that is known
	Next int    `json:"next,omitempty"` // as in auth.Notes; 0 until both sides of that pair have heard of it
}

func departurePath(name, key string) string { return leftKey + name + " " + key }

// notePath is where a pair has a departure's Next. It lies among the removals, as a pair may write those.
// No key has a space, and no removal is a bare number, so a server that doesn't know of notes passes over it.
func notePath(pair, name, key string) string { return removalsOf(pair) + name + " " + key }

// unconfirmed is the note that asks a pair for its word.
const unconfirmed = "0"

// depart records a rename.
func depart(pair, name, key string) []etcd.Op {
	return []etcd.Op{etcd.OpPut(departurePath(name, key), encode(departure{Pair: pair})), etcd.OpPut(notePath(pair, name, key), unconfirmed)}
}

// nextAfter is Next for a departure that no pair is going to confirm.
func nextAfter(r auth.Removed) int { return max(r.Next, auth.Generation(r.Key)+1) }

// departures returns those from a name, by key.
func (c *Client) departures(ctx context.Context, name string) (map[string]departure, error) {
	pairs, err := c.names(ctx, pairKey)
	if err != nil {
		return nil, err
	}
	all := map[string]departure{}
	if _, err := c.scan(ctx, departurePath(name, ""), func(key string, value []byte, _ int64) error {
		var d departure
		if err := json.Unmarshal(value, &d); err != nil {
			return fmt.Errorf("the directory's record of an earlier owner of %s is damaged: %w", name, err)
		}
		if all[key] = d; d.Pair != "" && !slices.Contains(pairs, d.Pair) {
			pairs = append(pairs, d.Pair) // its notes outlast it
		}
		return nil
	}); err != nil {
		return nil, err
	}
	for some := range slices.Chunk(pairs, maxOps) {
		var looks []etcd.Op
		for _, pair := range some {
			looks = append(looks, etcd.OpGet(notePath(pair, name, ""), etcd.WithPrefix()))
		}
		r, err := c.txn(ctx, nil, looks)
		if err != nil {
			return nil, err
		}
		for i, pair := range some {
			for _, note := range r.Responses[i].GetResponseRange().Kvs {
				key := strings.TrimPrefix(string(note.Key), notePath(pair, name, ""))
				next, _ := strconv.Atoi(string(note.Value)) // one that is damaged confirms nothing
				d, recorded := all[key]
				if recorded { // by a command: no pair can draw a name to itself
					d.Pair = cmp.Or(d.Pair, pair)
				}
				if !recorded || d.Pair == pair {
					d.Next = max(d.Next, next)
				}
				all[key] = d
			}
		}
	}
	return all, nil
}

// departedNames returns those that have any departure.
func (c *Client) departedNames(ctx context.Context) (map[string]bool, error) {
	left, err := c.names(ctx, leftKey)
	if err != nil {
		return nil, err
	}
	notes, err := c.names(ctx, removedKey)
	for _, path := range notes {
		_, note, _ := strings.Cut(path, "/")
		left = append(left, note)
	}
	names := map[string]bool{}
	for _, path := range left {
		if name, _, found := strings.Cut(path, " "); found {
			names[name] = true
		}
	}
	return names, err
}

// AddFormerOwners records those that a lone pair's names have had. It comes before the Import of that pair's accounts.
func (c *Client) AddFormerOwners(ctx context.Context, former []auth.Removed) error {
	if err := c.checkFormerOwners(ctx, former); err != nil {
		return err
	}
	var ops []etcd.Op
	for _, r := range former {
		ops = append(ops, putNew(departurePath(r.Name, r.Key), encode(departure{Next: nextAfter(r)})))
	}
	return c.each(ctx, ops)
}

// checkFormerOwners fails if an account of the fleet has the key of one that a lone pair has removed.
func (c *Client) checkFormerOwners(ctx context.Context, former []auth.Removed) error {
	var taken []string
	for _, r := range former {
		if r.At.IsZero() { // it was only renamed, and may have been renamed back since
			continue
		}
		if p, revision, err := c.placeOf(ctx, r.Name); err != nil {
			return err
		} else if revision != 0 && !p.removed && p.key(r.Name) == r.Key {
			taken = append(taken, r.Name)
		}
	}
	if len(taken) == 0 {
		return nil
	}
	slices.Sort(taken)
	return fmt.Errorf("the lone pair has removed %s, and the fleet has those names too: %w; see docs/fleet.md", strings.Join(taken, ", "), ErrKeyTaken)
}

// markJoining notes the pairs that have yet to run in the fleet. An import's file may be a lone pair's,
// without its history, and then only that pair's machines know which keys its names have had.
func (c *Client) markJoining(ctx context.Context, pairs map[string]bool) error {
	var ops []etcd.Op
	for pair := range pairs {
		ops = append(ops, etcd.OpTxn([]etcd.Cmp{absent(publicKey + pair + "/").WithPrefix()}, []etcd.Op{putNew(joiningKey+pair, "")}, nil))
	}
	for some := range slices.Chunk(ops, maxBranches/2) { // these are two deep
		if _, err := c.txn(ctx, nil, some); err != nil {
			return err
		}
	}
	return nil
}

// anyJoining reports whether a pair that has been marked so, and has accounts, has yet to tell of its former owners. It does that before it announces itself.
func (c *Client) anyJoining(ctx context.Context) (bool, error) {
	pairs, err := c.names(ctx, joiningKey)
	if err != nil {
		return false, err
	}
	for _, pair := range pairs {
		r, err := c.txn(ctx, []etcd.Cmp{absent(publicKey + pair + "/").WithPrefix()},
			[]etcd.Op{etcd.OpGet(portionOf(pair), etcd.WithPrefix(), etcd.WithCountOnly())}, etcd.OpDelete(joiningKey+pair))
		if err != nil {
			return false, err
		}
		if r.Succeeded && r.Responses[0].GetResponseRange().Count > 0 {
			return true, nil
		}
	}
	return false, nil
}

// NoteFormerOwners is AddFormerOwners for a server of that pair, as the import may have had only the account file.
func (c *Client) NoteFormerOwners(ctx context.Context, pair string, former []auth.Removed) error {
	var ops []etcd.Op
	for _, r := range former {
		ops = append(ops, putNew(notePath(pair, r.Name, r.Key), strconv.Itoa(nextAfter(r))))
	}
	return c.each(ctx, ops)
}

// keepDepartures records those that only a pair's notes have, as nobody would look there once the pair is removed.
func (c *Client) keepDepartures(ctx context.Context, pair string) error {
	paths, err := c.names(ctx, removalsOf(pair))
	var ops []etcd.Op
	for _, path := range paths {
		if name, key, isNote := strings.Cut(path, " "); isNote {
			ops = append(ops, putNew(departurePath(name, key), encode(departure{Pair: pair})))
		}
	}
	return cmp.Or(err, c.each(ctx, ops))
}

// checkHeard fails while a side may not have heard that a name's earlier owner was renamed or removed, unless that is key.
func (c *Client) checkHeard(ctx context.Context, name, key string, left map[string]departure, removals []removal) error {
	left = maps.Clone(left)
	for _, r := range removals {
		left[r.Key] = departure{r.pair, r.Next}
	}
	for _, other := range slices.Sorted(maps.Keys(left)) {
		d := left[other]
		if other == key || d.Next > 0 || d.Pair == "" {
			continue
		}
		// A pair that has never run, or has been removed, takes nobody's mail.
		if keys, err := c.PublicKeys(ctx, d.Pair); err != nil {
			return err
		} else if len(keys) > 0 {
			return fmt.Errorf("%s, on pair %s: %w", name, d.Pair, auth.ErrRenameUnheard)
		}
	}
	return nil
}
