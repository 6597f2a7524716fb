package peer

import (
	"errors"
	"os"
	"slices"
	"sync"
	"time"
)

// A socket's two ends of a detour. A read or a write that is waiting for the network is woken by a deadline in the past.
var longAgo = time.Unix(1, 0)

const (
	// minTail is how much a socket keeps at least. A connection that has more in flight gets no detour.
	minTail = 256 << 10
	// maxUnsent is about how far a detour may get ahead of what the network has taken.
	maxUnsent = 4 << 20
)

// A tail is what has lately been written to a socket.
type tail struct {
	mu      sync.Mutex
	age     time.Duration // at which a byte is old; with 0 nothing is kept
	bytes   []byte
	end     int64   // their place in the connection
	old     int64   // all before this are
	aging   []aging // the rest
	peerHas int64   // as its last question said
	woken   bool
}

type aging struct {
	end int64
	old time.Time
}

// add comes before the write, which may be the one that is stuck.
func (t *tail) add(p []byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.end += int64(len(p)); t.age == 0 {
		return
	}
	if len(t.bytes) >= 2*minTail {
		t.bytes = t.bytes[:copy(t.bytes, t.bytes[len(t.bytes)-minTail:])]
	}
	t.bytes = append(t.bytes, p...)
	t.expire()
	old := time.Now().Add(t.age)
	if n := len(t.aging); n > 0 && t.aging[n-1].old.After(old) {
		t.aging[n-1].end = t.end
	} else {
		t.aging = append(t.aging, aging{t.end, old.Add(t.age / 32)}) // the next few writes share it
	}
}

// expire needs t.mu.
func (t *tail) expire() {
	for ; len(t.aging) > 0 && time.Now().After(t.aging[0].old); t.aging = t.aging[1:] {
		t.old = t.aging[0].end
	}
}

func (t *tail) isOld(place int64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.expire()
	return place < t.old
}

// copyFrom returns up to so many bytes from a place, which the peer has read up to. If that is all, the writer may go on.
func (s *socket) copyFrom(place int64, most int) []byte {
	t := &s.tail
	t.mu.Lock()
	defer t.mu.Unlock()
	switch missing, unsent := t.end-place, t.end-s.sent.Load(); {
	case missing == 0 && 0 < unsent && unsent < maxUnsent:
		t.peerHas, t.woken = place, true
		s.SetWriteDeadline(longAgo)
	case missing > 0 && missing <= int64(len(t.bytes)):
		return slices.Clone(t.bytes[len(t.bytes)-int(missing):][:min(int(missing), most)])
	}
	return nil
}

// writerWoken reports whether that is why a write has failed, and whether the peer has had all of it by the detour.
func (s *socket) writerWoken(err error) (woken, arrived bool) {
	t := &s.tail
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.woken || !errors.Is(err, os.ErrDeadlineExceeded) {
		return false, false
	}
	t.woken = false
	s.SetWriteDeadline(time.Time{})
	return true, t.peerHas == t.end
}

// spare is what has come by the detour, and has yet to be read.
type spare struct {
	mu    sync.Mutex
	read  int64 // how much of the connection has been, whichever way it came
	bytes []byte
	woken bool
}

// wanted returns the place of the first byte that has not come, and whether all before it have been read.
func (sp *spare) wanted() (place int64, starved bool) {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	return sp.read + int64(len(sp.bytes)), len(sp.bytes) == 0
}

// supply takes bytes from the detour. The connection may have brought some of them meanwhile.
func (s *socket) supply(place int64, bytes []byte) {
	sp := &s.spare
	sp.mu.Lock()
	defer sp.mu.Unlock()
	if known := sp.read + int64(len(sp.bytes)) - place; known >= 0 && known < int64(len(bytes)) {
		sp.bytes, sp.woken = append(sp.bytes, bytes[known:]...), true
		s.SetReadDeadline(longAgo)
	}
}

// readSpare comes before each read of the connection.
func (s *socket) readSpare(p []byte) int {
	sp := &s.spare
	sp.mu.Lock()
	defer sp.mu.Unlock()
	if sp.woken {
		sp.woken = false
		s.SetReadDeadline(time.Time{})
	}
	n := copy(p, sp.bytes)
	sp.read, sp.bytes = sp.read+int64(n), sp.bytes[n:]
	return n
}

// sift comes after. It is given what was read and where that ends, and leaves at its front only what is new.
func (sp *spare) sift(p []byte, end int64, err error) (int, error) {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	if sp.woken && errors.Is(err, os.ErrDeadlineExceeded) {
		err = nil
	}
	n := int(max(0, end-sp.read))
	if n < len(p) {
		copy(p, p[len(p)-n:])
	}
	sp.read, sp.bytes = sp.read+int64(n), sp.bytes[min(n, len(sp.bytes)):]
	return n, err
}
