package standin

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"twinbox.dev/twinbox/internal/support/trust"
)

// ErrNotAdmitted is the error of a stand-in that lacks the pair's code.
var ErrNotAdmitted = errors.New("it doesn't know this pair's key: add the line that `twinbox stand-in enrol` prints to its file of pairs")

const (
	// callPatience ends a call whose context doesn't, as when the stand-in's disk hangs.
	callPatience = time.Minute
	// The pause between attempts to connect doubles from the first of these to the second.
	leastPause, longestPause = 25 * time.Millisecond, 500 * time.Millisecond
)

// ClientOptions says how to reach a Service. Those from Dial on have defaults.
type ClientOptions struct {
	Address string
	Keys    func() []string // the pair's, newest first
	Dial    func(ctx context.Context, network, address string) (net.Conn, error)
	Log     *slog.Logger
}

// A Client is a Keeper in a Service. It seals nothing. It stays connected, so that no batch waits for a handshake, and
// the service hears of a new key while the old one still counts. While the service is known to be away, calls fail at once.
type Client struct {
	remote
	o     ClientOptions
	id    string
	stop  context.CancelCauseFunc
	tried chan struct{} // closed after the first attempt to connect
	ended chan struct{}

	needsAddress bool

	mu      sync.Mutex
	address string
	moved   chan struct{}
	leave   context.CancelCauseFunc // ends the connection to it
	session *session                // nil while there is none
	why     error
}

// NewClient begins to connect.
func NewClient(o ClientOptions) *Client {
	needsAddress := o.Dial == nil
	if needsAddress {
		o.Dial = new(net.Dialer).DialContext
	}
	o.Log = cmp.Or(o.Log, slog.New(slog.DiscardHandler))
	c := &Client{o: o, needsAddress: needsAddress, address: o.Address, moved: make(chan struct{}), leave: func(error) {}, id: rand.Text(), tried: make(chan struct{}), ended: make(chan struct{})}
	c.remote = c.send
	var ctx context.Context
	ctx, c.stop = context.WithCancelCause(context.Background())
	go c.stayConnected(ctx)
	return c
}

// Address is where it connects now.
func (c *Client) Address() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.address
}

var errMoved = errors.New("another stand-in takes its place")

// Move has it use another service from now on, or with "" none. The calls that are under way fail.
func (c *Client) Move(address string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if address != c.address {
		c.address, c.session, c.why = address, nil, errMoved
		c.leave(errMoved)
		close(c.moved)
		c.moved = make(chan struct{})
	}
}

// Moved returns a channel that the next Move to another address closes.
func (c *Client) Moved() <-chan struct{} {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.moved
}

// Close fails the calls that are under way.
func (c *Client) Close() {
	c.stop(ErrClosed)
	<-c.ended
}

// Call has one of the service's Handlers answer a request.
func (c *Client) Call(ctx context.Context, name string, request []byte) ([]byte, error) {
	if len(request) > MaxBatch {
		return nil, fmt.Errorf("%w: a call of %d bytes", ErrInvalid, len(request))
	}
	a, err := c.ask(ctx, message{kind: askCall, name: name, entries: [][]byte{request}})
	if err != nil {
		return nil, err
	} else if len(a.entries) != 1 {
		return nil, errGarbled
	}
	return a.entries[0], nil
}

func (c *Client) send(ctx context.Context, q message) func() (message, error) {
	var s *session
	var why error
	select {
	case <-c.tried:
		c.mu.Lock()
		s, why = c.session, c.why
		c.mu.Unlock()
	case <-ctx.Done():
		why = context.Cause(ctx)
	}
	if s == nil {
		return func() (message, error) { return message{}, why }
	}
	return s.send(ctx, q)
}

func (c *Client) stayConnected(ctx context.Context) {
	defer close(c.ended)
	tried := sync.OnceFunc(func() { close(c.tried) })
	set := func(s *session, why error) (was error) {
		defer tried()
		c.mu.Lock()
		defer c.mu.Unlock()
		was, c.session, c.why = c.why, s, why
		return was
	}
	defer set(nil, ErrClosed)
	for pause := leastPause; ; pause = min(2*pause, longestPause) {
		visit, leave := context.WithCancelCause(ctx)
		c.mu.Lock()
		address, moved := c.address, c.moved
		c.leave = leave
		c.mu.Unlock()
		s, err := c.connect(visit, address)
		if err == nil {
			if was := set(s, nil); was != nil && !errors.Is(was, errMoved) {
				c.o.Log.Info("the stand-in answers again", "stand_in", address)
			}
			pause, err = leastPause, c.tellOfKeys(s)
			s.close(err)
		}
		if leave(err); ctx.Err() != nil {
			return
		}
		if c.Address() != address {
			set(nil, errMoved)
			pause = leastPause
			continue
		}
		if was := set(nil, err); was == nil || errors.Is(was, errMoved) || errors.Is(was, ErrNotAdmitted) != errors.Is(err, ErrNotAdmitted) {
			c.o.Log.Warn("the stand-in can't be reached", "stand_in", address, "error", err)
		}
		select {
		case <-ctx.Done():
			return
		case <-moved:
		case <-time.After(pause):
		}
	}
}

