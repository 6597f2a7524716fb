package peer

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/fakeclock"
)

// sticky is the dialler's end of a connection in memory that can stand still, each way, with part of a write under way.
type sticky struct {
	net.Conn
	until [2]atomic.Int64
}

type stickyListener struct {
	incoming chan net.Conn
	closed   chan struct{}
}

func (l stickyListener) Addr() net.Addr { return &net.TCPAddr{} }

func (l stickyListener) Close() error {
	close(l.closed)
	return nil
}

func (l stickyListener) Accept() (net.Conn, error) {
	select {
	case c := <-l.incoming:
		return c, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l stickyListener) dial(context.Context, string, string) (net.Conn, error) {
	ours, near := net.Pipe()
	theirs, far := net.Pipe()
	c := &sticky{Conn: ours}
	go c.carry(0, near, far)
	go c.carry(1, far, near)
	l.incoming <- theirs
	return c, nil
}

const stickySilence = 8 * time.Second

// overStickyLink runs a test on the fake clock, with a link that side a has dialled.
func overStickyLink(t *testing.T, bTakesDetours bool, test func(t *testing.T, a, b *Link)) {
	fakeclock.Test(t, func(t *testing.T) {
		r := &rig{TB: t, versions: [2]versions{spoken, spoken}}
		for side := range r.opts {
			l := stickyListener{make(chan net.Conn, maxInbound), make(chan struct{})}
			r.opts[side] = Options{Side: mailbox.Side(side), Keys: keys(testKey), Listener: l, Dial: dialNowhere, Silence: stickySilence}
		}
		r.opts[1].noDetours = !bTakesDetours
		r.opts[0].Dial = r.opts[1].Listener.(stickyListener).dial
		r.connector(1)
		t.Cleanup(func() { time.Sleep(2 * stickySilence) }) // for the connections that are still stuck
		a, b := r.link()
		defer a.Close(nil)
		test(t, a, b)
	})
}

func (c *sticky) carry(way int, from, to net.Conn) {
	defer from.Close()
	defer to.Close()
	for buffer := make([]byte, 3000); ; {
		n, err := from.Read(buffer[:1+rand.N(len(buffer))])
		time.Sleep(max(0, time.Until(time.Unix(0, c.until[way].Load()))) + rand.N(2*time.Millisecond))
		if _, failed := to.Write(buffer[:n]); err != nil || failed != nil {
			return
		}
	}
}

// stick holds up what a side sends on a stream of side a's link.
func stick(s *Stream, side int, while time.Duration) {
	s.conn.socket.Conn.(*sticky).until[side].Store(time.Now().Add(while).UnixNano())
}

// Bug R7. Each frame arrives once and in its place, while connections stop and start and both copies race.
func TestConnectionsThatStickLoseAndRepeatNothing(t *testing.T) {
	overStickyLink(t, true, func(t *testing.T, a, b *Link) {
		ends, links := time.Now().Add(3*stickySilence), [2]*Link{a, b}
		var all sync.WaitGroup
		for _, index := range []int{roundsStream, urgentStream, firstBulkStream} {
			for side := range links {
				all.Go(func() {
					for time.Now().Before(ends) {
						while := rand.N(stickySilence * 3 / 4)
						stick(a.streams[index], side, while)
						time.Sleep(while + 20*time.Millisecond + rand.N(time.Second/5))
					}
				})
				all.Go(func() {
					for ; time.Now().Before(ends) && !t.Failed(); time.Sleep(rand.N(time.Second / 10)) {
						passNoise(t, links[side].streams[index], links[1-side].streams[index])
					}
				})
			}
		}
		all.Wait()
	})
}

func passNoise(t *testing.T, from, to *Stream) {
	frames := make([][]byte, 1+rand.N(4))
	for i := range frames {
		frames[i] = make([]byte, rand.N(1<<rand.N(15)))
		rand.NewChaCha8([32]byte{byte(rand.N(256))}).Read(frames[i])
		from.Send(frames[i])
	}
	for _, want := range frames {
		if got, err := to.Receive(); err != nil || !bytes.Equal(got, want) {
			t.Errorf("the %s stream gave %d bytes for %d, with error %v", to.name, len(got), len(want), err)
			return
		}
	}
}

// Bug R7.
func TestAConnectionThatStaysStuckCarriesFramesUntilItEndsTheLink(t *testing.T) {
	overStickyLink(t, true, func(t *testing.T, a, b *Link) {
		began := time.Now()
		stick(a.Urgent, 0, stickySilence*3/2)
		for range 20 { // each is a write that the network doesn't take
			sent := time.Now()
			if passNoise(t, a.Urgent, b.Urgent); time.Since(sent) > 3*time.Second {
				t.Errorf("some frames took %v", time.Since(sent))
			}
		}
		if ended(t, b); !errors.Is(b.Err(), ErrSilent) || time.Since(began) > stickySilence+time.Second {
			t.Errorf("b's link ended after %v, with %v", time.Since(began), b.Err())
		}
	})
}

// Bug R7. The reader has had its last bytes by the detour, and then takes none for long, as beside a slow disk.
func TestBackPressureAfterADetourIsNotSilence(t *testing.T) {
	overStickyLink(t, true, func(t *testing.T, a, b *Link) {
		stick(a.Bulk[0], 0, stickySilence/2)
		for range 3 {
			a.Bulk[0].Send([]byte("body"))
		}
		time.Sleep(3 * stickySilence)
		for range 3 {
			expect(t, b.Bulk[0], []byte("body"))
		}
		passNoise(t, a.Bulk[0], b.Bulk[0])
	})
}

// Bug R7.
func TestAPeerThatTakesNoDetoursIsAskedForNone(t *testing.T) {
	overStickyLink(t, false, func(t *testing.T, a, b *Link) {
		began := time.Now()
		sent := a.Control.Sent()
		stick(a.Urgent, 1, stickySilence/2)
		b.Urgent.Send([]byte("late"))
		if expect(t, a.Urgent, []byte("late")); time.Since(began) < stickySilence/2 || a.Control.Sent()-sent > 100 {
			t.Errorf("the frame came after %v, and %d bytes were sent beside the signals", time.Since(began), a.Control.Sent()-sent)
		}
	})
}

// Bug R7.
func TestAFalseDetourEndsTheLink(t *testing.T) {
	for name, lie := range map[string]func(*Link) stretch{
		"no such stream": func(*Link) stretch { return stretch{stream: streamCount} },
		"the wrong bytes": func(a *Link) stretch {
			return stretch{stream: urgentStream, from: a.Urgent.Sent(), bytes: make([]byte, 100)}
		},
	} {
		t.Run(name, func(t *testing.T) {
			overStickyLink(t, true, func(t *testing.T, a, b *Link) {
				a.sendDetour(detour{stretches: []stretch{lie(a)}, answer: true})
				if frame, err := b.Urgent.Receive(); err == nil {
					t.Errorf("%q has come", frame)
				}
			})
		})
	}
}

// Bug N10. When one of several paths between the sides fails, it takes some of a link's connections and leaves the others.
// That is no queue, and must not earn the link the half minute for which clients wait for one.
func TestSomeStuckConnectionsDoNotPassForAQueue(t *testing.T) {
	t.Parallel()
	const silence, due = 16 * time.Second, 16 * time.Second / keepalivesPerSilence
	r := newRig(t)
	r.setSilence(silence)
	a, b := r.link()
	for _, index := range []int{controlStream, callsStream} {
		stuck := &a.streams[index].conn.socket.mu
		stuck.Lock()
		defer stuck.Unlock()
	}
	for ; b.Control.Quiet() < silence; time.Sleep(20 * time.Millisecond) {
		a.Rounds.Send([]byte("work"))
		expect(t, b.Rounds, []byte("work"))
		if min(b.Control.Quiet(), b.streams[callsStream].Quiet()) > 3*due && !b.BackedUp() {
			return
		}
	}
	t.Error("the link counts as backed up, though its idle connections carry keepalives")
}

// Bug N10. The keepalives wait behind thousands of notices. Signals kept coming, so the link did not count as backed up.
func TestABurstOfSignalsEndsNoLink(t *testing.T) {
	for name, c := range map[string]struct {
		size  int
		lives bool
	}{"notices": {4 << 10, true}, "heartbeats": {20, false}} {
		t.Run(name, func(t *testing.T) {
			overStickyLink(t, false, func(t *testing.T, a, b *Link) {
				const while = stickySilence * 3 / 2
				for _, s := range a.streams[controlStream+1:] {
					stick(s, 0, while)
				}
				for began := time.Now(); time.Since(began) < while+time.Second; time.Sleep(time.Second / 4) {
					a.Control.Send(make([]byte, c.size))
					b.Control.Receive()
				}
				if lives := b.Err() == nil; lives != c.lives {
					t.Errorf("the link has %v", b.Err())
				}
			})
		})
	}
}
