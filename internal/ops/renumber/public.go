package renumber

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"strings"
	"sync"
	"time"

	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/replication/replica"
	"twinbox.dev/twinbox/internal/support/domain"
	"twinbox.dev/twinbox/internal/support/sleep"
)

// Publics remembers which account each domain's users have seen under Public/. All accounts of a pair count their UIDVALIDITYs from
// one base, so another that takes its place, by a setting or a rename, first gets UIDVALIDITYs above the last one's.
type Publics struct {
	*Renumberer
	path string // of a line for each change: the key and the domain, quoted
	log  *slog.Logger

	mu     sync.Mutex
	keys   map[string]string // by domain
	warned map[string]bool   // by key
}

// Open reads what a side has shown. It must come before Show.
func (p *Publics) Open(r *Renumberer, path string, log *slog.Logger) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.Renumberer, p.path, p.log, p.keys, p.warned = r, path, log, map[string]string{}, map[string]bool{}
	text, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		log.Warn("can't read which accounts have been public", "error", err)
	}
	for line := range strings.Lines(string(text)) {
		var key, domain string
		if _, err := fmt.Sscanf(line, "%q %q\n", &key, &domain); err == nil {
			p.keys[domain] = key
		}
	}
}

func (p *Publics) last(user string) string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.keys[domain.Of(user)]
}

// Shown reports whether a user may have cached public folders.
func (p *Publics) Shown(user string) bool { return p.last(user) != "" }

// Show comes before a user sees an account's folders as the public ones, and reports whether they may.
func (p *Publics) Show(ctx context.Context, user, key string) bool {
	err := p.settle(ctx, user, key)
	if err != nil {
		p.mu.Lock()
		defer p.mu.Unlock()
		if !p.warned[key] {
			p.log.Warn("the public folders wait for new UIDVALIDITYs, as another account was the public one; link the sides, or name that one again",
				"account", key, "was", p.keys[domain.Of(user)], "error", err)
		}
		p.warned[key] = true
	}
	return err == nil
}

func (p *Publics) settle(ctx context.Context, user, key string) error {
	if last := p.last(user); last != key && last != "" {
		if err := p.outbid(ctx, key, last); err != nil {
			return err
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.keys[domain.Of(user)] != key {
		p.note(domain.Of(user), key)
	}
	return nil
}

// Follow keeps up with the accounts until ctx ends, and once more then, as the peer may show what no client has asked this side for.
// publicOf returns the key of a user's public account, if that is here.
func (p *Publics) Follow(ctx context.Context, users func() []string, publicOf func(user string) (key string, here bool)) {
	for last := false; ; {
		pause, seen := time.Minute, map[string]bool{}
		for _, user := range users() {
			if seen[domain.Of(user)] {
				continue
			}
			seen[domain.Of(user)] = true
			if key, here := publicOf(user); here && p.settle(ctx, user, key) != nil {
				pause = time.Second
			}
		}
		if last {
			return
		}
		last = !sleep.For(ctx, pause)
	}
}

// note doesn't fail, as a full disk must still serve its mail.
func (p *Publics) note(domain, key string) {
	p.keys[domain] = key
	file, err := os.OpenFile(p.path, os.O_WRONLY|os.O_APPEND|os.O_CREATE|os.O_SYNC, 0o600)
	if err == nil {
		_, err = fmt.Fprintf(file, "%q %q\n", key, domain)
		err = errors.Join(err, file.Close())
	}
	if err != nil {
		p.log.Warn("can't note which account is public", "error", err)
	}
}

// outbid gives an account's folders UIDVALIDITYs above those of another, on both sides.
func (r *Renumberer) outbid(ctx context.Context, account, other string) error {
	if ctx.Err() != nil { // the store may have been closed
		return ctx.Err()
	}
	q := request{Account: account}
	// The margin is for an account that has been erased, or that the peer still shows.
	if err := r.node.Consult(other, func(a replica.Reader) {
		highest := a.Overview().Validity
		q.Above = highest + min(merge.ValidityJump/16, ^highest)
	}); err != nil {
		return err
	}
	for asked := false; ; asked = true {
		var done bool
		if err := r.node.Consult(account, func(a replica.Reader) { done = a.Outbids(q.Above) }); err != nil || done {
			return err
		}
		if asked {
			return errOldPeer
		}
		if _, err := r.atHome(ctx, q); err != nil {
			return err
		}
	}
}

var errOldPeer = errors.New("the peer has yet to be upgraded")
