package replica

import (
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/storage/store"
	"twinbox.dev/twinbox/internal/support/sleep"
)

// This file raises the watermarks, by the steps in protocol's awaited.go.

// checkAtOnce bounds the memory that checking takes.
const checkAtOnce = 1 << 17

// crossing is how far the backlogs' bodies have got on a link.
type crossing struct {
	streaming, offersOver, peerWhole atomic.Bool

	counted sync.Once
	all     [ledger.Ways]store.Queue // see countAwaited
}

func (c *crossing) describe(set *protocol.Setting) {
	set.Streaming, set.PeerWhole = c.streaming.Load(), c.peerWhole.Load()
}

// takeStream returns once the peer has offered what it can, and all that was awaited is either here or listed as lacking.
func (l *link) takeStream(beingRebuilt bool) error {
	if err := await(l.ctx, l.r.store.Counted()); err != nil {
		return err
	}
	if err := l.takeOffers(beingRebuilt || l.r.store.Queue().Refilling > 0); err != nil {
		return err
	}
	l.crossing.offersOver.Store(true)
	// One scan for all then costs less than to look for each as its fact comes.
	taken, _ := l.carrier.Crossed()
	if l.crossing.streaming.Load() && (beingRebuilt || l.r.opts.Bodies.WorthScanning(taken)) {
		if err := await(l.ctx, l.current); err != nil {
			return err
		}
	}
	l.crossing.streaming.Store(false)
	return l.raiseWatermark(ledger.In, func() error {
		if l.r.store.Awaited(ledger.In).Accounts == 0 {
			return nil
		}
		return errors.Join(l.checkAwaited(), l.r.store.Sync()) // an account may tell the peer at once that it has them
	})
}

// takeOffers returns once the peer has made its last.
func (l *link) takeOffers(ofAllBodies bool) error {
	ask := func(call ...byte) error {
		_, err := l.Calls.Call(l.ctx, call)
		return err
	}
	if !ofAllBodies {
		return ask(callBackfillOver)
	}
	return l.r.opts.Bodies.Refill(l.ctx, func() error { return ask(callBackfillOver, 1) })
}

// awaitSafe returns once each side has all the bodies of the other's backlog. The pair must be current.
func (l *link) awaitSafe() error {
	l.countAwaited()
	if _, err := l.Calls.Call(l.ctx, []byte{callWhole}); err != nil {
		return err
	}
	l.crossing.peerWhole.Store(true)
	err := l.raiseWatermark(ledger.Out, func() (err error) {
		for _, name := range l.r.side.Aside() {
			err = errors.Join(err, l.stepInTurn(name, func(a *account) { a.ledger.ListPeerAwaits() }))
		}
		return err
	})
	if err != nil {
		return err
	}
	return await(l.ctx, l.whole)
}

// raiseWatermark waits for the steps that are running, and tries to prepare until that works or the link ends.
func (l *link) raiseWatermark(way ledger.Way, prepare func() error) error {
	r := l.r
	if !l.passFence() {
		return l.ctx.Err()
	}
	for err := prepare(); err != nil; err = prepare() {
		if !sleep.For(l.ctx, r.timing.Interval()) {
			return err
		}
	}
	awaited, err := l.raiseUnlessEnded(way)
	if err != nil || !awaited {
		return err
	}
	r.workers.Go(r.stepAll) // for whoever waits until an account is safe
	if way == ledger.Out {
		r.stopIdleWatches()
	}
	return r.store.Sync()
}

// raiseUnlessEnded holds the lock that the next link's meeting needs, as that link may await more under the same number.
func (l *link) raiseUnlessEnded(way ledger.Way) (awaited bool, _ error) {
	l.r.diskMu.Lock()
	defer l.r.diskMu.Unlock()
	if l.standing().Link == 0 {
		return false, ErrApart
	}
	return l.r.store.RaiseWatermark(way)
}

