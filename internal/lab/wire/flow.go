package wire

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"twinbox.dev/twinbox/internal/support/sleep"
)

// burst is how much unused time a capped flow may make up for. Without it,
// every timer that fires late would cost bandwidth.
const burst = 10 * time.Millisecond

// A flow is one direction of the wire, shared by all connections.
type flow struct {
	bytes atomic.Int64

	mu   sync.Mutex
	held chan struct{} // closed by release; nil unless silent
	busy time.Time     // when the cap has let through all that was booked
	left int64         // bytes until it falls silent; 0 if it won't
}

func (f *flow) holdAfter(bytes int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.left = bytes
}

// spend counts bytes towards holdAfter's.
func (f *flow) spend(n int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.left == 0 {
		return
	}
	if f.left = max(0, f.left-int64(n)); f.left == 0 && f.held == nil {
		f.held = make(chan struct{})
	}
}

func (f *flow) hold() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.held == nil {
		f.held = make(chan struct{})
	}
}

func (f *flow) release() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.left = 0
	if f.held != nil {
		close(f.held)
		f.held = nil
	}
}

// await returns when the time has come and the flow is not silent.
func (f *flow) await(ctx context.Context, due time.Time) error {
	if wait := time.Until(due); wait > 0 {
		sleep.For(ctx, wait)
	}
	f.mu.Lock()
	held := f.held
	f.mu.Unlock()
	if held != nil {
		select {
		case <-held:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// book takes a turn at the cap for up to n bytes, and says for how many and
// when. Turns last about a millisecond, so that a busy connection doesn't
// starve a quiet one.
func (f *flow) book(n int, rate int64) (int, time.Time) {
	if rate <= 0 {
		return n, time.Time{}
	}
	n = min(n, int(rate/1000)+1)
	f.mu.Lock()
	defer f.mu.Unlock()
	if earliest := time.Now().Add(-burst); f.busy.Before(earliest) {
		f.busy = earliest
	}
	f.busy = f.busy.Add(time.Duration(n) * time.Second / time.Duration(rate))
	return n, f.busy
}
