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

// A condition is what a side's /readyz says.
type condition int

const (
	down condition = iota
	alone
	linked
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
	well  [2]bool
	stop  context.CancelFunc
}

// judge takes the sides' latest conditions. One that was down comes back into use only when it is linked
// again, or its peer is down too: otherwise both would serve the same folders alone, and renumber them.
func (p *pairHealth) judge(now [2]condition) {
	for side, c := range now {
		p.well[side] = p.well[side] && c != down || c == linked
	}
	for side, c := range now {
		if c == alone && !p.well[1-side] {
			p.well[side] = true
		}
	}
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
				p := &pairHealth{sides: pair.Sides, well: [2]bool{true, true}, stop: stop}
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
		before := p.well
		p.judge(now)
		h.mu.Unlock()
		if p.well != before {
			h.log.Warn("the sides in use have changed", "pair", name, "a", p.well[0], "b", p.well[1])
		}
	}
}

// probe takes a side for down unless it proves that it is of its pair, as the next thing sent there is a password.
func probe(ctx context.Context, client *http.Client, admin string) condition {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+admin+"/readyz", nil)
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
	case strings.Contains(string(text), "linked"):
		return linked
	}
	return alone
}
