package platter

import (
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// The disk that is modelled. It has no cache, so a write costs what a read does.
const (
	// BytesPerSecond is its speed in sequence.
	BytesPerSecond = 150e6
	// Seek is what a request costs that doesn't go on from the last. Those that do, but come one at a time, begin as far apart.
	Seek = time.Second / 200
	// together is how close in time the pieces of one long request arrive, in any order.
	together = time.Millisecond
)

// Use is what a disk has done.
type Use struct {
	Reads, Writes, Seeks int64
	Read, Written        int64 // bytes
	Busy                 time.Duration
}

// Since returns what has been added to an earlier one.
func (u Use) Since(was Use) Use {
	return Use{u.Reads - was.Reads, u.Writes - was.Writes, u.Seeks - was.Seeks, u.Read - was.Read, u.Written - was.Written, u.Busy - was.Busy}
}

// Requests counts reads and writes.
func (u Use) Requests() int64 { return u.Reads + u.Writes }

type request struct {
	offset, length int64
	write          bool
	came           time.Time
	done           chan struct{}
}

// A head serves one request at a time, in the order in which they came.
type head struct {
	mu      sync.Mutex
	slow    bool
	queue   []*request
	running bool
	use     Use

	// Of the last request. The times are the model's own, so a late wake-up costs the next request nothing.
	last         request
	began, ended time.Time
}

func transfer(bytes int64) time.Duration {
	return time.Duration(float64(bytes) / BytesPerSecond * float64(time.Second))
}

// submit returns what is closed once the disk would have finished.
func (h *head) submit(offset int64, length int, write bool) <-chan struct{} {
	r := &request{offset, int64(length), write, time.Now(), make(chan struct{})}
	h.mu.Lock()
	defer h.mu.Unlock()
	if write {
		h.use.Writes, h.use.Written = h.use.Writes+1, h.use.Written+r.length
	} else {
		h.use.Reads, h.use.Read = h.use.Reads+1, h.use.Read+r.length
	}
	if !h.slow {
		close(r.done)
		return r.done
	}
	if h.queue = append(h.queue, r); !h.running {
		h.running = true
		go h.run()
	}
	return r.done
}

func (h *head) run() {
	h.mu.Lock()
	defer h.mu.Unlock()
	for len(h.queue) > 0 {
		h.sleepUntil(h.queue[0].came.Add(together))
		r := h.take()
		h.charge(r)
		h.sleepUntil(h.ended)
		close(r.done)
	}
	h.running = false
}

// sleepUntil lets go of mu. The runtime's timers are too coarse.
func (h *head) sleepUntil(t time.Time) {
	h.mu.Unlock()
	defer h.mu.Lock()
	for left := time.Until(t); left > 0; left = time.Until(t) {
		_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(left))), nil) // a signal may end it
	}
}

// take chooses, of the oldest request and those that came with it, the next that the head would pass.
func (h *head) take() *request {
	distance := func(r *request) uint64 { return uint64(r.offset - h.last.offset - h.last.length) }
	best := 0
	for i, r := range h.queue {
		if r.came.Sub(h.queue[0].came) <= together && distance(r) < distance(h.queue[best]) {
			best = i
		}
	}
	r := h.queue[best]
	h.queue = slices.Delete(h.queue, best, best+1)
	return r
}

func (h *head) charge(r *request) {
	gap, cost, start := r.offset-h.last.offset-h.last.length, transfer(r.length), later(h.ended, r.came)
	switch {
	case gap < 0 || transfer(gap) >= Seek || r.write != h.last.write:
		cost, h.began = cost+Seek, start
		h.use.Seeks++
	case gap > 0 || r.came.After(h.ended): // or else it is more of the same request
		cost, start = cost+transfer(gap), later(start, h.began.Add(Seek))
		h.began = start
	}
	h.last, h.ended = *r, start.Add(cost)
	h.use.Busy += cost
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
