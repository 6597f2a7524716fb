package quota

import (
	"sync"
	"sync/atomic"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/support/domain"
)

// Domains sums, in memory, what this side holds for each domain that has a quota. Nothing is stored or replicated:
// each side sums its own copy. A change takes no lock but its own account's. A nil one has no domains. See journal/domains.md.
type Domains struct {
	totals  sync.Map // domain -> *total
	members sync.Map // an account's key -> *member
}

type total struct {
	used, limit atomic.Int64
	passing     atomic.Int64 // members that have mail in transit
}

type member struct {
	mu      sync.Mutex
	in      *total // nil once it has left
	bytes   int64
	passing bool
}

// setPassing needs the lock.
func (m *member) setPassing(passing bool) {
	if passing && !m.passing {
		m.in.passing.Add(1)
	} else if m.passing && !passing {
		m.in.passing.Add(-1)
	}
	m.passing = passing
}

// Note hears what an account holds after a change, from whichever side that came, and whether some of it is in transit. It doesn't wait.
func (d *Domains) Note(key string, bytes int64, passing bool) {
	found, counted := d.members.Load(key)
	if !counted {
		return
	}
	m := found.(*member)
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.in != nil && (bytes != m.bytes || passing != m.passing) {
		m.setPassing(passing)
		m.in.used.Add(bytes - m.bytes)
		m.bytes = bytes
	}
}

// Follow brings the members and limits up to date, for one caller at a time. limitOf returns 0 for a domain with no quota.
// weigh is called for each new member, and must have Note called, in order with the account's changes.
func (d *Domains) Follow(accounts []auth.Account, limitOf func(domain string) int64, weigh func(key string)) {
	wanted, live := map[string]*total{}, map[string]bool{}
	for _, a := range accounts {
		name := domain.Of(a.Name)
		if limit := limitOf(name); limit > 0 && name != "" {
			found, _ := d.totals.LoadOrStore(name, new(total))
			t := found.(*total)
			t.limit.Store(limit)
			wanted[a.Key()], live[name] = t, true
		}
	}
	for name := range d.totals.Range {
		if !live[name.(string)] {
			d.totals.Delete(name)
		}
	}
	for key, found := range d.members.Range {
		if m := found.(*member); m.in != wanted[key.(string)] {
			d.members.Delete(key)
			m.leave()
		}
	}
	for key, t := range wanted {
		_, known := d.members.LoadOrStore(key, &member{in: t})
		if !known {
			weigh(key)
		}
	}
}

func (m *member) leave() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.in.used.Add(-m.bytes)
	m.setPassing(false)
	m.in, m.bytes = nil, 0
}

// Of returns the bytes that an account's domain holds and may hold, or zeroes if it has no quota.
func (d *Domains) Of(a auth.Account) (used, limit int64) {
	if d == nil {
		return 0, 0
	}
	found, has := d.totals.Load(domain.Of(a.Name))
	if !has {
		return 0, 0
	}
	t := found.(*total)
	return t.used.Load(), t.limit.Load()
}

// Passing reports whether some of what an account's domain holds will go by itself.
func (d *Domains) Passing(a auth.Account) bool {
	if d == nil {
		return false
	}
	found, has := d.totals.Load(domain.Of(a.Name))
	return has && found.(*total).passing.Load() > 0
}

// roomFor returns what the others of an account's domain have left for it. As that is a quota for the account, the store enforces both in one check.
func (d *Domains) roomFor(a auth.Account) (room, limit int64) {
	used, limit := d.Of(a)
	if limit == 0 {
		return 0, 0
	}
	if found, counted := d.members.Load(a.Key()); counted {
		m := found.(*member)
		m.mu.Lock()
		defer m.mu.Unlock()
		if m.in != nil {
			used = m.in.used.Load() - m.bytes
		}
	}
	return limit - used, limit
}
