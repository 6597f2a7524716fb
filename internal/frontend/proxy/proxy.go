// Package proxy is the part of a fleet's front door that IMAP, POP3 and ManageSieve share.
//
// Each of those servers can run as a proxy. It then holds its usual dialogue with a stranger, under its usual limits, but
// checks no password: Login repeats the login to the account's server, and from then on a Session only copies bytes.
package proxy

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/support/trust"
)

// A Side names a running server: its pair, and its admin port.
type Side struct{ Pair, Admin string }

// A Server is where a login may go.
type Server struct {
	Side
	Address string
	Keys    []trust.PublicKey // of which it must hold one
}

// A Finder yields the servers for a login name, the next only if the last has failed.
// It must treat a name that doesn't exist like one that does.
type Finder func(ctx context.Context, service, name string) iter.Seq[Server]

// Proxy is safe for concurrent use.
type Proxy struct {
	// OffersTokens, if set before any use, has IMAP and POP3 list the OAuth mechanisms. They pass such logins on in any case.
	OffersTokens bool
	// Guesses may be replaced likewise.
	Guesses *auth.Guesses

	find  Finder
	log   *slog.Logger
	quiet rate.Sometimes

	logins, failures, bytes, ended *prometheus.CounterVec
	relayed                        *prometheus.GaugeVec

	mu       sync.Mutex
	sessions map[Side]map[*Session]struct{} // those that are still logging in too
}

// New returns a proxy. metrics may be nil.
func New(find Finder, metrics prometheus.Registerer, log *slog.Logger) *Proxy {
	with := promauto.With(metrics)
	counters := func(name, help string, labels ...string) *prometheus.CounterVec {
		return with.NewCounterVec(prometheus.CounterOpts{Name: "twinbox_route_" + name + "_total", Help: help}, labels)
	}
	return &Proxy{Guesses: auth.NewGuesses(auth.FailureLimits{}, ""), find: find, log: log, quiet: rate.Sometimes{Interval: 10 * time.Second}, sessions: map[Side]map[*Session]struct{}{},
		logins:   counters("logins", "Logins, by how they were answered.", "service", "result"),
		failures: counters("server_failures", "The times that a side could not be given a login, or broke off in it.", "pair"),
		bytes:    counters("bytes", "What has been relayed.", "to"),
		ended:    counters("ended_sessions", "Sessions that the router has ended: at once, as their side was dead, or gently.", "how"),
		relayed:  with.NewGaugeVec(prometheus.GaugeOpts{Name: "twinbox_route_sessions", Help: "Sessions that are being relayed."}, []string{"service"}),
	}
}

// Credentials are a SASL mechanism that takes one response, and that response.
type Credentials struct{ Mechanism, Response string }

// Password returns the credentials for a login by any mechanism that has one.
func Password(user, authzid, password string) Credentials {
	return Credentials{"PLAIN", authzid + "\x00" + user + "\x00" + password}
}

// account returns the name that decides where a login goes.
func (c Credentials) account() string {
	if c.Mechanism != "PLAIN" {
		name, _ := auth.ParseBearer(c.Mechanism, c.Response)
		return name
	}
	p, _ := auth.ParsePlain(c.Response)
	return cmp.Or(p.Identity, p.Name)
}

// Login takes a client's login to its server. With an OK it returns a session, which the caller must Relay or Close.
// Otherwise the reply is a Refusal, a Challenge or a Later. It has no text if no server has answered.
func (p *Proxy) Login(ctx context.Context, d *Dialect, client net.Conn, c Credentials) (*Session, Reply) {
	s, reply := p.tryEach(ctx, d, client, c)
	if owner, referred := ownerIn(reply); referred && c.account() == "" {
		_, token := auth.ParseBearer(c.Mechanism, c.Response)
		s, reply = p.tryEach(ctx, d, client, Credentials{"XOAUTH2", "user=" + owner + "\x01auth=Bearer " + token + "\x01\x01"})
	}
	p.logins.WithLabelValues(d.Service, results[reply.Kind]).Inc()
	return s, reply
}

var results = map[Kind]string{OK: "ok", Refusal: "failed", Challenge: "failed", Later: "deferred"}

// tryEach stops at the first answer, so that a guess which one side's throttle puts off gets no second try.
func (p *Proxy) tryEach(ctx context.Context, d *Dialect, client net.Conn, c Credentials) (*Session, Reply) {
	ctx, cancel := context.WithTimeout(ctx, loginPatience)
	defer cancel()
	for server := range p.find(ctx, d.Service, c.account()) {
		s := p.newSession(d, server.Side)
		detach := context.AfterFunc(ctx, s.Close)
		reply, err := s.logIn(ctx, server, client, c)
		if !detach() {
			break
		}
		if err == nil && reply.Kind == OK {
			return s, reply
		}
		s.Close()
		if err == nil {
			return nil, reply
		}
		if errors.Is(err, context.Canceled) || errors.Is(err, net.ErrClosed) {
			err = errors.New("it has fallen silent")
		}
		p.failures.WithLabelValues(server.Pair).Inc()
		p.quiet.Do(func() {
			p.log.Warn("can't pass a login on; check "+d.Service+".listen and "+d.Service+".proxy_from there", "pair", server.Pair, "server", server.Address, "error", err)
		})
	}
	return nil, Reply{Kind: Later}
}

func (p *Proxy) newSession(d *Dialect, side Side) *Session {
	s := &Session{proxy: p, dialect: d, side: side}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.sessions[side] == nil {
		p.sessions[side] = map[*Session]struct{}{}
	}
	p.sessions[side][s] = struct{}{}
	return s
}

func (p *Proxy) forget(s *Session) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.sessions[s.side], s)
	if len(p.sessions[s.side]) == 0 {
		delete(p.sessions, s.side)
	}
}

// Sides counts the sessions of each side that has any.
func (p *Proxy) Sides() map[Side]int {
	p.mu.Lock()
	defer p.mu.Unlock()
	counts := make(map[Side]int, len(p.sessions))
	for side, sessions := range p.sessions {
		counts[side] = len(sessions)
	}
	return counts
}

// Cut ends a side's sessions, and sends the logins that wait for it to the next. It returns how many there were.
// Clients hear no last word, as that could land in the middle of a response, or of a compressed stream.
func (p *Proxy) Cut(side Side) int {
	return p.end(side, "cut", func(*Session) bool { return true }, (*Session).Close)
}

// A Farewell says which sessions are to leave.
type Farewell struct {
	Most int
	Busy bool // even those that have not been quiet
	// Patience is how long the server may take over the commands that it already has.
	Patience time.Duration
}

// Shed has some of a side's sessions end after their present commands. It returns how many.
func (p *Proxy) Shed(side Side, f Farewell) int {
	chosen := func(s *Session) bool {
		if f.Most == 0 || !f.Busy && !s.isQuiet() || !s.staying.CompareAndSwap(true, false) {
			return false
		}
		f.Most--
		return true
	}
	return p.end(side, "shed", chosen, func(s *Session) { s.leave(f.Patience) })
}

func (p *Proxy) end(side Side, how string, chosen func(*Session) bool, end func(*Session)) int {
	var leaving []*Session
	p.mu.Lock()
	for s := range p.sessions[side] {
		if chosen(s) {
			leaving = append(leaving, s)
		}
	}
	p.mu.Unlock()
	for _, s := range leaving {
		end(s)
	}
	p.ended.WithLabelValues(how).Add(float64(len(leaving)))
	return len(leaving)
}
