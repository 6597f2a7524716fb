package access

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"io"
	"net"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/lab/must"
)

type countingConn struct {
	net.Conn
	writes atomic.Int64
}

func (c *countingConn) Write(p []byte) (int, error) {
	c.writes.Add(1)
	return c.Conn.Write(p)
}

func TestAWriteArrivesWholeAndInFewPieces(t *testing.T) {
	withCertificate := httptest.NewTLSServer(nil)
	withCertificate.Close()
	near, far := net.Pipe()
	defer near.Close()
	counted := &countingConn{Conn: far}
	server := &conn{Conn: counted, config: &tls.Config{Certificates: withCertificate.TLS.Certificates, SessionTicketsDisabled: true}}
	client := tls.Client(near, &tls.Config{InsecureSkipVerify: true})
	go client.Write([]byte("?"))
	must.Get(server.Read(make([]byte, 1)))(t)

	const piece = recordsAtOnce * recordSize
	for _, size := range []int{piece, 1, recordSize, recordSize + 1, piece + 1, 5*piece - 1} {
		want, got, before := make([]byte, size), make([]byte, size), counted.writes.Load()
		rand.Read(want)
		var reading errgroup.Group
		reading.Go(func() error {
			_, err := io.ReadFull(client, got)
			return err
		})
		n := must.Get(server.Write(want))(t)
		must.Succeed(t, reading.Wait())
		writes := int(counted.writes.Load() - before)
		if n != size || !bytes.Equal(got, want) || writes > 1+size/piece {
			t.Errorf("%d of %d bytes went in %d writes; the same: %v", n, size, writes, bytes.Equal(got, want))
		}
	}
}
