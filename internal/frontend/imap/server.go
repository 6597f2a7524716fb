// Package imap serves IMAP4rev1 (RFC 3501) and IMAP4rev2 (RFC 9051) from a backend.Store.
//
// Each connection is one session, run by one goroutine. Sessions share the server
// by account (see fairness.go), so a slow or greedy client delays no other account.
package imap

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/frontend/fairness"
	"twinbox.dev/twinbox/internal/frontend/imap/wire"
	"twinbox.dev/twinbox/internal/frontend/listen"
	"twinbox.dev/twinbox/internal/frontend/maillog"
	"twinbox.dev/twinbox/internal/frontend/namespace"
	"twinbox.dev/twinbox/internal/frontend/proxy"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/support/trust"
)

// Authenticator checks passwords. It fails with auth.ErrDenied if the credentials are
// wrong; after any other error the client is told to try again.
type Authenticator interface {
	Login(ctx context.Context, remote net.Addr, user, authzid, password string) (auth.Grant, error)
	// Holds reports whether the login would still succeed. It doesn't wait.
	Holds(auth.Grant) bool
	// Confirm is Holds before a command, and may wait.
	Confirm(auth.Grant) error
}

// Options configures a Server. Store and Auth are required, unless there is a Proxy.
type Options struct {
	Store    backend.Store
	Auth     Authenticator
	TLS      *tls.Config // nil if there is no certificate
	Log      *slog.Logger
	MailLog  *maillog.Log
	Version  string // shown by ID
	Limits   Limits
	Fairness *fairness.Pool // nil for one of its own
	Sharing  namespace.Options
	// PlainFrom, if set, names the proxies whose connections may carry passwords without TLS.
	PlainFrom func(netip.Addr) bool
	// CatchingUp is for the fairness.Rush.
	CatchingUp func() bool
	// Identity, if set, returns what proves to a router that this is a server of its pair.
	Identity func() trust.Identity
	// Proxy makes this a router's server, which passes logins on.
	Proxy *proxy.Proxy
}

// Limits bounds what clients can cost. A zero field takes its default.
type Limits struct {
	Connections        int           // in all; 50,000
	AccountConnections int           // logged in to one account; 1,000, as a shared one has many
	Strangers          int           // connections from one address that have not logged in; 10,000
	AccountMessages    int64         // in an account whose quota doesn't say; no limit
	MessageSize        int64         // of an APPEND; 128 MiB
	CommandSize        int           // of a command with its literals, other than a message; 1 MiB
	LoginTimeout       time.Duration // from connecting to logging in; 1 minute
	IdleTimeout        time.Duration // without a word from the client; 31 minutes (RFC 9051, section 5.4)
	WriteTimeout       time.Duration // for a client to take one buffer of output; 5 minutes
}

func (l Limits) withDefaults() Limits {
	return Limits{
		Connections:        cmp.Or(l.Connections, 50_000),
		AccountConnections: cmp.Or(l.AccountConnections, 1000),
		Strangers:          cmp.Or(l.Strangers, 10_000),
		AccountMessages:    l.AccountMessages,
		MessageSize:        cmp.Or(l.MessageSize, 128<<20),
		CommandSize:        cmp.Or(l.CommandSize, 1<<20),
		LoginTimeout:       cmp.Or(l.LoginTimeout, time.Minute),
		IdleTimeout:        cmp.Or(l.IdleTimeout, 31*time.Minute),
		WriteTimeout:       cmp.Or(l.WriteTimeout, 5*time.Minute),
	}
}

const fewestStrangers, mostEvicted = 4, 256

// Stats counts a server's sessions.
type Stats struct {
	Connections int
	LoggedIn    int
}

// Server accepts IMAP connections. It is safe for concurrent use.
type Server struct {
	opts      Options
	buffers   wire.Buffers
	workshop  workshop
	orders    orders
	pool      *fairness.Pool
	rush      *fairness.Rush
	strangers *listen.Strangers
	wordy     *listen.Strangers // those of them that have sent much, and so may be holding it in memory
	evicted   *listen.Strangers // former ones that have yet to hear why
	running   sync.WaitGroup

	mu        sync.Mutex
	closed    bool
	listeners map[net.Listener]struct{}
	sessions  map[*session]struct{}
	accounts  map[string]int // how many sessions have logged in to each
	loggedIn  int
}

