// Package wire is the network between the two sides of a pair in the lab: a TCP
// forwarder in each direction, which counts bytes and fails on demand. It needs
// Linux.
package wire

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// A Side is one end of the wire. The lab has its own, as it imports nothing of the server.
type Side int

// The two sides.
const (
	A Side = iota
	B
)

// Other returns the opposite side.
func (s Side) Other() Side { return 1 - s }

func (s Side) String() string { return [...]string{"a", "b"}[s] }

// connectTimeout is how long a new connection waits in a black hole. Those that
// are younger when it heals arrive late, as they would on a real network.
const connectTimeout = 5 * time.Second

// A Wire carries the connections that either side dials to the other. Its
// methods are safe for concurrent use.
type Wire struct {
	listeners [2]net.Listener // by the side that dials
	flows     [2]flow         // by the side that sends
	delay     atomic.Int64
	rate      atomic.Int64
	tasks     sync.WaitGroup

	mu     sync.Mutex
	intact context.Context // ends with the next cut, and takes the connections with it
	cut    context.CancelFunc
}

// New returns a healthy wire between the sides that listen at a and b.
func New(a, b string) (*Wire, error) {
	return NewAt([2]string{"127.0.0.1:0", "127.0.0.1:0"}, a, b)
}

// NewAt is New for servers that are configured already: each dials its element of dialled.
func NewAt(dialled [2]string, a, b string) (*Wire, error) {
	w := &Wire{}
	w.Heal()
	for side, target := range [...]string{A: b, B: a} {
		l, err := net.Listen("tcp", dialled[side])
		if err != nil {
			w.Close()
			return nil, err
		}
		w.listeners[side] = l
		w.tasks.Go(func() { w.accept(Side(side), target) })
	}
	return w, nil
}

// Address is what a side dials to reach the other.
func (w *Wire) Address(dialler Side) string { return w.listeners[dialler].Addr().String() }

// Cut resets every connection, and every new one until Heal.
func (w *Wire) Cut() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.cut()
}

// Silence makes the wire a black hole until Heal: no bytes pass, no new
// connection, and no news of a close. As with TCP, what was sent is late, not lost.
func (w *Wire) Silence() {
	w.SilenceFrom(A)
	w.SilenceFrom(B)
}

// SilenceFrom is Silence for what one side sends, whoever dialled.
func (w *Wire) SilenceFrom(sender Side) { w.flows[sender].hold() }

// SilenceAfter is SilenceFrom once so many more bytes have crossed, and the rest of the write that has the last.
// It keeps a transfer from ending before a test has looked, however late that is.
func (w *Wire) SilenceAfter(sender Side, bytes int64) { w.flows[sender].holdAfter(bytes) }

// Heal ends a cut and any silence. The delay and the rate stay.
func (w *Wire) Heal() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.intact == nil || w.intact.Err() != nil {
		w.intact, w.cut = context.WithCancel(context.Background())
	}
	w.flows[A].release()
	w.flows[B].release()
}

// SetDelay sets the time that bytes take each way: half of the round trip. A
// new connection takes a round trip more.
func (w *Wire) SetDelay(oneWay time.Duration) { w.delay.Store(int64(oneWay)) }

// SetRate caps each direction, over all connections together. Zero lifts the cap.
func (w *Wire) SetRate(bytesPerSecond int64) { w.rate.Store(bytesPerSecond) }

// Bytes counts what has crossed, both ways.
func (w *Wire) Bytes() int64 { return w.BytesFrom(A) + w.BytesFrom(B) }

// BytesFrom counts what has crossed from one side.
func (w *Wire) BytesFrom(sender Side) int64 { return w.flows[sender].bytes.Load() }

// Close ends the wire and its connections.
func (w *Wire) Close() {
	for _, l := range w.listeners {
		if l != nil {
			l.Close()
		}
	}
	w.Cut()
	w.tasks.Wait()
}

func (w *Wire) oneWay() time.Duration { return time.Duration(w.delay.Load()) }

func (w *Wire) accept(dialler Side, target string) {
	for {
		near, err := w.listeners[dialler].Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil { // out of file descriptors, most likely
			time.Sleep(10 * time.Millisecond)
			continue
		}
		w.mu.Lock()
		intact := w.intact
		w.mu.Unlock()
		w.tasks.Go(func() { w.carry(intact, dialler, near.(*net.TCPConn), target) })
	}
}

// carry forwards one connection until it ends.
func (w *Wire) carry(intact context.Context, dialler Side, near *net.TCPConn, target string) {
	far, err := w.connect(intact, dialler, target)
	if err != nil {
		reset(near)
		return
	}
	ctx, abort := context.WithCancel(intact)
	defer abort()
	detach := context.AfterFunc(ctx, func() {
		reset(near)
		reset(far)
	})
	var pumps sync.WaitGroup
	pumps.Go(func() { w.pump(ctx, abort, dialler, near, far) })
	pumps.Go(func() { w.pump(ctx, abort, dialler.Other(), far, near) })
	pumps.Wait()
	if ctx.Err() == nil && detach() {
		near.Close()
		far.Close()
	}
}

func (w *Wire) connect(ctx context.Context, dialler Side, target string) (*net.TCPConn, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	if err := w.flows[dialler].await(ctx, time.Now().Add(2*w.oneWay())); err != nil {
		return nil, err
	}
	far, err := new(net.Dialer).DialContext(ctx, "tcp", target)
	if err != nil {
		w.flows[dialler.Other()].await(ctx, time.Time{}) // the refusal has to travel too
		return nil, err
	}
	return far.(*net.TCPConn), nil
}

func reset(c *net.TCPConn) {
	c.SetLinger(0)
	c.Close()
}
