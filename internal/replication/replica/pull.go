package replica

import (
	"cmp"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/store"
	"twinbox.dev/twinbox/internal/support/sleep"
)

// Facts wait for no body that has yet to cross. Each account's ledger lists those that it lacks, and they are pulled here:
// new mail's at once, and what is left of the backlog's when the peer has offered what it can in the order of its disk.

const (
	pullAtOnce  = 2048 // bodies of one account
	pullWindow  = 8192 // and of all, in the backlog
	pullers     = 1024
	crossAtOnce = 512 // lines of an account's list, in one step
)

// errand is some of an account's lacking bodies.
type errand struct {
	lines    []ledger.Lack
	meanSize int64
}

// errand must run in a step.
func (a *account) errand(lines []ledger.Lack) errand {
	return errand{lines, a.ledger.Lacking.Bytes / max(1, a.ledger.Lacking.Messages)}
}

// pullPressing ends each step. One errand is under way at a time, and the step that ends it starts the next.
func (l *link) pullPressing(a *account) {
	if a.pulling {
		return
	}
	e := a.errand(a.rounds.Pressing(pullAtOnce))
	if len(e.lines) == 0 {
		return
	}
	vacate, ok := l.roomToPull()
	if !ok || !l.r.enlist() {
		vacate()
		return
	}
	a.pulling = true
	// Once new mail has taken too long, the peer no longer waits for it. It is backlog, and must leave the link to what clients do wait for.
	began, urgent := l.r.now(), !a.late && !a.rounds.PeerWentAhead()
	a.retain()
	go func() {
		defer l.r.workers.Done()
		defer a.release()
		arrived := func() {
			a.pulling, a.late = false, l.r.now()-began > l.standing().Patience
			vacate()
		}
		if l.runErrand(a, e, urgent, arrived) {
			return
		}
		sleep.For(l.ctx, l.r.timing.Interval())
		a.mu.Lock()
		a.pulling = false
		a.mu.Unlock()
		vacate()
		_, _ = a.step(func(*state) {}) // to try again, perhaps on another link
	}()
}

// runErrand pulls bodies, and calls then in the step that notes their arrival. It reports
// false instead if it has got no further, as the link has ended or the disk is full.
func (l *link) runErrand(a *account, e errand, urgent bool, then func()) (ok bool) {
	ids := contentsLacking(e.lines)
	pins, err := l.pull(l.ctx, ids, e.meanSize, urgent)
	if err != nil {
		return false
	}
	defer body.ReleaseAll(pins)
	_, err = a.step(func(*state) {
		a.held, a.unhurried = pinsByID(ids, pins), !urgent && len(a.rounds.Pressing(1)) == 0
		for _, line := range e.lines {
			a.rules.Arrived(line.Message)
		}
		if ok = !a.ledger.Lacks(e.lines[0].Message); ok {
			then()
		}
	})
	return ok && err == nil
}

// crossOff goes through a page of an account's list, and takes off the bodies that have come. It returns the rest of that page.
func (l *link) crossOff(a *account, from mailbox.ID) (rest errand, next mailbox.ID, more bool, err error) {
	defer l.takeTurn(a, nil)()
	_, err = a.step(func(*state) {
		listed := a.ledger.LackingFrom(from, crossAtOnce+1)
		if more = len(listed) > crossAtOnce; more {
			listed, next = listed[:crossAtOnce], listed[crossAtOnce].Message
		}
		ids := contentsLacking(listed)
		pins := a.r.opts.Bodies.PinAll(ids)
		a.held, a.pins = pinsByID(ids, pins), append(a.pins, pins...)
		a.unhurried = len(a.rounds.Pressing(1)) == 0
		rest = a.errand(slices.DeleteFunc(listed, a.rules.CrossOff))
		if a.rounds.Whole() {
			rest, more = errand{}, false
		}
	})
	return rest, next, more && err == nil, err
}

// stillLacking takes the bodies that have come off an account's list, and returns some of the rest. The peer's offers bring most of them.
func (l *link) stillLacking(a *account) (e errand, err error) {
	for from, more := (mailbox.ID{}), true; more && len(e.lines) < pullAtOnce; {
		var rest errand
		rest, from, more, err = l.crossOff(a, from)
		e = errand{append(e.lines, rest.lines...), max(e.meanSize, rest.meanSize)}
	}
	return e, err
}

