package imap_test

import (
	"bufio"
	"bytes"
	"compress/flate"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
)

// deflating compresses what is written to a connection, and counts what comes from it.
type deflating struct {
	net.Conn
	out      *flate.Writer
	received int
}

func (d *deflating) Write(p []byte) (int, error) {
	d.out.Write(p)
	return len(p), d.out.Flush()
}

func (d *deflating) Read(p []byte) (int, error) {
	n, err := d.Conn.Read(p)
	d.received += n
	return n, err
}

func (c *client) compress() *deflating {
	c.do("COMPRESS DEFLATE", "OK")
	d := &deflating{Conn: c.Conn, out: must.Get(flate.NewWriter(c.Conn, flate.DefaultCompression))(c.t)}
	c.Conn, c.in = d, bufio.NewReader(flate.NewReader(d))
	return d
}

func TestACompressedSession(t *testing.T) {
	t.Parallel()
	p := startPair(t, testLimits())
	c := p.sides[0].login(t)
	d := c.compress()
	c.do("COMPRESS DEFLATE", "NO [COMPRESSIONACTIVE]")
	var text strings.Builder
	for i := range 20_000 {
		fmt.Fprintf(&text, "This is line %d.\r\n", i)
	}
	c.appendAll("OK", 1, func(int) string { return text.String() })
	c.do("SELECT INBOX", "OK")
	if got := c.do("FETCH 1 BODY.PEEK[]", "OK"); !strings.Contains(got, strings.ReplaceAll(text.String(), "\r", "")) || d.received > text.Len()/4 {
		t.Errorf("%d bytes came for %d, and gave %d", d.received, text.Len(), len(got))
	}
	c.send("t IDLE")
	c.await("+ ")
	p.sides[1].deliver(t, "Subject: news\r\n\r\n")
	c.await("* 2 EXISTS")
	c.send("DONE")
	c.await("t OK")
	c.do("LOGOUT", "OK")
}

// Clients built on libetpan end each command so.
func TestAPartialFlushEndsACompressedCommand(t *testing.T) {
	t.Parallel()
	c := startPair(t, testLimits()).sides[0].login(t)
	d := c.compress()
	for _, fromZlib := range []string{"\x2a\x51\xf0\xf3\xf7\x0f\xe0\xe5\x02\x08", "\xa0\x12\x28\x0d\x10"} { // "t NOOP\r\n", with Z_PARTIAL_FLUSH
		must.Get(io.WriteString(d.Conn, fromZlib))(t)
		c.await("t OK")
	}
}

func TestEmptyBlocksEndACompressedSession(t *testing.T) {
	t.Parallel()
	c := startPair(t, testLimits()).sides[0].login(t)
	c.compress().Conn.Write(bytes.Repeat([]byte("\x00\x00\x00\xff\xff"), 100_000))
	if line, err := c.read(); err == nil || os.IsTimeout(err) {
		t.Errorf("got %q, %v", line, err)
	}
}
