package replica

import (
	"encoding/binary"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/storage/body"
)

// A backlog's bodies come in the order of the peer's disk, with no word of whose they are. To cross them
// all off the accounts' lists afterwards would leave the disks idle meanwhile. So we remember whose they are.

const (
	// maxExpected bounds that at some 40 MB. What is left out is crossed off by the last pass, like all that a race has missed.
	maxExpected = 1 << 20
	// Crossing off goes through an account's whole list. So it waits until half has come, and is worth a step, or until all has.
	worthAStep  = 16
	crossAtOnce = 512
)

// expected is the bodies whose facts have come without them.
type expected struct {
	ripened chan struct{} // has a value once ripe has grown

	mu   sync.Mutex
	over bool
	by   map[uint64]*expecting // the first bytes of an id will do, as this is only a hint
	ripe map[string]struct{}   // accounts with some to cross off
}

// expecting counts one account's.
type expecting struct {
	of               *expected
	account          string
	missing, arrived int32
}

func hintKey(id mailbox.ContentID) uint64 { return binary.LittleEndian.Uint64(id[:]) }

// note takes the peer's messages for an account, and the bodies that were here when they came. It must run in a step.
func (e *expected) note(a *account, messages []*protocol.Message, held map[mailbox.ContentID]*body.Pin) {
	for _, m := range messages {
		for i := range m.Changes {
			if ch := &m.Changes[i]; ch.Seq <= m.Backlog && ch.NeedsBody() && held[ch.Message.Content] == nil {
				e.add(a, hintKey(ch.Message.Content))
			}
		}
	}
}

func (e *expected) add(a *account, key uint64) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.over || len(e.by) >= maxExpected || e.by[key] != nil {
		return
	}
	if e.by == nil {
		e.by = map[uint64]*expecting{}
	}
	if a.expecting == nil || a.expecting.of != e {
		a.expecting = &expecting{of: e, account: a.name}
	}
	e.by[key] = a.expecting
	a.expecting.missing++
}

// arrive takes a body that has become durable.
func (e *expected) arrive(id mailbox.ContentID) {
	e.mu.Lock()
	defer e.mu.Unlock()
	x := e.by[hintKey(id)]
	if x == nil {
		return
	}
	delete(e.by, hintKey(id))
	if x.missing, x.arrived = x.missing-1, x.arrived+1; x.missing > 0 && x.arrived < max(x.missing, worthAStep) {
		return
	}
	if x.arrived = 0; e.ripe == nil {
		e.ripe = map[string]struct{}{}
	}
	e.ripe[x.account] = struct{}{}
	select {
	case e.ripened <- struct{}{}:
	default:
	}
}

// takeRipe returns the accounts in the order of their keys, as neighbours share the metadata's blocks.
func (e *expected) takeRipe() []string {
	e.mu.Lock()
	ripe := e.ripe
	e.ripe = nil
	e.mu.Unlock()
	return slices.Sorted(maps.Keys(ripe))
}

func (e *expected) end() {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.by, e.over = nil, true
}

// crossOffAsTheyCome returns once offers has, and nothing more is ripe. No client waits for this
// work, and it is much of a catch-up's. So while bodies are still coming, the joins go first.
func (l *link) crossOffAsTheyCome(offers func() error) error {
	over := make(chan error, 1)
	l.workers.Go(func() { over <- offers() })
	var ripened <-chan struct{} // nil until the pair is current
	for current := l.current; ; {
		select {
		case <-current:
			current, ripened = nil, l.expected.ripened
		case <-ripened:
			l.crossOffAll(l.expected.takeRipe())
		case err := <-over:
			l.expected.end()
			l.crossOffAll(l.expected.takeRipe())
			return err
		}
	}
}

func (l *link) crossOffAll(accounts []string) {
	var workers errgroup.Group
	workers.SetLimit(backgroundWorkers())
	for some := range slices.Chunk(accounts, quietBatch) {
		workers.Go(func() error {
			for _, name := range some {
				a := l.r.acquireFor(name, toPass)
				for from, more := (mailbox.ID{}), true; more && l.ctx.Err() == nil; {
					_, from, more, _ = l.crossOff(a, from) // the last pass will meet the error again
				}
				a.release()
			}
			return nil
		})
	}
	_ = workers.Wait()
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
		pins := a.r.opts.Bodies.HoldAll(ids)
		a.held, a.pins = pinsByID(ids, pins), append(a.pins, pins...)
		a.unhurried = len(a.rounds.Pressing(1)) == 0
		rest = a.errand(slices.DeleteFunc(listed, a.rules.CrossOff))
		if a.rounds.Whole() {
			rest, more = errand{}, false
		}
	})
	return rest, next, more && err == nil, err
}
