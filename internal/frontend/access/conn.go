package access

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"sync/atomic"
)

// handshakeRecord begins every TLS connection (RFC 8446, section 5.1), and no HTTP request.
const handshakeRecord = 22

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
}

func (c *conn) Read(p []byte) (int, error) {
	if c.in == nil {
		first := make([]byte, 1)
		if _, err := io.ReadFull(c.Conn, first); err != nil {
			return 0, err
		}
		c.in = io.MultiReader(bytes.NewReader(first), c.Conn)
		if first[0] == handshakeRecord {
			secure := tls.Server(rewound{c.Conn, c.in}, c.config)
			c.in = secure
			c.secure.Store(secure)
		}
	}
	return c.in.Read(p)
}

func (c *conn) Write(p []byte) (int, error) { return c.outer().Write(p) }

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

// rewound is a connection whose first byte can be read again.
type rewound struct {
	net.Conn
	in io.Reader
}

func (r rewound) Read(p []byte) (int, error) { return r.in.Read(p) }
