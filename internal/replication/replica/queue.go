package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/frontend/backend"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/store"
)

// queue is the peer's messages for one account. They wait here for their bodies, so that
// no account holds up another. The peer's windows bound it.
type queue struct {
	mu      sync.Mutex
	queue   []*protocol.Message
	working bool
	urgent  bool   // a client is waiting for the account to join
	hurry   func() // makes the bodies that are being fetched urgent; nil if there is no need
	stored  uint64 // the most of our log that these messages say the peer has stored
}

// post puts a message in its account's queue. The account must then be served.
func (l *link) post(m *protocol.Message) *account {
	a := l.r.acquire(m.Account)
	a.queue.mu.Lock()
	defer a.queue.mu.Unlock()
	a.queue.stored = max(a.queue.stored, m.Stored)
	if a.queue.queue = append(a.queue.queue, m); m.Urgent && a.queue.hurry != nil {
		a.queue.hurry()
	}
	return a
}

// confirms reports whether a message that is still waiting says that the peer has stored our log up to seq.
func (in *queue) confirms(seq uint64) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.stored >= seq
}

// serve takes each account's messages. One that would hold up the rest gets a goroutine of its own.
func (l *link) serve(batch []*account) {
	for _, a := range batch {
		messages, ids := a.queue.take(false)
		if pins, quick := l.quick(a, messages, ids); quick {
			l.done(a, messages, l.step(a, messages))
			body.ReleaseAll(pins)
			messages, ids = a.queue.take(true)
		}
		if messages == nil {
			a.release()
			continue
		}
		l.pool.Go(func() {
			defer a.release()
			for ; messages != nil; messages, ids = a.queue.take(true) {
				l.done(a, messages, l.take(a, messages, ids))
			}
		})
	}
}

// quick reports whether the messages can be taken at once, and if so holds their bodies.
func (l *link) quick(a *account, messages []*protocol.Message, ids []mailbox.ContentID) (pins []*body.Pin, ok bool) {
	const few = 32
	work := 0
	for _, m := range messages {
		if work += 1 + len(m.Changes); m.MayTakeLong() {
			return nil, false
		}
	}
	if work == 0 || work > few || !a.mu.TryLock() {
		return nil, false
	}
	heavy := a.Account != nil && a.Seq-a.Covered > few
	if a.mu.Unlock(); heavy {
		return nil, false
	}
	if pins = l.r.opts.Bodies.HoldAll(ids); slices.Contains(pins, nil) {
		body.ReleaseAll(pins)
		return nil, false
	}
	return pins, true
}

// done acts on the outcome of taking messages.
func (l *link) done(a *account, messages []*protocol.Message, err error) {
	// A server that is closing leaves by itself. To end the link here could cut off its last heartbeat.
	if err != nil && l.Err() == nil && !errors.Is(err, store.ErrClosed) {
		l.leave(fmt.Errorf("%w: %w", errCannotStore, err))
	}
	if l.Err() != nil && l.r.opts.Bodies.Full() {
		a.makeRoom(messages)
	}
}

// makeRoom takes the deletions that are stuck behind new mail, which has no room until they are taken.
func (a *account) makeRoom(messages []*protocol.Message) {
	epochs := a.r.store.Disk().PeerEpochs
	_, _ = a.step(func(*state) { // fails only if the server is stopping
		for _, m := range messages {
			a.ApplyDeletes(m.Changes, epochs)
		}
	})
}

// take returns the next messages and the bodies that they need. Those at the
// front that need none go by themselves, as a client may be waiting for one.
// Whoever gets some must come again, until there are none; nobody else gets any meanwhile.
func (in *queue) take(again bool) (messages []*protocol.Message, ids []mailbox.ContentID) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.working && !again {
		return nil, nil
	}
	n := 0
	for ; n < len(in.queue); n++ {
		bodies := in.queue[n].Bodies()
		if n > 0 && len(ids) == 0 && len(bodies) > 0 {
			break
		}
		ids = append(ids, bodies...)
	}
	if in.working = n > 0; !in.working {
		in.queue, in.stored = nil, 0
		return nil, nil
	}
	messages, in.queue = in.queue[:n:n], in.queue[n:]
	return messages, ids
}

func (l *link) take(a *account, messages []*protocol.Message, ids []mailbox.ContentID) error {
	if len(ids) > 0 {
		if slices.ContainsFunc(messages, func(m *protocol.Message) bool { return m.Urgent && m.Called && !m.Joined }) {
			l.answerCall(a)
		}
		pins, err := l.fetch(a, ids, sizeOf(messages)/int64(len(ids)), slices.ContainsFunc(messages, func(m *protocol.Message) bool { return m.Urgent }))
		if err != nil {
			return err
		}
		defer body.ReleaseAll(pins)
		for i, pin := range pins {
			if pin == nil {
				// It was deleted meanwhile, or the peer can't read it. It counts as lost once the fact is here.
				defer l.r.lose(ids[i])
			}
		}
	}
	return l.step(a, messages)
}

func sizeOf(messages []*protocol.Message) (bytes int64) {
	for _, m := range messages {
		bytes += m.BodyBytes()
	}
	return bytes
}

// answerCall sends our backlog of an account that a client of the peer waits for. It
// crosses while we fetch the peer's, or that client would wait for one after the other.
func (l *link) answerCall(a *account) {
	_, _ = a.step(func(s *state) { // fails only if the server is stopping
		if s.link == l && !a.Joined() {
			a.Want(true)
		}
	})
}

func (l *link) step(a *account, messages []*protocol.Message) error {
	_, err := a.step(func(s *state) {
		// After a message that failed the link has ended, and the later ones must not be taken.
		if s.link != l || l.Err() != nil || l.left.Load() != nil {
			return
		}
		a.quiet = true
		for _, m := range messages {
			a.quiet = a.quiet && m.Joined && m.Through == 0 && m.Verdict == nil
			a.Receive(m)
			a.out = append(a.out, a.Advance()...)
		}
		if a.Joined() {
			a.queue.mu.Lock()
			a.queue.urgent = false
			a.queue.mu.Unlock()
		}
	})
	return err
}

func (l *link) fetch(a *account, ids []mailbox.ContentID, meanSize int64, urgent bool) ([]*body.Pin, error) {
	l.fetching.Add(1)
	defer l.fetching.Add(-1)
	ctx := l.ctx
	if !urgent {
		// A hurried fetch starts again as urgent, as it may still be waiting its turn to ask. No body crosses twice.
		var hurry context.CancelFunc
		ctx, hurry = context.WithCancel(ctx)
		defer hurry()
		a.queue.setHurry(hurry)
		defer a.queue.setHurry(nil)
	}
	// On a full disk, other accounts' deletions get a moment to cross and make room.
	for deadline := time.Now().Add(l.r.opts.Lease / 2); ; {
		pins, err := l.carrier.Fetch(ctx, ids, meanSize, urgent)
		if err != nil && !urgent && ctx.Err() != nil {
			ctx, urgent = l.ctx, true
			continue
		}
		if !errors.Is(err, backend.ErrDiskFull) || time.Now().After(deadline) || !l.r.sleep(l.r.opts.Lease/16) {
			return pins, err
		}
	}
}

func (in *queue) setHurry(hurry func()) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.hurry = hurry; in.urgent && hurry != nil {
		hurry()
	}
}

// hurry pulls the account's bodies ahead of the backlog.
func (a *account) hurry() {
	a.queue.mu.Lock()
	defer a.queue.mu.Unlock()
	if a.queue.urgent = true; a.queue.hurry != nil {
		a.queue.hurry()
	}
}
