package share

import (
	"context"
	"crypto/tls"
	"net"
	"net/netip"
)

// Those who have not logged in have two accounts between them, under keys that no user has. The second
// is for any that send more than it takes to log in, so that a flood of commands delays no login.
const (
	strangers, wordyStrangers = "STRANGERS", "WORDY STRANGERS"
	loginInput                = 1 << 10
)

// Seat is a session's place in the pool: first among the strangers, and then in its account. It is for one goroutine.
type Seat struct {
	*Turn // nil once it has left

	pool  *Pool
	input int
}

// Seat returns a stranger's. The caller calls Work before it does anything for the client, and Leave in the end.
func (p *Pool) Seat(from netip.Addr) Seat {
	s := Seat{pool: p}
	s.move(strangers, from)
	return s
}

// Join makes the session's work count against an account.
func (s *Seat) Join(key string) { s.move(key, netip.Addr{}) }

func (s *Seat) move(key string, from netip.Addr) {
	s.Leave()
	s.Turn = &Turn{account: s.pool.Open(key), from: from}
}

// Account returns the one that the work counts against.
func (s *Seat) Account() *Account { return s.account }

// Heard counts bytes that the client has sent, and returns how many there have been.
func (s *Seat) Heard(n int) int {
	if s.input += n; s.input > loginInput && s.account.key == strangers {
		s.move(wordyStrangers, s.from)
	}
	return s.input
}

// Leave gives the seat up.
func (s *Seat) Leave() {
	if s.Turn != nil {
		s.Rest()
		s.account.Close()
		s.Turn = nil
	}
}

// Pace returns a connection whose use takes the seat's turns, until ctx ends.
func (s *Seat) Pace(ctx context.Context, c net.Conn) net.Conn {
	return &paced{Conn: c, ctx: ctx, seat: s, counts: true}
}

// Handshake begins TLS. Its arithmetic, which costs a client far less than it does us, is done in the seat's turns.
func (s *Seat) Handshake(ctx context.Context, raw net.Conn, config *tls.Config) (*tls.Conn, error) {
	under := &paced{Conn: raw, ctx: ctx, seat: s}
	secured := tls.Server(under, config)
	err := secured.Handshake()
	under.seat = nil // the caller paces the rest, and may read from another goroutine
	return secured, err
}

type paced struct {
	net.Conn
	ctx    context.Context
	seat   *Seat // nil if the pacing is over
	counts bool  // what is read is the client's commands
}

func (c *paced) Read(p []byte) (int, error) {
	if c.seat == nil {
		return c.Conn.Read(p)
	}
	c.seat.Rest()
	n, err := c.Conn.Read(p)
	if c.counts {
		c.seat.Heard(n)
	}
	return n, c.goOn(err)
}

func (c *paced) Write(p []byte) (int, error) {
	if c.seat == nil {
		return c.Conn.Write(p)
	}
	c.seat.BeginIO()
	n, err := c.Conn.Write(p)
	return n, c.goOn(err)
}

// goOn waits for a turn, unless the connection has failed: to close it is less work than to queue.
func (c *paced) goOn(err error) error {
	if err != nil {
		return err
	}
	return c.seat.Work(c.ctx)
}
