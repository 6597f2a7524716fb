package imap

import (
	"io"
	"net/netip"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/frontend/imap/wire"
	"twinbox.dev/twinbox/internal/frontend/namespace"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/mail/message"
)

// emptyMail is an account of empty messages.
type emptyMail struct{ backend.Account }

func (emptyMail) Skim(entries []mailbox.Entry, visit func(int, io.ReaderAt) bool) {
	for i := 0; i < len(entries) && visit(i, strings.NewReader("")); i++ {
	}
}

func startPreparing(t *testing.T, srv *Server, answer func(*wire.Writer)) *preparing {
	s := &session{srv: srv, ctx: t.Context(), account: &namespace.Session{Account: emptyMail{}}}
	s.turn = srv.pool.Seat(netip.Addr{})
	return s.prepare(make([]mailbox.Entry, batchSize), func(w *wire.Writer, _ mailbox.Entry, _ *message.Message) error {
		answer(w)
		return nil
	})
}

func TestClientsThatStopReadingHoldNoHandsAndBoundedMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		srv, text := NewServer(Options{}), strings.Repeat("x", groupMemory/groupSize)
		var held atomic.Int64
		var stuck []*preparing
		for range 2 * preparedMemory / groupMemory {
			before := held.Load()
			p := startPreparing(t, srv, func(w *wire.Writer) {
				w.Raw(text)
				held.Add(int64(len(text)))
			})
			p.next()
			stuck = append(stuck, p)
			if synctest.Wait(); held.Load()-before > groupsAhead*groupMemory {
				t.Fatalf("one session holds %d bytes", held.Load()-before)
			}
		}
		if held.Load() != preparedMemory {
			t.Errorf("they hold %d bytes", held.Load())
		}
		if !srv.workshop.hands.TryAcquire(int64(runtime.GOMAXPROCS(0) / 2)) {
			t.Error("they hold hands")
		}
		for _, p := range stuck {
			p.close()
		}
		if !srv.workshop.memory.TryAcquire(preparedMemory) {
			t.Error("not all memory came back")
		}
	})
}

func TestASessionGoesOnWhileAllHandsWaitForTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		srv, disk := NewServer(Options{}), make(chan struct{})
		defer close(disk)
		var waiting atomic.Int64
		sessions := runtime.GOMAXPROCS(0)
		for range sessions {
			p := startPreparing(t, srv, func(*wire.Writer) {
				waiting.Add(1)
				<-disk
			})
			go func() {
				defer p.close()
				p.next()
			}()
		}
		if synctest.Wait(); waiting.Load() != int64(sessions+sessions/2) {
			t.Errorf("%d goroutines work for %d sessions", waiting.Load(), sessions)
		}
		p := startPreparing(t, srv, func(w *wire.Writer) { w.Raw("x") })
		defer p.close()
		for range batchSize {
			if got := p.next(); string(got) != "x" {
				t.Fatalf("got %q", got)
			}
		}
	})
}