// checkAwaited has each awaited body that isn't here listed as lacking.
func (l *link) checkAwaited() error {
	c := &bodyCheck{link: l, missing: map[string][]mailbox.ID{}}
	if l.r.opts.Bodies.WorthScanning(l.r.store.Awaited(ledger.In).Lacking) {
		return c.scanIndex()
	}
	for last := (store.Manifest{}); l.ctx.Err() == nil; {
		page, err := l.r.store.Manifests(last)
		if err != nil || len(page) == 0 {
			return errors.Join(err, c.lookUp())
		}
		for _, last = range page {
			if len(last.Bodies) == 0 {
				return c.scanIndex()
			}
			if err := c.add(last); err != nil {
				return err
			}
		}
	}
	return l.ctx.Err()
}

// bodyCheck finds the messages whose bodies the peer's stream did not bring.
type bodyCheck struct {
	link     *link
	contents []mailbox.ContentID // to be looked up
	users    []store.User        // of each
	missing  map[string][]mailbox.ID
	found    int // how many of those there have been
}

func (c *bodyCheck) add(m store.Manifest) error {
	for content, message := range m.Bodies.All {
		c.contents, c.users = append(c.contents, content), append(c.users, store.User{Account: m.Account, Message: message})
	}
	if len(c.contents) < checkAtOnce {
		return nil
	}
	return c.lookUp()
}

func (c *bodyCheck) lookUp() error {
	absent, err := c.link.r.opts.Bodies.WhichAbsent(c.contents)
	for _, i := range absent {
		c.note(c.users[i])
	}
	c.contents, c.users = c.contents[:0], c.users[:0]
	return errors.Join(err, c.list())
}

// scanIndex checks every account's bodies.
func (c *bodyCheck) scanIndex() error {
	err := c.link.r.opts.Bodies.EachAbsent(c.link.ctx, func(owners [][]byte) error {
		for _, u := range store.Users(owners) {
			c.note(u)
		}
		if c.found < checkAtOnce {
			return nil
		}
		return c.list()
	})
	return errors.Join(err, c.list())
}

func (c *bodyCheck) note(u store.User) {
	c.missing[u.Account] = append(c.missing[u.Account], u.Message)
	c.found++
}

func (c *bodyCheck) list() error {
	for _, name := range slices.Sorted(maps.Keys(c.missing)) {
		for ids := range slices.Chunk(c.missing[name], crossAtOnce) {
			err := c.link.stepInTurn(name, func(a *account) { a.lookFor(ids) })
			if err != nil {
				return err
			}
		}
	}
	clear(c.missing)
	c.found = 0
	return nil
}

// stepInTurn runs a step that no client waits for, unless the link has ended.
func (l *link) stepInTurn(name string, work func(*account)) error {
	if err := l.ctx.Err(); err != nil {
		return err
	}
	a := l.r.acquireFor(name, toPass)
	defer a.release()
	defer l.takeTurn(a, nil)()
	_, err := a.step(func(*state) { work(a) })
	return err
}

// discountStreamed takes off the totals about as many bodies as have crossed, so that they fall before the watermarks
// rise. That needs the pair to be current: until then, bodies cross whose messages are not among those that are awaited.
func (l *link) discountStreamed(q *store.Queue) {
	in, out, all := l.r.store.Awaited(ledger.In), l.r.store.Awaited(ledger.Out), l.countAwaited()
	discount := func(total *int64, crossed, atFirst, awaited int64) {
		swept := atFirst - awaited
		*total -= max(0, min(crossed-swept, awaited-1, *total-1))
	}
	taken, given := l.carrier.Crossed()
	discount(&q.Lacking, taken, all[ledger.In].Lacking, in.Lacking)
	discount(&q.Messages, given, all[ledger.Out].Messages, out.Messages)
	discount(&q.Bytes, l.carrier.Sent(), all[ledger.Out].Bytes, out.Bytes)
}

// countAwaited returns what was awaited at its first call, which comes once the pair is current and before any sweep.
func (l *link) countAwaited() *[ledger.Ways]store.Queue {
	c := &l.crossing
	c.counted.Do(func() { c.all = [...]store.Queue{l.r.store.Awaited(ledger.In), l.r.store.Awaited(ledger.Out)} })
	return &c.all
}
