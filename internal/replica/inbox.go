package replica

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"twinbox.dev/twinbox/internal/backend"
	"twinbox.dev/twinbox/internal/body"
	"twinbox.dev/twinbox/internal/codec"
	"twinbox.dev/twinbox/internal/mailbox"
	"twinbox.dev/twinbox/internal/peer"
	"twinbox.dev/twinbox/internal/resync"
	"twinbox.dev/twinbox/internal/store"
)

// inbox is the peer's messages for one account. They wait here for their bodies, so that
// no account holds up another. The peer's windows bound it.
type inbox struct {
	mu      sync.Mutex
	queue   []*resync.Message
	working bool
	urgent  bool   // a client is waiting for the account to join
	hurry   func() // makes the bodies that are being fetched urgent; nil if there is no need
}

// receive hands each message to its account.
func (l *link) receive() error {
	for {
		m, notice, err := l.read(l.Rounds)
		if err != nil {
			return err
		}
		if !l.divert(m, notice) {
			l.post(m)
		}
	}
}

func (l *link) read(s *peer.Stream) (m *resync.Message, notice bool, err error) {
	frame, err := s.Receive()
	if err != nil {
		return nil, false, err
	}
	defer s.Recycle(frame)
	m = new(resync.Message)
	if len(frame) < 8 || codec.Decode(frame[8:], m) != nil || strings.ContainsRune(m.Account, 0) {
		return nil, false, codec.ErrMalformed
	}
	position := binary.BigEndian.Uint64(frame)
	l.r.store.HeardPeer(position)
	return m, position == 0, nil
}

func (l *link) post(m *resync.Message) {
	a := l.r.acquire(m.Account)
	a.inbox.mu.Lock()
	a.inbox.queue = append(a.inbox.queue, m)
	working := a.inbox.working
	a.inbox.working = true
	a.inbox.mu.Unlock()
	if !working {
		l.dispatch(a)
		return
	}
	if m.Urgent {
		a.hurry()
	}
	a.release()
}

// dispatch reuses goroutines, as growing a new one's stack costs as much as a small step.
func (l *link) dispatch(a *account) {
	select {
	case l.jobs <- a:
		return
	default:
	}
	l.workers.Go(func() {
		const linger = time.Second
		idle := time.NewTimer(linger)
		for {
			l.work(a)
			idle.Reset(linger)
			select {
			case a = <-l.jobs:
			case <-idle.C:
				return
			case <-l.Done():
				return
			}
		}
	})
}

func (l *link) work(a *account) {
	defer a.release()
	for {
		messages, ids := a.inbox.take()
		if messages == nil {
			return
		}
		// A server that is closing leaves by itself. To end the link here could cut off its last heartbeat.
		if err := l.take(a, messages, ids); err != nil && l.Err() == nil && !errors.Is(err, store.ErrClosed) {
			l.leave(fmt.Errorf("%w: %w", errCannotStore, err))
		}
		if l.Err() != nil && l.r.opts.Bodies.Full() {
			a.makeRoom(messages)
		}
	}
}

// makeRoom takes the deletions that are stuck behind new mail, which has no room until they are taken.
func (a *account) makeRoom(messages []*resync.Message) {
	epochs := a.r.store.Disk().PeerEpochs
	_, _ = a.step(func(*state) { // fails only if the server is stopping
		for _, m := range messages {
			a.Bury(m.Changes, epochs)
		}
	})
}

// take returns the next messages and the bodies that they need. Those at the
// front that need none go by themselves, as a client may be waiting for one.
func (in *inbox) take() (messages []*resync.Message, ids []mailbox.ContentID) {
	in.mu.Lock()
	defer in.mu.Unlock()
	n := 0
	for ; n < len(in.queue); n++ {
		bodies := in.queue[n].Bodies()
		if n > 0 && len(ids) == 0 && len(bodies) > 0 {
			break
		}
		ids = append(ids, bodies...)
	}
	if in.working = n > 0; !in.working {
		in.queue = nil
		return nil, nil
	}
	messages, in.queue = in.queue[:n:n], in.queue[n:]
	return messages, ids
}

func (l *link) take(a *account, messages []*resync.Message, ids []mailbox.ContentID) error {
	if len(ids) > 0 {
		pins, err := l.fetch(a, ids, slices.ContainsFunc(messages, func(m *resync.Message) bool { return m.Urgent }))
		if err != nil {
			return err
		}
		defer releaseAll(pins)
		for i, pin := range pins {
			if pin == nil {
				// It was deleted meanwhile, or the peer can't read it. It counts as lost once the fact is here.
				defer l.r.lost.add(ids[i])
			}
		}
	}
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
			a.inbox.mu.Lock()
			a.inbox.urgent = false
			a.inbox.mu.Unlock()
		}
	})
	return err
}

func (l *link) fetch(a *account, ids []mailbox.ContentID, urgent bool) ([]*body.Pin, error) {
	l.fetching.Add(1)
	defer l.fetching.Add(-1)
	ctx := l.ctx
	if !urgent {
		// A hurried fetch starts again as urgent, as it may still be waiting its turn to ask. No body crosses twice.
		var hurry context.CancelFunc
		ctx, hurry = context.WithCancel(ctx)
		defer hurry()
		a.inbox.setHurry(hurry)
		defer a.inbox.setHurry(nil)
	}
	// On a full disk, other accounts' deletions get a moment to cross and make room.
	for deadline := time.Now().Add(l.r.opts.Lease / 2); ; {
		pins, err := l.ferry.Fetch(ctx, ids, urgent)
		if err != nil && !urgent && ctx.Err() != nil {
			ctx, urgent = l.ctx, true
			continue
		}
		if !errors.Is(err, backend.ErrDiskFull) || time.Now().After(deadline) || !l.r.sleep(l.r.opts.Lease/16) {
			return pins, err
		}
	}
}

func releaseAll(pins []*body.Pin) {
	for _, pin := range pins {
		pin.Release()
	}
}

func (in *inbox) setHurry(hurry func()) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.hurry = hurry; in.urgent && hurry != nil {
		hurry()
	}
}

// hurry pulls the account's bodies ahead of the backlog.
func (a *account) hurry() {
	a.inbox.mu.Lock()
	defer a.inbox.mu.Unlock()
	if a.inbox.urgent = true; a.inbox.hurry != nil {
		a.inbox.hurry()
	}
}
