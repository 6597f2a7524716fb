package wire

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/must"
)

const patience = 30 * time.Second

type rig struct {
	*Wire
	t         testing.TB
	listeners [2]*net.TCPListener
}

func newRig(t testing.TB) *rig {
	r := &rig{t: t}
	for side := range r.listeners {
		r.listeners[side] = must.Value(net.Listen("tcp", "127.0.0.1:0")).(*net.TCPListener)
		t.Cleanup(func() { r.listeners[side].Close() })
	}
	r.Wire = must.Value(New(r.listeners[A].Addr().String(), r.listeners[B].Addr().String()))
	t.Cleanup(r.Close)
	return r
}

func (r *rig) keep(c net.Conn) *net.TCPConn {
	c.SetDeadline(time.Now().Add(patience))
	r.t.Cleanup(func() { c.Close() })
	return c.(*net.TCPConn)
}

func (r *rig) dial(from Side) *net.TCPConn {
	return r.keep(must.Value(net.Dial("tcp", r.Address(from))))
}

func (r *rig) answer(at Side) *net.TCPConn {
	r.listeners[at].SetDeadline(time.Now().Add(patience))
	return r.keep(must.Value(r.listeners[at].Accept()))
}

func (r *rig) connect(from Side) (near, far *net.TCPConn) {
	return r.dial(from), r.answer(from.Other())
}

func (r *rig) expect(c net.Conn, want string) {
	r.t.Helper()
	got := make([]byte, len(want))
	if _, err := io.ReadFull(c, got); err != nil || string(got) != want {
		r.t.Fatalf("read %q, %v; want %q", got, err, want)
	}
}

func (r *rig) expectNothing(c net.Conn) {
	r.t.Helper()
	c.SetReadDeadline(time.Now().Add(100 * time.Millisecond))
	if n, err := c.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		r.t.Fatalf("heard %d bytes, %v", n, err)
	}
	c.SetReadDeadline(time.Now().Add(patience))
}

func (r *rig) expectReset(c net.Conn) {
	r.t.Helper()
	if _, err := c.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
		r.t.Fatalf("read gave %v, not a reset", err)
	}
}

func TestBytesStayInOrderWhileConditionsChange(t *testing.T) {
	r := newRig(t)
	near, far := r.connect(B)
	want := make([]byte, 16<<20)
	rand.Read(want)
	go func() {
		for i := range 256 {
			r.SetDelay(time.Duration(i/4%2) * 3 * time.Millisecond)
			r.SetRate(int64(i%3) * 100e6)
			near.Write(want[i<<16:][:1<<16])
			time.Sleep(100 * time.Microsecond)
		}
		near.CloseWrite()
	}()
	if got, err := io.ReadAll(far); err != nil || !bytes.Equal(got, want) {
		t.Fatalf("got %d other bytes, %v", len(got), err)
	}
	far.Write([]byte("still open"))
	r.expect(near, "still open")
	if a, b := r.BytesFrom(A), r.BytesFrom(B); a != 10 || b != int64(len(want)) {
		t.Errorf("counted %d bytes from a and %d from b", a, b)
	}
}

func TestCut(t *testing.T) {
	r := newRig(t)
	near, far := r.connect(A)
	near.Write([]byte("before"))
	r.expect(far, "before")
	r.Cut()
	r.expectReset(near)
	r.expectReset(far)
	if c, err := net.Dial("tcp", r.Address(B)); err == nil {
		r.expectReset(r.keep(c))
	}
	r.Heal()
	near, far = r.connect(A)
	near.Write([]byte("after"))
	r.expect(far, "after")
}

func TestSilenceHoldsBytesConnectionsAndResets(t *testing.T) {
	r := newRig(t)
	near, far := r.connect(A)
	doomed, bereaved := r.connect(A)
	r.Silence()
	near.Write([]byte("late"))
	reset(doomed)
	r.dial(B).Write([]byte("stale"))
	r.expectNothing(far)
	r.expectNothing(bereaved)
	r.listeners[A].SetDeadline(time.Now().Add(100 * time.Millisecond))
	if _, err := r.listeners[A].Accept(); err == nil {
		t.Fatal("a connection got through")
	}
	r.Heal()
	r.expect(far, "late")
	r.expectReset(bereaved)
	r.expect(r.answer(A), "stale")
}

func TestSilenceFromOneSide(t *testing.T) {
	for _, dialler := range []Side{A, B} {
		r := newRig(t)
		var ends [2]net.Conn
		ends[dialler], ends[dialler.Other()] = r.connect(dialler)
		r.SilenceFrom(A)
		ends[A].Write([]byte("from a"))
		ends[B].Write([]byte("from b"))
		r.expect(ends[A], "from b")
		r.expectNothing(ends[B])
	}
}

func TestSilenceAfterSomeBytes(t *testing.T) {
	r := newRig(t)
	near, far := r.connect(A)
	r.SilenceAfter(A, 6)
	for _, word := range []string{"one", "two"} {
		near.Write([]byte(word))
		r.expect(far, word)
	}
	near.Write([]byte("three"))
	r.expectNothing(far)
	r.Heal()
	r.expect(far, "three")
}

func TestDelay(t *testing.T) {
	const delay = 30 * time.Millisecond
	r := newRig(t)
	near, far := r.connect(A)
	r.SetDelay(delay)
	start := time.Now()
	near.Write([]byte("ping"))
	r.expect(far, "ping")
	far.Write([]byte("pong"))
	r.expect(near, "pong")
	if took := time.Since(start); took < 2*delay {
		t.Errorf("a round trip took only %v", took)
	}
}

// flood sends chunks of 256 KiB over each of four connections.
func (r *rig) flood(chunks int) (total int64) {
	chunk := make([]byte, 256<<10)
	var wg sync.WaitGroup
	for range 4 {
		near, far := r.connect(A)
		wg.Go(func() {
			for range chunks {
				near.Write(chunk)
			}
			near.Close()
		})
		wg.Go(func() {
			for buffer := make([]byte, len(chunk)); ; {
				if _, err := far.Read(buffer); err != nil {
					return
				}
			}
		})
	}
	wg.Wait()
	return r.Bytes()
}

func TestRateIsShared(t *testing.T) {
	const rate = 4 << 20
	r := newRig(t)
	r.SetRate(rate)
	start := time.Now()
	total := r.flood(1)
	if took := time.Since(start); total != rate/4 || took < time.Second/4-2*burst {
		t.Errorf("%d bytes crossed in %v", total, took)
	}
}

func BenchmarkWire(b *testing.B) {
	for name, set := range map[string]func(*rig){
		"free":       func(*rig) {},
		"1Gbit":      func(r *rig) { r.SetRate(125e6) },
		"1Gbit,80ms": func(r *rig) { r.SetRate(125e6); r.SetDelay(40 * time.Millisecond) },
	} {
		b.Run(name, func(b *testing.B) {
			r := newRig(b)
			set(r)
			b.SetBytes(r.flood(b.N) / int64(b.N))
		})
	}
}
