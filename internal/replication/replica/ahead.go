package replica

import (
	"sync"
	"sync/atomic"
	"time"

	"twinbox.dev/twinbox/internal/storage/meta"
	"twinbox.dev/twinbox/internal/storage/store"
)

// A few workers that each wait for one block at a time leave a slow disk idle. So in a store that is much larger than its cache,
// the accounts that wait for them are read meanwhile, side by side. See journal/metadata-beyond-memory.md.
const (
	fetchers  = 16
	mostAhead = 1024 // any more that wait for a fetcher do without
	// On a disk that is quicker than this, that costs more than it gains. Only one in so many is read then, to notice a change.
	slowFetch   = time.Millisecond
	quickSample = 32
)

// ahead is the accounts that are to be read. One goroutine adds them, and closes it.
type ahead struct {
	accounts chan string
	start    func()
	quick    atomic.Bool // the last one was
	added    int
}

func newAhead(l *link) *ahead {
	h := new(ahead)
	h.start = sync.OnceFunc(func() {
		h.accounts = make(chan string, mostAhead)
		for range fetchers {
			l.workers.Go(func() { h.fetch(l) })
		}
	})
	return h
}

func (h *ahead) fetch(l *link) {
	for name := range h.accounts {
		if l.ctx.Err() == nil {
			began := time.Now()
			store.FetchAhead(l.r.store, name)
			h.quick.Store(time.Since(began) < slowFetch)
		}
	}
}

// add never waits.
func (h *ahead) add(account string) {
	h.added++
	if !meta.MostlyCold() || h.quick.Load() && h.added%quickSample != 0 {
		return
	}
	h.start()
	select {
	case h.accounts <- account:
	default:
	}
}

func (h *ahead) close() {
	if h.accounts != nil {
		close(h.accounts)
	}
}
