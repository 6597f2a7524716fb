package directory

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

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
	// An account is served only if its settledAt is above what these have for it.
	claimed, doubted map[string]int64
	// unclaimed has the accounts that a restore has taken, with the last revision at which they were ours.
	unclaimed map[string]int64
	// vanished has the same by name, for vanished.go. It is all that a router fills in.
	vanished map[string]int64
	slept    bool // the side doubts even the accounts that it had before
}

// latecomers are the pairs that have not reported since the last restore.
type latecomers struct {
	pairs []string
	since time.Time // when there began to be any
}

func (l *latecomers) advice() string {
	if l == nil {
		return ""
	}
	return fmt.Sprintf("; it waits for %s: start both sides there, or see `twinbox pair excuse`", amount.Some(l.pairs[:min(len(l.pairs), 3)], len(l.pairs), "pair"))
}

// LoadIfRestored comes before Run, and before the copy from the file is served, if the directory has answered at the start.
func (s *Portion) LoadIfRestored(ctx context.Context) error {
	if !s.Loaded() {
		return nil
	}
	if restored, err := s.copy.client.restoredSince(ctx, s.copy.at()); !restored {
		return err
	}
	return s.copy.load(ctx)
}

// noteReload comes before the copy is replaced, under its lock.
func (s *Portion) noteReload(next snapshot) {
	m := s.copy
	restored := m.revision != 0 && next.revision-m.revision >= restoreJump
	m.noteVanished(s.droppedBy(next, restored))
	if !restored {
		return
	}
	s.expectOwners()
	r := &m.reserve
	r.restored, s.sawRestore = next.revision-restoreJump, m.hasFollowed
	r.slept = !s.sawRestore || r.slept && len(r.doubted) > 0
	had := m.revision
	if m.forked { // nothing in the history that we refused is later than our copy
		had = max(had, next.revision-2*restoreJump)
	}
	doubted, unclaimed := map[string]int64{}, map[string]int64{}
	for name, record := range m.entries {
		if a, _ := decodeAccount(name, []byte(record), 0); a.Pair == s.pair { // one that is damaged has no pair
			unclaimed[a.Key()] = had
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
	if _, objects := s.objectionTo(key); objects {
		return errOtherOwner
	}
	r := s.reserve()
	claimed, doubted := r.claimed[key], r.doubted[key]
	if claimed == 0 && doubted == 0 {
		return nil
	}
	switch a, found := s.WithKey(key); {
	case !found, a.Pair != s.pair, a.settledAt() > max(claimed, doubted):
		return nil
	case claimed != 0 && a.settledAt() <= claimed:
		return errContested
	}
	return errDoubted
}

// Slept reports whether the side withholds its accounts only because it was not running during a restore. Its peer may serve them.
func (s *Portion) Slept() bool {
	r := s.reserve()
	return r.slept && len(r.doubted) > 0
}

func (s *Portion) restoreTroubles() []auth.Trouble {
	r, late, tally := s.reserve(), s.unreported.Load(), auth.Tally{}
	for key := range r.claimed {
		if errors.Is(s.Withheld(key), errContested) {
			tally.Count(errContested.Error(), s.NameNow(key))
		}
	}
	for _, o := range s.objections() {
		tally.Count(errOtherOwner.Error(), s.NameNow(o.key))
	}
	waiting := errDoubted.Error() + late.advice()
	for key := range r.doubted {
		if errors.Is(s.Withheld(key), errDoubted) {
			tally.Count(waiting, s.NameNow(key))
		}
	}
	troubles := tally.Troubles()
	for i := range troubles {
		troubles[i].Critical = true
	}
	if t := s.vanished.Load(); t != nil && t.Accounts > 0 {
		troubles = append(troubles, *t)
	}
	if late != nil && time.Since(late.since) > warnAfter && tally[waiting].Accounts == 0 {
		troubles = append(troubles, auth.Trouble{What: "mail for unknown names, or with a +detail, is deferred, as the directory was restored, and may have lost some names" + late.advice()})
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
	late := k.mayKnowMore
	if len(before.doubted) > 0 {
		late = k.unreported
	}
	s.noteLate(late(b, s.copy.at()-restoreJump))
	cleared := len(before.doubted) > 0 && len(without(k.unreported(b, before.restored), s.pair)) == 0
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

func (s *Portion) noteLate(pairs []string) {
	late := &latecomers{pairs, time.Now()}
	if before := s.unreported.Load(); len(pairs) == 0 {
		late = nil
	} else if before != nil {
		late.since = before.since
	}
	s.unreported.Store(late)
}

// unreported returns the pairs of which a side has not reported since a revision.
// It leaves out any that has been removed, as its servers go on announcing their keys.
func (k *Keyring) unreported(b *bulletin, since int64) (late []string) {
	if since <= 0 {
		return nil
	}
	for pair := range b.started {
		if min(b.reported[sideName(pair, mailbox.A)], b.reported[sideName(pair, mailbox.B)]) >= since {
			continue
		}
		mayBeAdded := k.pairs.at() < since
		if _, added := k.pairs.get(pair); added || mayBeAdded {
			late = append(late, pair)
		}
	}
	slices.Sort(late)
	return late
}

// mayKnowMore returns the pairs that may yet tell of vanished names. One whose keys
// are all later than the revision is new, and with 1.1.0 it never reports.
func (k *Keyring) mayKnowMore(b *bulletin, since int64) []string {
	isNew := func(pair string, side mailbox.Side) bool {
		written, found := k.written.Load(sideName(pair, side))
		_, hasRun := k.copy.get(sideName(pair, side))
		return !hasRun || found && written.(int64) >= since
	}
	return slices.DeleteFunc(k.unreported(b, since), func(pair string) bool { return isNew(pair, mailbox.A) && isNew(pair, mailbox.B) })
}
