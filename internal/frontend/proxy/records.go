package proxy

import (
	"encoding/binary"
	"net"
)

// byRecord is a connection under TLS whose reads stop at the end of each record's header and body (RFC 8446, section 5.1).
// crypto/tls doubles its buffer when that holds parts of two records, and keeps it for as long as the session idles.
type byRecord struct {
	net.Conn
	header [5]byte
	have   int // of the header
	left   int // of the body
}

func (c *byRecord) Read(p []byte) (int, error) {
	if c.left > 0 {
		n, err := c.Conn.Read(p[:min(len(p), c.left)])
		c.left -= n
		return n, err
	}
	n, err := c.Conn.Read(p[:min(len(p), len(c.header)-c.have)])
	if c.have += copy(c.header[c.have:], p[:n]); c.have == len(c.header) {
		c.have, c.left = 0, int(binary.BigEndian.Uint16(c.header[3:]))
	}
	return n, err
}
