package replica

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/support/openfiles"
)

// Read implements backend.Account.
func (h *Session) Read(ctx context.Context, e mailbox.Entry) (backend.Reader, error) {
	opened, err := h.a.r.read(e.Content, func() error {
		return h.obtainAll(ctx, []ledger.Lack{{Message: e.Message, Content: e.Content}})
	})
	if err != nil {
		return nil, err
	}
	reader := h.a.name
	if h.guest != nil {
		reader = h.guest.Key
	}
	release, err := openfiles.Process.TakeBody(reader)
	if err != nil {
		return nil, errors.Join(err, opened.Close())
	}
	return download{opened, release}, nil
}

// A download counts among the open files, as a slow client keeps it for long. The server's own reads are never refused for that.
type download struct {
	backend.Reader
	release func()
}

func (d download) Close() error {
	defer d.release()
	return d.Reader.Close()
}

// obtainAll returns once the bodies are here. While the peer is only slow, or not yet known to be gone, it waits. If
// a body can't be had it returns backend.ErrWithdrawn, once that message has no UID: a client would never ask again for one that stood.
func (h *Session) obtainAll(ctx context.Context, lacking []ledger.Lack) error {
	r, a := h.a.r, h.a
	for {
		if l := r.state.Load().link; l != nil {
			if all, err := l.obtain(ctx, contentsLacking(lacking), true); all || err != nil && l.Err() == nil {
				return err
			}
		}
		var absent, withdrawn bool
		if err := a.call(ctx, nil).read(func() error {
			absent, withdrawn = false, false
			for _, line := range lacking {
				if !a.holds(line.Content) {
					absent, withdrawn = true, a.rules.Withdraw(line.Message) || withdrawn
				}
			}
			if absent && !withdrawn && a.link == nil && a.rules.NeedsPeer() { // the peer may count on us to withdraw nothing
				return backend.ErrUnavailable
			}
			return nil
		}); err != nil || !absent {
			return err
		}
		if withdrawn {
			return backend.ErrWithdrawn
		}
		if err := r.pause(ctx, r.state.Load().replaced, nil, r.timing.Glance()); err != nil {
			return err
		}
	}
}

