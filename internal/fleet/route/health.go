package route

import (
	"bufio"
	"context"
	"iter"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/support/sleep"
)

const (
	probeEvery   = time.Second
	probeTimeout = 2 * time.Second
	// A side says how it is each second. If it is later than this, it is asked afresh.
	newsTimeout = 1500 * time.Millisecond
	// lateTimeout is for that request. With newsTimeout it is under the 3 s after which no client may be sent to a dead host.
	lateTimeout = 1200 * time.Millisecond
	pairsEvery  = 200 * time.Millisecond
)

// A condition is what a side's /readyz says of itself.
type condition int

const (
	down     condition = iota
	hung               // its disk does
	partial            // it refuses some accounts
	hindered           // it refuses changes, or answers only very slowly
	alone
	catchingUp // linked, but some of its mailboxes lack what the peer has
	uninformed // current, but it can't follow the directory, so its accounts and passwords may be old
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
	sides  [2]directory.Side
	vacant [2]bool // whatever answers at that side's address has lost its seat
	stop   context.CancelFunc

	said    [2]condition
	asked   [2]bool // so that said counts
	probed  bool
	well    [2]bool   // fit for clients
	inUse   [2]bool   // given them
	changed time.Time // inUse
}

// judge takes the sides' latest conditions.
//
// A side that was down is well again only once it is current, or its peer is down too. Before it has linked, both would serve the
// same folders alone, and renumber them; and until it is current its clients would wait. A side that stayed up keeps its accounts
// through a partition and the catch-up after it, as it has their newest mail.
//
// A side that is hung, partial or hindered is used only while the other is no better.
//
// Of two sides that are well, one that lags behind the other, or is uninformed, is not used. The servers say so only when it lasts, so nobody is moved for a moment's load.
func (p *pairHealth) judge(now [2]condition) {
	for side, c := range now {
		returning := !p.probed && c == catchingUp && now[1-side] >= uninformed // as far as a router that has just started can tell
		p.well[side] = p.well[side] && c >= alone && !returning || c >= uninformed
	}
	for side, c := range now {
		if c != down && !p.well[1-side] && c >= min(now[1-side], alone) {
			p.well[side] = true
		}
	}
	for side, c := range now {
		lags := now[1-side] == ahead && c != ahead || now[1-side] == current && c == uninformed
		p.inUse[side] = p.well[side] && !lags
	}
	p.probed = true
}

// newPairHealth trusts both sides until they have been asked.
func newPairHealth(sides [2]directory.Side, stop context.CancelFunc) *pairHealth {
	both := [2]bool{true, true}
	return &pairHealth{sides: sides, stop: stop, well: both, inUse: both}
}

// succeed takes over what is known of a side that stays. Its new peer is then down until it says otherwise, as a vacant one is for good.
func (p *pairHealth) succeed(last pairHealth, vacant [2]bool) {
	stays := func(side int) bool { return last.sides[side] == p.sides[side] && !last.vacant[side] && !vacant[side] }
	p.vacant = vacant
	for side := range p.sides {
		switch {
		case stays(side) && last.probed:
			p.said[side], p.asked[side], p.well[side], p.inUse[side], p.probed = last.said[side], true, last.well[side], last.said[side] != down, true
		case vacant[side], stays(1-side) && last.probed:
			p.asked[side], p.well[side], p.inUse[side] = true, false, false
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

// A member is a side of a pair.
type member struct {
	pair string
	side directory.Side
}

// shuffled returns the sides that are in use, in a new order each time.
func (h *health) shuffled() (all []member) {
	h.mu.RLock()
	defer h.mu.RUnlock()
	for name, p := range h.pairs {
		for i, side := range p.sides {
			if p.inUse[i] && !p.vacant[i] {
				all = append(all, member{name, side})
			}
		}
	}
	rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	return all
}

// awaitSide waits a little if a pair's last side has only just gone. We hear of a stop at once, and of a start only at the next probe.
func (h *health) awaitSide(ctx context.Context, name string) {
	await(ctx, secondSidePatience, func() bool {
		p, _ := h.pair(name)
		return p.inUse != [2]bool{} || time.Since(p.changed) > secondSidePatience
	})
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
			if listed[name].Sides == p.sides && listed[name].Vacant == p.vacant {
				next[name] = p
			} else {
				p.stop()
			}
		}
		for name, pair := range listed {
			if next[name] == nil {
				ctx, stop := context.WithCancel(ctx)
				p := newPairHealth(pair.Sides, stop)
				last, _ := h.pair(name)
				p.succeed(last, pair.Vacant)
				next[name] = p
				for side := range p.sides {
					if !p.vacant[side] {
						probes.Go(func() { h.follow(ctx, name, p, side) })
					}
				}
			}
		}
		h.mu.Lock()
		h.pairs = next
		h.mu.Unlock()
	}
}

// follow takes a side for down when it fails a fresh request, and not when an old one breaks off: that may be our own fault.
func (h *health) follow(ctx context.Context, name string, p *pairHealth, side int) {
	for patience := probeTimeout; ctx.Err() == nil; {
		began, answered := time.Now(), false
		for c := range h.conditions(ctx, name, p.sides[side].Admin, patience) {
			answered, patience = true, lateTimeout
			h.note(name, p, side, c)
		}
		if !answered && ctx.Err() == nil {
			patience = probeTimeout
			h.note(name, p, side, down)
		}
		if time.Since(began) < probeEvery {
			sleep.About(ctx, probeEvery)
		}
	}
}

func (h *health) note(name string, p *pairHealth, side int, c condition) {
	h.mu.Lock()
	before := p.inUse
	if p.said[side], p.asked[side] = c, true; p.asked[1-side] {
		p.judge(p.said)
	}
	now := p.inUse
	if now != before {
		p.changed = time.Now()
	}
	h.mu.Unlock()
	if now != before {
		h.log.Warn("the sides in use have changed", "pair", name, "a", now[0], "b", now[1])
	}
}

// conditions yields what a side says of itself, for as long as it goes on. A request for each would cost several times as much.
// The side must prove that it is of its pair, as the next thing sent there is a password.
// We ask for its own word, and weigh the two ourselves: the better side may be out of this router's reach.
func (h *health) conditions(ctx context.Context, pair, admin string, patience time.Duration) iter.Seq[condition] {
	return func(yield func(condition) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		silence := time.AfterFunc(patience, cancel)
		defer silence.Stop()
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+admin+"/readyz?own&follow", nil)
		if err != nil {
			return
		}
		proved := h.keyring.OfPair(pair)
		response, err := h.keyring.Channel(pair).RoundTrip(request)
		if err != nil {
			return
		}
		defer response.Body.Close()
		lines := bufio.NewScanner(response.Body)
		for response.StatusCode == http.StatusOK && lines.Scan() && yield(conditionOf(lines.Text())) && slices.Equal(proved, h.keyring.OfPair(pair)) {
			silence.Reset(newsTimeout)
		}
	}
}

func conditionOf(line string) condition {
	switch {
	case !strings.HasPrefix(line, "ready"):
		return down
	case strings.Contains(line, "disk hangs"):
		return hung
	case strings.Contains(line, "needs its peer"):
		return partial
	case strings.Contains(line, "last resort"):
		return hindered
	case strings.Contains(line, "peer lags"):
		return ahead
	case strings.Contains(line, "can't follow the directory"):
		return uninformed
	case strings.Contains(line, "linked"):
		return current
	case strings.Contains(line, "catching up"):
		return catchingUp
	}
	return alone
}
