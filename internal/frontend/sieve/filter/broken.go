package filter

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/frontend/sieve"
	"twinbox.dev/twinbox/internal/support/sleep"
)

// ManageSieve refuses a script that can't run. But an import or a move may bring one, and a change of the
// configuration may break one. Its rules then do nothing, and its owner is not told, so the operator must be.

const (
	recheckEvery = 2 * time.Second
	surveyStint  = 2 * time.Millisecond // as waking costs more than an account does
	surveyRest   = 20                   // times as long as it has worked
)

// Fault returns why an account's active script can't run here, with all that it includes, or nil.
func (f *Filter) Fault(set merge.ScriptSet) error {
	if set.Active == "" {
		return nil
	}
	wanted := []sieve.Include{{Name: set.Active}}
	for i := 0; i < len(wanted); i++ {
		next := wanted[i]
		var c compiled
		text, personal := set.Texts[next.Name]
		if next.Global {
			c.script = f.operator.Load().global[next.Name]
		} else if personal {
			c = f.compiled.get(text)
		}
		switch {
		case c.err != nil:
			return fmt.Errorf("in %q, %w", next.Name, c.err)
		case c.script == nil && next.Optional:
			continue
		case c.script == nil && next.Global:
			return fmt.Errorf("sieve.global has no script %q", next.Name)
		case c.script == nil:
			return fmt.Errorf("the account has no script %q", next.Name)
		}
		for _, more := range c.script.Includes() {
			if !slices.Contains(wanted, more) && len(wanted) <= sieve.MaxIncludes {
				wanted = append(wanted, more)
			}
		}
	}
	return nil
}

// Broken knows the accounts whose active scripts can't run. It is safe for concurrent use.
type Broken struct {
	filter  *Filter
	scripts func(key string) (merge.ScriptSet, error)

	mu       sync.Mutex
	accounts map[string]bool
}

// NewBroken takes a way to read an account's scripts, which may return none if none is active. From then on a delivery whose script fails is looked into.
func (f *Filter) NewBroken(scripts func(key string) (merge.ScriptSet, error)) *Broken {
	b := &Broken{filter: f, scripts: scripts, accounts: map[string]bool{}}
	f.broken.Store(b)
	return b
}

// Broken returns what NewBroken has made.
func (f *Filter) Broken() *Broken { return f.broken.Load() }

// Check looks at an account now, and returns its Fault, or why it couldn't look.
func (b *Broken) Check(key string) error {
	set, err := b.scripts(key)
	if err != nil {
		return err
	}
	fault := b.filter.Fault(set)
	b.mu.Lock()
	defer b.mu.Unlock()
	if fault == nil {
		delete(b.accounts, key)
	} else if !b.accounts[key] {
		b.accounts[key] = true
		b.filter.opts.Log.Warn("an active Sieve script can't run, so none of its rules apply", "account", key, "error", fault)
	}
	return fault
}

// Accounts returns their keys.
func (b *Broken) Accounts() []string {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Collect(maps.Keys(b.accounts))
}

// Watch looks at those that are broken, until ctx ends. It looks at all accounts only at the start, and when sieve.global has lost a script.
// One that comes otherwise than by an import is found at its first delivery.
func (b *Broken) Watch(ctx context.Context, all func() (keys []string)) {
	var surveyed *operator
	afterAChange := func() []string {
		before, now := surveyed, b.filter.operator.Load()
		surveyed = now
		if before == nil || now.lacksOneOf(before) {
			return all()
		}
		return nil
	}
	var both sync.WaitGroup
	both.Go(func() { b.keepChecking(ctx, afterAChange) })
	both.Go(func() { b.keepChecking(ctx, b.Accounts) })
	both.Wait()
}

func (o *operator) lacksOneOf(other *operator) bool {
	for name := range other.global {
		if o.global[name] == nil {
			return true
		}
	}
	return false
}

func (b *Broken) keepChecking(ctx context.Context, keys func() []string) {
	for sleep.For(ctx, recheckEvery) {
		var worked time.Duration
		for _, key := range keys() {
			began := time.Now()
			_ = b.Check(key) // it is noted
			worked += time.Since(began)
			if worked < surveyStint {
				continue
			}
			if !sleep.For(ctx, surveyRest*worked) {
				return
			}
			worked = 0
		}
	}
}