// ReadAhead implements backend.Account.
func (h *Session) ReadAhead(entries []mailbox.Entry) {
	r := h.a.r
	ids, l := r.opts.Bodies.ReadAhead(ContentsOf(entries)), r.state.Load().link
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

// RemoteHeaders implements backend.Account.
func (h *Session) RemoteHeaders(ctx context.Context, entries []mailbox.Entry) (_ map[mailbox.ContentID][]byte, fetched int, asked bool) {
	r := h.a.r
	ids, l := r.opts.Bodies.NotHere(ContentsOf(entries)), r.state.Load().link
	if len(ids) == 0 || l == nil {
		return nil, 0, len(ids) == 0
	}
	texts, fetched, err := l.carrier.Headers(ctx, ids) // Read will meet the error again
	headers := map[mailbox.ContentID][]byte{}
	for i, text := range texts {
		if len(text) > 0 {
			headers[ids[i]] = text
		}
	}
	return headers, fetched, err == nil
}

// Skim implements backend.Account.
func (h *Session) Skim(entries []mailbox.Entry, visit func(int, io.ReaderAt) bool) {
	h.a.r.opts.Bodies.Skim(ContentsOf(entries), visit)
}

// ContentsOf returns the entries' bodies.
func ContentsOf(entries []mailbox.Entry) []mailbox.ContentID {
	ids := make([]mailbox.ContentID, len(entries))
	for i, e := range entries {
		ids[i] = e.Content
	}
	return ids
}

// Read opens a body for the operator.
func (r *Replica) Read(ctx context.Context, id mailbox.ContentID) (backend.Reader, error) {
	return r.read(id, func() error { return r.obtain(ctx, id, true) })
}

func (r *Replica) read(id mailbox.ContentID, obtain func() error) (backend.Reader, error) {
	b := &readThrough{r: r, obtain: obtain, id: id}
	opened, err := r.opts.Bodies.Read(id)
	if body.Absent(err) || errors.Is(err, body.ErrAway) {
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
	obtain func() error
	id     mailbox.ContentID
	opened backend.Reader
}

func (b *readThrough) ReadAt(p []byte, offset int64) (int, error) {
	n, err := b.opened.ReadAt(p, offset)
	if !body.Absent(err) && !errors.Is(err, body.ErrAway) {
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

// pull keeps no copy of a body whose volume may only be away, and never takes its UID.
func (b *readThrough) pull(cause error) (backend.Reader, error) {
	err := cause
	if !errors.Is(cause, body.ErrAway) {
		err = b.obtain()
	}
	var opened backend.Reader
	if err == nil {
		if opened, err = b.r.opts.Bodies.Read(b.id); !errors.Is(err, body.ErrAway) {
			return opened, err
		}
	}
	if l := b.r.state.Load().link; l != nil && (errors.Is(err, backend.ErrDiskFull) || errors.Is(err, body.ErrAway)) {
		return &remoteBody{link: l, id: b.id}, nil
	}
	return nil, fmt.Errorf("%w (%w, and %w)", backend.ErrUnavailable, cause, err)
}

var errPeerLacks = errors.New("the peer has no sound copy either")

// obtain pulls one body. It waits for as long as the link lives.
func (r *Replica) obtain(ctx context.Context, id mailbox.ContentID, urgent bool) error {
	l := r.state.Load().link
	if l == nil {
		return ErrApart
	}
	all, err := l.obtain(ctx, []mailbox.ContentID{id}, urgent)
	if err == nil && !all {
		return errPeerLacks
	}
	return err
}

// obtain reports whether the peer had them all.
func (l *link) obtain(ctx context.Context, ids []mailbox.ContentID, urgent bool) (all bool, err error) {
	damaged := slices.IndexFunc(ids, l.r.opts.Bodies.Listed)
	pins, err := l.pull(ctx, ids, 0, urgent)
	defer body.ReleaseAll(pins)
	if err != nil || slices.Contains(pins, nil) {
		return false, err
	}
	if damaged >= 0 {
		l.r.log.Warn("fetched a damaged or missing body from the peer", "content", ids[damaged])
		err = l.r.store.Sync() // or a crash would go back to the damaged copy
	}
	return true, err
}

// earlyBodies keeps bodies that no message names yet from being collected.
type earlyBodies struct {
	mu     sync.Mutex
	paused bool
	until  atomic.Int64 // the moment up to which bodies that came ahead of their messages wait for them
}

// earlyPatience is how long they wait for a peer that has gone in the middle of catching up.
const earlyPatience = 5 * time.Minute

// noteEarlyBodies is called now and then, and when the link has ended.
func (l *link) noteEarlyBodies() {
	select {
	case <-l.current:
		l.r.early.until.Store(0)
	default:
		if l.carrier.Offered() {
			l.r.early.until.Store(int64(l.r.now() + earlyPatience))
		}
	}
}

// keepEarlyBodies pauses collection while a catch-up or a rebuild is about to need
// such bodies. That only saves sending them again, so a full disk comes first.
func (r *Replica) keepEarlyBodies() {
	r.early.mu.Lock()
	defer r.early.mu.Unlock()
	s := r.state.Load()
	if s.link != nil {
		s.link.noteEarlyBodies()
	}
	pause := (int64(r.now()) < r.early.until.Load() || s.self.Fill.Unfilled()) && !r.opts.Bodies.Full()
	if pause && !r.early.paused {
		r.opts.Bodies.Pause()
	} else if !pause && r.early.paused {
		r.opts.Bodies.Resume()
	}
	r.early.paused = pause
}

// pull is Carrier.Fetch for bodies whose facts are stored here. One whose pin is nil has become lost.
func (l *link) pull(ctx context.Context, ids []mailbox.ContentID, meanSize int64, urgent bool) ([]*body.Pin, error) {
	l.awaitSturdy()
	pins, err := l.carrier.Fetch(ctx, ids, meanSize, urgent)
	for i, pin := range pins {
		if pin == nil {
			l.r.crew.Losses.Lose(ids[i])
		}
	}
	return pins, err
}