// pullRest runs an errand, and more of them for so many messages: new mail must not keep a pass from ending.
func (l *link) pullRest(a *account, e errand, messages int64) (err error) {
	for ; err == nil && len(e.lines) > 0 && messages > 0; messages -= int64(len(e.lines)+1) / 2 {
		var whole bool
		if !l.runErrand(a, e, false, func() { whole = a.rounds.Whole() }) {
			return errNoProgress
		}
		if whole {
			break
		}
		e, err = l.stillLacking(a)
	}
	return err
}

var errNoProgress = errors.New("the link has ended, or the disk is full")

func contentsLacking(lines []ledger.Lack) []mailbox.ContentID {
	ids := make([]mailbox.ContentID, len(lines))
	for i, line := range lines {
		ids[i] = line.Content
	}
	return ids
}

// pullBacklog goes through the accounts that lack bodies, for as long as the link lives.
func (l *link) pullBacklog(beingRebuilt bool) {
	if l.takeStream(beingRebuilt) != nil || !l.passFence() { // a step that lists an awaited body may have yet to count it
		return
	}
	for whole, current := false, false; ; {
		select {
		case <-l.current: // then every fact of the backlog is here
			current = true
		default:
		}
		lacking := l.r.store.Queue().Lacking > 0
		if lacking {
			lacking = !l.pullPass()
		}
		if current && !lacking && !whole {
			if l.r.store.Sync() != nil { // the peer will count on their entries
				return
			}
			whole = true
			close(l.whole)
		}
		rest, event := l.r.timing.Interval(), l.current
		if current {
			event = nil
		}
		if l.r.pause(l.ctx, l.r.state.Load().replaced, event, rest) != nil {
			return
		}
	}
}

// pullPass reports whether it has got every body that was lacking. A few workers
// do the steps, so that clients keep their share of the processors; only waiting for the peer is done by many.
func (l *link) pullPass() bool {
	window := semaphore.NewWeighted(pullWindow)
	var workers, errands errgroup.Group
	errands.SetLimit(pullers)
	visit := func(q store.Queued) error {
		a := l.r.acquireFor(q.Account, toPass)
		defer a.release()
		e, err := l.stillLacking(a)
		slots := int64(len(e.lines))
		if err != nil || slots == 0 {
			return err
		}
		if err := window.Acquire(l.ctx, slots); err != nil {
			return err
		}
		a.retain()
		errands.Go(func() error {
			defer window.Release(slots)
			defer a.release()
			return l.pullRest(a, e, q.Lacking.Messages)
		})
		return nil
	}
	next := make(chan store.Queued, 32*backgroundWorkers())
	for range backgroundWorkers() {
		workers.Go(func() (failed error) {
			for q := range next {
				failed = cmp.Or(visit(q), failed)
			}
			return failed
		})
	}
	err := Each(l.ctx, l.r.store.Dirty, func(q store.Queued) error {
		if q.Lacking.Messages > 0 {
			next <- q
		}
		return nil
	})
	close(next)
	return errors.Join(err, workers.Wait(), errands.Wait()) == nil
}

// listLost has this side look for the bodies that the peer calls lost, so that both sides name them to the operator and go on looking.
func (l *link) listLost(messages []*protocol.Message) {
	var ids []mailbox.ContentID
	for _, m := range messages {
		for _, ch := range m.Changes {
			if ch.Message != nil && ch.Message.Lost() {
				ids = append(ids, ch.Message.Content)
			}
		}
	}
	l.r.startRecheck(ids)
}

// listLost is the same for those of a snapshot.
func (a *account) listLost() {
	var ids []mailbox.ContentID
	for _, id := range a.ledger.AllLost() {
		ids = append(ids, a.ledger.Message(id).Content)
	}
	a.r.startRecheck(ids)
}

func (r *Replica) startRecheck(ids []mailbox.ContentID) {
	if len(ids) > 0 && r.enlist() { // it outlasts the link
		go func() {
			defer r.workers.Done()
			r.crew.Losses.Recheck(r.ctx, ids)
		}()
	}
}
