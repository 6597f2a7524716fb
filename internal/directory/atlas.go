package directory

import (
	"context"
	"log/slog"
	"path/filepath"
	"sync"
	"time"

	"twinbox.dev/twinbox/internal/auth"
)

// Atlas is a router's copy: the pairs, and the place of every account. It has no passwords.
// An old one does no harm, as a server defers mail that is not its own.
type Atlas struct{ pairs, places *mirror }

// Atlas reads the copy in a folder, unless that is "". Run keeps it up to date.
func (c *Client) Atlas(dir string, log *slog.Logger) *Atlas {
	file := func(name string) string {
		if dir == "" {
			return ""
		}
		return filepath.Join(dir, name)
	}
	return &Atlas{c.mirror(pairKey, file("pairs"), time.Second, log), c.mirror(placeKey, file("places"), time.Minute, log)}
}

// Run follows the directory until ctx ends.
func (a *Atlas) Run(ctx context.Context) {
	var both sync.WaitGroup
	both.Go(func() { a.pairs.run(ctx) })
	a.places.run(ctx)
	both.Wait()
}

// Pairs returns the pairs by name, or nil before there is a copy of both them and the places.
func (a *Atlas) Pairs() map[string]Pair {
	a.places.mu.RLock()
	loaded := a.places.revision > 0
	a.places.mu.RUnlock()
	a.pairs.mu.RLock()
	defer a.pairs.mu.RUnlock()
	if !loaded || a.pairs.revision == 0 {
		return nil
	}
	pairs := map[string]Pair{}
	for name, value := range a.pairs.entries {
		if p, err := decodePair(name, []byte(value)); err == nil {
			pairs[name] = p
		}
	}
	return pairs
}

// Place returns the name of the pair that owns a canonical name. It fails with
// auth.ErrUnknown only on the directory's own word, and otherwise with auth.ErrBusy.
func (a *Atlas) Place(name string) (string, error) {
	if pair, found := a.places.get(name); found && !isRemoved(pair) {
		return pair, nil
	}
	switch pair, _, err := a.places.place(name); {
	case err != nil:
		return "", auth.ErrBusy
	case pair == "":
		return "", auth.ErrUnknown
	default:
		return pair, nil
	}
}
