package backup

import (
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"twinbox.dev/twinbox/internal/lab/must"
)

// oneCaller is a listener that has one connection.
type oneCaller struct{ conn net.Conn }

func (l *oneCaller) Close() error   { return nil }
func (l *oneCaller) Addr() net.Addr { return new(net.TCPAddr) }

func (l *oneCaller) Accept() (conn net.Conn, _ error) {
	conn, l.conn = l.conn, nil
	if conn == nil {
		return nil, net.ErrClosed
	}
	return conn, nil
}

func TestACallerIsGivenUpOnlyOnceItStopsReading(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ours, theirs := net.Pipe()
		defer theirs.Close()
		ended := make(chan error, 1)
		go http.Serve(&oneCaller{ours}, Impatient(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			_, err := w.Write(make([]byte, 10*leastRead))
			ended <- err
		})))
		must.Get(io.WriteString(theirs, "GET / HTTP/1.0\r\n\r\n"))(t)
		for range 5 {
			time.Sleep(stalledAfter / 3)
			must.Get(io.CopyN(io.Discard, theirs, leastRead))(t)
		}
		select {
		case err := <-ended:
			if !errors.Is(err, os.ErrDeadlineExceeded) {
				t.Errorf("the write gave %v", err)
			}
		case <-time.After(2 * stalledAfter):
			t.Error("the server still waits")
		}
	})
}
