package route

import (
	"context"
	"crypto/tls"
	"net"
	"runtime"
	"sync"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/frontend/fairness"
	"twinbox.dev/twinbox/internal/frontend/imap"
	"twinbox.dev/twinbox/internal/frontend/listen"
	"twinbox.dev/twinbox/internal/frontend/pop3"
	"twinbox.dev/twinbox/internal/frontend/postfix"
	"twinbox.dev/twinbox/internal/frontend/proxy"
	"twinbox.dev/twinbox/internal/frontend/sieve/manage"
	"twinbox.dev/twinbox/internal/support/openfiles"
	"twinbox.dev/twinbox/internal/support/sleep"
)

// loginGrace is how long a router that stops waits for those who have connected to log in.
const loginGrace = 5 * time.Second

// Doors are the ports on which a router takes mail clients itself. Any may be nil.
type Doors struct {
	IMAP, IMAPS, POP3, POP3S, Sieve net.Listener
	// SASL is where Postfix has senders' passwords checked.
	SASL net.Listener

	TLS     *tls.Config
	OAuth   bool   // list its mechanisms
	Version string // shown by ID
	// Failures are counted over all of those.
	Failures auth.FailureLimits
	// Drain is how long sessions may go on once the router is to stop.
	Drain time.Duration
}

// serveDoors runs the servers' own code as proxies, until stopping ends and the clients have left.
func (r *Router) serveDoors(stopping context.Context) {
	d := r.Doors
	r.proxy.OffersTokens, r.proxy.Guesses = d.OAuth, auth.NewGuesses(d.Failures, r.DefaultDomain)
	// Here strangers are all the work that takes turns, and they get two thirds of a pool.
	pool := fairness.NewPool(fairness.Limits{Cores: runtime.GOMAXPROCS(0) * 3 / 2})
	imapServer := imap.NewServer(imap.Options{Proxy: r.proxy, Fairness: pool, TLS: d.TLS, Log: r.log, Version: d.Version})
	pop3Server := pop3.NewServer(pop3.Options{Proxy: r.proxy, Fairness: pool, TLS: d.TLS, Log: r.log})
	sieveServer := manage.NewProxy(r.proxy, pool, d.TLS)
	open, shut := context.WithCancel(context.Background())

	var accepting sync.WaitGroup
	serve := func(l net.Listener, server func(net.Listener) error) {
		if l == nil {
			return
		}
		context.AfterFunc(stopping, func() { l.Close() })
		familiar := func(from net.Addr) bool { return pool.Familiar(auth.Origin(from)) }
		accepting.Go(func() { _ = server(listen.Fair(listen.Budgeted(l, openfiles.Client, r.log), familiar)) }) // it fails only by being closed
	}
	serve(d.IMAP, imapServer.Serve)
	serve(d.IMAPS, imapServer.ServeTLS)
	serve(d.POP3, pop3Server.Serve)
	serve(d.POP3S, pop3Server.ServeTLS)
	serve(d.Sieve, func(l net.Listener) error { sieveServer.Serve(open, l); return nil })
	if d.SASL != nil {
		accepting.Go(func() { _ = r.sasl().Serve(stopping, d.SASL) })
	}

	<-stopping.Done()
	began := time.Now()
	// The first pause is for those whom the kernel has handed over just now.
	for sleep.For(open, watchEvery) && time.Since(began) < d.Drain {
		if r.shedAll(d.Drain-time.Since(began)) == 0 && (listen.CountStrangers() == 0 || time.Since(began) > loginGrace) {
			break
		}
	}
	shut()
	_ = imapServer.Close() // whoever is left is cut off
	pop3Server.Shutdown(open)
	accepting.Wait()
	for side := range r.proxy.Sides() {
		r.proxy.Cut(side)
	}
}

func (r *Router) sasl() *postfix.SASL {
	relay := postfix.NewRelay(r.saslServers, r.proxy.Guesses, r.log)
	sasl := &postfix.SASL{Login: relay.Login}
	if r.Doors.OAuth {
		sasl.LoginWithToken = relay.LoginWithToken
	}
	return sasl
}

// shedAll has the sessions leave that are due, if all are to have left in so long. It returns how many there were.
// Those that are never quiet go in the second half of the drain, which leaves time for their commands.
func (r *Router) shedAll(within time.Duration) (sessions int) {
	sides := r.proxy.Sides()
	for _, n := range sides {
		sessions += n
	}
	due := max(shedAtOnce, int(float64(sessions)*watchEvery.Seconds()/max(within, watchEvery).Seconds()))
	for side, n := range sides {
		if due > 0 {
			due -= r.proxy.Shed(side, proxy.Farewell{Most: 1 + due*n/sessions, Busy: within < r.Doors.Drain/2, Patience: within})
		}
	}
	return sessions
}
