package peer

import (
	"context"
	"net"
	"slices"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/wire"
)

const (
	testKey  = "a key for tests"
	patience = 30 * time.Second
)

// A rig is two sides with a wire between them. Change opts before the first link.
type rig struct {
	testing.TB
	opts       [2]Options
	versions   [2]versions
	wire       *wire.Wire
	connectors [2]*Connector
}

func newRig(t testing.TB) *rig {
	r := &rig{TB: t, versions: [2]versions{spoken, spoken}}
	for side := range r.opts {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		r.opts[side] = Options{Side: mailbox.Side(side), Keys: keys(testKey), Listener: l, Silence: patience}
	}
	var err error
	if r.wire, err = wire.New(r.listens(0), r.listens(1)); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(r.wire.Close)
	r.opts[0].Address, r.opts[1].Address = r.wire.Address(wire.A), r.wire.Address(wire.B)
	return r
}

func keys(all ...string) func() []string { return func() []string { return all } }

func (r *rig) listens(side int) string { return r.opts[side].Listener.Addr().String() }

func (r *rig) setSilence(d time.Duration) { r.opts[0].Silence, r.opts[1].Silence = d, d }

func (r *rig) connector(side int) *Connector {
	if r.connectors[side] == nil {
		c := connect(r.opts[side], r.versions[side])
		r.Cleanup(func() { c.Close() })
		r.connectors[side] = c
	}
	return r.connectors[side]
}

// next calls Next in the background. It yields nil if that fails.
func (r *rig) next(side int) <-chan *Link {
	c, result := r.connector(side), make(chan *Link, 1)
	go func() {
		ctx, cancel := context.WithTimeout(r.Context(), patience)
		defer cancel()
		link, _ := c.Next(ctx)
		result <- link
	}()
	return result
}

func (r *rig) link() (a, b *Link) {
	r.Helper()
	return r.await(r.next(0), r.next(1))
}

// await returns the two ends of a link, having checked that every stream reaches its twin.
func (r *rig) await(nextA, nextB <-chan *Link) (a, b *Link) {
	r.Helper()
	a, b = <-nextA, <-nextB
	r.expectTwins(a, b)
	return a, b
}

// awaitLasting is await, but a side searches again, as a server does, if its link ends before the other has one.
func (r *rig) awaitLasting(nextA, nextB <-chan *Link) {
	r.Helper()
	next, links := [2]<-chan *Link{nextA, nextB}, [2]*Link{}
	for began := time.Now(); slices.Contains(links[:], nil) && time.Since(began) < patience; time.Sleep(time.Millisecond) {
		for side, link := range links {
			if len(next[side]) > 0 {
				links[side] = <-next[side]
			} else if link != nil && link.Err() != nil {
				r.Logf("side %d searches again: %v", side, link.Err())
				links[side], next[side] = nil, r.next(side)
			}
		}
	}
	r.expectTwins(links[0], links[1])
}

func (r *rig) expectTwins(a, b *Link) {
	r.Helper()
	if a == nil || b == nil {
		r.Fatalf("no link: a says %v; b says %v", r.connectors[0].LastError(), r.connectors[1].LastError())
	}
	for i := range paceStream {
		a.streams[i].Send([]byte{byte(i)})
		b.streams[i].Send([]byte{byte(i)})
	}
	for i := range paceStream {
		expect(r, a.streams[i], []byte{byte(i)})
		expect(r, b.streams[i], []byte{byte(i)})
	}
}

func expect(t testing.TB, s *Stream, want []byte) {
	t.Helper()
	if got, err := s.Receive(); err != nil || string(got) != string(want) {
		t.Fatalf("the %s stream gave %d bytes %.20q, %v; want %d bytes %.20q", s.name, len(got), got, err, len(want), want)
	}
}

func eventually(t testing.TB, what string, ok func() bool) {
	t.Helper()
	for start := time.Now(); !ok(); time.Sleep(time.Millisecond) {
		if time.Since(start) > patience {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

func ended(t testing.TB, links ...*Link) {
	t.Helper()
	for _, l := range links {
		eventually(t, "the link ends", func() bool { return l.Err() != nil })
	}
}

func dialNowhere(ctx context.Context, _, _ string) (net.Conn, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}
