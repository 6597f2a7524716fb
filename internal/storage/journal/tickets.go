package journal

import (
	"sync"
	"sync/atomic"
	"time"
)

// tickets runs one sync at a time, for everything that was committed before it began, and wakes those who wait for it.
type tickets struct {
	owner Owner
	made  time.Time

	begun, durable atomic.Uint64 // durable is the watermark
	busySince      atomic.Int64  // since it was made; 0 between syncs
	wake, synced   chan struct{} // nil until the start

	mu       sync.Mutex
	waiting  []callback
	released atomic.Uint64 // every callback up to this ticket has run
}

type callback struct {
	ticket Ticket
	run    func()
}

func (q *tickets) start(sync func() error) {
	q.wake, q.synced = make(chan struct{}, 1), make(chan struct{}, 1)
	q.owner.Workers.Go(func() {
		for q.await(q.synced) {
			q.runDue()
		}
	})
	q.owner.Workers.Go(func() {
		for q.await(q.wake) {
			if q.run(sync) != nil {
				return
			}
		}
	})
}

// await reports false if the store stops first.
func (q *tickets) await(signal <-chan struct{}) bool {
	select {
	case <-q.owner.Stopped:
		return false
	case <-signal:
		return true
	}
}

func (q *tickets) run(sync func() error) error {
	q.busySince.Store(int64(time.Since(q.made)))
	defer q.busySince.Store(0)
	if err := sync(); err != nil {
		return err
	}
	q.durable.Store(q.begun.Load())
	signal(q.synced)
	return nil
}

// Begin implements Writer.
func (q *tickets) Begin() Ticket { return Ticket(q.begun.Add(1)) }

// Ticket implements Tickets.
func (q *tickets) Ticket() Ticket { return Ticket(q.begun.Load() + 1) }

// Durable implements Tickets.
func (q *tickets) Durable() Ticket { return Ticket(q.durable.Load()) }

// runDue runs the callbacks that syncs have made due, in order. It has its own goroutine, and
// holds no lock meanwhile: in a catch-up there are thousands to a sync, and the next must not wait for them.
func (q *tickets) runDue() {
	var due []callback
	for {
		q.mu.Lock()
		durable, left := q.durable.Load(), q.waiting[:0]
		for _, c := range q.waiting {
			if c.ticket <= Ticket(durable) {
				due = append(due, c)
			} else {
				left = append(left, c)
			}
		}
		clear(q.waiting[len(left):])
		if q.waiting = left; len(due) == 0 {
			q.released.Store(durable)
			q.mu.Unlock()
			return
		}
		q.mu.Unlock()
		for _, c := range due {
			c.run()
		}
		clear(due)
		due = due[:0]
	}
}

// Probe implements Tickets.
func (q *tickets) Probe() { signal(q.wake) }

// After implements Tickets.
func (q *tickets) After(t Ticket, run func()) {
	if uint64(t) > q.released.Load() && q.enqueue(callback{t, run}) {
		if uint64(t) > q.begun.Load() {
			q.Probe()
		}
		return
	}
	run()
}

// Whenever implements Tickets.
func (q *tickets) Whenever(t Ticket, run func()) {
	if uint64(t) <= q.released.Load() || !q.enqueue(callback{t, run}) {
		run()
	}
}

// enqueue reports false if the callback's turn has come already.
func (q *tickets) enqueue(c callback) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if uint64(c.ticket) <= q.released.Load() {
		return false
	}
	q.waiting = append(q.waiting, c)
	return true
}

// Wait implements Tickets.
func (q *tickets) Wait(t Ticket) error {
	if uint64(t) <= q.durable.Load() {
		return nil
	}
	done := make(chan struct{})
	q.After(t, func() { close(done) })
	select {
	case <-done:
		return nil
	case <-q.owner.Stopped:
		return q.owner.Err()
	}
}

// Stalled implements Tickets.
func (q *tickets) Stalled() time.Duration {
	if since := q.busySince.Load(); since != 0 {
		return time.Since(q.made) - time.Duration(since)
	}
	return 0
}
