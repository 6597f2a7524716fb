// Package lastlogin remembers when each account last logged in to each service.
//
// A login only changes memory. The file and the peer hear of it later, and the later time always wins. See journal/login-rules.md.
package lastlogin

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/support/sleep"
)

const saveEvery = time.Minute

// Times has a Unix time for each of auth.ServiceNames. 0 is never.
type Times [len(auth.ServiceNames)]int64

// At returns one time for some services.
func At(when time.Time, services auth.Services) (t Times) {
	for i := range t {
		if services&(1<<i) != 0 {
			t[i] = when.Unix()
		}
	}
	return t
}

// Merged has the later time for each service.
func (t Times) Merged(other Times) Times {
	for i := range t {
		t[i] = max(t[i], other[i])
	}
	return t
}

// Book is safe for concurrent use. It goes by key, so a name's next owner has never logged in.
type Book struct {
	path string
	log  *slog.Logger
	run  uint64 // tells this process's serials from another's

	mu      sync.Mutex
	entries []entry // one for each account that has ever logged in; none changes its place
	places  map[string]int
	serial  uint64 // counts changes

	saving sync.Mutex
	saved  uint64 // the serial that the file has

	unfilled atomic.Bool
	peer     peer
}

type entry struct {
	key   string
	times Times
	news  uint64 // the serial of the last change that the peer didn't bring
}

// Open reads the file, if there is one. What a damaged one had comes back from the peer.
func Open(path string, log *slog.Logger) *Book {
	b := &Book{path: path, log: log, run: rand.Uint64(), places: map[string]int{}}
	var saved map[string]Times
	text, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(text, &saved)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		log.Warn("can't read the times of the last logins", "file", path, "error", err)
	}
	b.unfilled.Store(err != nil)
	for key, times := range saved {
		b.Put(key, times)
	}
	return b
}

// Note records a login.
func (b *Book) Note(key string, service auth.Services) { b.Put(key, At(time.Now(), service)) }

// Put keeps those of some times that are later than the account's.
func (b *Book) Put(key string, times Times) {
	b.mu.Lock()
	defer b.mu.Unlock()
	changed := b.raise(key, times)
	if changed != nil {
		changed.news = b.serial
	}
}

// raise returns the entry, if that has changed. The caller holds mu.
func (b *Book) raise(key string, times Times) *entry {
	place, found := b.places[key]
	if !found {
		key = strings.Clone(key) // it may be part of a whole line
		place = len(b.entries)
		b.places[key], b.entries = place, append(b.entries, entry{key: key})
	}
	e := &b.entries[place]
	times = times.Merged(e.times)
	if times == e.times {
		return nil
	}
	b.serial++
	e.times = times
	return e
}

// Get returns what this side knows. Hear comes first, for what the pair knows.
func (b *Book) Get(key string) Times {
	b.mu.Lock()
	defer b.mu.Unlock()
	if place, found := b.places[key]; found {
		return b.entries[place].times
	}
	return Times{}
}

// KeepSaving writes the file now and then, and a last time when ctx ends.
func (b *Book) KeepSaving(ctx context.Context) {
	for running := true; running; {
		running = sleep.For(ctx, saveEvery)
		b.save()
	}
}

func (b *Book) save() {
	b.saving.Lock()
	defer b.saving.Unlock()
	b.mu.Lock()
	serial, entries := b.serial, slices.Clone(b.entries)
	b.mu.Unlock()
	if serial == b.saved {
		return
	}
	all := make(map[string]Times, len(entries))
	for _, e := range entries {
		all[e.key] = e.times
	}
	text, _ := json.Marshal(all) // it holds nothing that could be refused
	if err := auth.Replace(b.path, string(text), nil); err != nil {
		b.log.Warn("can't save the times of the last logins", "error", err)
		return
	}
	b.saved = serial
}
