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
	callDownload // this and the rest are in download.go
	callPart
	callRoom
	callGoesOn = 0x80 // is added to the byte of a piece that isn't the last
	callHead   = 1 + 8
)

var errBadCall = errors.New("a malformed call")

// An Answerer answers the peer's calls. Its context ends when the caller gives up.
type Answerer func(ctx context.Context, request []byte) ([]byte, error)

// Calls carries requests and their answers, both ways and several at once.
// They have a stream of their own, so neither mail nor a heartbeat waits for them.
type Calls struct {
	stream *Stream
	slots  chan struct{}

	downloadSlots chan struct{}
	inboxes       sync.Map // number -> *inbox

	mu      sync.Mutex
	last    uint64
	waiting map[uint64]chan []byte
}

func newCalls(s *Stream) *Calls {
	return &Calls{stream: s, slots: make(chan struct{}, maxCalls), downloadSlots: make(chan struct{}, maxDownloads), waiting: map[uint64]chan []byte{}}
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
	id, answered := c.expect()
	defer c.take(id)

	c.send(callRequest, id, request)
	select {
	case frame := <-answered:
		return outcome(frame)
	case <-ctx.Done():
		c.send(callCancel, id, nil)
		return nil, ctx.Err()
	case <-c.stream.link.Done():
		return nil, c.stream.link.Err()
	}
}

// expect numbers a call. The caller must take it.
func (c *Calls) expect() (id uint64, answered chan []byte) {
	answered = make(chan []byte, 1)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.last++
	c.waiting[c.last] = answered
	return c.last, answered
}

func outcome(frame []byte) ([]byte, error) {
	if frame[0] == callFailure {
		return nil, errors.New(string(frame[callHead:]))
	}
	return frame[callHead:], nil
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
	d := &downloads{calls: c, requests: map[uint64][]byte{}}
	start := func(ctx context.Context, id uint64, request []byte) {
		ctx, cancel := context.WithCancel(ctx)
		running.Store(id, cancel)
		go func() {
			defer cancel()
			defer running.Delete(id)
			defer d.uploads.Delete(id)
			c.reply(ctx, id, answer, request)
		}()
	}
	startUpload := func(u *upload, request []byte) {
		start(context.WithValue(c.stream.link.ctx, uploadKey{}, u), u.id, request)
	}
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
			start(c.stream.link.ctx, id, frame[callHead:])
		case callCancel:
			delete(d.requests, id)
			if cancel, ok := running.Load(id); ok {
				cancel.(context.CancelFunc)()
			}
		case callAnswer, callFailure:
			if answered := c.take(id); answered != nil {
				answered <- frame
			}
		default:
			if !d.hear(frame[0], id, frame[callHead:], startUpload) {
				c.stream.fail(errBadCall)
				return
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
