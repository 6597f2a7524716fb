// Package route tells an MTA and a proxy which servers hold an account, and is such a proxy itself.
// It keeps nothing that it couldn't fetch again, and any number of routers give the same answers.
package route

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/frontend/postfix"
	"twinbox.dev/twinbox/internal/frontend/proxy"
	"twinbox.dev/twinbox/internal/support/trust"
)

// Router is safe for concurrent use.
type Router struct {
	// DefaultDomain, if set before any use, is the servers' login.default_domain.
	DefaultDomain auth.DefaultDomain
	// Doors and Quota, where Postfix asks whether an account has room, may be set likewise.
	Doors Doors
	Quota net.Listener

	atlas     *directory.Atlas
	addresses *auth.Accounts // so that user+detail is read as a server would read it
	health    *health
	proxy     *proxy.Proxy
	metrics   *prometheus.Registry
	stopping  atomic.Bool
	log       *slog.Logger
}

// New returns a router. Run makes it work.
func New(atlas *directory.Atlas, log *slog.Logger) *Router {
	r := &Router{metrics: prometheus.NewRegistry(), atlas: atlas, addresses: auth.New(placed{atlas}), health: &health{log: log, keyring: atlas.Keyring}, log: log}
	r.proxy = proxy.New(r.servers, r.metrics, log)
	r.metrics.MustRegister(gauges{r}, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return r
}

// Run answers Postfix on one listener and nginx on the other, until stopping ends and the clients of its Doors have left. It closes all.
func (r *Router) Run(stopping context.Context, socketmap, authHTTP net.Listener) {
	ctx, stop := context.WithCancel(context.WithoutCancel(stopping))
	context.AfterFunc(stopping, func() { r.stopping.Store(true) })
	web := &http.Server{Handler: r.handler(), ReadHeaderTimeout: requestTimeout, IdleTimeout: time.Minute}
	var all sync.WaitGroup
	all.Go(func() { r.atlas.Run(ctx) })
	all.Go(func() { r.health.watch(ctx, r.atlas.Pairs) })
	all.Go(func() { r.serveSocketmap(ctx, socketmap) })
	all.Go(func() { _ = web.Serve(authHTTP) })
	all.Go(func() { r.watchSessions(ctx) })
	if r.Quota != nil {
		all.Go(func() { _ = (&postfix.Policy{Refusal: r.refusal}).Serve(ctx, r.Quota) })
	}
	r.serveDoors(stopping)
	stop()
	_ = errors.Join(socketmap.Close(), web.Close())
	all.Wait()
}

// sides returns the sides of an account's pair, the one to use first, and whether that one is well. With a vacant seat, both are the other.
// It fails with auth.ErrUnknown or auth.ErrBusy.
//
// An account stays on its home side for as long as that is in use, since a folder
// that is read on one side only is never renumbered.
func (r *Router) sides(account string) (sides [2]directory.Side, well bool, err error) {
	name, key, err := r.atlas.Place(account)
	if err != nil {
		return sides, false, err
	}
	return r.sidesOf(name, key)
}

// sidesOf is sides for the account with a key on a pair.
func (r *Router) sidesOf(name, key string) (sides [2]directory.Side, well bool, err error) {
	pair, found := r.health.pair(name)
	if !found {
		return sides, false, auth.ErrBusy
	}
	first := mailbox.Home(key)
	if !pair.inUse[first] && pair.inUse[1-first] {
		first = 1 - first
	}
	if pair.vacant[first] {
		first = 1 - first
	}
	if pair.vacant[first] {
		return sides, false, auth.ErrBusy
	}
	second := 1 - first
	if pair.vacant[second] {
		second = first
	}
	return [2]directory.Side{pair.sides[first], pair.sides[second]}, pair.inUse[first], nil
}

// sideForLogin returns the side that a client should use. It fails as sides does, and also if neither is well.
func (r *Router) sideForLogin(user string) (directory.Side, error) {
	sides, well, err := r.sides(r.accountIn(user))
	if err == nil && !well {
		err = auth.ErrBusy
	}
	return sides[0], err
}

// saslServers is a postfix.Finder. A side that isn't well may still know a password, so it names both.
func (r *Router) saslServers(user string) ([2]string, []trust.PublicKey, error) {
	pair, key, err := r.placeOfLogin(r.accountIn(user))
	if err != nil {
		return [2]string{}, nil, err
	}
	sides, _, err := r.sidesOf(pair, key)
	if err == nil && sides[0].SASL == "" {
		err = fmt.Errorf("pair %s has no port for that: run `twinbox pair add` for it with --sasl and --replace", pair)
	}
	return [...]string{sides[0].SASL, sides[1].SASL}, r.atlas.Keyring.OfPair(pair), err
}

// placeOfLogin gives a name that doesn't exist to a pair that could have had it, whose
// refusal, delays and outages are then the same as for one that does.
func (r *Router) placeOfLogin(account string) (pair, key string, err error) {
	pair, key, err = r.atlas.Place(account)
	if errors.Is(err, auth.ErrUnknown) {
		return r.atlas.Decoy(account), auth.Canonical(account), nil
	}
	return pair, key, err
}

// accountIn returns the account that decides where a login goes: of shared*member, the mailbox.
func (r *Router) accountIn(user string) string {
	account, _, _ := strings.Cut(user, "*")
	account = r.DefaultDomain.Complete(account)
	if other := auth.OtherForm(account); other != "" && !r.atlas.Claims(account) && r.atlas.Claims(other) {
		return other
	}
	return account
}

// placed is an auth.Source that knows only which names exist.
type placed struct{ atlas *directory.Atlas }

func (p placed) Find(name string) (auth.Record, error) {
	_, _, err := p.atlas.Place(name)
	return auth.Record{Account: auth.Account{Name: name}}, err
}

func (p placed) Claims(address string) (bool, error) { return p.atlas.Claims(address), nil }
