package directory

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	etcd "go.etcd.io/etcd/client/v3"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/support/amount"
)

// A restored directory may give an account back to a pair whose copy is outdated, and nothing on that pair says so.
// The pair that served the account last does know. So after a restore each side claims what it has lost, and then reports.
// Until all have, a side doubts the accounts that it has gained, or all of them if it was not running.

// restoreJump tells a restore, which adds a billion to the revision, from a long absence. 600 pairs need four years for it.
const restoreJump = 500_000_000

var (
	errContested = errors.New("its mail is deferred and its logins are refused, as a pair has a mailbox of it that the directory doesn't lead to: " +
		"`twinbox status --fleet` names that pair; see \"Mail on two pairs\" in docs/runbook/grow.md")
	errDoubted = errors.New("its mail is deferred and its logins are refused, as the directory was restored, and another pair may have served it since")
)

// reserve is what keeps a portion from serving accounts that the directory gives it. The maps are by key, and are replaced whole.
type reserve struct {
	restored int64 // a revision between those before the last restore and those after it, or 0
	// An account is served only if its Assumed is above what these have for it.
	claimed, doubted map[string]int64
	// unclaimed has the accounts that a restore has taken, with the last revision at which they were ours.
	unclaimed map[string]int64
}

// LoadIfRestored comes before Run, and before the copy from the file is served, if the directory has answered at the start.
func (s *Portion) LoadIfRestored(ctx context.Context) error {
	if !s.Loaded() {
		return nil
	}
	now, err := s.copy.client.get(ctx, idKey)
	if err != nil || now.Header.Revision-s.copy.at() < restoreJump {
		return err
	}
	return s.copy.load(ctx)
}

// noteRestore comes before the copy is replaced, under its lock.
func (s *Portion) noteRestore(next snapshot) {
	m := s.copy
	if m.revision == 0 || next.revision-m.revision < restoreJump {
		return
	}
	r := &m.reserve
	r.restored, s.sawRestore = next.revision-restoreJump, m.hasFollowed
	doubted, unclaimed := map[string]int64{}, map[string]int64{}
	for name, record := range m.entries {
		if a, _ := decodeAccount(name, []byte(record), 0); a.Pair == s.pair { // one that is damaged has no pair
			unclaimed[a.Key()] = m.revision
		}
	}
	for name, record := range next.entries {
		a, _ := decodeAccount(name, []byte(record), 0)
		if !s.sawRestore || unclaimed[a.Key()] == 0 || r.doubted[a.Key()] != 0 {
			doubted[a.Key()] = r.restored
		}
		delete(unclaimed, a.Key())
	}
	maps.Copy(unclaimed, r.unclaimed)
	r.doubted, r.unclaimed = doubted, unclaimed
}

func (s *Portion) reserve() reserve {
	s.copy.mu.RLock()
	defer s.copy.mu.RUnlock()
	return s.copy.reserve
}

// Withheld returns why the pair doesn't serve an account that it owns, or nil. It is cheap.
func (s *Portion) Withheld(key string) error {
	r := s.reserve()
	claimed, doubted := r.claimed[key], r.doubted[key]
	if claimed == 0 && doubted == 0 {
		return nil
	}
	switch a, found := s.WithKey(key); {
	case !found, a.Pair != s.pair, a.Assumed > max(claimed, doubted):
		return nil
	case claimed != 0 && a.Assumed <= claimed:
		return errContested
	}
	return errDoubted
}

func (s *Portion) withheldTroubles() []auth.Trouble {
	r, tally := s.reserve(), auth.Tally{}
	for key := range r.claimed {
		if errors.Is(s.Withheld(key), errContested) {
			tally.Count(errContested.Error(), s.NameNow(key))
		}
	}
	waiting := errDoubted.Error()
	if late := s.unreported.Load(); late != nil && len(*late) > 0 {
		waiting += fmt.Sprintf("; it waits for %s: start both sides there, or see `twinbox pair excuse`", amount.Some((*late)[:min(len(*late), 3)], len(*late), "pair"))
	}
	for key := range r.doubted {
		if errors.Is(s.Withheld(key), errDoubted) {
			tally.Count(waiting, s.NameNow(key))
		}
	}
	troubles := tally.Troubles()
	for i := range troubles {
		troubles[i].Critical = true
	}
	return troubles
}

