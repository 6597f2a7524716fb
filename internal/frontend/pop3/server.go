// Package pop3 serves each account's INBOX by POP3 (RFC 1939), from a backend.Store.
//
// A session locks nothing: it works on the folder as it was at login, and passes over what others have deleted since.
// Clients know messages by their UIDLs, which are the same on both sides and, unlike UIDs, outlast a promotion.
package pop3

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/frontend/fairness"
	"twinbox.dev/twinbox/internal/frontend/listen"
	"twinbox.dev/twinbox/internal/frontend/maillog"
	"twinbox.dev/twinbox/internal/frontend/proxy"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/support/trust"
)

const (
	loginTimeout = time.Minute
	writeTimeout = 5 * time.Minute // for a client to take one buffer of output
	// maxListed is how many messages an account's sessions may hold together, at 32 bytes each. One alone may hold any number.
	maxListed = 1 << 20
)

// Authenticator checks passwords and tokens, as auth.Accounts does.
type Authenticator interface {
	Login(ctx context.Context, remote net.Addr, user, authzid, password string) (auth.Grant, error)
	TakesTokens() bool
	LoginWithToken(ctx context.Context, remote net.Addr, name, token string) (auth.Grant, error)
	Confirm(auth.Grant) error
}

// Options configures a Server. Store, Auth and Fairness are required; a zero limit takes its default.
type Options struct {
	Store    backend.Store
	Auth     Authenticator
	Fairness *fairness.Pool // the one that IMAP has, so that an account has one share
	TLS      *tls.Config    // nil if there is no certificate
	Log      *slog.Logger
	MailLog  *maillog.Log
	// PlainFrom, if set, names the proxies whose connections may carry passwords without TLS.
	PlainFrom func(netip.Addr) bool
	// Identity, if set, returns what proves to a router that this is a server of its pair.
	Identity func() trust.Identity
	// Proxy makes this a router's server, which passes logins on, and needs no Store or Auth.
	Proxy *proxy.Proxy

	Connections        int           // in all; 5,000
	AccountConnections int           // logged in to one account; 10, as each holds a list of the whole INBOX
	IdleTimeout        time.Duration // 10 minutes (RFC 1939, section 3)
}

// Server accepts POP3 connections. It is safe for concurrent use.
type Server struct {
	opts      Options
	strangers *listen.Strangers

	// Once ending is done no new command starts, and once aborted is, none goes on.
	ending, aborted context.Context
	end, abort      context.CancelFunc
	running         sync.WaitGroup

	mu       sync.Mutex
	accounts map[string]int // how many sessions have logged in to each
	listed   map[string]int // how many messages those hold
	loggedIn int
}

// NewServer returns a server that has no listeners yet.
func NewServer(opts Options) *Server {
	opts.Log = cmp.Or(opts.Log, slog.New(slog.DiscardHandler))
	opts.Connections, opts.AccountConnections = cmp.Or(opts.Connections, 5000), cmp.Or(opts.AccountConnections, 10)
	opts.IdleTimeout = cmp.Or(opts.IdleTimeout, 10*time.Minute)
	srv := &Server{opts: opts, strangers: listen.NewStrangers(max(1, opts.Connections/2)), accounts: map[string]int{}, listed: map[string]int{}}
	srv.aborted, srv.abort = context.WithCancel(context.Background())
	srv.ending, srv.end = context.WithCancel(srv.aborted)
	return srv
}

// Serve accepts connections until the server shuts down, and then returns nil.
// It may be called for several listeners.
func (srv *Server) Serve(l net.Listener) error { return srv.accept(l, false) }

// ServeTLS is Serve for a port whose clients begin with a TLS handshake (RFC 8314).
func (srv *Server) ServeTLS(l net.Listener) error { return srv.accept(l, true) }

func (srv *Server) accept(l net.Listener, implicitTLS bool) error {
	defer l.Close()
	defer context.AfterFunc(srv.ending, func() { l.Close() })()
	for {
		conn, err := l.Accept()
		if err == nil {
			srv.start(conn, implicitTLS)
		} else if srv.ending.Err() == nil {
			return err
		} else {
			return nil
		}
	}
}

func (srv *Server) start(conn net.Conn, implicitTLS bool) {
	srv.mu.Lock()
	defer srv.mu.Unlock()
	if srv.ending.Err() != nil {
		conn.Close()
		return
	}
	srv.running.Go(func() { newSession(srv, conn).serve(implicitTLS) })
}

// admit counts a session against the limits until leave is called, or returns nil.
func (srv *Server) admit(account string) (leave func()) {
	srv.mu.Lock()
	defer srv.mu.Unlock()
	if srv.loggedIn >= srv.opts.Connections || srv.accounts[account] >= srv.opts.AccountConnections {
		return nil
	}
	srv.accounts[account]++
	srv.loggedIn++
	return func() {
		srv.mu.Lock()
		defer srv.mu.Unlock()
		srv.loggedIn--
		if srv.accounts[account]--; srv.accounts[account] == 0 {
			delete(srv.accounts, account)
		}
	}
}

// list changes the count of the messages that an account's sessions hold, unless there would be too many.
func (srv *Server) list(account string, more int) bool {
	srv.mu.Lock()
	defer srv.mu.Unlock()
	held := srv.listed[account]
	if more > 0 && held > 0 && held+more > maxListed {
		return false
	}
	if srv.listed[account] += more; srv.listed[account] == 0 {
		delete(srv.listed, account)
	}
	return true
}

// Shutdown stops accepting, and lets commands finish until ctx ends. A session that hasn't sent QUIT deletes nothing.
func (srv *Server) Shutdown(ctx context.Context) {
	srv.mu.Lock()
	srv.end()
	srv.mu.Unlock()
	defer context.AfterFunc(ctx, srv.abort)()
	srv.running.Wait()
}
