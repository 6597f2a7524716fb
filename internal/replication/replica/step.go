package replica

import (
	"container/list"
	"fmt"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"time"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/store"
)

// account is an account in memory.
type account struct {
	r         *Replica
	name      string
	shard     *shard
	users     int // under the shard's lock, like idle
	idle      *list.Element
	queue     queue
	news      bell // rings when the peer is heard of the account
	sendQueue sendQueue

	clients  lock // see call.step
	incoming incoming
	flooded  atomic.Bool // as of the last step

	mu lock
	// The three layers of the pure core. All are nil until a step loads them.
	rounds *protocol.Account
	rules  *merge.Account
	ledger *ledger.Ledger

	kv        *store.Account
	ticket    store.Ticket // covers all that clients or the peer may learn of
	busy      bool         // it holds itself in memory until its round is over
	pulling   bool         // a goroutine is fetching its pressing bodies
	late      bool         // the last of those took longer than the peer waits
	going     bool         // one is doing its long work
	waiters   []*waiter
	watchers  map[*handle]struct{}
	steps     uint64
	expecting *expecting
	changed   map[mailbox.ID]struct{} // see TrackChanges
	trackers  int

	// Of the step that is running.
	held      map[mailbox.ContentID]*body.Pin // what the caller has looked up already; nil for a body that isn't here
	pins      []*body.Pin
	eventful  bool // it has taken a message from the peer, or changed something
	unhurried bool // no client waits for the peer to hear what this side holds

	stopwatch stopwatch
}

// waiter waits for something to become true of an account.
type waiter struct {
	ready func() bool // called at the end of each step
	done  func()      // called once, under the account's lock
}

// step is the one path by which an account is read or changed. Whatever work
// learns may leave the server only once the returned ticket is durable.
func (a *account) step(work func(*state)) (_ store.Ticket, err error) {
	r := a.r
	a.mu.Lock()
	defer a.mu.Unlock()
	place := r.side.Place(a.name, r.leaseTime())
	s := r.state.Load()
	if s.closed {
		return 0, store.ErrClosed
	}
	defer func() {
		body.ReleaseAll(a.pins)
		a.held, a.pins, a.eventful, a.unhurried = nil, nil, false, false
		if panicked := recover(); panicked != nil {
			err = a.setAside(panicked)
		}
	}()
	a.load(s)
	if !s.retired() {
		a.ledger.Reclaim() // a machine that has been reinstated hands over its log as any old disk does
	}
	bytes, repairs, mark, empty := a.ledger.Bytes+a.ledger.Bin.Bytes, a.rounds.Repairs, a.ledger.Mark, a.ledger.Messages == 0
	handoffs, forwards, lateMail := a.ledger.Handoffs, a.ledger.Forwards, a.rules.LateMail
	a.rounds.Begin(place, a.setting(s))
	work(s)
	if a.ledger.Forwards > forwards {
		defer r.noteForward()()
	}
	out, quiet := a.rounds.End()
	l := r.conn.Load()
	linked := l != nil && l.id == place.Link()
	if linked { // even with no sync, a commit waits for the disk whenever Pebble starts a new log
		out = l.sendEarly(a, out)
	}
	if err := a.commit(quiet, a.ledger.Mark != mark); err != nil {
		return 0, err
	}

	if linked {
		l.send(a, out)
		l.pullPressing(a)
	}
	a.goOn()
	if a.ledger.Handoffs > handoffs && s.link != nil { // without one, none can end
		r.noteHandoffs()
	}
	if freed := bytes - a.ledger.Bytes - a.ledger.Bin.Bytes; freed > 0 {
		r.opts.Bodies.Freed(freed)
	}
	if empty && a.ledger.Messages > 0 && a.rules.Vacated() {
		r.counts.revived.Add(1)
	}
	if a.rules.LateMail > lateMail {
		r.late.Store(a.name, nil)
		r.counts.lateMail.Add(1)
		r.noteHandoffs() // it may be in quarantine
	}
	r.noteVacated(a.name, a.ledger)
	if n := a.rounds.Repairs - repairs; n > 0 {
		r.counts.repairs.Add(int64(n))
		r.log.Error("the two sides' views of a folder differ, which takes a bug or a bad disk: repairing it under a new UIDVALIDITY", "account", a.name, "folders", n)
	}
	a.eventful = a.eventful || !quiet
	a.waiters = slices.DeleteFunc(a.waiters, func(w *waiter) bool {
		ready := w.ready()
		if ready {
			w.done()
		}
		return ready
	})
	a.steps++
	a.noteHeadroom()
	a.noteFlood(linked)
	a.timeLag(a.rules.Self.Now)
	a.setBusy(!a.rounds.Idle())
	return a.ticket, nil
}