// Heed takes in the claims and reports of all pairs, once the keyring has a copy.
func (s *Portion) Heed(ctx context.Context, k *Keyring) error {
	b, err := k.bulletin(ctx)
	if err != nil {
		return err
	}
	claimed := map[string]int64{}
	for _, c := range b.claims {
		claimed[c.key] = max(claimed[c.key], c.since)
	}
	before := s.reserve()
	late := without(b.unreported(before.restored), s.pair)
	s.unreported.Store(&late)
	cleared := len(before.doubted) > 0 && len(late) == 0
	if !cleared && maps.Equal(claimed, before.claimed) {
		return nil
	}
	s.copy.change(func() {
		r := &s.copy.reserve
		r.claimed = claimed
		if cleared && r.restored == before.restored {
			r.doubted = nil
		}
	})
	s.copy.markUnsaved()
	return nil
}

// unreported returns the pairs of which a side has not reported since a revision.
func (b *bulletin) unreported(since int64) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(b.started)), func(pair string) bool {
		return min(b.reported[sideName(pair, mailbox.A)], b.reported[sideName(pair, mailbox.B)]) >= since
	})
}

// Confer heeds the other pairs, and reports to them after each restore, until ctx ends.
func (s *Portion) Confer(ctx context.Context, k *Keyring, side mailbox.Side) {
	for reported := int64(0); ctx.Err() == nil; {
		heard := k.copy.at()
		if s.Heed(ctx, k) != nil {
			return
		}
		if r := s.reserve(); r.restored != reported && s.report(ctx, r, side) == nil { // the copy logs a directory that is away
			reported = r.restored
		}
		pause, cancel := context.WithTimeout(ctx, time.Second)
		_, _ = k.copy.beyond(pause, heard) // either way it is time to look again
		cancel()
	}
}

func (s *Portion) report(ctx context.Context, r reserve, side mailbox.Side) error {
	c := s.copy.client
	var ops []etcd.Op
	for key, since := range r.unclaimed {
		p, found, err := c.placeOfKey(ctx, key)
		if err != nil {
			return err
		} else if found && !p.removed && p.pair != s.pair {
			ops = append(ops, putNew(claim{s.pair, key, since}.path(), ""))
		}
	}
	ops = append(ops, putNew(reportPath(s.pair, side, r.restored+restoreJump), ""))
	s.copy.mu.RLock()
	if s.sawRestore { // so its peer knows nothing later
		ops = append(ops, putNew(reportPath(s.pair, side.Peer(), r.restored+restoreJump), ""))
	}
	s.copy.mu.RUnlock()
	if err := c.each(ctx, ops); err != nil {
		return err
	}
	s.copy.change(func() {
		if s.copy.reserve.restored == r.restored {
			s.copy.reserve.unclaimed = nil
		}
	})
	s.copy.markUnsaved()
	return nil
}

// Excuse reports for a pair that can't, with no claims.
func (c *Client) Excuse(ctx context.Context, pair string) error {
	now, err := c.get(ctx, publicKey+pair+"/", etcd.WithPrefix(), etcd.WithCountOnly())
	if err != nil {
		return err
	} else if now.Count == 0 {
		return fmt.Errorf("no pair %s has run in the fleet, so nobody waits for it", pair)
	}
	at := now.Header.Revision
	return c.each(ctx, []etcd.Op{putNew(reportPath(pair, mailbox.A, at), ""), putNew(reportPath(pair, mailbox.B, at), "")})
}
