package standin

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/lab/must"
)

// A line is a network on the fake clock. What a client has sent on a connection can be held up, or slowed.
type line struct {
	conns  chan net.Conn
	closed chan struct{}
	dials  atomic.Int64
	gate   atomic.Pointer[func(dial int64, bytes int)]
}

func (l *line) Addr() net.Addr { return nil }

func (l *line) Close() error {
	close(l.closed)
	return nil
}

func (l *line) Accept() (net.Conn, error) {
	select {
	case c := <-l.conns:
		return c, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *line) dial(context.Context, string, string) (net.Conn, error) {
	client, near := net.Pipe()
	far, service := net.Pipe()
	dial := l.dials.Add(1)
	relay := func(to, from net.Conn, outward bool) {
		defer to.Close()
		buf := make([]byte, 32<<10)
		for n, err := from.Read(buf); err == nil; n, err = from.Read(buf) {
			if gate := l.gate.Load(); gate != nil && outward {
				(*gate)(dial, n)
			}
			if _, err := to.Write(buf[:n]); err != nil {
				return
			}
		}
	}
	go relay(far, near, true)
	go relay(near, far, false)
	l.conns <- service
	return client, nil
}

func overALine(t *testing.T, test func(*testing.T, *line, *Client)) {
	synctest.Test(t, func(t *testing.T) {
		l := &line{conns: make(chan net.Conn, 1), closed: make(chan struct{})}
		s := must.Get(OpenService(ServiceOptions{FS: vfs.NewMem(), Dir: "/stand-in"}))(t)
		defer s.Close()
		must.Succeed(t, s.Admit([]Pair{{Name: "p", Code: CodeOf("key"), Quota: 1 << 30}}))
		go s.Serve(l)
		c := NewClient(ClientOptions{Keys: having("key"), Dial: l.dial})
		defer c.Close()
		must.Succeed(t, Append(t.Context(), c, batch("a-1", 0, "first", "head")))
		test(t, l, c)
	})
}

func TestNeitherIdlenessNorASlowLineEndsAConnection(t *testing.T) {
	overALine(t, func(t *testing.T, l *line, c *Client) {
		time.Sleep(time.Hour)
		l.gate.Store(new(func(_ int64, bytes int) { time.Sleep(time.Duration(bytes) * 3 * silence / (1 << 20)) }))
		must.Succeed(t, Append(t.Context(), c, batch("a-1", 1, "", strings.Repeat("x", 1<<20))))
		if l.gate.Store(nil); l.dials.Load() != 1 {
			t.Errorf("it has connected %d times", l.dials.Load())
		}
		time.Sleep(silence)
	})
}

func TestAConnectionThatIsStuckIsReplacedAndItsLastNoteCountsForNothing(t *testing.T) {
	for _, patience := range []time.Duration{time.Second, time.Hour} { // the first ends it before the service would
		overALine(t, func(t *testing.T, l *line, c *Client) {
			held := make(chan struct{})
			l.gate.Store(new(func(dial int64, _ int) {
				if dial == 1 {
					<-held
				}
			}))
			began := time.Now()
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			first, second := c.Begin(ctx, batch("a-1", 1, "held up")), c.Begin(ctx, batch("a-1", 1, "behind it"))
			if first() == nil || second() == nil || time.Since(began) > min(patience, silence) {
				t.Errorf("they have not both failed in time, after %v", time.Since(began))
			}
			time.Sleep(longestPause)
			must.Succeed(t, Append(t.Context(), c, batch("a-1", 1, "latest")))
			close(held)
			synctest.Wait()
			wantList(t, c, "a-1 head latest 1")
		})
	}
}
