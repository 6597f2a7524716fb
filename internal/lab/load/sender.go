package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"twinbox.dev/twinbox/internal/lab/mail"
	"twinbox.dev/twinbox/internal/lab/wire"
	"twinbox.dev/twinbox/internal/support/client"
)

// retryPause is the wait after both sides have failed to take a message.
const retryPause = 20 * time.Millisecond

// A Sender delivers as an MTA would: over a bounded pool of connections, and
// to the other side if one fails or defers. It is safe for concurrent use.
type Sender struct {
	// Retries counts the attempts that reached a server and failed.
	Retries atomic.Int64
	// HangPatience, if set, ends an attempt sooner than the timeout. A side that
	// has hung then gets one delivery in each such period, until it answers again.
	HangPatience time.Duration
	// Redial has it try a server again if an idle connection turns out to have been closed, as Postfix does, and not count that as an attempt.
	Redial bool
	// Tried, if set, hears how each attempt has ended.
	Tried func(address, to string, began time.Time, err error)

	addrs   [2]string
	timeout time.Duration
	slots   chan struct{}
	servers sync.Map // address -> *server
}

type server struct {
	address string
	shunned atomic.Int64 // until when, in Unix nanoseconds; 0 if it isn't
	idle    chan *client.LMTP
}

// NewSender returns a sender with so many deliveries under way at most. It
// gives up on a message after the timeout.
func NewSender(addrs [2]string, connections int, timeout time.Duration) *Sender {
	return &Sender{addrs: addrs, timeout: timeout, slots: make(chan struct{}, connections)}
}

// Deliver tries one side first, and returns the side that acknowledged. It asks
// for the message only when a connection is free, so waiting takes no memory.
func (s *Sender) Deliver(ctx context.Context, first wire.Side, to string, message func() []byte) (wire.Side, error) {
	order := [2]string{s.addrs[first], s.addrs[first.Other()]}
	taker, err := s.DeliverVia(ctx, func(string) ([2]string, error) { return order, nil }, to, message)
	if taker == order[1] && taker != order[0] { // one master has both addresses
		return first.Other(), err
	}
	return first, err
}

// DeliverVia asks route for two servers to try in turn, and asks again when both have failed. It returns the last one that it tried.
func (s *Sender) DeliverVia(ctx context.Context, route func(to string) ([2]string, error), to string, message func() []byte) (string, error) {
	s.slots <- struct{}{}
	defer func() { <-s.slots }()
	text, began := message(), time.Now()
	for ; ctx.Err() == nil; time.Sleep(retryPause) {
		order, err := route(to)
		if err != nil && time.Since(began) > s.timeout {
			return "", fmt.Errorf("finding the servers of %s: %w", to, err)
		} else if err != nil {
			continue
		}
		if s.shuns(s.server(order[0])) {
			order[0], order[1] = order[1], order[0]
		}
		for _, address := range order {
			err := s.attempt(s.server(address), to, text)
			if err == nil {
				return address, nil
			}
			if reply, ok := errors.AsType[client.Reply](err); ok && !reply.Temporary() || time.Since(began) > s.timeout {
				return address, fmt.Errorf("delivering to %s at %s: %w", to, address, err)
			}
		}
	}
	return "", ctx.Err()
}

func (s *Sender) server(address string) *server {
	found, ok := s.servers.Load(address)
	if !ok {
		found, _ = s.servers.LoadOrStore(address, &server{address: address, idle: make(chan *client.LMTP, cap(s.slots))})
	}
	return found.(*server)
}

func (s *Sender) shuns(at *server) bool {
	until, now := at.shunned.Load(), time.Now()
	return until != 0 && (now.UnixNano() < until || !at.shunned.CompareAndSwap(until, now.Add(s.HangPatience).UnixNano()))
}

func (s *Sender) attempt(at *server, to string, message []byte) error {
	began := time.Now()
	err := s.converse(at, to, message)
	if s.Tried != nil {
		s.Tried(at.address, to, began, err)
	}
	if e, ok := errors.AsType[net.Error](err); ok && e.Timeout() && s.HangPatience > 0 {
		at.shunned.Store(time.Now().Add(s.HangPatience).UnixNano())
	} else if err == nil {
		at.shunned.Store(0)
	}
	return err
}

func (s *Sender) converse(at *server, to string, message []byte) (err error) {
	var c *client.LMTP
	var reused bool
	select {
	case c = <-at.idle:
		reused = true
	default:
		if c, err = client.DialLMTP(at.address, cmp.Or(s.HangPatience, s.timeout)); err != nil {
			return err
		}
	}
	if err := c.Deliver(mail.Sender, to, message); err != nil {
		s.Retries.Add(1)
		c.Close()
		if _, answered := errors.AsType[client.Reply](err); !answered {
			at.hangUp() // they would fail too, perhaps long after the server is back
			if e, ok := errors.AsType[net.Error](err); s.Redial && reused && !(ok && e.Timeout()) {
				return s.converse(at, to, message)
			}
		}
		return err
	}
	at.idle <- c
	return nil
}

// HangUp closes the idle connections. The sender can still be used.
func (s *Sender) HangUp() {
	for _, at := range s.servers.Range {
		at.(*server).hangUp()
	}
}

func (at *server) hangUp() {
	for {
		select {
		case c := <-at.idle:
			c.Close()
		default:
			return
		}
	}
}
