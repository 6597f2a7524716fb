package listen

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"maps"
	"slices"
	"sync"
	"time"

	"twinbox.dev/twinbox/internal/support/sleep"
)

// The times are those of crypto/tls when it is left to itself.
const (
	ticketRotation = 24 * time.Hour
	ticketKeyLife  = 7 * ticketRotation
	maxTicketKeys  = 64 // each start makes one more
)

// A TicketKey seals the tickets by which clients resume TLS sessions.
type TicketKey struct {
	Secret [32]byte
	Left   time.Duration // of its life
}

// Tickets are a server's ticket keys. It seals with a random key of its own, and opens with its peer's too,
// so that a client which comes over costs no signature. They are only ever in memory.
type Tickets struct {
	config *tls.Config

	mu      sync.Mutex
	sealing [32]byte
	ends    map[[32]byte]time.Time // of the other keys
	made    time.Time
	rotated chan struct{}
}

// NewTickets takes over a configuration's keys. Call Run too.
func NewTickets(config *tls.Config) *Tickets {
	t := &Tickets{config: config, ends: map[[32]byte]time.Time{}}
	t.makeKey()
	return t
}

// Run changes the key each day, and drops old ones, until ctx ends.
func (t *Tickets) Run(ctx context.Context) {
	for sleep.For(ctx, time.Hour) {
		t.mu.Lock()
		if time.Since(t.made) >= ticketRotation {
			t.ends[t.sealing] = t.made.Add(ticketKeyLife)
			close(t.rotated)
			t.makeKey()
		}
		t.install()
		t.mu.Unlock()
	}
}

func (t *Tickets) makeKey() {
	rand.Read(t.sealing[:])
	t.made, t.rotated = time.Now(), make(chan struct{})
	t.install()
}

func (t *Tickets) install() {
	others := slices.SortedFunc(maps.Keys(t.ends), func(x, y [32]byte) int { return t.ends[y].Compare(t.ends[x]) })
	keys := [][32]byte{t.sealing}
	for _, key := range others {
		if len(keys) < maxTicketKeys && time.Until(t.ends[key]) > 0 {
			keys = append(keys, key)
		} else {
			delete(t.ends, key)
		}
	}
	t.config.SetSessionTicketKeys(keys)
}

// Keys returns them all, the one that seals first. While that is the known one, it waits for the next.
func (t *Tickets) Keys(ctx context.Context, known [32]byte) ([]TicketKey, error) {
	t.mu.Lock()
	sealing, rotated := t.sealing, t.rotated
	t.mu.Unlock()
	if known == sealing {
		select {
		case <-rotated:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	keys := []TicketKey{{t.sealing, ticketKeyLife - time.Since(t.made)}}
	for key, end := range t.ends {
		keys = append(keys, TicketKey{key, time.Until(end)})
	}
	return keys, nil
}

// Learn takes the peer's Keys. One that is known gets no longer to live.
func (t *Tickets) Learn(keys []TicketKey) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, key := range keys {
		if _, known := t.ends[key.Secret]; !known && key.Secret != t.sealing {
			t.ends[key.Secret] = time.Now().Add(min(key.Left, ticketKeyLife))
		}
	}
	t.install()
}
