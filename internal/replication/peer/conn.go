package peer

import (
	"bufio"
	"crypto/tls"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// socketBuffer is how much crosses into the kernel at once. TLS alone would
// make a system call for each record of 16 KiB.
const socketBuffer = 128 << 10

// A conn is one TLS connection and the socket under it.
type conn struct {
	tls    *tls.Conn
	in     *bufio.Reader // reads from tls
	socket *socket
	// handshake is how long that took.
	handshake time.Duration
	identity  *identity // ours, in that handshake
}

// A socket lies under TLS. It counts bytes, notes how long a read has been
// waiting, and buffers once its connection belongs to a link.
type socket struct {
	net.Conn
	opened         time.Time
	sent, received atomic.Int64
	waitingSince   atomic.Int64 // nanoseconds after opened, plus one; zero outside a read
	heardAt        atomic.Int64 // likewise, when bytes last came
	burstAt        atomic.Int64 // and when more came at once than a keepalive or a report; or zero
	waited         atomic.Int64 // since heardAt, in reads that a detour has cut short

	in     io.Reader
	mu     sync.Mutex // TLS may write an alert from the reading goroutine
	out    *bufio.Writer
	unsent []byte // the peer has had them by a detour; they go first, so that later bytes keep their places

	tail  tail
	spare spare
}

func newSocket(c net.Conn) *socket {
	s := &socket{Conn: c, opened: time.Now()}
	s.in = unbuffered{s}
	return s
}

// buffer is not called before the handshake, so that strangers cost little memory.
func (s *socket) buffer() {
	s.in = bufio.NewReaderSize(unbuffered{s}, socketBuffer)
	s.out = bufio.NewWriterSize(unbuffered{s}, socketBuffer)
}

func (s *socket) Read(p []byte) (int, error) { return s.in.Read(p) }

func (s *socket) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.out == nil {
		return unbuffered{s}.Write(p)
	}
	return s.out.Write(p)
}

func (s *socket) flush() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.out.Flush()
}

// reset closes the socket and drops what the kernel has yet to send, which
// would only compete with the next link.
func (s *socket) reset() {
	if tcp, ok := s.tcp(); ok {
		tcp.SetLinger(0)
	}
	s.Close()
}

func (s *socket) tcp() (*net.TCPConn, bool) {
	raw := s.Conn
	if p, ok := raw.(*peeked); ok {
		raw = p.Conn
	}
	tcp, ok := raw.(*net.TCPConn)
	return tcp, ok
}

func (s *socket) now() int64 { return int64(time.Since(s.opened)) + 1 }

func (s *socket) quiet() time.Duration {
	now := s.now()
	since := s.waitingSince.Load()
	if since == 0 {
		return 0
	}
	return time.Duration(max(0, now-since))
}

// silent is quiet, but doesn't fall to zero between reads.
func (s *socket) silent() time.Duration { return max(s.quiet(), time.Duration(s.waited.Load())) }

func (s *socket) sinceHeard() time.Duration { return time.Duration(s.now() - s.heardAt.Load()) }

// unbuffered is where a socket's bytes meet the network.
type unbuffered struct{ s *socket }

func (u unbuffered) Read(p []byte) (int, error) {
	s := u.s
	for {
		if n := s.readSpare(p); n > 0 || len(p) == 0 {
			return n, nil
		}
		since := s.now() - s.waited.Load()
		s.waitingSince.Store(since)
		n, err := s.Conn.Read(p)
		if n == 0 {
			s.waited.Store(s.now() - since)
		} else {
			s.waited.Store(0)
			s.noteHeard(n)
		}
		s.waitingSince.Store(0)
		if n, err = s.spare.sift(p[:n], s.received.Add(int64(n)), err); n > 0 || err != nil {
			return n, err
		}
	}
}

// Write needs s.mu. It returns once the network has taken p, or the peer has had it by a detour.
func (u unbuffered) Write(p []byte) (int, error) {
	s, rest := u.s, p
	if s.tail.add(p); s.unsent != nil {
		rest, s.unsent = append(s.unsent, p...), nil
	}
	for {
		n, err := s.Conn.Write(rest)
		s.sent.Add(int64(n))
		if rest = rest[n:]; err == nil {
			return len(p), nil
		}
		switch woken, arrived := s.writerWoken(err); {
		case !woken:
			return max(0, len(p)-len(rest)), err
		case arrived:
			s.unsent = slices.Clone(rest)
			return len(p), nil
		}
	}
}
