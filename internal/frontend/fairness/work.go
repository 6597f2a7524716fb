package fairness

import (
	"runtime"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// An account is busy while it has worked for longer than allowance, less a tenth of the time since.
// Until then nothing limits how many of its sessions are at work, so the others may wait for as long.
const (
	allowance = 25 * time.Millisecond
	recovery  = 10
)

// work is how long an account has worked lately.
type work struct {
	allowed time.Duration

	mu     sync.Mutex
	amount time.Duration
	at     time.Time
}

func (w *work) add(more time.Duration) (total time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := time.Now()
	w.amount, w.at = min(max(0, w.amount-now.Sub(w.at)/recovery)+more, 2*w.allowed), now
	return w.amount
}

// Work is timed by the wall clock, so one stall lengthens the work of every account that was in the midst of some. But all of them
// together can't have worked for longer than the processors could. So beyond that, an overrun makes no account busy.
const overrun = 5 * slice

// newOverruns returns the allowance for those, in milliseconds.
func newOverruns() *rate.Limiter {
	processors := runtime.GOMAXPROCS(0)
	return rate.NewLimiter(rate.Limit(1000*processors), int(overstay.Milliseconds())*processors)
}

// charge adds a stretch of work to the account's.
func (a *Account) charge(took time.Duration) (busy bool) {
	if took > overrun && a.work.add(0) <= allowance && !a.pool.overruns.AllowN(time.Now(), int(min(took, overstay).Milliseconds())) {
		took = slice
	}
	return a.work.add(took) > allowance
}
