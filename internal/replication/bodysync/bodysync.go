// Package bodysync moves message bodies between the two sides of a pair.
//
// A new body is pushed at once. Any other is pulled, on one of two tracks: urgent, for what a
// client waits for, and bulk. Each track has its own workers and memory. The link
// paces both, and urgent goes first. Pushes always travel on the urgent connection, and requests on one of their own.
// A side with a backlog offers it in the order of its disk, and the peer pulls what it lacks.
// Bodies cross as they are stored, and are checked on arrival. For a listing, only their headers cross.
package bodysync

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/replication/peer"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/support/workerpool"
)

// Carrier serves one link, and ends with it. It is safe for concurrent use.
type Carrier struct {
	link     *peer.Link
	bodies   *body.Store
	pacer    *body.Pacer
	remnants *Remnants
	takeTurn func() (done func())
	ctx      context.Context // ends with the link
	tasks    sync.WaitGroup
	pool     *workerpool.Pool
	sender   *sender
	receiver *receiver
	offers   offers
	listings listings
	serving  atomic.Int64 // workers that are reading for the peer
	pushed   atomic.Pointer[func(mailbox.ContentID)]
	pause    atomic.Pointer[func()]
}

// New takes over the link's Asks, Urgent and Bulk streams. takeTurn waits until some work may be done that no client waits for.
func New(link *peer.Link, bodies *body.Store, remnants *Remnants, takeTurn func() (done func())) *Carrier {
	ctx, cancel := context.WithCancel(context.Background())
	f := &Carrier{link: link, bodies: bodies, pacer: body.NewPacer(bodies), remnants: remnants, takeTurn: takeTurn, ctx: ctx}
	f.pool = workerpool.New(&f.tasks, link.Done())
	f.offers.answered = map[int64]chan struct{}{}
	f.listings.room, f.listings.waiting = semaphore.NewWeighted(headersAtOnce), map[int64]*listing{}
	f.listings.reads, f.listings.kept = make(chan struct{}, readsAtOnce), map[mailbox.ContentID]*header{}
	f.sender, f.receiver = newSender(f), newReceiver(f)
	bodies.Throttle().Announce(f.sender.tellPaused)
	f.tasks.Go(func() {
		<-link.Done()
		cancel()
		bodies.Throttle().Announce(nil)
		f.sender.peerPaused(false)
	})
	for _, stream := range append([]*peer.Stream{link.Asks, link.Urgent}, link.Bulk...) {
		f.tasks.Go(func() { f.listen(stream) })
	}
	return f
}

// Wait returns once the link has ended and the carrier has stopped using the store.
func (f *Carrier) Wait() { f.tasks.Wait() }

// Sent returns the size, as mail, of the bodies that the peer has asked for and been sent.
func (f *Carrier) Sent() int64 { return f.sender.sent.Load() }

// Crossed returns about how many bodies of the backlogs have crossed: the peer's, and ours.
func (f *Carrier) Crossed() (taken, given int64) {
	return f.receiver.taken.Load(), f.sender.given.Load()
}

// Serving reports whether the peer is waiting for something that this side is reading.
func (f *Carrier) Serving() bool { return f.serving.Load() > 0 }

// serve counts the caller in, until it calls done.
func (f *Carrier) serve() (done func()) {
	f.serving.Add(1)
	return func() { f.serving.Add(-1) }
}

// AfterPush has stored called for each body that the peer pushes, once it can be held.
func (f *Carrier) AfterPush(stored func(mailbox.ContentID)) { f.pushed.Store(&stored) }

// BeforeBulk has pause called before each piece of a backlog is asked for or read. No urgent body waits for that.
func (f *Carrier) BeforeBulk(pause func()) { f.pause.Store(&pause) }

func (f *Carrier) pauseBulk() {
	if pause := f.pause.Load(); pause != nil {
		(*pause)()
	}
}

// Push sends a record that body.Store.Put has passed to its callback. It copies the record
// and never blocks. If the peer is far behind, or the link too narrow, it sends nothing, and the peer pulls the body.
func (f *Carrier) Push(id mailbox.ContentID, record []byte) (sent bool) {
	return f.sender.push(id, record)
}

// Fetch returns a pin for each id, once its body is stored here. The pin is nil if the peer
// has no sound copy. It fails, holding no pins, if the link or ctx ends or the disk does not take a body.
// Urgent fetches are served in order of size, for which meanSize may be a guess.
func (f *Carrier) Fetch(ctx context.Context, ids []mailbox.ContentID, meanSize int64, isUrgent bool) ([]*body.Pin, error) {
	t := bulk
	if isUrgent {
		t = urgent
	}
	pins := make([]*body.Pin, len(ids))
	for start := 0; start < len(ids); start += maxIDs {
		end := min(start+maxIDs, len(ids))
		if err := f.receiver.fetch(ctx, wish{ids: ids[start:end], track: t, meanSize: meanSize}, pins[start:end]); err != nil {
			body.ReleaseAll(pins)
			return nil, err
		}
	}
	return pins, nil
}

// tell sends a frame without waiting. What it queues is bounded by the wants and pushes that may be outstanding.
func (f *Carrier) tell(fr frame) { f.link.Asks.Send(fr.head(), fr.data) }

func (f *Carrier) listen(stream *peer.Stream) {
	in := &queue{receiver: f.receiver, stream: stream}
	defer in.close()
	for {
		raw, err := stream.Receive()
		if err != nil {
			return
		}
		fr, err := decode(raw)
		switch {
		case err != nil:
		case fr.kind <= kindAbsent:
			err = in.take(fr, raw)
		case fr.kind == kindHeaders:
			err = f.takeHeaders(fr)
			stream.Recycle(raw)
		default:
			err = f.sender.obey(fr)
			stream.Recycle(raw)
		}
		if err != nil {
			f.link.Close(fmt.Errorf("moving bodies: %w", err))
			return
		}
	}
}
