package replica

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/frontend/backend"
	"twinbox.dev/twinbox/internal/storage/body"
)

func (h *handle) Read(ctx context.Context, e mailbox.Entry) (backend.Reader, error) {
	return h.a.r.Read(ctx, e.Content)
}

func (h *handle) ReadAhead(entries []mailbox.Entry) { h.a.r.opts.Bodies.ReadAhead(contentsOf(entries)) }

func (h *handle) Skim(entries []mailbox.Entry, visit func(int, io.ReaderAt) bool) {
	h.a.r.opts.Bodies.Skim(contentsOf(entries), visit)
}

func contentsOf(entries []mailbox.Entry) []mailbox.ContentID {
	ids := make([]mailbox.ContentID, len(entries))
	for i, e := range entries {
		ids[i] = e.Content
	}
	return ids
}

// Read opens a body.
func (r *Replica) Read(ctx context.Context, id mailbox.ContentID) (backend.Reader, error) {
	b := &mendingReader{r: r, ctx: ctx, id: id}
	opened, err := r.opts.Bodies.Read(id)
	if needsMending(err) {
		opened, err = b.mend(err)
	}
	if err != nil {
		return nil, err
	}
	b.opened = opened
	return b, nil
}

// mendingReader reads a body, and fetches it from the peer if our copy turns out damaged.
type mendingReader struct {
	r      *Replica
	ctx    context.Context
	id     mailbox.ContentID
	opened backend.Reader
}

func needsMending(err error) bool {
	return errors.Is(err, body.ErrDamaged) || errors.Is(err, body.ErrMissing)
}

func (b *mendingReader) ReadAt(p []byte, offset int64) (int, error) {
	n, err := b.opened.ReadAt(p, offset)
	if !needsMending(err) {
		return n, err
	}
	mended, err := b.mend(err)
	if err != nil {
		return 0, err
	}
	_ = b.opened.Close() // it was only read
	b.opened = mended
	return mended.ReadAt(p, offset)
}

func (b *mendingReader) Close() error { return b.opened.Close() }

func (b *mendingReader) mend(cause error) (backend.Reader, error) {
	ctx, cancel := context.WithTimeout(b.ctx, b.r.lease.Patience())
	defer cancel()
	if b.r.mend(ctx, b.id) {
		return b.r.opts.Bodies.Read(b.id)
	}
	return nil, fmt.Errorf("%w (%w)", backend.ErrUnavailable, cause)
}

// mend fetches a body from the peer. If it can't now, it tries again later.
func (r *Replica) mend(ctx context.Context, id mailbox.ContentID) bool {
	if l := r.state.Load().link; l != nil {
		// The scrub, a reader and keepMending may all come for one body, and it counts once.
		_, shared := r.mending.LoadOrStore(id, nil)
		if !shared {
			defer r.mending.Delete(id)
		}
		lost, _ := r.opts.Bodies.Lost(id) // it is only for the count
		pins, err := l.ferry.Fetch(ctx, []mailbox.ContentID{id}, 0, true)
		defer body.ReleaseAll(pins)
		if err == nil && pins[0] != nil && r.store.Sync() == nil { // or a crash would go back to the damaged copy
			if lost && !shared {
				r.counts.mended.Add(1)
				r.log.Warn("fetched a damaged or missing body from the peer", "content", id)
			}
			return true
		}
	}
	r.lost.add(id)
	return false
}

// keepMending asks again for as long as a body is wanted, since the peer's trouble in reading it may pass.
func (l *link) keepMending() {
	const pause = 8 // lease times
	for {
		for _, id := range l.r.lost.takeAll() {
			if lost, err := l.r.opts.Bodies.Lost(id); lost || err != nil {
				l.r.mend(l.ctx, id)
			}
		}
		select {
		case <-time.After(pause * l.r.opts.Lease):
		case <-l.Done():
			return
		}
	}
}

// spare keeps bodies that no message names yet from being collected.
type spare struct {
	mu     sync.Mutex
	paused bool
	until  atomic.Int64 // the moment up to which bodies that came ahead of their messages wait for them
}

// earlyPatience is how long they wait for a peer that has gone in the middle of catching up.
const earlyPatience = 5 * time.Minute

// noteEarlyBodies is called now and then, and when the link has ended.
func (l *link) noteEarlyBodies() {
	select {
	case <-l.peerDrained:
		l.r.spare.until.Store(0)
	default:
		if l.ferry.Offered() {
			l.r.spare.until.Store(int64(l.r.now() + earlyPatience))
		}
	}
}

// refilling reports whether our own disk is being rebuilt, which unlinks bodies that it is about to need again.
func refilling(b merge.Births) bool { return !b.Rebuilt && !b.Whole && !b.Resumed }

// spareBodies pauses collection while a catch-up or a rebuild is about to need
// such bodies. That only saves sending them again, so a full disk comes first.
func (r *Replica) spareBodies() {
	r.spare.mu.Lock()
	defer r.spare.mu.Unlock()
	s := r.state.Load()
	if s.link != nil {
		s.link.noteEarlyBodies()
	}
	pause := (int64(r.now()) < r.spare.until.Load() || refilling(s.self.Births)) && !r.opts.Bodies.Full()
	if pause && !r.spare.paused {
		r.opts.Bodies.Pause()
	} else if !pause && r.spare.paused {
		r.opts.Bodies.Resume()
	}
	r.spare.paused = pause
}

// lostBodies is the bodies to ask the peer for.
// It is only a short cut: the scrub finds those that don't fit.
type lostBodies struct {
	mu  sync.Mutex
	ids map[mailbox.ContentID]struct{}
}

func (l *lostBodies) add(id mailbox.ContentID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ids == nil {
		l.ids = map[mailbox.ContentID]struct{}{}
	}
	if len(l.ids) < 10_000 {
		l.ids[id] = struct{}{}
	}
}

func (l *lostBodies) takeAll() []mailbox.ContentID {
	l.mu.Lock()
	defer l.mu.Unlock()
	ids := slices.Collect(maps.Keys(l.ids))
	l.ids = nil
	return ids
}
