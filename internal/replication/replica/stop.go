package replica

import (
	"context"
	"slices"
	"sync"
	"time"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/support/sleep"
)

// Mail may be acknowledged while its body is still crossing. If this side stopped then, the peer would hide that mail and
// later renumber it, and an operator who went on to give up the disk would lose it. So a planned stop hands new mail over.
// It does not wait for a backlog, which may take hours.

const (
	// handOverPatience leaves a stop the time to close the data folder.
	handOverPatience = 15 * time.Second
	// maxNewBodies is more than can cross in that time on a link that is too narrow to keep up with them.
	maxNewBodies = 16384
)

// newBodies are the latest that clients have brought during a link's catch-up, when the queue can't tell them from the backlog.
type newBodies struct {
	mu  sync.Mutex
	ids []mailbox.ContentID
}

func (n *newBodies) note(id mailbox.ContentID) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if len(n.ids) == maxNewBodies {
		n.ids = n.ids[1:]
	}
	n.ids = append(n.ids, id)
}

// call returns the one that has the peer fetch them.
func (n *newBodies) call() []byte {
	n.mu.Lock()
	defer n.mu.Unlock()
	request := []byte{callFetch}
	for _, id := range n.ids {
		request = append(request, id[:]...)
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

// handOver waits for new mail to reach the peer's disk, and for the rounds that are under way.
func (r *Replica) handOver() {
	if s := r.state.Load(); s.link != nil && r.store.Err() == nil {
		ctx, cancel := context.WithTimeout(s.link.ctx, handOverPatience)
		defer cancel()
		if request := s.link.newBodies.call(); !s.safe && len(request) > 1 {
			_, _ = s.link.Calls.Call(ctx, request) // what it fails to hand over is logged below
		}
		for s.safe && r.store.Err() == nil && r.store.Queue().Messages > 0 && sleep.For(ctx, 10*time.Millisecond) {
		}
	}
	for deadline := time.Now().Add(r.opts.Lease / 4); r.accounts.busy.Load() > 0 && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
	if left := r.store.Queue(); left.Messages+left.Changes > 0 {
		r.log.Warn("stopping with mail or changes that may be on this disk only: keep the disk until this side has run again, and caught up",
			"messages", left.Messages, "bytes", left.Bytes, "changes", left.Changes)
	}
}
