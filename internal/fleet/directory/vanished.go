package directory

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	etcd "go.etcd.io/etcd/client/v3"

	"twinbox.dev/twinbox/internal/accounts/auth"
)

// A restore takes away the names that were added after its snapshot, though nobody has removed them. So a copy remembers
// each name that a reload drops, and a pair tells the fleet of its own. Their mail is deferred until the directory has a later word on them.

const vanishedName = "a restore of the directory has taken this name away, so its mail is deferred: add, rename or restore it again; " +
	"if it is to bounce, run `twinbox account add` and then `remove` for it"

// vanishing is a pair's word that it had a name at a revision.
type vanishing struct {
	pair, name string
	had        int64
}

// settles reports whether the directory has a later word on a name than a copy that had it at a revision.
func (f finding) settles(had int64) bool { return f.inUse() || f.written > had }

// noteVanished comes before the copy is replaced, under its lock.
func (m *mirror) noteVanished(names []string) {
	vanished := map[string]int64{}
	maps.Copy(vanished, m.reserve.vanished)
	for _, name := range names {
		vanished[name] = m.revision
	}
	m.reserve.vanished = vanished
}

func (m *mirror) hasVanished(name string, f finding, b *bulletin) bool {
	m.mu.RLock()
	had := m.reserve.vanished[name]
	m.mu.RUnlock()
	for _, v := range b.vanished[name] {
		had = max(had, v.had)
	}
	return had != 0 && !f.settles(had)
}

// noteReload covers the time until the names' pair has spoken. Nobody waits for a pair that the restore has taken away too.
func (a *Atlas) noteReload(next snapshot) {
	var names []string
	for name, value := range a.places.entries {
		if _, kept := next.entries[name]; !kept && !strings.HasPrefix(name, aliasMark) && !readPlace(value).removed {
			names = append(names, name)
		}
	}
	if len(names) > 0 {
		a.places.log.Warn(auth.Trouble{What: vanishedName, Accounts: len(names), Example: slices.Min(names)}.String())
	}
	a.places.noteVanished(names)
}

// droppedBy returns the addresses of the pair's accounts that the next copy lacks.
// An alias leaves no trace of its removal, so those count only after a restore.
func (s *Portion) droppedBy(next snapshot, restored bool) (names []string) {
	for name, record := range s.copy.entries {
		successor, kept := next.entries[name]
		if successor == record {
			continue
		}
		old, _ := decodeAccount(name, []byte(record), 0) // one that is damaged has no pair
		if old.Pair != s.pair {
			continue
		}
		if !kept {
			names = append(names, name)
		}
		now, _ := decodeAccount(name, []byte(successor), 0) // or no aliases
		for _, alias := range old.Aliases {
			if restored && alias.Lost == 0 && !now.Record().HasAlias(alias.Name) {
				names = append(names, alias.Name)
			}
		}
	}
	return names
}

// tendVanished tells the fleet of the pair's names that have vanished, and takes back those that are settled.
func (s *Portion) tendVanished(ctx context.Context, b *bulletin) error {
	told := map[vanishing]bool{}
	for name, had := range s.reserve().vanished {
		told[vanishing{s.pair, name, had}] = false
	}
	for _, all := range b.vanished {
		for _, v := range all {
			if v.pair == s.pair {
				told[v] = true
			}
		}
	}
	var ops []etcd.Op
	open, settled := map[string]bool{}, map[vanishing]bool{}
	for some := range slices.Chunk(slices.Collect(maps.Keys(told)), maxOps/4) {
		var looks []etcd.Op
		for _, v := range some {
			looks = slices.Concat(looks, looksFor(v.name), looksFor(s.lastOwner(v.name)))
		}
		r, err := s.copy.client.txn(ctx, nil, looks)
		if err != nil {
			return err
		}
		for i, v := range some {
			name, owner := readFinding(r.Responses[4*i:]), readFinding(r.Responses[4*i+2:])
			settled[v] = name.settles(v.had) || owner.removed && owner.settles(v.had) // an alias goes with its account
			if !settled[v] {
				open[v.name] = true
			}
			switch {
			case settled[v] && told[v]:
				ops = append(ops, etcd.OpDelete(v.path()))
			case !settled[v] && !told[v]:
				ops = append(ops, putNew(v.path(), ""))
			}
		}
	}
	trouble := auth.Trouble{What: vanishedName, Critical: true}
	for name := range open {
		trouble.Count(name)
	}
	s.vanished.Store(&trouble)
	s.forgetVanished(settled)
	return s.copy.client.each(ctx, ops)
}

var errMayBeLive = errors.New("it is not erased until the names that a restore of the directory has taken away are settled: see `twinbox status`")

// checkNoneVanished comes before an expiry. Any removed account of the pair may have been restored since the snapshot, and renamed to such a name.
func (s *Portion) checkNoneVanished(ctx context.Context) error {
	if len(s.reserve().vanished) > 0 {
		return errMayBeLive
	}
	told, err := s.copy.client.get(ctx, vanishedOf(s.pair), etcd.WithPrefix(), etcd.WithCountOnly()) // by the peer, or an earlier machine
	if err == nil && told.Count > 0 {
		return errMayBeLive
	}
	return err
}

// lastOwner returns the name of the account that last had an address as its alias, or else the address.
func (s *Portion) lastOwner(address string) string {
	s.copy.mu.RLock()
	defer s.copy.mu.RUnlock()
	if owners := s.aliases[address]; len(owners) > 0 {
		return owners[len(owners)-1]
	}
	return address
}

func (s *Portion) forgetVanished(settled map[vanishing]bool) {
	isSettled := func(name string, had int64) bool { return settled[vanishing{s.pair, name, had}] }
	for name, had := range s.reserve().vanished {
		if isSettled(name, had) {
			s.copy.change(func() {
				s.copy.reserve.vanished = maps.Clone(s.copy.reserve.vanished)
				maps.DeleteFunc(s.copy.reserve.vanished, isSettled)
			})
			s.copy.markUnsaved()
			return
		}
	}
}
