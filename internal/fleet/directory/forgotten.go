package directory

import (
	"context"
	"fmt"
	"slices"
	"strings"

	etcd "go.etcd.io/etcd/client/v3"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// To a restored directory, a row that is later than its snapshot looks new, though a pair may have its mail under an earlier name.
// So each pair reports the keys and ids that the directory has forgotten, and the follower adds no row before it has heard them.

// forgotten is a pair's word that it has the mail of a database's id under a key.
type forgotten struct{ pair, key, id string }

// enlist has a database's follower wait for this side after a restore.
func (s *Portion) enlist(ctx context.Context, b *bulletin, side mailbox.Side) error {
	hasDatabase := s.copy.client.database != nil || len(b.copied) > 0
	if !hasDatabase || !b.started[s.pair] || b.reporters[sideName(s.pair, side)] != 0 { // any word would say that the pair has started
		return nil
	}
	now, err := s.copy.client.get(ctx, idKey)
	if err != nil {
		return err
	}
	return s.copy.client.each(ctx, []etcd.Op{putNew(reporterPath(s.pair, side, now.Header.Revision), "")})
}

// remind returns what tells the fleet whose mail was under a key before the restore, if the pair knows.
func (s *Portion) remind(key string) []etcd.Op {
	s.copy.mu.RLock()
	defer s.copy.mu.RUnlock()
	if id := s.copy.owners.expected[key]; id != "" {
		return []etcd.Op{putNew(forgotten{s.pair, key, id}.path(), "")}
	}
	return nil
}

// recollection is what the pairs have told of those.
type recollection struct {
	awaited      string // a pair that has yet to, or ""
	byID, byName map[string][]forgotten
}

func (c *Client) recollect(ctx context.Context, added map[string]bool) (recollection, error) {
	r := recollection{byID: map[string][]forgotten{}, byName: map[string][]forgotten{}}
	b, err := c.bulletin(ctx)
	if err != nil {
		return r, err
	}
	now, err := c.get(ctx, idKey)
	if err != nil {
		return r, err
	}
	for side, enlisted := range b.reporters {
		pair, _, _ := strings.Cut(side, "/")
		if added[pair] && max(enlisted, b.reported[side]) < now.Header.Revision-restoreJump {
			r.awaited = max(r.awaited, pair)
		}
	}
	for _, f := range b.forgotten {
		if name := auth.NameOf(f.key); added[f.pair] {
			r.byID[f.id], r.byName[name] = append(r.byID[f.id], f), append(r.byName[name], f)
		}
	}
	return r, nil
}

// keepWithForgotten gives a new row the pair that has mail under its name. It fails if the row may have mail under another.
func (c *Client) keepWithForgotten(ctx context.Context, r recollection, a *Account) error {
	if a.ID == "" {
		return nil
	}
	if r.awaited != "" {
		return fmt.Errorf("%s waits for pair %s, which may have its mail, as the directory was restored: start both sides there, or see `twinbox pair excuse`", a.Name, r.awaited)
	}
	for _, f := range slices.Concat(r.byID[a.ID], r.byName[a.Name]) {
		p, written, err := c.placeOfKey(ctx, f.key)
		switch name := auth.NameOf(f.key); {
		case err != nil:
			return err
		case name != a.Name && !p.removed:
			return fmt.Errorf("%s was renamed after the directory's snapshot, and pair %s has its mail: run `twinbox account rename %s %[1]s` again; "+
				"if there is no such account, first add it with --pair %[2]s", a.Name, f.pair, name)
		case written == 0:
			a.Pair = f.pair
		}
	}
	return nil
}
