package access

import (
	"log/slog"
	"slices"
	"sync"

	"twinbox.dev/twinbox/internal/server/config"
	"twinbox.dev/twinbox/internal/support/trust"
)

// Keys is what follows from a pair's secrets. It never changes.
type Keys struct {
	Link   []string       // the pair's own keys, newest first
	Server trust.Identity // of both sides

	tokens         []string
	admin, monitor []trust.PublicKey
}

// Fingerprints returns a few public characters for each of the pair's keys, by which to compare the sides.
func (k *Keys) Fingerprints() (short []string) {
	for _, key := range k.Server.Keys {
		short = append(short, string(key[2:10])) // all begin alike
	}
	return short
}

// KeyFiles follows the files that hold those secrets, so that changing one takes no restart.
type KeyFiles struct {
	config *config.Config
	log    *slog.Logger

	mu      sync.Mutex
	keys    *Keys
	trouble string // why they are not what the files say
}

// OpenKeyFiles fails unless the files are good now.
func OpenKeyFiles(c *config.Config, log *slog.Logger) (*KeyFiles, error) {
	f := &KeyFiles{config: c, log: log}
	return f, f.read()
}

// Keys returns those in the files or, while one is unreadable or half written, the last that were good.
func (f *KeyFiles) Keys() *Keys {
	keys, _ := f.refresh()
	return keys
}

// Warnings returns what the operator should know of the server's secrets.
func (f *KeyFiles) Warnings() []string {
	warnings := f.config.Exposures()
	if _, trouble := f.refresh(); trouble != "" {
		warnings = append(warnings, "the keys that were read earlier are still in use, and the next start would fail: "+trouble)
	}
	return warnings
}

func (f *KeyFiles) refresh() (_ *Keys, trouble string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	before := f.keys
	switch err := f.read(); {
	case err == nil:
		f.trouble = ""
	case err.Error() != f.trouble:
		f.trouble = err.Error()
		f.log.Error("keeping the keys read earlier", "error", err)
	}
	if f.keys != before {
		f.log.Info("the pair's key or the admin token has changed", "rotating", len(f.keys.Link) > 1)
	}
	return f.keys, f.trouble
}

func (f *KeyFiles) read() error {
	link, err := f.config.Peer.Keys()
	if err != nil {
		return err
	}
	tokens, err := f.config.AdminTokens()
	if err != nil || f.keys != nil && slices.Equal(link, f.keys.Link) && slices.Equal(tokens, f.keys.tokens) {
		return err
	}
	f.keys = &Keys{Link: link, Server: trust.OfPair(f.config.Pair, link...), tokens: tokens}
	for _, token := range tokens {
		f.keys.admin = append(f.keys.admin, trust.KeyOfToken(token))
		f.keys.monitor = append(f.keys.monitor, trust.KeyOfToken(config.MonitorToken(token)))
	}
	return nil
}
