package replica

import (
	"context"
	"errors"
	"fmt"
	"io"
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

func (h *handle) ReadAhead(entries []mailbox.Entry) {
	r := h.a.r
	ids, l := r.opts.Bodies.ReadAhead(contentsOf(entries)), r.state.Load().link
	if len(ids) == 0 || l == nil || !r.enlist() {
		return
	}
	var size int64
	for _, e := range entries {
		size += e.Size
	}
	go func() {
		defer r.workers.Done()
		pins, _ := l.pull(l.ctx, ids, size/int64(len(entries)), true) // Read will meet the error again
		body.ReleaseAll(pins)
	}()
}

func (h *handle) RemoteHeaders(ctx context.Context, entries []mailbox.Entry) map[mailbox.ContentID][]byte {
	r := h.a.r
	ids, l := r.opts.Bodies.NotHere(contentsOf(entries)), r.state.Load().link
	if len(ids) == 0 || l == nil {
		return nil
	}
	texts, _ := l.carrier.Headers(ctx, ids) // Read will meet the error again
	headers := map[mailbox.ContentID][]byte{}
	for i, text := range texts {
		if len(text) > 0 {
			headers[ids[i]] = text
		}
	}
	return headers
}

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
	b := &readThrough{r: r, ctx: ctx, id: id}
	opened, err := r.opts.Bodies.Read(id)
	if body.Absent(err) {
		opened, err = b.pull(err)
	}
	if err != nil {
		return nil, err
	}
	b.opened = opened
	return b, nil
}

// readThrough reads a body, and fetches it from the peer if it is not here, or our copy turns out damaged.
type readThrough struct {
	r      *Replica
	ctx    context.Context
	id     mailbox.ContentID
	opened backend.Reader
}

func (b *readThrough) ReadAt(p []byte, offset int64) (int, error) {
	n, err := b.opened.ReadAt(p, offset)
	if !body.Absent(err) {
		return n, err
	}
	repaired, err := b.pull(err)
	if err != nil {
		return 0, err
	}
	_ = b.opened.Close() // it was only read
	b.opened = repaired
	return repaired.ReadAt(p, offset)
}

func (b *readThrough) Close() error { return b.opened.Close() }

func (b *readThrough) pull(cause error) (backend.Reader, error) {
	if err := b.r.obtain(b.ctx, b.id, true); err != nil {
		return nil, fmt.Errorf("%w (%w, and %w)", backend.ErrUnavailable, cause, err)
	}
	return b.r.opts.Bodies.Read(b.id)
}

var errPeerLacks = errors.New("the peer has no sound copy either")

// obtain pulls one body. It waits for as long as the link lives.
func (r *Replica) obtain(ctx context.Context, id mailbox.ContentID, urgent bool) error {
	l := r.state.Load().link
	if l == nil {
		return ErrApart
	}
	damaged := r.opts.Bodies.Listed(id)
	pins, err := l.pull(ctx, []mailbox.ContentID{id}, 0, urgent)
	defer body.ReleaseAll(pins)
	switch {
	case err != nil:
		return err
	case pins[0] == nil:
		return errPeerLacks
	case damaged:
		r.log.Warn("fetched a damaged or missing body from the peer", "content", id)
		return r.store.Sync() // or a crash would go back to the damaged copy
	}
	return nil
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
