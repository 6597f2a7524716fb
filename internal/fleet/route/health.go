package route

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"time"

	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/support/sleep"
)

const (
	probeEvery   = time.Second
	probeTimeout = 2 * time.Second
	pairsEvery   = 200 * time.Millisecond
)

// A condition is what a side's /readyz says of itself.
type condition int

const (
	down condition = iota
	alone
	catchingUp // linked, but some of its mailboxes lack what the peer has
	current
	ahead // current, and its peer has been lagging behind it
)

// health knows which sides are well.
type health struct {
	log     *slog.Logger
	keyring *directory.Keyring

	mu    sync.RWMutex
	pairs map[string]*pairHealth // nil until there is a copy of the directory
}

type pairHealth struct {
	sides [2]directory.Side
	stop  context.CancelFunc

	probed bool
	well   [2]bool // fit for clients
	inUse  [2]bool // given them
}

// judge takes the sides' latest conditions.
//
// A side that was down is well again only once it is current, or its peer is down too. Before it has linked, both would serve the
// same folders alone, and renumber them; and until it is current its clients would wait. A side that stayed up keeps its accounts
// through a partition and the catch-up after it, as it has their newest mail.
//
// Of two sides that are well, one that lags behind the other is not used. The servers say so only when it lasts, so nobody is moved for a moment's load.
func (p *pairHealth) judge(now [2]condition) {
	for side, c := range now {
		returning := !p.probed && c == catchingUp && now[1-side] >= current // as far as a router that has just started can tell
		p.well[side] = p.well[side] && c != down && !returning || c >= current
	}
	for side, c := range now {
		if c != down && !p.well[1-side] {
			p.well[side] = true
		}
	}
	for side, c := range now {
		lags := now[1-side] == ahead && c != ahead
		p.inUse[side] = p.well[side] && !lags
	}
	p.probed = true
}

// newPairHealth trusts both sides until they have been asked.
func newPairHealth(sides [2]directory.Side, stop context.CancelFunc) *pairHealth {
	both := [2]bool{true, true}
	return &pairHealth{sides: sides, stop: stop, well: both, inUse: both}
}

func (h *health) loaded() bool {
	h.mu.RLock()
	defer h.mu.RUnlock()
	return h.pairs != nil
}

func (h *health) pair(name string) (pairHealth, bool) {
	h.mu.RLock()
	defer h.mu.RUnlock()
	if p := h.pairs[name]; p != nil {
		return *p, true
	}
	return pairHealth{}, false
}

// watch probes every pair that list returns, until ctx ends.
func (h *health) watch(ctx context.Context, list func() map[string]directory.Pair) {
	var probes sync.WaitGroup
	defer probes.Wait()
	for ok := true; ok; ok = sleep.For(ctx, pairsEvery) {
		listed := list()
		if listed == nil {
			continue
		}
		next := make(map[string]*pairHealth, len(listed))
		for name, p := range h.pairs {
			if listed[name].Sides == p.sides {
				next[name] = p
			} else {
				p.stop()
			}
		}
		for name, pair := range listed {
			if next[name] == nil {
				ctx, stop := context.WithCancel(ctx)
				p := newPairHealth(pair.Sides, stop)
				next[name] = p
				probes.Go(func() { h.follow(ctx, name, p) })
			}
		}
		h.mu.Lock()
		h.pairs = next
		h.mu.Unlock()
	}
}

func (h *health) follow(ctx context.Context, name string, p *pairHealth) {
	client := &http.Client{Timeout: probeTimeout, Transport: h.keyring.Channel(name)}
	for ok := true; ok; ok = sleep.About(ctx, probeEvery) {
		b := make(chan condition)
		go func() { b <- probe(ctx, client, p.sides[1].Admin) }()
		now := [2]condition{probe(ctx, client, p.sides[0].Admin), <-b}
		if ctx.Err() != nil {
			return
		}
		h.mu.Lock()
		before := p.inUse
		p.judge(now)
		h.mu.Unlock()
		if p.inUse != before {
			h.log.Warn("the sides in use have changed", "pair", name, "a", p.inUse[0], "b", p.inUse[1])
		}
	}
}

// probe takes a side for down unless it proves that it is of its pair, as the next thing sent there is a password.
// It asks for the side's own word, and weighs the two itself: the better side may be out of this router's reach.
func probe(ctx context.Context, client *http.Client, admin string) condition {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+admin+"/readyz?own", nil)
	if err != nil {
		return down
	}
	response, err := client.Do(request)
	if err != nil {
		return down
	}
	defer response.Body.Close()
	text, err := io.ReadAll(io.LimitReader(response.Body, 1<<10))
	switch {
	case err != nil || response.StatusCode != http.StatusOK:
		return down
	case strings.Contains(string(text), "peer lags"):
		return ahead
	case strings.Contains(string(text), "linked"):
		return current
	case strings.Contains(string(text), "catching up"):
		return catchingUp
	}
	return alone
}
