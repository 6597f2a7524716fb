package fairness

import (
	"container/list"
	"context"
	"net/netip"
	"sync/atomic"
	"time"
)

const (
	// slice is how long a turn lasts, if its work calls Work often enough.
	slice = 2 * time.Millisecond
	// shortIO is the longest that a read or write is taken for work. Beyond it, it is waiting.
	shortIO = 500 * time.Microsecond
	// overstay ends any turn, so that nothing which hangs keeps a core from others.
	overstay = 250 * time.Millisecond
)

// Turn is one goroutine's right to work for an account. It times that work, and while the
// account is busy it holds one of the pool's cores for it. A nil Turn is always free to work.
type Turn struct {
	account *Account
	from    netip.Addr // of a stranger
	ticket  *Ticket    // likewise
	began   time.Time  // zero while it rests
	ioBegan time.Time  // zero unless BeginIO was the last call
	counted bool       // this slice began with a core
	heavy   bool       // it needs a core, however little its account has worked

	granted   chan struct{}
	grantedAt time.Time     // under the lock of the cores, as is place
	place     *list.Element // in its line
	hasCore   atomic.Bool
	lapses    atomic.Int64 // when the core may be taken away, by clock
}

// Turn returns a turn that is at rest.
func (a *Account) Turn() *Turn { return &Turn{account: a} }

// Work returns when the goroutine may work, or go on working. Call it every millisecond or so.
func (t *Turn) Work(ctx context.Context) error {
	if t == nil {
		return ctx.Err()
	}
	t.ticket.note(aTurn, true)
	if t.renew() {
		return ctx.Err()
	}
	if t.granted == nil {
		t.granted = make(chan struct{}, 1)
	}
	if err := t.account.pool.cores.acquire(ctx, t); err != nil {
		return err
	}
	t.begin(true)
	return ctx.Err()
}

// TryWork is Work for a helper, which had better give up than wait or make others wait.
func (t *Turn) TryWork() bool {
	if t == nil || t.renew() {
		return true
	}
	if !t.account.pool.cores.acquireSpare(t) {
		return false
	}
	t.begin(true)
	return true
}

// renew reports whether work may go on without asking for a core. If not, the turn is at rest.
func (t *Turn) renew() bool {
	now := time.Now()
	t.endIO(now)
	if !t.began.IsZero() && now.Sub(t.began) < slice && t.counted == t.hasCore.Load() {
		return true
	}
	switch busy := t.charge(); {
	case !busy:
		t.giveUpCore()
		t.begin(false)
	case t.hasCore.Load() && t.account.pool.cores.waiters.Load() == 0:
		t.begin(true)
	default:
		t.giveUpCore()
		return false
	}
	return true
}

func (t *Turn) begin(withCore bool) {
	t.began, t.counted = time.Now(), withCore
	t.lapseIn(t.began, overstay)
}

var epoch = time.Now()

// clock makes a number of a time, without the jumps of the time of day.
func clock(t time.Time) int64 { return int64(t.Sub(epoch)) }

func (t *Turn) lapseIn(now time.Time, d time.Duration) { t.lapses.Store(clock(now) + int64(d)) }

// BeginIO comes before a read or write that may have to wait; call Work after it. The turn lapses if it does wait.
// To rest instead would leave copying, encrypting and decompressing out of the count.
func (t *Turn) BeginIO() {
	if t == nil || t.began.IsZero() || !t.ioBegan.IsZero() {
		return
	}
	t.ticket.note(aTurn, false)
	t.ioBegan = time.Now()
	t.lapseIn(t.ioBegan, shortIO)
}

func (t *Turn) endIO(now time.Time) {
	if t.ioBegan.IsZero() {
		return
	}
	t.began, t.ioBegan = t.began.Add(max(0, now.Sub(t.ioBegan)-shortIO)), time.Time{}
	t.lapseIn(now, overstay)
}

// Rest ends the turn, before a wait or when the work is done.
func (t *Turn) Rest() {
	if t != nil && !t.began.IsZero() {
		t.ticket.note(aTurn, false)
		t.endIO(time.Now())
		t.charge()
		t.giveUpCore()
	}
}

// Worked is Rest, after a piece of work that may have been done without calling Work.
func (t *Turn) Worked(took time.Duration) {
	if t != nil && t.began.IsZero() {
		t.account.charge(took)
	}
	t.Rest()
}

// charge adds the slice to the account's work.
func (t *Turn) charge() (busy bool) {
	var took time.Duration
	if !t.began.IsZero() {
		took, t.began = time.Since(t.began), time.Time{}
	}
	return t.account.charge(took) || t.heavy
}

func (t *Turn) giveUpCore() {
	if t.counted {
		t.counted = false
		t.account.pool.cores.release(t)
	}
}
