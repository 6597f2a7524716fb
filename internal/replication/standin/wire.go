package standin

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/support/sleep"
)

const (
	// Each end sends something this often, and gives up on one that has neither sent nor taken a byte for the silence.
	heartbeat = time.Second
	silence   = 10 * time.Second
	// handshakePatience is for the dialling, TLS and the hello together.
	handshakePatience = 5 * time.Second
)

// A wire carries messages, each behind its size (4) and the number of its request (4). A heartbeat has the size 0.
type wire struct {
	in      *bufio.Reader
	out     io.Writer
	sending lock // for out and buf
	buf     []byte
	ctx     context.Context // its cause is why the wire has ended
	end     context.CancelCauseFunc
	closed  chan struct{}
}

const prefixSize = 8

// patient gives each read and write its own deadline, so that a long message on a slow line is no silence.
type patient struct{ net.Conn }

func (c patient) Read(p []byte) (int, error) {
	_ = c.SetReadDeadline(time.Now().Add(silence)) // if it is closed, the read says so
	return c.Conn.Read(p)
}

func (c patient) Write(p []byte) (n int, err error) {
	for n < len(p) && err == nil {
		_ = c.SetWriteDeadline(time.Now().Add(silence))
		var more int
		more, err = c.Conn.Write(p[n:min(len(p), n+64<<10)])
		n += more
	}
	return n, err
}

func newWire(ctx context.Context, secure *tls.Conn) *wire {
	w := &wire{in: bufio.NewReaderSize(secure, 16<<10), out: secure, sending: make(lock, 1), closed: make(chan struct{})}
	w.ctx, w.end = context.WithCancelCause(ctx)
	context.AfterFunc(w.ctx, func() { secure.NetConn().Close() })
	go func() {
		defer close(w.closed)
		for sleep.For(w.ctx, heartbeat) {
			_ = w.send(w.ctx, 0, nil) // a failure ends the wire
		}
	}()
	return w
}

// send writes in the caller's goroutine, which spares an answer two wakings. If ctx ends in mid-message, so does the wire.
func (w *wire) send(ctx context.Context, id uint32, m *message) error {
	if err := w.sending.Lock(ctx); err != nil {
		return err
	}
	defer w.sending.Unlock()
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	defer context.AfterFunc(ctx, func() { w.end(errors.New("it was too slow to take a message")) })()
	b := append(w.buf[:0], make([]byte, prefixSize)...)
	if m != nil {
		b = m.append(slices.Grow(b, m.size()))
	}
	if cap(b) <= keptBuffer {
		w.buf = b
	}
	binary.BigEndian.PutUint32(b, uint32(len(b)-prefixSize))
	binary.BigEndian.PutUint32(b[4:], id)
	if _, err := w.out.Write(b); err != nil {
		w.end(err)
		return context.Cause(w.ctx)
	}
	return nil
}

// receive returns the next message, which lies in the buffer.
func receive(in io.Reader, buf *[]byte) (id uint32, m message, err error) {
	var prefix [prefixSize]byte
	var size uint32
	for size == 0 {
		if _, err := io.ReadFull(in, prefix[:]); err != nil {
			return 0, m, err
		}
		size, id = binary.BigEndian.Uint32(prefix[:]), binary.BigEndian.Uint32(prefix[4:])
	}
	if size > maxMessage {
		return 0, m, fmt.Errorf("%w: a message has %d bytes", errGarbled, size)
	}
	*buf = slices.Grow((*buf)[:0], int(size))[:size]
	if _, err := io.ReadFull(in, *buf); err != nil {
		return 0, m, err
	}
	m, err = parseMessage(*buf)
	return id, m, err
}
