// Package logqueue stands between a server and its log, so that a log which is slow, full or blocked stops no mail.
package logqueue

import (
	"bytes"
	"io"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// bulkRoom is about two seconds of the mail log at 20,000 deliveries a second. Prompt lines have some more, so that it can't crowd them out.
	bulkRoom, promptRoom = 8 << 20, 9 << 20
	// gather is how long bulk lines wait for others to share their write.
	gather = 10 * time.Millisecond
	// patience is how long a prompt line's writer waits. After that nobody does, until the log has caught up.
	patience = 50 * time.Millisecond
)

// Queue passes whole lines on in order, and drops those for which it has no room. It is safe for concurrent use.
type Queue struct {
	out     io.Writer
	dropped atomic.Int64
	timer   *time.Timer // runs drain

	mu       sync.Mutex
	waiting  []byte
	written  chan struct{} // closed once the waiting lines are
	draining bool
	behind   bool
	spare    []byte
}

// New returns a queue for out.
func New(out io.Writer) *Queue {
	q := &Queue{out: out, written: make(chan struct{})}
	q.timer = time.AfterFunc(gather, q.drain)
	return q
}

// Dropped counts the lines that had no room, or whose write failed.
func (q *Queue) Dropped() int64 { return q.dropped.Load() }

// Bulk returns a writer that never waits. A kill loses its last few milliseconds.
func (q *Queue) Bulk() io.Writer { return bulk{q} }

type bulk struct{ *Queue }

func (q bulk) Write(line []byte) (int, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.waiting) == 0 && !q.draining {
		q.timer.Reset(gather)
	}
	q.add(line, bulkRoom)
	return len(line), nil
}

// Write returns once a line is written, while the log keeps up.
func (q *Queue) Write(line []byte) (int, error) {
	q.mu.Lock()
	q.add(line, promptRoom)
	behind := q.behind
	q.mu.Unlock()
	if !behind {
		q.Flush(patience)
	}
	return len(line), nil
}

func (q *Queue) add(line []byte, room int) {
	if len(q.waiting)+len(line) > room {
		q.dropped.Add(1)
		return
	}
	q.waiting = append(q.waiting, line...)
}

// Flush waits, for so long at most, until the lines so far are written.
func (q *Queue) Flush(most time.Duration) {
	q.mu.Lock()
	written := q.written
	q.timer.Reset(0)
	q.mu.Unlock()
	select {
	case <-written:
	case <-time.After(most):
		q.mu.Lock()
		defer q.mu.Unlock()
		q.behind = q.draining // only drain can end that
	}
}

// drain writes until nothing is waiting.
func (q *Queue) drain() {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.draining {
		return
	}
	for q.draining = true; len(q.waiting) > 0; {
		lines, written := q.waiting, q.written
		q.waiting, q.written = q.spare[:0], make(chan struct{})
		q.mu.Unlock()
		n, _ := q.out.Write(lines)
		q.dropped.Add(int64(bytes.Count(lines[max(n, 0):], []byte("\n"))))
		close(written)
		q.mu.Lock()
		q.spare = lines
	}
	close(q.written) // for a Flush that had no lines of its own
	q.written, q.draining, q.behind = make(chan struct{}), false, false
}
