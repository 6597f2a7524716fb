// Package manage is ManageSieve (RFC 5804), by which mail clients edit an account's scripts.
package manage

import (
	"context"
	"crypto/tls"
	"net"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/frontend/fairness"
	"twinbox.dev/twinbox/internal/frontend/listen"
	"twinbox.dev/twinbox/internal/frontend/maillog"
	"twinbox.dev/twinbox/internal/frontend/proxy"
	"twinbox.dev/twinbox/internal/frontend/sieve"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/support/trust"
)

const (
	loginTimeout    = time.Minute
	idleTimeout     = 31 * time.Minute // section 1.2
	writeTimeout    = time.Minute
	compilePatience = 30 * time.Second
	lastWordTimeout = time.Second
	// Each session may hold a script in memory, and compile it.
	maxSessions, maxAccountSessions = 1000, 16
)

// Authenticator checks passwords, as auth.Accounts does.
type Authenticator interface {
	Login(ctx context.Context, remote net.Addr, user, authzid, password string) (auth.Grant, error)
	TakesTokens() bool
	LoginWithToken(ctx context.Context, remote net.Addr, name, token string) (auth.Grant, error)
	Confirm(auth.Grant) error
}

// Options configures a Server. All but TLS, Identity and PlainFrom must be set.
type Options struct {
	sieve.Site
	Store    backend.ScriptStore
	Auth     Authenticator
	Fairness *fairness.Pool
	TLS      *tls.Config // for STARTTLS
	// Identity returns what proves to a router that this is a server of its pair.
	Identity func() trust.Identity
	// PlainFrom names the proxies whose connections may carry passwords without TLS.
	PlainFrom func(netip.Addr) bool
	Strangers int // how many connections from one address may wait to log in; at most maxSessions, as each may hold 80 KiB
	MailLog   *maillog.Log
}

// Server is a ManageSieve server.
type Server struct {
	opts      Options
	proxy     *proxy.Proxy // nil unless it is one
	strangers *listen.Strangers
	compiling *semaphore.Weighted // so that uploads take little from mail

	mu       sync.Mutex
	accounts map[string]int // how many sessions have logged in to each
	loggedIn int
}

// NewServer returns a server that is not listening yet.
func NewServer(opts Options) *Server {
	return &Server{opts: opts, strangers: listen.NewStrangers(min(opts.Strangers, maxSessions)), compiling: semaphore.NewWeighted(2), accounts: map[string]int{}}
}

// Serve accepts connections until ctx ends. It then closes the listener, and returns once every session has ended.
func (srv *Server) Serve(ctx context.Context, l net.Listener) {
	defer context.AfterFunc(ctx, func() { l.Close() })()
	var sessions sync.WaitGroup
	defer sessions.Wait()
	for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
		sessions.Go(func() {
			ctx, end := context.WithCancel(ctx)
			defer end()
			keepOpen := context.AfterFunc(ctx, func() { conn.Close() })
			from := auth.Origin(conn.RemoteAddr())
			s := &session{srv: srv, end: end, keepOpen: keepOpen, raw: conn, turn: srv.opts.Fairness.Seat(from), loginBy: time.Now().Add(loginTimeout)}
			s.ctx = backend.WithMeter(ctx, func(took time.Duration) { s.turn.Worked(took) })
			s.calls, s.stopCalls = context.WithCancel(s.ctx)
			defer s.stopCalls()
			s.recognised = srv.strangers.Add(from, s.turn.Ticket().Owed, end)
			s.run()
		})
	}
}

// admit counts a session against its account, unless there are too many.
func (srv *Server) admit(account string) bool {
	srv.mu.Lock()
	defer srv.mu.Unlock()
	if srv.loggedIn >= maxSessions || srv.accounts[account] >= maxAccountSessions {
		return false
	}
	srv.loggedIn++
	srv.accounts[account]++
	return true
}

func (srv *Server) release(account string) {
	srv.mu.Lock()
	defer srv.mu.Unlock()
	srv.loggedIn--
	if srv.accounts[account]--; srv.accounts[account] == 0 {
		delete(srv.accounts, account)
	}
}
