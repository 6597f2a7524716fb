package peer

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"
)

// holed is a dialled connection that stops for good, one way, at the first large packet that its path drops.
type holed struct {
	net.Conn
	dropsOut, dropsIn func() bool
	stuck             atomic.Bool
	read              int
	deaf              bool
}

const largestPacket = 1400

func (h *holed) Write(p []byte) (int, error) {
	if len(p) > largestPacket && h.dropsOut() {
		h.stuck.Store(true)
	}
	if h.stuck.Load() {
		return len(p), nil
	}
	return h.Conn.Write(p)
}

// Read goes by the bytes so far, as a handshake brings fewer than one large packet.
func (h *holed) Read(p []byte) (int, error) {
	for {
		n, err := h.Conn.Read(p)
		h.read += n
		h.deaf = h.deaf || h.read > largestPacket && h.dropsIn()
		if err != nil {
			return 0, err
		}
		if !h.deaf {
			return n, nil
		}
	}
}

func never() bool { return false }

// onlyDials has one side dial, and passes each of its connections through wrap.
func onlyDials(r *rig, side int, wrap func(n int32, c net.Conn) net.Conn) {
	var dials atomic.Int32
	r.opts[1-side].Dial = dialNowhere
	r.opts[side].Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		c, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return wrap(dials.Add(1), c), nil
	}
}

// Bug R15.
func TestNoLinkFormsOnAPathThatDropsLargePackets(t *testing.T) {
	for name, c := range map[string]struct {
		dialler int
		outward bool
	}{"from a, which dials": {0, true}, "to a, which dials": {0, false}, "from b, which dials": {1, true}, "to b, which dials": {1, false}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t)
			var healed atomic.Bool
			onlyDials(r, c.dialler, func(_ int32, conn net.Conn) net.Conn {
				return &holed{Conn: conn, dropsOut: func() bool { return c.outward && !healed.Load() }, dropsIn: func() bool { return !c.outward && !healed.Load() }}
			})
			r.connector(0).doubts = true
			a, b := r.next(0), r.next(1)
			for _, connector := range r.connectors {
				eventually(t, "it says why", func() bool { return len(a)+len(b) > 0 || errors.Is(connector.LastError(), ErrNoData) })
			}
			if len(a)+len(b) > 0 {
				t.Fatal("a side has linked")
			}
			healed.Store(true)
			r.awaitLasting(a, b)
		})
	}
}

// Bug R15.
func TestEachConnectionOfTheLinkAfterAnAbandonedOneHasCarriedAFullPacket(t *testing.T) {
	r := newRig(t)
	onlyDials(r, 0, func(n int32, conn net.Conn) net.Conn {
		return &holed{Conn: conn, dropsOut: func() bool { return n%4 == 1 }, dropsIn: func() bool { return n%4 == 2 }}
	})
	a, b := r.link()
	a.Abandon()
	a.Close(nil)
	ended(t, b)
	a, b = r.link()
	large := make([]byte, 2*largestPacket)
	for i := range paceStream {
		a.streams[i].Send(large)
		b.streams[i].Send(large)
		expect(t, a.streams[i], large)
		expect(t, b.streams[i], large)
	}
}

// Bug R16. No twelve connections in a row are good.
func TestOneBadPathInFourKeepsNoLinkAway(t *testing.T) {
	for name, listener := range map[string]versions{"this release": spoken, "the last": {oldestVersion, oldestVersion}} {
		for dialler := range 2 {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				r := newRig(t)
				r.versions[1-dialler] = listener
				onlyDials(r, dialler, func(n int32, conn net.Conn) net.Conn {
					h := &holed{Conn: conn, dropsOut: never, dropsIn: never}
					h.stuck.Store(n%4 == 0)
					return h
				})
				r.link()
			})
		}
	}
}

func TestAbandonmentIsHeardAndCanBeAnswered(t *testing.T) {
	a, b := newRig(t).link()
	a.Abandon()
	<-b.Abandoned()
	b.Abandon()
	select {
	case <-a.Abandoned():
	case <-time.After(patience):
		t.Errorf("no answer came: %v", a.Err())
	}
}

// Bug R18. Its stream has been given out, so no other connection can take its place.
func TestAConnectionThatIsLostAsItTakesItsStreamEndsTheSearch(t *testing.T) {
	for name, lose := range map[string]func(c conn, expire func()){
		"its time runs out": func(_ conn, expire func()) { expire() },
		"it is reset":       func(c conn, _ func()) { c.socket.reset() },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.opts[1].Dial = dialNowhere
			r.next(1)
			s := newSearch(t.Context(), r.connector(0))
			eventually(t, "b answers", func() bool {
				ctx, expire := context.WithCancel(s.ctx)
				defer expire()
				s.dial(ctx, func(c conn) (label, error) {
					return s.assign(func(l label) error {
						err := l.write(c)
						lose(c, expire)
						if ctx.Err() != nil {
							return err
						}
						return l.write(c)
					})
				})
				return s.assigned.Load() > 0
			})
			if s.ctx.Err() == nil {
				t.Error("the search waits for its timeout")
			}
		})
	}
}
