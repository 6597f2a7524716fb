package replica

import (
	"encoding/binary"
	"slices"
	"sync"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/storage/body"
)

// A backlog's bodies come in the order of the peer's disk, with no word of whose they are. To cross them
// all off the accounts' lists afterwards would leave the disks idle meanwhile. So we remember whose they are.

const (
	// maxExpected bounds that at some 40 MB. What is left out is crossed off by the last pass, like all that a race has missed.
	maxExpected = 1 << 20
	maxRipe     = 1 << 15
	// Crossing off goes through an account's whole list. So it waits until half has come, and is worth a step, or until all has.
	worthAStep  = 16
	crossAtOnce = 512
)

// expected is the bodies whose facts have come without them.
type expected struct {
	ripe chan string // accounts with some to cross off

	mu   sync.Mutex
	over bool
	by   map[uint64]*expecting // the first bytes of an id will do, as this is only a hint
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
	x.arrived = 0
	select {
	case e.ripe <- x.account:
	default:
	}
}

func (e *expected) end() {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.by, e.over = nil, true
	close(e.ripe)
}

// crossOffAsTheyCome returns once offers has, and nothing more is ripe.
func (l *link) crossOffAsTheyCome(offers func() error) error {
	var workers sync.WaitGroup
	for range backgroundWorkers() {
		workers.Go(func() {
			for name := range l.expected.ripe {
				a := l.r.acquire(name)
				for from, more := (mailbox.ID{}), true; more && l.ctx.Err() == nil; {
					_, from, more, _ = l.crossOff(a, from) // the last pass will meet the error again
				}
				a.release()
			}
		})
	}
	defer workers.Wait()
	defer l.expected.end()
	return offers()
}

// crossOff goes through a page of an account's list, and takes off the bodies that have come. It returns the rest of that page.
func (l *link) crossOff(a *account, from mailbox.ID) (rest errand, next mailbox.ID, more bool, err error) {
	defer l.takeTurn(a, nil)()
	_, err = a.step(func(*state) {
		listed := a.LackingFrom(from, crossAtOnce+1)
		if more = len(listed) > crossAtOnce; more {
			listed, next = listed[:crossAtOnce], listed[crossAtOnce].Message
		}
		ids := contentsLacking(listed)
		pins := a.r.opts.Bodies.HoldAll(ids)
		a.held, a.pins = pinsByID(ids, pins), append(a.pins, pins...)
		a.unhurried = len(a.Pressing(1)) == 0
		rest = a.errand(slices.DeleteFunc(listed, func(line ledger.Lack) bool {
			if a.held[line.Content] == nil {
				return false
			}
			a.Arrived(line.Message)
			return !a.Lacks(line.Message)
		}))
		if a.Whole() {
			rest, more = errand{}, false
		}
	})
	return rest, next, more && err == nil, err
}
