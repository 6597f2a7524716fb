package standin

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"time"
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
	raw    net.Conn
	in     *bufio.Reader
	out    chan []byte
	ctx    context.Context // its cause is why the wire has ended
	end    context.CancelCauseFunc
	closed chan struct{}
}

const (
	prefixSize = 8
	queued     = 8 // messages that wait for the network
)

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
	w := &wire{raw: secure.NetConn(), in: bufio.NewReaderSize(secure, 16<<10), out: make(chan []byte, queued), closed: make(chan struct{})}
	w.ctx, w.end = context.WithCancelCause(ctx)
	context.AfterFunc(w.ctx, func() { w.raw.Close() })
	go func() {
		defer close(w.closed)
		w.end(w.keepSending(bufio.NewWriterSize(secure, 16<<10)))
	}()
	return w
}

func (w *wire) keepSending(to *bufio.Writer) error {
	beat := time.NewTicker(heartbeat)
	defer beat.Stop()
	for {
		var b []byte
		select {
		case <-w.ctx.Done():
			return nil
		case <-beat.C:
			b = make([]byte, prefixSize)
		case b = <-w.out:
		}
		_, err := to.Write(b)
		if err == nil && len(w.out) == 0 {
			err = to.Flush()
		}
		if err != nil {
			return err
		}
	}
}

func (w *wire) send(ctx context.Context, id uint32, m message) error {
	b := m.append(make([]byte, prefixSize, prefixSize+m.size()))
	binary.BigEndian.PutUint32(b, uint32(len(b)-prefixSize))
	binary.BigEndian.PutUint32(b[4:], id)
	select {
	case w.out <- b:
		return nil
	case <-w.ctx.Done():
		return context.Cause(w.ctx)
	case <-ctx.Done():
		return context.Cause(ctx)
	}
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
