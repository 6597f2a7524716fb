package fairness

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/netip"
	"time"

	"twinbox.dev/twinbox/internal/frontend/listen"
)

// Those who have not logged in have three accounts between them, under keys that no user has.
const (
	strangers = "STRANGERS"
	// familiarStrangers come from where somebody has logged in, so a storm from thousands of other addresses doesn't delay them.
	familiarStrangers = "FAMILIAR STRANGERS"
	// wordyStrangers have sent more than loginInput, so a flood of commands delays no login.
	wordyStrangers = "WORDY STRANGERS"
	loginInput     = 1 << 10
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
	ticket := &Ticket{door: &p.door}
	ticket.turn = &Turn{from: from, ticket: ticket}
	key := strangers
	if p.Familiar(from) {
		key = familiarStrangers
	}
	s.Turn = &Turn{account: p.Open(key), from: from, ticket: ticket}
	return s
}

// Familiar reports whether somebody has logged in from an origin.
func (p *Pool) Familiar(from netip.Addr) bool {
	p.door.mu.Lock()
	defer p.door.mu.Unlock()
	return p.door.familiar[from]
}

// Ticket returns a stranger's.
func (s *Seat) Ticket() *Ticket { return s.ticket }

// Join makes the session's work count against an account.
func (s *Seat) Join(key string) {
	if s.Turn != nil && s.ticket != nil {
		s.ticket.end(true)
	}
	s.move(&Turn{account: s.pool.Open(key)})
}

func (s *Seat) move(to *Turn) {
	if s.Turn != nil {
		s.Rest()
		s.account.Close()
	}
	s.Turn = to
}

// Account returns the one that the work counts against.
func (s *Seat) Account() *Account { return s.account }

// Heard counts bytes that the client has sent, and returns how many there have been.
func (s *Seat) Heard(n int) int {
	s.input += n
	if s.ticket != nil && s.input > ticketInput {
		s.ticket.end(false)
	}
	if s.input > loginInput && s.ticket != nil && s.account.key != wordyStrangers {
		s.move(&Turn{account: s.pool.Open(wordyStrangers), from: s.from, ticket: s.ticket})
	}
	return s.input
}

// Leave gives the seat up.
func (s *Seat) Leave() {
	if s.Turn != nil && s.ticket != nil {
		s.ticket.end(false)
	}
	s.move(nil)
}

// Pace returns a connection whose use takes the seat's turns, until ctx ends.
func (s *Seat) Pace(ctx context.Context, c net.Conn) net.Conn {
	return &paced{Conn: c, ctx: ctx, seat: s, counts: true}
}

// Handshake begins TLS. Its arithmetic, which costs a client far less than it does us, is done in the seat's turns, behind the door.
func (s *Seat) Handshake(ctx context.Context, raw net.Conn, config *tls.Config) (*tls.Conn, error) {
	under := &paced{Conn: raw, ctx: ctx, seat: s}
	secured := tls.Server(under, config)
	err := secured.Handshake()
	under.seat, under.ctx = nil, nil // the caller paces the rest, and may read from another goroutine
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
		return n, c.goOn(err)
	}
	if err == nil {
		err = c.passDoor()
	}
	if err = c.goOn(err); err != nil {
		return 0, err // TLS overlooks an error that comes with a whole record
	}
	return n, nil
}

// passDoor fails if the client has given up meanwhile, so that it costs no signature.
func (c *paced) passDoor() error {
	if c.seat.ticket == nil {
		return nil
	}
	began := time.Now()
	err := c.seat.ticket.enter(c.ctx, aTurn)
	if err == nil && time.Since(began) > overstay && listen.HasHungUp(c.Conn) {
		return io.ErrUnexpectedEOF
	}
	return err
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
