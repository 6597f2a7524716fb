package replica

import (
	"container/list"
	"fmt"
	"maps"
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
	"twinbox.dev/twinbox/internal/support/waits"
)

// account is an account in memory.
type account struct {
	r         *Replica
	name      string
	shard     *shard
	users     int // under the shard's lock, like idle
	idle      *list.Element
	passing   bool // likewise; see purpose
	queue     queue
	news      waits.Bell // rings when the peer is heard of the account
	sendQueue sendQueue

	clients  waits.Lock // see call.step
	incoming incoming
	flooded  atomic.Bool  // as of the last step
	arriving atomic.Int32 // deliveries that have yet to be answered

	mu waits.Lock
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
	watchers  map[*Session]struct{}
	steps     uint64
	changed   map[mailbox.ID]struct{} // see TrackChanges
	trackers  int
	lastBatch uint64 // the number of the last that had begun when its last step ended
	supply    supply
	lastBin   ledger.Bin // as of its last step
	reach     reach      // likewise

	// Of the step that is running.
	batch     *batch                          // the one that it is part of, or nil
	link      *link                           // the one that it is on, if that has not ended; set once it has run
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

// step is the one path by which an account is read or changed. It does what protocol.Ready asks, in that order.
// Whatever work learns may leave the server only once the returned ticket is durable.
func (a *account) step(work func(*state)) (_ store.Ticket, err error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	defer a.survive(&err)
	var one [1]stepped
	st := &one[0]
	if *st, err = a.run(work); err != nil {
		return 0, err
	}
	a.sendEarly(st.ready.Early) // even with no sync, a commit waits for the disk whenever Pebble starts a new log
	if err := a.r.commit(one[:]); err != nil {
		return 0, err
	}
	return st.ready.Ticket, st.finish()
}

// stepped is a step that has run. Its account stays locked until it is finished, or its commit has failed.
type stepped struct {
	account *account
	ready   protocol.Ready
}

// run is the pure part of a step: it commits nothing, and sends no message. It needs the account's lock. Unless it fails, commit must follow.
func (a *account) run(work func(*state)) (_ stepped, err error) {
	r := a.r
	meetings := r.state.Load().self.Meetings // or a step that began apart could pass for one from after the next link
	place := r.side.Place(a.name, r.leaseTime())
	s := r.state.Load()
	if s.closed {
		return stepped{}, store.ErrClosed
	}
	defer a.survive(&err)
	a.load(s)
	setting := a.setting(s)
	setting.Self.Meetings = meetings
	a.rounds.Begin(place, setting)
	a.rounds.Brief = a.going
	work(s)
	st := stepped{a, a.rounds.End()}
	a.eventful = a.eventful || !st.ready.Quiet
	if l := r.conn.Load(); l != nil && l.id == st.ready.Link {
		a.link = l
	}
	return st, nil
}

// commit stores the steps of different accounts together, and gives their messages their tickets. Unless it fails, each must be finished.
func (r *Replica) commit(steps []stepped) error {
	writes, forwards := make([]store.Step, 0, stepsPerCommit), false
	for i := range steps {
		st := &steps[i]
		writes = append(writes, store.Step{Keys: st.account.kv, Writes: st.ready.Writes})
		forwards = forwards || st.ready.Events.Has(protocol.EventForward)
	}
	if forwards { // a subscriber would be too late: this must be known before anybody can see the commit
		defer r.noteForward()()
	}
	ticket, err := r.store.Commit(writes...)
	for i := range steps {
		a, ready := steps[i].account, &steps[i].ready
		if err != nil {
			a.endStep()
			continue
		}
		a.rounds.Committed(ready, ticket)
		a.ticket = ready.Ticket
	}
	return err
}

// finish queues the messages of a step that is committed, and tells its subscribers. A feature belongs in events.go, and not here.
func (st *stepped) finish() (err error) {
	a := st.account
	defer a.survive(&err)
	if st.ready.Slip != nil && a.link != nil {
		a.link.slips.send(st.ready.Slip, func() { a.send(st.ready.Messages) })
	} else {
		a.send(st.ready.Messages)
	}
	a.r.side.Slips.Drop(st.ready.Spent)
	a.r.petitions.raise(st.ready.Raises)
	a.publish(st.ready.Events)
	a.steps++
	a.setBusy(!a.rounds.Idle())
	a.endStep()
	return nil
}

func (a *account) endStep() {
	body.ReleaseAll(a.pins)
	a.batch, a.lastBatch = nil, a.r.accounts.batches.Load()
	a.link, a.held, a.pins, a.eventful, a.unhurried = nil, nil, nil, false, false
}

// survive is deferred by each part of a step. It turns a panic into an error.
func (a *account) survive(err *error) {
	if panicked := recover(); panicked != nil {
		a.endStep()
		*err = a.setAside(panicked)
	}
}

func (a *account) load(s *state) {
	if a.rounds == nil {
		a.kv = a.r.store.Account(a.name)
	}
	a.kv.Begin()
	a.batch.lendReader(a)
	if a.rounds == nil {
		a.rounds = protocol.Open(a.name, a.kv, a.r.base(s, a.name), a.r.side)
		a.rules, a.ledger = &a.rounds.Rules, a.rounds.Ledger
		a.lastBin = a.ledger.Bin
	}
}

func (a *account) setting(s *state) protocol.Setting {
	set := protocol.Setting{Self: s.self, Trusted: s.mayServe, Service: s.service, Synced: store.Ticket(a.r.store.Seq()), Pending: a.ticket}
	linked := a.r.conn.Load() != nil // the state has it only a moment after the first step may speak on it
	set.Now, set.Age, set.Base, set.Holds = time.Now(), a.r.store.Age(), a.r.base(s, a.name), a.holds
	set.Expect = a.expect
	set.Changed, set.CopyAll = a.changed, a.kv.NeedsWholeCopy()
	if s.link != nil {
		s.link.crossing.describe(&set)
	}
	set.Snapshots, set.Room, set.Frozen = linked, a.supply.hasRoom(), a.supply.frozen
	set.MaxGathered = a.r.snapshots.maxGathered(a.supply.gathered)
	return set
}

// holds implements merge.Self.Holds.
func (a *account) holds(id mailbox.ContentID) bool {
	pin, known := a.held[id]
	if !known {
		pin, _ = a.r.opts.Bodies.Pin(id)
		a.pins = append(a.pins, pin)
	}
	return pin != nil
}

// expect implements merge.Self.Expect.
func (a *account) expect(ids []mailbox.ContentID) {
	pins := a.r.opts.Bodies.PinAll(ids)
	found := pinsByID(ids, pins)
	maps.Copy(found, a.held)
	a.held, a.pins = found, append(a.pins, pins...)
}

// setAside undoes a step that has met a bug, so that it costs only this account, and only until it is tried again.
func (a *account) setAside(panicked any) error {
	a.r.log.Error("setting an account aside, and trying it again later: please report this", "account", a.name, "error", panicked, "stack", string(debug.Stack()))
	if a.kv != nil {
		a.kv.Discard()
	}
	a.endSnapshot()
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
	a.busy = busy
	if busy {
		a.r.accounts.busy.Add(1)
		a.retain()
	} else {
		a.r.accounts.busy.Add(-1)
		a.sendQueue.forget()
		a.release() // never the last: whoever steps an account holds it
	}
}

func (a *account) wakeWaiters() {
	a.waiters = slices.DeleteFunc(a.waiters, func(w *waiter) bool {
		ready := w.ready()
		if ready {
			w.done()
		}
		return ready
	})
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

// goOn does an account's long work a step at a time, so that its clients get their turns.
func (a *account) goOn() {
	if a.going {
		return
	}
	a.going = true
	a.retain()
	a.r.workers.Go(func() {
		defer a.release()
		for more := true; more; {
			err := a.longStep()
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
