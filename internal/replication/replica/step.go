package replica

import (
	"container/list"
	"slices"
	"sync"
	"time"

	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/storage/store"
)

// account is an account in memory.
type account struct {
	r     *Replica
	name  string
	shard *shard
	users int // under the shard's lock, like idle
	idle  *list.Element
	queue queue

	clients sync.Mutex // see call.step

	mu sync.Mutex
	*protocol.Account
	kv       *store.Account
	ticket   store.Ticket // covers all that clients or the peer may learn of
	busy     bool         // it holds itself in memory until its round is over
	out      []*protocol.Message
	quiet    bool // this step only takes an acknowledgement
	goingOn  bool // it is being served alone while its backlog crosses
	waiters  []*waiter
	watchers map[*handle]struct{}

	stopwatch stopwatch
}

// waiter waits for something to become true of an account, for as long as the link stays the same.
type waiter struct {
	link  *link
	ready func() bool      // called at the end of each step
	done  func(ready bool) // called once, under the account's lock
}

// step is the one path by which an account is read or changed. Whatever work
// learns may leave the server only once the returned ticket is durable.
func (a *account) step(work func(*state)) (store.Ticket, error) {
	r := a.r
	a.mu.Lock()
	defer a.mu.Unlock()
	s := r.state.Load()
	if s.closed {
		return 0, store.ErrClosed
	}
	self := s.self
	self.Now, self.Age, self.Base = time.Now(), r.store.Age(), r.base(s, a.name)
	if a.Account == nil {
		a.kv = r.store.Account(a.name)
	}
	if a.kv.Begin(); a.Account == nil {
		a.Account = protocol.Open(a.name, a.kv, self)
	}
	bytes, repairs := a.Bytes, a.Repairs

	a.Begin(self, s.rounds)
	work(s)
	out := append(a.out, a.Advance()...)
	a.kv.Keep(a.Ledger)
	a.noteHeadroom()
	a.Flush()
	r.store.NoteValidity(a.Counter)
	ticket, err := a.kv.Commit()
	quiet := a.quiet && len(out) == 0
	if a.out, a.quiet = nil, false; err != nil {
		return 0, err
	}

	// An acknowledgement changes nothing that anybody sees, and if it is lost the
	// next join repeats it. So it needs no sync of its own, and wakes no session.
	if ticket != 0 && !quiet {
		a.ticket = ticket
		for h := range a.watchers {
			h.notify()
		}
	}
	if len(out) > 0 {
		s.link.send(a.ticket, out)
	}
	if a.Bytes < bytes {
		r.opts.Bodies.Freed(bytes - a.Bytes)
	}
	if n := a.Repairs - repairs; n > 0 {
		r.counts.repairs.Add(int64(n))
		r.log.Error("the two sides' views of a folder differ, which takes a bug or a bad disk: repairing it under a new UIDVALIDITY", "account", a.name, "folders", n)
	}
	a.waiters = slices.DeleteFunc(a.waiters, func(w *waiter) bool {
		if w.link == s.link && !w.ready() {
			return false
		}
		w.done(w.link == s.link)
		return true
	})
	a.goingOn = a.goingOn && s.link != nil && !a.Joined()
	a.timeLag(self.Now)
	a.setBusy(!a.Idle())
	return a.ticket, nil
}

func (a *account) setBusy(busy bool) {
	if busy == a.busy {
		return
	}
	if a.busy = busy; busy {
		a.r.accounts.busy.Add(1)
		a.retain()
	} else {
		a.r.accounts.busy.Add(-1)
		a.release() // never the last: whoever steps an account holds it
	}
}

// signal is a waiter that a goroutine can select on.
type signal struct {
	waiter
	fired chan struct{}
}

// when returns a signal that fires once ready holds, or the link changes. Call it in a step.
func (a *account) when(s *state, ready func() bool) *signal {
	w := &signal{fired: make(chan struct{})}
	w.waiter = waiter{s.link, ready, func(bool) { close(w.fired) }}
	a.waiters = append(a.waiters, &w.waiter)
	return w
}

// cancel is for a signal that is no longer waited for.
func (a *account) cancel(w *signal) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.waiters = slices.DeleteFunc(a.waiters, func(other *waiter) bool { return other == &w.waiter })
}
