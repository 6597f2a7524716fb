package directory

import (
	"context"
	"log/slog"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
)

// Atlas is a router's copy: the pairs, their public keys, and the place of every account. It has no passwords.
// An old one does no harm, as a server defers mail that is not its own.
type Atlas struct {
	Keyring *Keyring

	pairs, places *mirror
	domains       map[string]map[string]bool // that have ever had an account, in either form, and on which pairs; under the lock of places

	read time.Time // when the places were read from a file, if they were

	decoded   map[string]Pair // for the one caller of Pairs
	decodedAt [2]int64        // the revisions of the pairs and of their records
}

// Atlas reads the copy in a folder, unless that is "". Run keeps it up to date.
func (c *Client) Atlas(dir string, log *slog.Logger) *Atlas {
	file := func(name string) string {
		if dir == "" {
			return ""
		}
		return filepath.Join(dir, name)
	}
	a := &Atlas{Keyring: c.Keyring(file("keys"), nil, log), domains: map[string]map[string]bool{}}
	a.pairs = c.mirror(pairKey, file("pairs"), time.Second, func(_, _ string) {}, log)
	urgent := make(chan struct{}, 1)
	a.places = c.mirror(placeKey, file("places"), time.Minute, func(name, value string) {
		domain := domainOf(name)
		if a.domains[domain] == nil {
			a.domains[domain] = map[string]bool{}
			if other := auth.OtherForm(name); other != "" {
				a.domains[domainOf(other)] = a.domains[domain]
			}
		}
		if !strings.HasPrefix(name, aliasMark) {
			a.domains[domain][readPlace(value).pair] = true
		}
		if strings.Contains(name, "+") { // a copy without it would give its mail to another account
			ring(urgent)
		}
	}, log)
	a.places.urgent = urgent
	a.Keyring.pairs, a.places.strict, a.places.reloading = a.pairs, true, a.noteReload
	if a.HasCopy() {
		a.read = time.Now()
	}
	return a
}

func domainOf(name string) string {
	if at := strings.LastIndexByte(name, '@'); at >= 0 {
		return name[at:]
	}
	return ""
}

// HasCopy reports whether it has ever had the places of the accounts.
func (a *Atlas) HasCopy() bool { return a.places.at() > 0 }

// Foreign reports whether there is a copy, and it has no account in the domain of an address.
func (a *Atlas) Foreign(address string) bool {
	a.places.mu.RLock()
	defer a.places.mu.RUnlock()
	return a.places.revision > 0 && a.domains[domainOf(auth.Canonical(address))] == nil
}

// Run follows the directory until ctx ends.
func (a *Atlas) Run(ctx context.Context) {
	var all sync.WaitGroup
	all.Go(func() { a.Keyring.Run(ctx) })
	a.places.run(ctx)
	all.Wait()
}

// Pairs returns the pairs by name, or nil before there is a copy of them, their keys and the places.
// It is for one goroutine, which must not change the result.
func (a *Atlas) Pairs() map[string]Pair {
	if a.places.at() == 0 || a.Keyring.copy.at() == 0 {
		return nil
	}
	records := a.Keyring.copy.at()
	a.pairs.mu.RLock()
	defer a.pairs.mu.RUnlock()
	if at := [2]int64{a.pairs.revision, records}; a.pairs.revision != 0 && a.decodedAt != at {
		a.decoded, a.decodedAt = map[string]Pair{}, at
		for name, value := range a.pairs.entries {
			if p, err := decodePair(name, []byte(value)); err == nil {
				a.decoded[name] = a.Keyring.seated(p)
			}
		}
	}
	return a.decoded
}

// Place returns the name of the pair that owns a canonical name or alias, and the account's key. It fails with
// auth.ErrUnknown only on the directory's own word, and otherwise with auth.ErrBusy.
func (a *Atlas) Place(name string) (pair, key string, err error) {
	owner, err := a.places.client.database.Resolve(name, func(name string) (auth.Record, error) {
		at, key, err := a.place(name)
		if err == nil {
			pair = at
		}
		return auth.Record{Account: auth.Account{Name: name, AssignedKey: key}}, err
	})
	if err != nil {
		return "", "", err
	}
	return pair, owner.Key(), nil
}

func (a *Atlas) place(name string) (pair, key string, err error) {
	p, found := a.latest(name)
	if owner, isAlias := a.places.get(aliasMark + name); isAlias && !found {
		if p, found = a.live(owner); !found {
			return "", "", auth.ErrBusy // until the alias follows a rename or a removal
		}
		name = owner
	}
	if !found {
		if p, _, err = a.places.place(name); err != nil {
			return "", "", auth.ErrBusy
		} else if p.pair == "" {
			return "", "", auth.ErrUnknown
		}
	}
	return p.pair, p.key(name), nil
}

// Claims reports whether the copy has a canonical name or alias, if only as one that was removed or renamed, or has vanished.
func (a *Atlas) Claims(address string) bool {
	_, isName := a.places.get(address)
	_, isAlias := a.places.get(aliasMark + address)
	return isName || isAlias || a.places.hasVanished(address, finding{}, new(bulletin))
}

// latest is live. But the file may be a minute old, so while its copy catches up the directory is asked, if it is there.
func (a *Atlas) latest(name string) (place, bool) {
	const toConnect, toCatchUp = time.Second, 5 * time.Second
	if time.Since(a.read) < toCatchUp {
		ctx, cancel := context.WithDeadline(context.Background(), a.read.Add(toConnect))
		defer cancel()
		_ = a.places.wait(ctx, func() bool { return a.places.following }) // ask says if it isn't
		if f, _, err := a.places.ask(name); err == nil && f.pair != "" {
			return f.place, true
		}
	}
	return a.live(name)
}

func (a *Atlas) live(name string) (place, bool) {
	value, found := a.places.get(name)
	p := readPlace(value)
	return p, found && !p.removed
}
