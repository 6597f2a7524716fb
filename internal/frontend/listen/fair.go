package listen

import (
	"net"
	"net/netip"
	"runtime"
	"sync"
)

const (
	maxUnserved = 8192
	// After so many connections the sessions that they started get to run. Otherwise thousands would be ready at once, ahead of all other work.
	servedInARow = 32
)

// fair hands out connections by turns among the addresses that they come from. The kernel's backlog
// is a single line, in which a login would wait for every session that a storm of connections has begun.
type fair struct {
	net.Listener
	most     int
	familiar func(net.Addr) bool

	mu       sync.Mutex
	changed  sync.Cond
	lines    map[netip.Addr][]net.Conn // oldest first
	order    [2][]netip.Addr           // of the lines, the next to go first: unfamiliar and familiar ones, which go by turns
	unserved int
	served   uint
	dry      bool // no more will come
	closed   bool
}

// Fair is for a port that strangers can reach. It takes a listener whose Accept fails only once it is closed.
// Those from familiar addresses wait for no storm from thousands of others. familiar may be nil.
// If l itself is closed, those who have come are still handed out.
func Fair(l net.Listener, familiar func(net.Addr) bool) net.Listener {
	f := &fair{Listener: l, familiar: familiar, most: max(1, min(maxUnserved, everyStranger.limit/4)), lines: map[netip.Addr][]net.Conn{}}
	f.changed.L = &f.mu
	go func() {
		for conn, err := l.Accept(); err == nil && f.add(conn); conn, err = l.Accept() {
		}
		f.mu.Lock()
		defer f.mu.Unlock()
		f.dry = true
		f.changed.Broadcast()
	}()
	return f
}

// add waits for room, so that the rest stay in the kernel's backlog. It reports whether the listener is still open.
func (f *fair) add(conn net.Conn) bool {
	hop := hopOf(conn).RemoteAddr() // a proxy has yet to name its client
	from, order := ipOf(hop), &f.order[0]
	if f.familiar != nil && f.familiar(hop) {
		order = &f.order[1]
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for f.unserved >= f.most && !f.closed {
		f.changed.Wait()
	}
	if f.closed {
		conn.Close()
		return false
	}
	if len(f.lines[from]) == 0 {
		*order = append(*order, from)
	}
	f.lines[from] = append(f.lines[from], conn)
	f.unserved++
	f.changed.Broadcast()
	return true
}

// Accept is for one goroutine.
func (f *fair) Accept() (net.Conn, error) {
	if f.served++; f.served%servedInARow == 0 {
		runtime.Gosched()
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for f.unserved == 0 && !f.closed && !f.dry {
		f.changed.Wait()
	}
	if f.closed || f.unserved == 0 {
		return nil, net.ErrClosed
	}
	order := &f.order[f.served%2]
	if len(*order) == 0 {
		order = &f.order[1-f.served%2]
	}
	from := (*order)[0]
	line := f.lines[from]
	*order = (*order)[1:]
	if len(line) > 1 {
		*order, f.lines[from] = append(*order, from), line[1:]
	} else {
		delete(f.lines, from)
	}
	f.unserved--
	f.changed.Broadcast()
	return line[0], nil
}

func (f *fair) Close() error {
	f.end()
	return f.Listener.Close()
}

func (f *fair) end() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, line := range f.lines {
		for _, conn := range line {
			conn.Close()
		}
	}
	f.closed, f.lines = true, nil
	f.changed.Broadcast()
}
