// Package client has the LMTP, IMAP and ManageSieve clients of the lab, and of imports.
// They pipeline, put a
// deadline on every wait, and show what a server really sent, which a
// general-purpose library hides. A client is for one goroutine, except Close.
package client

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"errors"
	"net"
	"time"
)

// maxLine bounds a line from a server; a long one is a UID set.
const maxLine = 16 << 20

type conn struct {
	// Timeout bounds each wait for the server. It may be changed between calls.
	Timeout time.Duration

	tcp    *net.TCPConn
	stream net.Conn // tcp, or TLS over it
	in     *bufio.Reader
}

func dial(addr string, timeout time.Duration, secure *tls.Config) (conn, error) {
	stream, err := net.DialTimeout("tcp", addr, timeout)
	if err != nil {
		return conn{}, err
	}
	c := newConn(stream.(*net.TCPConn), timeout)
	if secure != nil {
		if err := c.Secure(secure); err != nil {
			return conn{}, errors.Join(err, c.Close())
		}
	}
	return c, nil
}

func newConn(tcp *net.TCPConn, timeout time.Duration) conn {
	return conn{Timeout: timeout, tcp: tcp, stream: tcp, in: bufio.NewReaderSize(tcp, 8<<10)}
}

// Secure begins TLS. It drops whatever has come in clear text and has not been read, as anybody may have sent that.
func (c *conn) Secure(config *tls.Config) error {
	inside := tls.Client(c.tcp, config)
	c.stream = inside
	c.in.Reset(inside)
	c.extend()
	return inside.Handshake()
}

// Close resets the connection. An orderly close would hold its port for a
// minute, and a benchmark opens more connections than there are ports.
func (c *conn) Close() error {
	return errors.Join(c.tcp.SetLinger(0), c.tcp.Close())
}

// extend gives the server another Timeout. Setting a deadline fails only on a
// closed connection, which the next read or write reports.
func (c *conn) extend() { _ = c.stream.SetDeadline(time.Now().Add(c.Timeout)) }

func (c *conn) write(parts ...[]byte) error {
	c.extend()
	buffers := net.Buffers(parts)
	_, err := buffers.WriteTo(c.stream)
	return err
}

// line reads one line, without its CRLF.
func (c *conn) line() (string, error) {
	var long []byte
	for len(long) < maxLine {
		part, err := c.in.ReadSlice('\n')
		if err == nil {
			return string(bytes.TrimRight(append(long, part...), "\r\n")), nil
		}
		if !errors.Is(err, bufio.ErrBufferFull) {
			return "", err
		}
		long = append(long, part...)
	}
	return "", errors.New("the server sent an endless line")
}
