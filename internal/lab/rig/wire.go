package rig

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Wire is the network between the sides. It is in memory, so that it works on a fake clock.
type Wire struct {
	mu       sync.Mutex
	ports    [2]*Port
	down     bool
	ends     []net.Conn
	carriers sync.WaitGroup
	rate     int             // bytes a second each way, shared by all connections; 0 is no limit
	OneQueue atomic.Bool     // they share it in the order of sending, as at a router, and not by turns
	latency  atomic.Int64    // each way, as a time.Duration
	free     [2]time.Time    // when each way has sent what it has taken
	queued   [2]time.Time    // until when each way carries only signals
	Drips    atomic.Bool     // the others still get a byte a second, so they are not stuck, and get no detour
	open     []net.Conn      // one end of each connection that lives, oldest first: that one has the signals
	Carried  [2]atomic.Int64 // bytes, each way
}

// Port is one run of a server's network card, and its listener.
type Port struct {
	wire     *Wire
	side     int
	Incoming chan net.Conn
	closed   chan struct{}
	close    func()
}

func NewPort() *Port {
	p := &Port{Incoming: make(chan net.Conn), closed: make(chan struct{})}
	p.close = sync.OnceFunc(func() { close(p.closed) })
	return p
}

func (w *Wire) plug(side int) *Port {
	p := NewPort()
	p.wire, p.side = w, side
	w.change(func() { w.ports[side] = p })
	return p
}

// change resets every connection.
func (w *Wire) change(change func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	change()
	for _, c := range w.ends {
		c.Close()
	}
	w.ends = nil
}

func (w *Wire) Cut()    { w.change(func() { w.down = true }) }
func (w *Wire) Repair() { w.change(func() { w.down = false }) }

func (w *Wire) Limit(rate int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.rate = rate
}

func (w *Wire) SetRoundTrip(d time.Duration) { w.latency.Store(int64(d / 2)) }

// HoldUp keeps back what a side sends next.
func (w *Wire) HoldUp(side int, while time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.free[side] = time.Now().Add(while)
}

// HoldUpAllButSignals keeps back what a side sends next, as long queues would, except on the connection for heartbeats and notices.
func (w *Wire) HoldUpAllButSignals(side int, while time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.queued[side] = time.Now().Add(while)
}

func (p *Port) Addr() net.Addr { return &net.TCPAddr{} }

func (p *Port) Close() error {
	p.close()
	return nil
}

func (p *Port) Accept() (net.Conn, error) {
	select {
	case c := <-p.Incoming:
		return c, nil
	case <-p.closed:
		return nil, net.ErrClosed
	}
}

func (p *Port) dial(context.Context, string, string) (net.Conn, error) {
	w := p.wire
	w.mu.Lock()
	far := w.ports[1-p.side]
	if w.down || far == nil || w.ports[p.side] != p {
		w.mu.Unlock()
		return nil, net.ErrClosed
	}
	ours, near := net.Pipe()
	theirs, distant := net.Pipe()
	w.ends = append(w.ends, near, distant)
	w.open = append(w.open, near)
	w.carriers.Go(func() {
		w.carry(p.side, near, distant)
		w.mu.Lock()
		defer w.mu.Unlock()
		w.open = slices.DeleteFunc(w.open, func(c net.Conn) bool { return c == near })
	})
	w.carriers.Go(func() { w.carry(far.side, distant, near) })
	w.mu.Unlock()
	select {
	case far.Incoming <- theirs:
	case <-far.closed:
		theirs.Close()
	}
	return ours, nil
}

// carry is one way of a connection. Like a socket, it takes some bytes before they are read.
func (w *Wire) carry(way int, from, to net.Conn) {
	type packet struct {
		bytes []byte
		due   time.Time
		paid  bool // due includes its time in the queue
	}
	packets := make(chan packet, 16)
	go func() {
		defer close(packets)
		var buffer [8 << 10]byte
		for {
			n, err := from.Read(buffer[:])
			if err != nil {
				return
			}
			p := packet{bytes: append([]byte(nil), buffer[:n]...), due: time.Now().Add(time.Duration(w.latency.Load()))}
			if p.paid = w.OneQueue.Load(); p.paid {
				p.due = p.due.Add(w.delay(way, n))
			}
			packets <- p
		}
	}()
	defer to.Close()
	for p := range packets {
		time.Sleep(time.Until(p.due))
		for ; w.Drips.Load() && len(p.bytes) > 1 && w.queueing(way, from, to) > 0; p.bytes = p.bytes[1:] {
			to.Write(p.bytes[:1])
			time.Sleep(min(time.Second, w.queueing(way, from, to)))
		}
		time.Sleep(w.queueing(way, from, to))
		if !p.paid {
			time.Sleep(w.delay(way, len(p.bytes)))
		}
		w.Carried[way].Add(int64(len(p.bytes)))
		if _, err := to.Write(p.bytes); err != nil {
			from.Close()
			for range packets {
			}
		}
	}
}

func (w *Wire) queueing(way int, ends ...net.Conn) time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.open) > 0 && slices.Contains(ends, w.open[0]) {
		return 0
	}
	return time.Until(w.queued[way])
}

func (w *Wire) delay(way, bytes int) time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	delay := max(0, time.Until(w.free[way]))
	if w.rate == 0 {
		return delay
	}
	delay += time.Duration(bytes) * time.Second / time.Duration(w.rate)
	w.free[way] = time.Now().Add(delay)
	return delay
}
