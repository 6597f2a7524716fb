package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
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

	shunned [2]atomic.Int64 // until when, in Unix nanoseconds; 0 if it isn't
	addrs   [2]string
	timeout time.Duration
	slots   chan struct{}
	idle    [2]chan *client.LMTP
}

// NewSender returns a sender with so many deliveries under way at most. It
// gives up on a message after the timeout.
func NewSender(addrs [2]string, connections int, timeout time.Duration) *Sender {
	s := &Sender{addrs: addrs, timeout: timeout, slots: make(chan struct{}, connections)}
	for side := range s.idle {
		s.idle[side] = make(chan *client.LMTP, connections)
	}
	return s
}

// Deliver tries one side first, and returns the side that acknowledged. It asks
// for the message only when a connection is free, so waiting takes no memory.
func (s *Sender) Deliver(ctx context.Context, first wire.Side, to string, message func() []byte) (wire.Side, error) {
	s.slots <- struct{}{}
	defer func() { <-s.slots }()
	text, began := message(), time.Now()
	if s.shuns(first) {
		first = first.Other()
	}
	for side := first; ctx.Err() == nil; side = side.Other() {
		err := s.attempt(side, to, text)
		if err == nil {
			s.shunned[side].Store(0)
			return side, nil
		}
		if e, ok := errors.AsType[net.Error](err); ok && e.Timeout() && s.HangPatience > 0 {
			s.shunned[side].Store(time.Now().Add(s.HangPatience).UnixNano())
		}
		if reply, ok := errors.AsType[client.Reply](err); ok && !reply.Temporary() || time.Since(began) > s.timeout {
			return side, fmt.Errorf("delivering to %s on side %v: %w", to, side, err)
		}
		if side != first {
			time.Sleep(retryPause)
		}
	}
	return first, ctx.Err()
}

func (s *Sender) shuns(side wire.Side) bool {
	until, now := s.shunned[side].Load(), time.Now()
	return until != 0 && (now.UnixNano() < until || !s.shunned[side].CompareAndSwap(until, now.Add(s.HangPatience).UnixNano()))
}

func (s *Sender) attempt(side wire.Side, to string, message []byte) (err error) {
	var c *client.LMTP
	select {
	case c = <-s.idle[side]:
	default:
		if c, err = client.DialLMTP(s.addrs[side], cmp.Or(s.HangPatience, s.timeout)); err != nil {
			return err
		}
	}
	if err := c.Deliver(mail.Sender, to, message); err != nil {
		s.Retries.Add(1)
		c.Close()
		return err
	}
	s.idle[side] <- c
	return nil
}

// HangUp closes the idle connections. The sender can still be used.
func (s *Sender) HangUp() {
	for {
		select {
		case c := <-s.idle[wire.A]:
			c.Close()
		case c := <-s.idle[wire.B]:
			c.Close()
		default:
			return
		}
	}
}
