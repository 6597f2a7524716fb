package directory

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"

	etcd "go.etcd.io/etcd/client/v3"

	"twinbox.dev/twinbox/internal/accounts/auth"
)

// A restored directory has forgotten the keys that were given out after its snapshot, and gives them to whoever has those names
// in the database now. The pair that has the mail knows whose it is. So it withholds a key that is back with another id,
// and objects. The directory then takes the pair's id, and the account is on hold as if there had been no restore.

var errOtherOwner = errors.New("its mail is deferred and its logins are refused, as the directory was restored, and has given its mailbox " +
	"to another id of the database: run `twinbox account accept` for a new owner, and add --keep-mail if it is the same person")

// owners has the database's ids by key. It is under the copy's lock.
type owners struct {
	left     map[string]string // of the accounts that have left the portion
	expected map[string]string // from before a restore, until the directory has the same
}

// objection is a pair's word that the mail under a key is that of one id, though the directory has another.
type objection struct{ pair, key, owner, other string }

// expectOwners comes before a restored directory replaces the copy, under its lock.
func (s *Portion) expectOwners() {
	o, ids := &s.copy.owners, map[string]string{}
	maps.Copy(ids, o.left)
	for name, record := range s.copy.entries {
		a, _ := decodeAccount(name, []byte(record), 0) // one that is damaged has no id
		if _, known := ids[name]; !known && len(a.FormerIDs) > 0 {
			ids[name] = a.FormerIDs[0] // the copy began after the name's first owner had left
		}
		ids[a.Key()] = a.Record().ExpectedID()
	}
	maps.DeleteFunc(ids, func(_, id string) bool { return id == "" })
	maps.Copy(ids, o.expected)
	o.expected = ids
}

// settleOwner hears of each record that comes from the directory, under the copy's lock.
func (s *Portion) settleOwner(name, record string) {
	expected := s.copy.owners.expected
	if len(expected) == 0 {
		return
	}
	a, _ := decodeAccount(name, []byte(record), 0) // one that is damaged has no id
	if id := expected[a.Key()]; a.ID == id || slices.Contains(a.GaveUp, id) {
		delete(expected, a.Key())
	}
}

func (s *Portion) objectionTo(key string) (_ objection, objects bool) {
	s.copy.mu.RLock()
	owner := s.copy.owners.expected[key]
	s.copy.mu.RUnlock()
	if owner == "" {
		return objection{}, false
	}
	a, found := s.WithKey(key)
	return objection{s.pair, key, owner, a.ID}, found && a.Pair == s.pair && a.ID != "" && a.ID != owner
}

func (s *Portion) objections() (all []objection) {
	s.copy.mu.RLock()
	keys := slices.Collect(maps.Keys(s.copy.owners.expected))
	s.copy.mu.RUnlock()
	for _, key := range keys {
		if o, objects := s.objectionTo(key); objects {
			all = append(all, o)
		}
	}
	return all
}

// object tells the fleet of the objections that it has yet to hear.
func (s *Portion) object(ctx context.Context, b *bulletin) error {
	var ops []etcd.Op
	for _, o := range s.objections() {
		if !b.objections[o] {
			ops = append(ops, putNew(o.path(), ""))
		}
	}
	return s.copy.client.each(ctx, ops)
}

// RecallOwners gives each account that its pair objects to its owner's id back, and puts it on hold for the other.
func (c *Client) RecallOwners(ctx context.Context) error {
	b, err := c.bulletin(ctx)
	if err != nil || len(b.objections) == 0 {
		return err
	}
	now, err := c.get(ctx, idKey)
	if err != nil {
		return err
	}
	byKey, byID := map[string]Account{}, map[string]Account{}
	if err := c.allAccounts(ctx, func(_ string, a Account) { byKey[a.Key()], byID[a.ID] = a, a }); err != nil {
		return err
	}
	var heard []etcd.Op
	for o := range b.objections {
		a := byKey[o.key]
		// An owner who was renamed after the snapshot may have been added as new. No two accounts may have one id.
		double, doubled := byID[o.owner]
		switch {
		case now.Header.Revision < restoreJump: // any pair can write an objection, and only a restore gives cause for one
		case a.Pair != o.pair, a.ID != o.other, o.owner == "":
		case !doubled:
			err = c.holdWithID(ctx, a, auth.OtherID, o.owner)
		case double.Pair != o.pair: // no pair's word changes another's account
			slog.Warn("a pair withholds an account, as its mail is that of an owner whom another pair has under another name: "+
				"if that is so, move the owner to this pair", "pair", o.pair, "account", a.Name, "owner", double.Name)
			continue
		default:
			if err = c.holdWithID(ctx, double, auth.OthersID, standInID(double.Key(), o.owner)); err == nil {
				err = c.holdWithID(ctx, a, auth.Renaming, o.owner)
			}
		}
		if err != nil {
			return err
		}
		heard = append(heard, etcd.OpDelete(o.path()))
	}
	return c.each(ctx, heard)
}

// standInID is for an account whose id another has. No row has it.
func standInID(key, id string) string { return auth.HashID(key + id) }

// holdWithID replaces an account's id, unless that has changed since it was read.
func (c *Client) holdWithID(ctx context.Context, read Account, why auth.Hold, id string) error {
	_, err := c.Update(ctx, read.Name, func(a *Account) error {
		if a.Key() != read.Key() || a.ID != read.ID {
			return errOvertaken
		}
		a.take(a.Record().OnHold(why, a.Record()))
		a.ID = id
		return nil
	})
	if errors.Is(err, errOvertaken) || errors.Is(err, auth.ErrUnknown) {
		return nil // the pair objects again if need be
	}
	return err
}
