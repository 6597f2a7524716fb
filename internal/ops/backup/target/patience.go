package target

import (
	"context"
	"io"
	"time"
)

// patience is how long a bucket may give nothing, as a connection can stall without ever breaking.
const patience = time.Minute

// A watch ends a request, with its retries, once that has made no progress for some time.
type watch struct {
	began   time.Time
	atLeast time.Duration
	stalled *time.Timer
}

type watchKey struct{}

// patient watches a request that sends so many bytes. Buffers may swallow them all at once, so it is also given time to drain those.
func patient(ctx context.Context, sends int) (context.Context, context.CancelFunc) {
	const drainsPerSecond = 32 << 10
	ctx, cancel := context.WithCancelCause(ctx)
	w := &watch{began: time.Now(), atLeast: time.Duration(sends/drainsPerSecond) * time.Second}
	w.stalled = time.AfterFunc(patience+w.atLeast, func() { cancel(context.DeadlineExceeded) })
	return context.WithValue(ctx, watchKey{}, w), func() {
		w.stalled.Stop()
		cancel(nil)
	}
}

// A watchedReader tells its request's watch of progress. The longer the request has taken so far, the longer its buffers take to drain.
type watchedReader struct {
	ctx  context.Context
	from io.Reader
}

func (r watchedReader) Read(p []byte) (int, error) {
	n, err := r.from.Read(p)
	w, watched := r.ctx.Value(watchKey{}).(*watch)
	if watched && n > 0 {
		taken := time.Since(w.began)
		w.stalled.Reset(patience + max(taken, w.atLeast-taken))
	}
	return n, err
}
