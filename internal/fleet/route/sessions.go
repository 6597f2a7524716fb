package route

import (
	"context"
	"errors"
	"io"
	"iter"
	"net/http"
	"sync"
	"syscall"
	"time"

	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/frontend/proxy"
	"twinbox.dev/twinbox/internal/support/sleep"
	"twinbox.dev/twinbox/internal/support/trust"
)

// Where the logins that a router passes on itself go, and when their sessions must leave. See journal/the-front-door.md.

const (
	watchEvery = 100 * time.Millisecond
	// shedAtOnce makes 1,000 a second, which a side takes in with time to spare (journal/a-gradual-stop.md).
	shedAtOnce = 100
	// signOfLife is how long a side that is down has to show that it still runs. With the 2.7 s that found it down, that is under 5 s.
	signOfLife = time.Second
	// ownFarewell is how long a side that runs, but isn't ready, is left to send its clients away by itself.
	ownFarewell = time.Minute
	// A session that must leave a side has quietPatience to become quiet, and then answerPatience for its last commands.
	quietPatience, answerPatience = 5 * time.Second, 30 * time.Second
	// secondSidePatience is how long a login whose side has failed waits for the other to be put in use.
	secondSidePatience = 4 * time.Second
	// loadPatience is how long one waits for a router that has just started.
	loadPatience = 10 * time.Second
)

// servers is a proxy.Finder.
func (r *Router) servers(ctx context.Context, service, user string) iter.Seq[proxy.Server] {
	return func(yield func(proxy.Server) bool) {
		await(ctx, loadPatience, r.health.loaded)
		account := r.accountIn(user)
		if account == "" {
			r.anyServers(service, yield)
			return
		}
		pair, key, err := r.placeOfLogin(account)
		if err != nil {
			return
		}
		r.health.awaitSide(ctx, pair)
		sides, well, err := r.sidesOf(pair, key)
		if err != nil || !well || !yield(r.server(service, pair, sides[0])) {
			return
		}
		var other directory.Side
		isInUse := func() bool {
			p, _ := r.health.pair(pair)
			for i, side := range p.sides {
				if side != sides[0] && p.inUse[i] && !p.vacant[i] {
					other = side
					return true
				}
			}
			return false
		}
		if await(ctx, secondSidePatience, isInUse) {
			yield(r.server(service, pair, other))
		}
	}
}

// anyServers is for a token with no name, whose owner any side can tell.
func (r *Router) anyServers(service string, yield func(proxy.Server) bool) {
	const most = 8
	tried := 0
	for _, in := range r.health.shuffled() {
		server := r.server(service, in.pair, in.side)
		if server.Address == "" {
			continue
		}
		if tried++; tried > most || !yield(server) {
			return
		}
	}
}

func await(ctx context.Context, patience time.Duration, condition func() bool) bool {
	for began := time.Now(); !condition(); {
		if time.Since(began) > patience || !sleep.For(ctx, watchEvery) {
			return false
		}
	}
	return true
}

func (r *Router) server(service, pair string, at directory.Side) proxy.Server {
	return proxy.Server{Side: proxy.Side{Pair: pair, Admin: at.Admin}, Keys: r.atlas.Keyring.OfPair(pair),
		Address: map[string]string{"imap": at.IMAP, "pop3": at.POP3, "sieve": at.Sieve}[service]}
}

// A plight is why a side's sessions may have to leave.
type plight int

const (
	none     plight = iota
	unready         // it may be dead, or only stopping
	unseated        // it has been replaced
	stuck           // its disk hangs, while the other side is well
)

// farewell says who leaves a side that has been in a plight for so long.
func (p plight) farewell(lasted time.Duration) proxy.Farewell {
	if p == unready {
		if lasted -= ownFarewell; lasted < 0 {
			return proxy.Farewell{}
		}
	}
	f := proxy.Farewell{Most: shedAtOnce, Busy: lasted > quietPatience, Patience: answerPatience}
	if p == stuck { // no answer will come
		f.Patience = 0
	}
	return f
}

func (r *Router) plightOf(side proxy.Side) plight {
	p, _ := r.health.pair(side.Pair)
	for i, seated := range p.sides {
		switch {
		case seated.Admin != side.Admin || p.vacant[i]:
		case p.asked[i] && p.said[i] == down:
			return unready
		case p.said[i] == hung && !p.inUse[i]:
			return stuck
		default:
			return none
		}
	}
	return unseated
}

// watchSessions keeps clients from idling at a side that can tell them nothing, until ctx ends.
func (r *Router) watchSessions(ctx context.Context) {
	var work sync.WaitGroup
	defer work.Wait()
	var attended sync.Map
	for sleep.For(ctx, watchEvery) {
		for side := range r.proxy.Sides() {
			if r.plightOf(side) == none {
				continue
			}
			if _, already := attended.LoadOrStore(side, true); !already {
				work.Go(func() {
					defer attended.Delete(side)
					r.attend(ctx, side)
				})
			}
		}
	}
}

// attend returns once a side is well, or has no sessions. One that still runs may be finishing
// commands, and saying goodbye at its own pace. So only one that doesn't loses all at once.
func (r *Router) attend(ctx context.Context, side proxy.Side) {
	for began := time.Now(); r.proxy.Sides()[side] > 0; {
		_, _, err := r.ask(ctx, side, "/healthz", signOfLife)
		plight := r.plightOf(side)
		if ctx.Err() != nil || plight == none {
			return
		}
		// A refusal comes from a machine that is up, and has closed the connections of a server that has ended. Their last bytes get a moment.
		// And a side whose new key we have yet to hear of is no dead one.
		if err != nil && !errors.Is(err, trust.ErrImpostor) && (!errors.Is(err, syscall.ECONNREFUSED) || time.Since(began) > signOfLife) {
			r.log.Warn("ended the sessions of a side that doesn't answer", "pair", side.Pair, "server", side.Admin, "sessions", r.proxy.Cut(side))
			return
		}
		for range 5 {
			r.proxy.Shed(side, plight.farewell(time.Since(began)))
			sleep.For(ctx, watchEvery)
		}
	}
}

// ask gets a short page from a side's admin port, where it must prove that it is of its pair.
func (r *Router) ask(ctx context.Context, side proxy.Side, page string, patience time.Duration) (_ *http.Response, text string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+side.Admin+page, nil)
	if err != nil {
		return nil, "", err
	}
	response, err := r.atlas.Keyring.Channel(side.Pair).RoundTrip(request)
	if err != nil {
		return nil, "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, 1<<10))
	return response, string(body), err
}