func (a *account) load(s *state) {
	if a.rounds == nil {
		a.kv = a.r.store.Account(a.name)
	}
	if a.kv.Begin(); a.rounds == nil {
		a.rounds = protocol.Open(a.name, a.kv, a.r.base(s, a.name), a.r.side)
		a.rules, a.ledger = &a.rounds.Rules, a.rounds.Ledger
	}
}

func (a *account) setting(s *state) protocol.Setting {
	set := protocol.Setting{Self: s.self, Trusted: s.mayServe, Synced: a.r.store.Seq(), Pending: uint64(a.ticket)}
	set.Now, set.Age, set.Base, set.Holds = time.Now(), a.r.store.Age(), a.r.base(s, a.name), a.holds
	set.Changed = a.changed
	return set
}

// holds implements merge.Self.Holds.
func (a *account) holds(id mailbox.ContentID) bool {
	pin, known := a.held[id]
	if !known {
		pin, _ = a.r.opts.Bodies.Hold(id)
		a.pins = append(a.pins, pin)
	}
	return pin != nil
}

// commit stores a step. A quiet one needs no sync of its own, and wakes no session.
func (a *account) commit(quiet, marked bool) error {
	a.kv.Keep(a.ledger)
	if marked {
		a.kv.Vouch()
	}
	a.ledger.Flush()
	a.r.store.NoteValidity(a.ledger.Counter)
	ticket, err := a.kv.Commit()
	if err != nil {
		return err
	}
	a.rounds.Committed(uint64(ticket))
	if marked { // after the commit, so that whoever clears the witness sees either the mark or this
		ticket = max(ticket, a.r.store.NoteLiveMark())
	}
	if ticket != 0 && !quiet {
		a.ticket = ticket
		for h := range a.watchers {
			h.notify()
		}
	}
	return nil
}

// setAside undoes a step that has met a bug, so that it costs only this account, and only until it is tried again.
func (a *account) setAside(panicked any) error {
	a.r.log.Error("setting an account aside, and trying it again later: please report this", "account", a.name, "error", panicked, "stack", string(debug.Stack()))
	if a.kv != nil {
		a.kv.Discard()
	}
	a.r.side.SetAside(a.name, a.r.now())
	for _, w := range a.waiters {
		w.done()
	}
	a.rounds, a.rules, a.ledger, a.waiters = nil, nil, nil, nil
	a.setBusy(false)
	return fmt.Errorf("%w (%v)", backend.ErrUnavailable, panicked)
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
		a.sendQueue.forget()
		a.release() // never the last: whoever steps an account holds it
	}
}

// signal is a waiter that a goroutine can select on.
type signal struct {
	waiter
	fired chan struct{}
}

// when returns a signal that fires once ready holds. Call it in a step.
func (a *account) when(ready func() bool) *signal {
	w := &signal{fired: make(chan struct{})}
	w.waiter = waiter{ready, func() { close(w.fired) }}
	a.waiters = append(a.waiters, &w.waiter)
	return w
}

// cancel is for a signal that is no longer waited for.
func (a *account) cancel(w *signal) {
	select {
	case <-w.fired:
		return
	default:
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.waiters = slices.DeleteFunc(a.waiters, func(other *waiter) bool { return other == &w.waiter })
}

// goOn does an account's long work a step at a time, so that its clients get their turns. Call it in a step.
func (a *account) goOn() {
	if a.going || !a.rounds.Unfinished() {
		return
	}
	a.going = true
	a.retain()
	a.r.workers.Go(func() {
		defer a.release()
		for more := true; more; {
			_, err := a.step(func(*state) {})
			a.mu.Lock()
			a.going = err == nil && a.rounds != nil && a.rounds.Unfinished()
			more = a.going
			a.mu.Unlock()
		}
	})
}

// nudge runs a step in which the account notices what has changed around it.
func (r *Replica) nudge(name string, work func(*account)) {
	a := r.acquire(name)
	defer a.release()
	_, _ = a.step(func(*state) { work(a) }) // the server is stopping, or the account is set aside
}
