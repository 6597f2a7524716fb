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
	b := &repairingReader{r: r, ctx: ctx, id: id}
	opened, err := r.opts.Bodies.Read(id)
	if needsRepairing(err) {
		opened, err = b.repair(err)
	}
	if err != nil {
		return nil, err
	}
	b.opened = opened
	return b, nil
}

// repairingReader reads a body, and fetches it from the peer if our copy turns out damaged.
type repairingReader struct {
	r      *Replica
	ctx    context.Context
	id     mailbox.ContentID
	opened backend.Reader
}

func needsRepairing(err error) bool {
	return errors.Is(err, body.ErrDamaged) || errors.Is(err, body.ErrMissing)
}

func (b *repairingReader) ReadAt(p []byte, offset int64) (int, error) {
	n, err := b.opened.ReadAt(p, offset)
	if !needsRepairing(err) {
		return n, err
	}
	repaired, err := b.repair(err)
	if err != nil {
		return 0, err
	}
	_ = b.opened.Close() // it was only read
	b.opened = repaired
	return repaired.ReadAt(p, offset)
}

func (b *repairingReader) Close() error { return b.opened.Close() }

func (b *repairingReader) repair(cause error) (backend.Reader, error) {
	ctx, cancel := context.WithTimeout(b.ctx, b.r.lease.Patience())
	defer cancel()
	if b.r.repair(ctx, b.id) {
		return b.r.opts.Bodies.Read(b.id)
	}
	return nil, fmt.Errorf("%w (%w)", backend.ErrUnavailable, cause)
}

// repair fetches a body from the peer. If it can't now, it tries again later.
func (r *Replica) repair(ctx context.Context, id mailbox.ContentID) bool {
	if l := r.state.Load().link; l != nil {
		// The scrub, a reader and keepRepairing may all come for one body, and it counts once.
		_, shared := r.repairing.LoadOrStore(id, nil)
		if !shared {
			defer r.repairing.Delete(id)
		}
		lost, _ := r.opts.Bodies.Lost(id) // it is only for the count
		pins, err := l.carrier.Fetch(ctx, []mailbox.ContentID{id}, 0, true)
		defer body.ReleaseAll(pins)
		if err == nil && pins[0] != nil && r.store.Sync() == nil { // or a crash would go back to the damaged copy
			if lost && !shared {
				r.counts.repaired.Add(1)
				r.log.Warn("fetched a damaged or missing body from the peer", "content", id)
			}
			return true
		}
	}
	r.lost.add(id)
	return false
}

// keepRepairing asks again for as long as a body is wanted, since the peer's trouble in reading it may pass.
func (l *link) keepRepairing() {
	const pause = 8 // lease times
	for {
		for _, id := range l.r.lost.takeAll() {
			if lost, err := l.r.opts.Bodies.Lost(id); lost || err != nil {
				l.r.repair(l.ctx, id)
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
		if l.carrier.Offered() {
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
