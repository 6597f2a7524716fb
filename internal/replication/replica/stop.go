package replica

import (
	"context"
	"slices"
	"sync"
	"time"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/support/sleep"
)

// Mail may be acknowledged while its body is still crossing. If this side stopped then, the peer would hide that mail and
// later renumber it, and an operator who went on to give up the disk would lose it. So a planned stop hands new mail over.
// It does not wait for a backlog, which may take hours.

const (
	// HandOverPatience leaves a stop the time to close the data folder.
	HandOverPatience = 15 * time.Second
	// maxNewBodies is more than can cross in that time on a link that is too narrow to keep up with them.
	maxNewBodies = 16384
	// stillNew is how long before a link began a body may have come, on an earlier link that ended while it was crossing.
	stillNew = 30 * time.Second
)

// newBodies are the latest that clients have brought while there was a link. In a catch-up the queue can't tell them from the backlog.
type newBodies struct {
	mu     sync.Mutex
	bodies []newBody
}

type newBody struct {
	id   mailbox.ContentID
	came protocol.Moment
}

func (n *newBodies) note(id mailbox.ContentID, now protocol.Moment) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if len(n.bodies) == maxNewBodies {
		n.bodies = n.bodies[1:]
	}
	n.bodies = append(n.bodies, newBody{id, now})
}

// call returns the one that has the peer fetch those that have come since a moment.
func (n *newBodies) call(since protocol.Moment) []byte {
	n.mu.Lock()
	defer n.mu.Unlock()
	request := []byte{callFetch}
	for _, b := range n.bodies {
		if b.came >= since {
			request = append(request, b.id[:]...)
		}
	}
	return request
}

func (l *link) answerFetch(ctx context.Context, request []byte) error {
	const size = len(mailbox.ContentID{})
	if len(request)%size != 0 {
		return codec.ErrMalformed
	}
	var ids []mailbox.ContentID
	for id := range slices.Chunk(request, size) {
		ids = append(ids, mailbox.ContentID(id))
	}
	// A body that the peer no longer has is not lost: its delivery may have been refused, or its message deleted.
	pins, err := l.carrier.Fetch(ctx, ids, 0, true)
	body.ReleaseAll(pins)
	return err
}

// HandOver waits for new mail to reach the peer's disk, and for the rounds that are under way. It touches no disk.
func (r *Replica) HandOver() {
	if s := r.state.Load(); s.carrying() != nil && r.store.Err() == nil {
		r.handOverMail(s)
	}
	for deadline := time.Now().Add(r.opts.Lease / 4); (r.accounts.busy.Load() > 0 || !r.counted()) && r.store.Err() == nil && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
	counted, left, held := r.counted(), r.store.Queue(), r.Status().Exposure.Held
	left.Messages, left.Bytes = left.Messages+held.Messages, left.Bytes+held.Bytes
	if !counted || left.Messages+left.Changes > 0 {
		r.log.Warn("stopping with mail or changes that may be on this disk only: keep the disk until this side has run again, and caught up",
			"messages", left.Messages, "bytes", left.Bytes, "changes", left.Changes)
	}
}

func (r *Replica) handOverMail(s *state) {
	l := s.carrying()
	ctx, cancel := context.WithTimeout(l.ctx, HandOverPatience)
	defer cancel()
	since, crossing := s.since.Sub(r.started), func() bool { return s.safe && r.store.Queue().Messages+r.Status().Exposure.Held.Messages > 0 }
	if s.copyOnly != nil { // that may have lasted for hours, and what it copies stays in the queue
		since, crossing = r.now(), func() bool { return r.accounts.busy.Load() > 0 }
	}
	if request := r.newBodies.call(since - stillNew); !s.safe && len(request) > 1 {
		_, _ = l.Calls.Call(ctx, request) // HandOver logs what is left
	}
	for crossing() && r.store.Err() == nil && sleep.For(ctx, 10*time.Millisecond) {
	}
}

// counted reports whether the queue's totals are right. Just after a start they are too low.
func (r *Replica) counted() bool {
	select {
	case <-r.store.Counted():
		return true
	default:
		return false
	}
}
