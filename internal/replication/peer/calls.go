package peer

import (
	"context"
	"encoding/binary"
	"errors"
	"sync"
)

// maxCalls is how many calls a side has under way. More wait their turn.
const maxCalls = 32

// A frame on the calls stream is one of these bytes, the call's number, and the rest.
const (
	callRequest = iota
	callCancel
	callAnswer
	callFailure
	callHead = 1 + 8
)

var errBadCall = errors.New("a malformed call")

// An Answerer answers the peer's calls. Its context ends when the caller gives up.
type Answerer func(ctx context.Context, request []byte) ([]byte, error)

// Calls carries requests and their answers, both ways and several at once.
// They have a stream of their own, so neither mail nor a heartbeat waits for them.
type Calls struct {
	stream *Stream
	slots  chan struct{}

	mu      sync.Mutex
	last    uint64
	waiting map[uint64]chan []byte
}

func newCalls(s *Stream) *Calls {
	return &Calls{stream: s, slots: make(chan struct{}, maxCalls), waiting: map[uint64]chan []byte{}}
}

func (c *Calls) send(kind byte, id uint64, rest []byte) {
	c.stream.Send(binary.BigEndian.AppendUint64([]byte{kind}, id), rest)
}

// Call returns the peer's answer. Both sides must be running Serve.
func (c *Calls) Call(ctx context.Context, request []byte) ([]byte, error) {
	select {
	case c.slots <- struct{}{}:
		defer func() { <-c.slots }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	answered := make(chan []byte, 1)
	c.mu.Lock()
	c.last++
	id := c.last
	c.waiting[id] = answered
	c.mu.Unlock()
	defer c.take(id)

	c.send(callRequest, id, request)
	select {
	case frame := <-answered:
		if frame[0] == callFailure {
			return nil, errors.New(string(frame[callHead:]))
		}
		return frame[callHead:], nil
	case <-ctx.Done():
		c.send(callCancel, id, nil)
		return nil, ctx.Err()
	case <-c.stream.link.Done():
		return nil, c.stream.link.Err()
	}
}

func (c *Calls) take(id uint64) chan []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	answered := c.waiting[id]
	delete(c.waiting, id)
	return answered
}

// Serve reads the stream until the link ends. It doesn't wait for the answers that are under way.
func (c *Calls) Serve(answer Answerer) {
	var running sync.Map // number -> context.CancelFunc
	for {
		frame, err := c.stream.Receive()
		if err != nil {
			return
		}
		if len(frame) < callHead {
			c.stream.fail(errBadCall)
			return
		}
		switch id := binary.BigEndian.Uint64(frame[1:]); frame[0] {
		case callRequest:
			ctx, cancel := context.WithCancel(c.stream.link.ctx)
			running.Store(id, cancel)
			go func() {
				defer cancel()
				defer running.Delete(id)
				c.reply(ctx, id, answer, frame[callHead:])
			}()
		case callCancel:
			if cancel, ok := running.Load(id); ok {
				cancel.(context.CancelFunc)()
			}
		default:
			if answered := c.take(id); answered != nil {
				answered <- frame
			}
		}
	}
}

func (c *Calls) reply(ctx context.Context, id uint64, answer Answerer, request []byte) {
	result, err := answer(ctx, request)
	if n := callHead + len(result); n > MaxFrame { // sending it would end the link
		err = errTooLong(uint64(n), MaxFrame)
	}
	if err != nil {
		c.send(callFailure, id, []byte(err.Error()))
	} else {
		c.send(callAnswer, id, result)
	}
}
