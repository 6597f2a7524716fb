package directory

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"time"

	etcd "go.etcd.io/etcd/client/v3"

	"twinbox.dev/twinbox/internal/accounts/auth"
)

// An import that has no history can't see that a lone pair has removed an account whose key the fleet has given
// to somebody else. So that pair takes the removed one's rights away itself, once, and says when in the directory.

// TakenKey is the key of an account that a lone pair has removed, and of one of the fleet's.
type TakenKey struct {
	Key  string
	Pair string // that owns the fleet's
	// Cleared is when the lone pair had taken the rights away, or zero. Later ones are meant for the fleet's account.
	Cleared time.Time
}

func clearedPath(pair, key string) string { return witnessKey + pair + "/cleared/" + key }

// restoredPath is where an import says which of a lone pair's removals the line of an account had undone.
func restoredPath(pair, key string) string { return witnessKey + pair + "/restored/" + key }

// TakenKeys comes after NoteFormerOwners, as no more are taken from then on.
func (c *Client) TakenKeys(ctx context.Context, pair string, former []auth.Removed) (taken []TakenKey, _ error) {
	for _, r := range former {
		if r.At.IsZero() || slices.ContainsFunc(taken, func(k TakenKey) bool { return k.Key == r.Key }) {
			continue
		}
		// One that the fleet has removed counts too, as it can be restored.
		p, written, err := c.placeOfKey(ctx, r.Key)
		if err != nil {
			return nil, err
		} else if written == 0 {
			continue
		}
		got, err := c.get(ctx, restoredPath(pair, r.Key))
		if err != nil {
			return nil, err
		} else if len(got.Kvs) > 0 && r.RestoredAs(string(got.Kvs[0].Value)) {
			continue
		}
		got, err = c.get(ctx, clearedPath(pair, r.Key))
		if err != nil {
			return nil, err
		}
		k := TakenKey{Key: r.Key, Pair: p.pair}
		for _, kv := range got.Kvs {
			if at, err := strconv.ParseInt(string(kv.Value), 10, 64); err == nil {
				k.Cleared = time.Unix(0, at)
			}
		}
		if k.Cleared.IsZero() && p.pair == pair && !p.removed && auth.Salted(r.Password) {
			if restored, err := c.noteIfRestored(ctx, pair, r); err != nil {
				return nil, err
			} else if restored {
				continue
			}
		}
		taken = append(taken, k)
	}
	return taken, nil
}

// noteIfRestored reports whether a pair's account is the removed one itself, which was restored while a side was not running,
// though its line didn't say so. Its password may change, so that is recorded: as cleared before any right was given.
func (c *Client) noteIfRestored(ctx context.Context, pair string, r auth.Removed) (bool, error) {
	name, _ := c.nameNow(ctx, r.Key) // after an error it is the first, and no account if that is wrong
	a, err := c.AccountAt(ctx, pair, name)
	if err != nil || a.Password != r.Password {
		return false, err
	}
	return true, c.each(ctx, []etcd.Op{putNew(clearedPath(pair, r.Key), "0")})
}

// DropMember takes a key out of a pair's shared mailboxes. dropped hears how that went for each.
func (c *Client) DropMember(ctx context.Context, pair, key string, dropped func(mailbox string, _ error)) error {
	var failed error
	err := c.Accounts(ctx, pair, func(a Account) error {
		if a.Pair == pair && slices.Contains(a.Members, key) {
			_, err := c.Update(ctx, a.Name, func(a *Account) error {
				a.Members = without(a.Members, key)
				return c.gather(ctx, a)
			})
			dropped(a.Name, err)
			failed = errors.Join(failed, err)
		}
		return nil
	})
	return errors.Join(err, failed)
}

// NoteCleared records that a pair has left a removed account no rights.
func (c *Client) NoteCleared(ctx context.Context, pair, key string) error {
	return c.each(ctx, []etcd.Op{putNew(clearedPath(pair, key), strconv.FormatInt(time.Now().UnixNano(), 10))})
}
