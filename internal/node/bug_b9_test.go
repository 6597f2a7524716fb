package node_test

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/frontend/imap"
)

// slowToClose stands for a goroutine that is put aside just before it closes a connection: the first Close comes too late to matter.
type slowToClose struct {
	net.Conn
	asked atomic.Bool
}

func (c *slowToClose) Close() error {
	if !c.asked.Swap(true) {
		return nil
	}
	return c.Conn.Close()
}

func TestBugB9AShutdownThatCutsOffAChangeDoesNotDenyIt(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"APPEND Trash {3+}\r\nnew", "COPY 1 Trash"} {
		atEachHome(t, command[:4], func(r *rig, account string) {
			s, p := imap.NewServer(imap.Options{Store: r.sides[a], Auth: anybody{}}), newPort()
			go s.Serve(p)
			ours, theirs := net.Pipe()
			defer ours.Close()
			p.incoming <- &slowToClose{Conn: loopback{theirs}}
			c := &client{ours, bufio.NewReader(ours)}
			r.must(c.await("* ", "OK"))
			r.must(errors.Join(c.do("LOGIN "+account+" secret"), c.do("SELECT INBOX")))

			r.wire.setRoundTrip(200 * time.Millisecond)
			stopping, stop := context.WithCancel(r.t.Context())
			defer stop()
			before, err := r.sides[a].Usage(account)
			r.must(err)
			stopped := make(chan struct{})
			go func() {
				defer close(stopped)
				for now := before; now == before && stopping.Err() == nil; now, _ = r.sides[a].Usage(account) {
					time.Sleep(time.Millisecond)
				}
				stop()
				s.Shutdown(stopping)
			}()
			io.WriteString(c, "tag "+command+"\r\n")
			got, _ := io.ReadAll(c.in)
			<-stopped
			if strings.Contains(string(got), "tag NO") {
				r.t.Errorf("the change was made, and got %q", got)
			}
		})
	}
}
