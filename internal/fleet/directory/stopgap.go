package directory

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"twinbox.dev/twinbox/internal/accounts/auth"
)

// Stopgaps are the locks that a side keeps by itself, as they were set while the directory was away.
// Each lasts until the directory has a lock by name for its account, so no other change there lets a thief back in.
type Stopgaps struct {
	portion *Portion
	path    string // "" for no file
	log     *slog.Logger

	writing sync.Mutex
	locks   atomic.Pointer[map[string]stopgap] // by auth.HashID of the key, which an erasure can leave
}

// A stopgap is a word in the file.
type stopgap string

const (
	lockOnly       stopgap = "lock"
	lockNoForwards stopgap = "no_forwards"
)

func (g *Stopgaps) read() {
	locks := map[string]stopgap{}
	text, err := os.ReadFile(g.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		g.log.Error("can't read the locks that were set while the directory was away: run `twinbox account lock` again for each", "error", err)
	}
	for line := range strings.Lines(string(text)) {
		id, kind, _ := strings.Cut(strings.TrimSpace(line), " ")
		locks[id] = stopgap(kind)
	}
	g.locks.Store(&locks)
}

// edit takes effect even if the file can't be written.
func (g *Stopgaps) edit(change func(map[string]stopgap)) error {
	g.writing.Lock()
	defer g.writing.Unlock()
	locks := maps.Clone(*g.locks.Load())
	change(locks)
	g.locks.Store(&locks)
	if g.path == "" {
		return nil
	}
	var text strings.Builder
	for _, id := range slices.Sorted(maps.Keys(locks)) {
		fmt.Fprintln(&text, id, locks[id])
	}
	return auth.Replace(g.path, text.String(), nil)
}

func lockedByName(a Account) bool { return a.Rules.Lock && !a.Rules.ByDomain }

// Lock sets one for an account of the pair.
func (g *Stopgaps) Lock(name string, keepForwards bool) error {
	a, found := g.portion.Account(auth.Canonical(name))
	if !found {
		return fmt.Errorf("pair %s has no account %s, so run this on a server of its own pair", g.portion.pair, name)
	}
	kind := lockNoForwards
	if keepForwards {
		kind = lockOnly
	}
	err := g.edit(func(locks map[string]stopgap) { locks[auth.HashID(a.Key())] = kind })
	record, _ := g.portion.copy.get(a.Name)
	g.settle(a.Name, record) // the directory may have taken the lock, and only its answer been lost
	return err
}

const repeatLock = "is locked only here, as the directory was away: once that is back, run `twinbox account lock` again, also before you unlock it"

// LetsGo fails for an account that would leave its stopgap behind by moving.
func (g *Stopgaps) LetsGo(a Account) error {
	if g.of(a.Key()) == "" || a.Pair != g.portion.pair || a.In(Freeing) || a.In(Reopening) {
		return nil
	}
	return fmt.Errorf("%s %s", a.Name, repeatLock)
}

func (g *Stopgaps) none() bool { return len(*g.locks.Load()) == 0 }

func (g *Stopgaps) of(key string) stopgap { return (*g.locks.Load())[auth.HashID(key)] }

// settle hears of each record that the copy takes.
func (g *Stopgaps) settle(name, record string) {
	if g.none() {
		return
	}
	a, _ := decodeAccount(name, []byte(record), 0) // one that is damaged has no lock
	if !lockedByName(a) || g.of(a.Key()) == "" {
		return
	}
	if err := g.edit(func(locks map[string]stopgap) { delete(locks, auth.HashID(a.Key())) }); err != nil {
		g.log.Error("can't note that the directory has taken a lock over, so it may be back after a restart", "error", err)
	}
}

// on returns an account's record with its stopgap, and its members'.
func (g *Stopgaps) on(a Account) auth.Record {
	r := a.Record()
	if g.none() {
		return r
	}
	if kind := g.of(a.Key()); kind != "" {
		r.Rules.Lock, r.Rules.NoForwards = true, kind == lockNoForwards
	}
	for name := range r.MemberPasswords {
		if member, here := g.portion.Account(name); here && g.of(member.Key()) != "" {
			r.MemberPasswords[name] = ""
			delete(r.MemberRules, name)
		}
	}
	return r
}

func (g *Stopgaps) troubles() []auth.Trouble {
	if g.none() {
		return nil
	}
	c := g.portion.copy
	c.mu.RLock()
	names := slices.Collect(maps.Keys(c.entries))
	c.mu.RUnlock()
	tally := auth.Tally{}
	for _, name := range names {
		if a, _ := g.portion.Account(name); g.of(a.Key()) != "" && a.Pair == g.portion.pair {
			tally.Count(repeatLock, name)
		}
	}
	return tally.Troubles()
}
