package access

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"slices"
	"sync/atomic"

	"twinbox.dev/twinbox/internal/support/bufferpool"
)

// handshakeRecord begins every TLS connection (RFC 8446, section 5.1), and no HTTP request.
const handshakeRecord = 22

const recordSize, recordsAtOnce = 16 << 10, 15 // with their headers they fit a pooled 256 KiB

type connKey struct{}

type listener struct {
	net.Listener
	config *tls.Config
}

func (l listener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &conn{Conn: c, config: l.config}, nil
}

// A conn is TLS or plain, as its first byte says. Read waits for that byte, so that a silent client holds up nobody else.
type conn struct {
	net.Conn
	config *tls.Config

	in     io.Reader // nil until the first byte has come
	secure atomic.Pointer[tls.Conn]
	below  *underTLS // set before secure
}

func (c *conn) Read(p []byte) (int, error) {
	if c.in == nil {
		first := make([]byte, 1)
		if _, err := io.ReadFull(c.Conn, first); err != nil {
			return 0, err
		}
		c.in = io.MultiReader(bytes.NewReader(first), c.Conn)
		if first[0] == handshakeRecord {
			c.below = &underTLS{Conn: c.Conn, in: c.in}
			secure := tls.Server(c.below, c.config)
			c.in = secure
			c.secure.Store(secure)
		}
	}
	return c.in.Read(p)
}

// Write sends the TLS records of a long write together. Each has only 16 KiB, and would cost a system call, and wake the reader.
func (c *conn) Write(p []byte) (written int, _ error) {
	secure := c.secure.Load()
	if secure == nil {
		return c.Conn.Write(p)
	}
	for piece := range slices.Chunk(p, recordsAtOnce*recordSize) {
		last := (len(piece) - 1) / recordSize * recordSize
		if last > 0 {
			c.below.moreComes.Store(true)
			_, _ = secure.Write(piece[:last]) // an error lasts, so the next write returns it
			c.below.moreComes.Store(false)
		}
		if _, err := secure.Write(piece[last:]); err != nil {
			return written, err
		}
		written += len(piece)
	}
	return written, nil
}

func (c *conn) Close() error { return c.outer().Close() }

func (c *conn) outer() net.Conn {
	if secure := c.secure.Load(); secure != nil {
		return secure
	}
	return c.Conn
}

// state returns nil for a plain connection.
func (c *conn) state() *tls.ConnectionState {
	if secure := c.secure.Load(); secure != nil {
		return new(secure.ConnectionState())
	}
	return nil
}

// underTLS is a connection whose first byte can be read again, and whose writes can be gathered. TLS makes one write at a time.
type underTLS struct {
	net.Conn
	in        io.Reader
	moreComes atomic.Bool
	gathered  []byte
}

func (u *underTLS) Read(p []byte) (int, error) { return u.in.Read(p) }

func (u *underTLS) Write(p []byte) (int, error) {
	more := u.moreComes.Load()
	if u.gathered == nil && !more {
		return u.Conn.Write(p)
	} else if u.gathered == nil {
		u.gathered = bufferpool.Get((recordsAtOnce + 1) * recordSize)[:0]
	}
	u.gathered = append(u.gathered, p...)
	if more {
		return len(p), nil
	}
	_, err := u.Conn.Write(u.gathered)
	bufferpool.Put(u.gathered)
	u.gathered = nil
	return len(p), err
}
