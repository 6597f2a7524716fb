package replica

import (
	"sync"
	"time"

	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/storage/store"
	"twinbox.dev/twinbox/internal/support/waits"
)

// batch is steps that no client waits for, which one worker runs in a row for neighbouring accounts.
// Each is an ordinary step, by the ordinary rules. They share what costs as much for one as for many:
//
//   - Pebble's iterators, and its commits;
//   - one sync, which the batch asks for when it ends;
//   - one write to the link. So the peer gets their messages together, and takes them as a batch too.
//
// A batch waits neither for that sync nor for the peer. A client takes its account out: see takeOut.
type batch struct {
	link   *link
	reader *store.Reader
	number uint64 // among the replica's
	whole  bool   // it is a convoy, whose steps have one commit

	ticketMu sync.Mutex
	ticket   store.Ticket // the last that any of its messages waits for

	mu    waits.Lock  // not held while a step runs, so that a slow one keeps no other from its commit
	steps []stepped   // that have yet to be committed, and whose accounts are locked
	late  *time.Timer // commits them
}

// A client may have to wait for the steps that are committed with its account's.
const (
	stepsPerCommit = 16
	timePerCommit  = 2 * time.Millisecond
)

// inBatch waits for a turn, and runs steps in a batch. Their accounts must have been acquired.
func (l *link) inBatch(steps func(*batch)) {
	defer l.takeTurn(nil, nil)()
	b := &batch{link: l, number: l.r.accounts.batches.Add(1), reader: l.r.store.NewReader(), mu: waits.NewLock()}
	steps(b)
	b.commit()
	b.reader.Close()
	l.Backlog.Flush() // a bid waits for no sync
	if b.ticket != 0 {
		l.r.store.After(b.ticket, l.Backlog.Flush)
	}
}

// step is account.step, but the commit may come later. A nil batch makes it one by itself.
func (b *batch) step(a *account, work func(*state)) error {
	if b == nil {
		_, err := a.step(work)
		return err
	}
	b.lock(a)
	st, err := b.run(a, work)
	if err != nil {
		a.mu.Unlock()
		return err
	}
	awaited := a.rounds.Awaited()
	full := b.add(st)
	if (full || awaited) && !b.whole {
		b.commit()
	}
	return nil
}

// add hands a step, and its account's lock, to the next commit.
func (b *batch) add(st stepped) (full bool) {
	st.account.retain()
	b.mu.Lock()
	defer b.mu.Unlock()
	b.steps = append(b.steps, st)
	if len(b.steps) == 1 && !b.whole {
		b.late = time.AfterFunc(timePerCommit, b.commit)
	}
	return len(b.steps) == stepsPerCommit
}

// lock never waits for one account while it holds another's lock. A convoy may, as all lock theirs in the same order.
func (b *batch) lock(a *account) {
	if b.whole {
		a.mu.Lock()
	} else if !a.mu.TryLock() {
		b.commit()
		a.mu.Lock()
	}
}

func (b *batch) run(a *account, work func(*state)) (st stepped, err error) {
	defer a.survive(&err)
	a.batch = b
	st, err = a.run(work)
	if err != nil {
		a.batch = nil
		return st, err
	}
	a.kv.Return()
	a.sendEarly(st.ready.Early)
	return st, nil
}

// commit ends the steps that have run. If it fails, the store has stopped, and the link ends.
func (b *batch) commit() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.steps) == 0 {
		return
	}
	if b.late != nil {
		b.late.Stop()
	}
	err := b.link.r.commit(b.steps)
	for i := range b.steps {
		a := b.steps[i].account
		if err == nil {
			_ = b.steps[i].finish() // the account is set aside
		}
		a.mu.Unlock()
		a.release()
	}
	clear(b.steps)
	b.steps = b.steps[:0]
}

// lendReader lets a step read through the batch's iterators, unless they may be older than the account's last commit.
func (b *batch) lendReader(a *account) {
	if b != nil && b.number > a.lastBatch {
		a.kv.Borrow(b.reader)
	}
}

// batched reports whether a step's messages may wait for its batch. One that has outlived its link would never flush the next link's queue.
func (a *account) batched(messages []*protocol.Message) bool {
	if a.batch == nil || a.batch.link != a.link || a.rounds.Awaited() {
		return false
	}
	if len(messages) == 1 && messages[0].EndsJoin() {
		messages[0].Urgent = false
	}
	return !anyUrgent(messages)
}

// after calls send once the ticket is durable, and leaves asking for that to the batch's end.
func (b *batch) after(ticket store.Ticket, send func()) {
	b.ticketMu.Lock()
	b.ticket = max(b.ticket, ticket)
	b.ticketMu.Unlock()
	b.link.r.store.Whenever(ticket, send)
}

// takeOut follows each step. Once a client waits for the account, on either side, nothing of it stays
// behind a batch: neither the sync that our messages need, nor those of the peer's that are waiting for a worker.
func (a *account) takeOut() {
	l := a.link
	if l == nil || !a.rounds.Awaited() {
		return
	}
	first, stranded := a.queue.await(l)
	if first {
		a.r.store.After(a.ticket, func() {})
	}
	if stranded {
		a.retain()
		a.r.workers.Go(func() { l.serve(nil, []*account{a}) })
	}
}
