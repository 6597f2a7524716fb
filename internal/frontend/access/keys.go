package access

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/support/trust"
)

// Keys is what follows from a pair's secrets. It never changes.
type Keys struct {
	Link   []string       // the pair's own keys, newest first
	Server trust.Identity // of both sides
	// Warnings is what the operator should know of the files that they came from.
	Warnings []string

	tokens                 []string
	admin, monitor, backup []trust.PublicKey
}

// Fingerprints returns a few public characters for each of the pair's keys, by which to compare the sides.
func (k *Keys) Fingerprints() (short []string) {
	for _, key := range k.Server.Keys {
		short = append(short, string(key[2:10])) // all begin alike
	}
	return short
}

// readPatience is how long a caller waits for the files. Their disk may be slow or hung, and that must not hold up the link, or status.
const readPatience = 200 * time.Millisecond

// KeyFiles follows the files that hold those secrets, so that changing one takes no restart.
type KeyFiles struct {
	config  *config.Config
	log     *slog.Logger
	trouble string // the last that was logged; for the one reader

	mu      sync.Mutex
	keys    *Keys
	reading context.Context // nil unless a read is under way; done when that ends, or is overdue
}

// OpenKeyFiles fails unless the files are good now.
func OpenKeyFiles(c *config.Config, log *slog.Logger) (*KeyFiles, error) {
	keys, err := readKeys(c, Keys{})
	return &KeyFiles{config: c, log: log, keys: &keys}, err
}

// Keys returns those in the files or, while one is unreadable or half written, the last that were good.
// A gate that is no pair's has nil, and so no keys.
func (f *KeyFiles) Keys() *Keys {
	if f == nil {
		return new(Keys)
	}
	f.mu.Lock()
	if f.reading == nil {
		var done context.CancelFunc
		f.reading, done = context.WithTimeout(context.Background(), readPatience)
		go f.refresh(*f.keys, done)
	}
	reading := f.reading
	f.mu.Unlock()
	<-reading.Done()
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.keys
}

func (f *KeyFiles) refresh(last Keys, done func()) {
	defer done()
	keys, err := readKeys(f.config, last)
	if !slices.Equal(keys.Link, last.Link) || !slices.Equal(keys.tokens, last.tokens) {
		f.log.Info("the pair's key or the admin token has changed", "rotating", len(keys.Link) > 1)
	}
	if err == nil {
		f.trouble = ""
	} else {
		warning := "the keys that were read earlier are still in use, and the next start would fail: " + err.Error()
		if keys.Warnings = append(keys.Warnings, warning); warning != f.trouble {
			f.log.Error(warning)
		}
		f.trouble = warning
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.keys, f.reading = &keys, nil
}

// readKeys returns last, with fresh warnings, if the files say the same or can't be read.
func readKeys(c *config.Config, last Keys) (Keys, error) {
	last.Warnings = c.Exposures()
	link, err := c.Peer.Keys()
	if err != nil {
		return last, err
	}
	tokens, err := c.AdminTokens()
	if err != nil || slices.Equal(link, last.Link) && slices.Equal(tokens, last.tokens) {
		return last, err
	}
	keys := Keys{Link: link, Server: trust.OfPair(c.Pair, link...), Warnings: last.Warnings, tokens: tokens}
	for _, token := range tokens {
		keys.admin = append(keys.admin, trust.KeyOfToken(token))
		keys.monitor = append(keys.monitor, trust.KeyOfToken(config.MonitorToken(token)))
		keys.backup = append(keys.backup, trust.KeyOfToken(config.BackupToken(token)))
	}
	return keys, nil
}
