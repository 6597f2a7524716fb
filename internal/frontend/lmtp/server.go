// Package lmtp takes deliveries from an MTA (RFC 2033).
//
// It stores the bytes that it is sent and adds no header, so a retry is the same message
// on either side. It answers 5xx only for what the sender got wrong: our own trouble is a 4xx.
package lmtp

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/frontend/fairness"
	"twinbox.dev/twinbox/internal/frontend/maillog"
	"twinbox.dev/twinbox/internal/mail/backend"
)

// Recipients finds the account for an address, as auth.Accounts does.
type Recipients interface {
	Lookup(address string) (account auth.Account, detail string, err error)
}

// Options configures a Server. All but TLS, Quota and MailLog must be set.
type Options struct {
	Store      backend.Store
	Recipients Recipients
	Hostname   string
	Quota      Quota
	Fairness   *fairness.Pool // nil for one of its own
	TLS        *tls.Config    // offers STARTTLS
	Log        *slog.Logger
	MailLog    *maillog.Log
	// Answered, if set, hears how long each message waited for its answer, and how many recipients were refused.
	Answered func(took time.Duration, refused int)
	// IgnoreDetails, if set, files mail for user+Folder@ as that for user@.
	IgnoreDetails bool

	MaxConnections     int
	MaxRecipients      int
	MaxMessageSize     int64
	MaxAccountMessages int64         // in an account whose quota doesn't say
	IdleTimeout        time.Duration // for each read and write
}

// Server is an LMTP server.
type Server struct {
	opts Options

	stopping, aborted context.Context
	stop, abort       context.CancelFunc

	slots    chan struct{} // one for each session
	mu       sync.Mutex    // keeps sessions from starting once Shutdown waits
	sessions sync.WaitGroup
	quiet    rate.Sometimes // a full disk refuses every message, and the log may be on it
}

// NewServer returns a server that is not listening yet.
func NewServer(opts Options) *Server {
	opts.Fairness = cmp.Or(opts.Fairness, fairness.NewPool(fairness.Limits{}))
	s := &Server{opts: opts, slots: make(chan struct{}, opts.MaxConnections), quiet: rate.Sometimes{First: 10, Interval: 10 * time.Second}}
	s.stopping, s.stop = context.WithCancel(context.Background())
	s.aborted, s.abort = context.WithCancel(context.Background())
	return s
}

// Serve accepts connections until Shutdown, which closes the listener and makes it return nil.
func (s *Server) Serve(l net.Listener) error {
	defer context.AfterFunc(s.stopping, func() { l.Close() })()
	for {
		conn, err := l.Accept()
		if err != nil {
			if s.stopping.Err() != nil {
				return nil
			}
			return err
		}
		if !s.start(conn) {
			// A new socket's buffer is empty, so this doesn't block.
			conn.Write([]byte(replyBusy + "\r\n"))
			conn.Close()
		}
	}
}

func (s *Server) start(conn net.Conn) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.stopping.Err() != nil {
		return false
	}
	select {
	case s.slots <- struct{}{}:
	default:
		return false
	}
	s.sessions.Go(func() {
		defer func() { <-s.slots }()
		defer conn.Close()
		defer context.AfterFunc(s.stopping, func() { conn.SetReadDeadline(time.Now()) })()
		defer context.AfterFunc(s.aborted, func() { conn.Close() })()
		newSession(s, conn).run()
	})
	return true
}

// Shutdown ends every session with a 421. A message that has arrived in full is first
// stored and answered, unless ctx ends. The store is not in use once Shutdown returns.
func (s *Server) Shutdown(ctx context.Context) {
	s.mu.Lock()
	s.stop()
	s.mu.Unlock()
	defer s.abort()
	defer context.AfterFunc(ctx, s.abort)()
	s.sessions.Wait()
}