// NewServer returns a server that has no listeners yet.
func NewServer(opts Options) *Server {
	opts.Limits = opts.Limits.withDefaults()
	opts.Log = cmp.Or(opts.Log, slog.New(slog.DiscardHandler))
	// Strangers count among the connections, and twice as many may come from all addresses. That must leave half to the users.
	strangers := min(opts.Limits.Strangers, max(fewestStrangers, opts.Limits.Connections/4))
	pool := cmp.Or(opts.Fairness, fairness.NewPool(fairness.Limits{}))
	rush := pool.NewRush()
	rush.CatchingUp = opts.CatchingUp
	return &Server{
		opts:      opts,
		workshop:  newWorkshop(),
		pool:      pool,
		rush:      rush,
		strangers: listen.NewStrangers(strangers),
		evicted:   listen.NewSubset(min(strangers, mostEvicted)),
		wordy:     listen.NewSubset(max(1, opts.Limits.Strangers/wordyOneIn)),
		listeners: map[net.Listener]struct{}{},
		sessions:  map[*session]struct{}{},
		accounts:  map[string]int{},
	}
}

// Serve accepts connections until the server shuts down, and then returns nil.
// It may be called for several listeners.
func (srv *Server) Serve(l net.Listener) error { return srv.accept(l, false) }

// ServeTLS is Serve for a port whose clients begin with a TLS handshake (RFC 8314).
func (srv *Server) ServeTLS(l net.Listener) error { return srv.accept(l, true) }

func (srv *Server) accept(l net.Listener, implicitTLS bool) error {
	defer l.Close()
	srv.mu.Lock()
	closed := srv.closed
	srv.listeners[l] = struct{}{}
	srv.mu.Unlock()
	for !closed {
		conn, err := l.Accept()
		if err == nil {
			srv.start(conn, implicitTLS)
			continue
		}
		srv.mu.Lock()
		closed = srv.closed
		srv.mu.Unlock()
		if !closed {
			return err
		}
	}
	return nil
}

func (srv *Server) start(conn net.Conn, implicitTLS bool) {
	srv.mu.Lock()
	defer srv.mu.Unlock()
	if srv.closed {
		conn.Close()
		return
	}
	s := newSession(srv, conn)
	if len(srv.sessions) >= srv.opts.Limits.Connections {
		s.end("[UNAVAILABLE] Too many connections; try again later")
	}
	srv.sessions[s] = struct{}{}
	srv.running.Go(func() {
		defer srv.forget(s)
		s.serve(implicitTLS)
	})
}

// admit counts a session against its account, unless the account has too many.
func (srv *Server) admit(account string) bool {
	srv.mu.Lock()
	defer srv.mu.Unlock()
	if srv.accounts[account] >= srv.opts.Limits.AccountConnections {
		return false
	}
	srv.accounts[account]++
	srv.loggedIn++
	return true
}

func (srv *Server) forget(s *session) {
	srv.mu.Lock()
	defer srv.mu.Unlock()
	delete(srv.sessions, s)
	if srv.accounts[s.user.Name] > 0 {
		srv.loggedIn--
		if srv.accounts[s.user.Name]--; srv.accounts[s.user.Name] == 0 {
			delete(srv.accounts, s.user.Name)
		}
	}
}

// Recheck ends the sessions whose logins no longer hold. Call it after the accounts have changed.
func (srv *Server) Recheck() {
	srv.mu.Lock()
	sessions := slices.Collect(maps.Keys(srv.sessions))
	srv.mu.Unlock()
	for _, s := range sessions {
		s.recheck()
	}
}

// Stats counts the sessions now.
func (srv *Server) Stats() Stats {
	srv.mu.Lock()
	defer srv.mu.Unlock()
	return Stats{Connections: len(srv.sessions), LoggedIn: srv.loggedIn}
}

// Shutdown stops accepting, lets commands finish, and says BYE. Sessions that are
// left when ctx ends are cut off. Either way none is running when it returns.
func (srv *Server) Shutdown(ctx context.Context) error {
	for _, s := range srv.stopAccepting() {
		s.end(shuttingDown)
	}

	stop := context.AfterFunc(ctx, func() {
		srv.mu.Lock()
		defer srv.mu.Unlock()
		for s := range srv.sessions {
			s.abort()
		}
	})
	srv.running.Wait()
	if !stop() {
		return ctx.Err()
	}
	return nil
}

// Close is Shutdown with a second's patience.
func (srv *Server) Close() error {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	return srv.Shutdown(ctx)
}