func (c *Client) connect(life context.Context, address string) (*session, error) {
	if address == "" && c.needsAddress {
		<-life.Done()
		return nil, context.Cause(life)
	}
	ctx, cancel := context.WithTimeoutCause(life, handshakePatience, errors.New("it has not answered in time"))
	defer cancel()
	raw, err := c.o.Dial(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	keys := c.o.Keys()
	secure := tls.Client(patient{raw}, clientTLS(keys))
	if err := secure.HandshakeContext(ctx); err != nil {
		raw.Close()
		// The service has no certificate for a pair that it doesn't know. crypto/tls has no type for an alert that it receives.
		if strings.HasSuffix(err.Error(), "tls: unrecognized name") {
			return nil, ErrNotAdmitted
		}
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	s := &session{wire: newWire(life, secure), waiting: map[uint32]chan message{}, heard: make(chan struct{})}
	go s.listen()
	if err := c.greet(ctx, s, keys); err != nil {
		s.close(err)
		return nil, err
	}
	return s, nil
}

func clientTLS(keys []string) *tls.Config {
	var tokens, labels []string
	var services []trust.PublicKey
	for _, key := range keys {
		code := CodeOf(key)
		_, secret := code.parts()
		tokens, labels, services = append(tokens, sideToken(key)), append(labels, code.label()), append(services, trust.KeyOfToken(secret))
	}
	config := trust.ClientTLS(services)
	config.ServerName, config.NextProtos = strings.Join(labels, ".")+serverSuffix, []string{protocolName}
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		return new(trust.OfToken(tokens...).Certificate), nil
	}
	config.DynamicRecordSizingDisabled = true
	return config
}

func (c *Client) greet(ctx context.Context, s *session, keys []string) error {
	hello := message{kind: askHello, name: c.id}
	for _, key := range keys {
		hello.entries = append(hello.entries, []byte(CodeOf(key)))
	}
	s.told = keys
	_, err := remote(s.send).ask(ctx, hello)
	return err
}

// tellOfKeys returns once the session has failed.
func (c *Client) tellOfKeys(s *session) error {
	for {
		select {
		case <-s.wire.ctx.Done():
			return context.Cause(s.wire.ctx)
		case <-time.After(heartbeat):
		}
		if keys := c.o.Keys(); !slices.Equal(keys, s.told) {
			if err := c.greet(s.wire.ctx, s, keys); err != nil {
				return err
			}
		}
	}
}

// A session is one connection's requests.
type session struct {
	wire  *wire
	told  []string      // the keys whose codes the service has
	heard chan struct{} // closed once listen has returned

	mu      sync.Mutex
	last    uint32
	waiting map[uint32]chan message
}

func (s *session) close(why error) {
	s.wire.end(why)
	<-s.wire.closed
	<-s.heard
}

func (s *session) take(id uint32) chan message {
	s.mu.Lock()
	defer s.mu.Unlock()
	answered := s.waiting[id]
	delete(s.waiting, id)
	return answered
}

func (s *session) listen() {
	defer close(s.heard)
	for {
		id, a, err := receive(s.wire.in, new([]byte))
		if err != nil {
			s.wire.end(fmt.Errorf("the connection has ended: %w", err))
			return
		}
		if answered := s.take(id); answered != nil {
			answered <- a
		}
	}
}

var errNoAnswer = errors.New("the stand-in has not answered for a minute")

func (s *session) send(ctx context.Context, q message) (await func() (message, error)) {
	answered := make(chan message, 1)
	s.mu.Lock()
	s.last++
	id := s.last
	s.waiting[id] = answered
	s.mu.Unlock()
	ctx, cancel := context.WithTimeoutCause(ctx, callPatience, errNoAnswer)
	err := s.wire.send(ctx, id, &q)
	return func() (a message, _ error) {
		defer cancel()
		if err == nil {
			select {
			case a = <-answered:
				return a, nil
			case <-s.heard:
				err = context.Cause(s.wire.ctx)
			case <-ctx.Done():
				err = context.Cause(ctx)
			}
		}
		if s.take(id) == nil { // it had come
			return <-answered, nil
		}
		return a, err
	}
}
