package peer

import (
	"errors"
	"maps"
	"net"
	"sync"
	"time"
)

// A search takes the first server that passes the handshake. One that would only be turned away must not win that race again and again.

const maxShunned = 64

// ErrShunned is why the search has passed a server over.
var ErrShunned = errors.New("the machine there is not this side's peer")

// Remote is the other end of a link or a visit.
type Remote struct {
	Process string // it has another after each start
	Host    string
}

func (c conn) remote() Remote {
	host, _, _ := net.SplitHostPort(c.socket.RemoteAddr().String())
	return Remote{Process: c.tls.ConnectionState().PeerCertificates[0].Subject.CommonName, Host: host}
}

// Remote returns the other end.
func (v *Visit) Remote() Remote { return v.remote() }

type shunned struct {
	mu    sync.Mutex
	until map[string]time.Time // by process
}

// Shun keeps a process out of the search for a link, for so long from now. It may still visit. Zero lets it in again.
func (c *Connector) Shun(other Remote, howLong time.Duration) {
	s, now := &c.shunned, time.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.until, func(process string, until time.Time) bool { return process == other.Process || until.Before(now) })
	if howLong > 0 && len(s.until) < maxShunned {
		s.until[other.Process] = now.Add(howLong)
	}
}

func (s *shunned) has(other Remote) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Now().Before(s.until[other.Process])
}
