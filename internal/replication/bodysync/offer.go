package bodysync

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/replication/peer"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/segment"
)

// MaxOffered is how many bodies one call of Offer may have.
const MaxOffered = maxIDs

// OfferLength returns how many bodies the next offer should have at most. Nothing can overtake its ids, or those of the request that it calls for.
func (f *Carrier) OfferLength() int {
	if f.link.Wide() {
		return MaxOffered
	}
	return min(f.link.PieceSize()/idSize, MaxOffered)
}

// MaxOffers is how many calls of Offer may be under way at once.
const MaxOffers = 64

// TurnFor comes before the work on one of so many offers that are under way. A few wait for nothing, as they keep the disks busy.
// More are of small mail, and would take the processors from clients.
func (f *Carrier) TurnFor(offers int) (done func()) {
	const few = 8
	if offers <= few {
		return func() {}
	}
	return f.takeTurn()
}

// offers lets the side that has a backlog choose the order in which it is pulled.
type offers struct {
	mu       sync.Mutex
	last     int64
	answered map[int64]chan struct{}
	open     []*[]body.Placed // replaced, and never changed

	taking, taken atomic.Int64 // of the peer's offers
}

// Offer has the peer pull those of the bodies that it lacks, in bulk. It returns
// once the peer has them or has given up, or the link or ctx has ended.
func (f *Carrier) Offer(ctx context.Context, bodies []body.Placed) error {
	defer f.offers.hint(&bodies)()
	ids := make([]mailbox.ContentID, len(bodies))
	age := segment.Ancient
	for i := range bodies {
		if ids[i] = bodies[i].ID; i == 0 || bodies[i].At.Segment != bodies[i-1].At.Segment {
			age = min(age, f.bodies.Volumes.Age(bodies[i].At.Segment))
		}
	}
	pass, err := f.link.Admit(peer.Place{Class: peer.Bodies}, len(ids)*idSize)
	if err != nil {
		return err
	}
	o, answered := &f.offers, make(chan struct{})
	o.mu.Lock()
	o.last++
	o.answered[o.last] = answered
	pass.SendBulk(frame{kind: kindOffer, count: o.last, ids: ids, age: int64(age / time.Second)}.head())
	o.mu.Unlock()
	select {
	case <-answered:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-f.link.Done():
		return f.link.Err()
	}
}

// Offered reports whether the peer has offered any bodies on this link.
func (f *Carrier) Offered() bool { return f.offers.taken.Load() > 0 }

func (f *Carrier) takeOffer(fr frame) error {
	o := &f.offers
	if o.taken.Add(1); o.taking.Add(1) > MaxOffers {
		return errors.New("the peer made too many offers of bodies at once")
	}
	f.tasks.Go(func() {
		f.pauseBulk()
		done := f.TurnFor(int(o.taking.Load()))
		ids := f.bodies.WorthFetching(fr.ids)
		done()
		tier := f.bodies.Volumes.TierFor(time.Duration(fr.age) * time.Second)
		_ = f.receiver.fetch(f.ctx, wish{ids: ids, track: bulk, offered: true, tier: tier}, nil) // whoever needs one of them will fetch it, and see the error
		_ = f.bodies.Sync()                                                                      // the peer will not offer them again; if this fails the server is stopping
		o.taking.Add(-1)
		f.tell(frame{kind: kindAnswer, count: fr.count})
	})
	return nil
}

func (o *offers) answer(number int64) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	answered := o.answered[number]
	if answered == nil {
		return errBadFrame
	}
	delete(o.answered, number)
	close(answered)
	return nil
}

// hint notes where an offer's bodies lie, until done is called.
func (o *offers) hint(bodies *[]body.Placed) (done func()) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.open = append(slices.Clip(o.open), bodies)
	return func() {
		o.mu.Lock()
		defer o.mu.Unlock()
		i := slices.Index(o.open, bodies)
		o.open = slices.Concat(o.open[:i], o.open[i+1:])
	}
}

// hinted returns where each body probably is, if they are some of one offer's, in its order. That is how the peer asks for them.
// A map of all that is on offer would cost each body three misses of the processor's cache.
func (o *offers) hinted(ids []mailbox.ContentID) []segment.Location {
	at, next := make([]segment.Location, len(ids)), 0
	if len(ids) == 0 {
		return at
	}
	for _, p := range o.from(ids[0], len(ids)) {
		if next < len(ids) && p.ID == ids[next] {
			at[next] = p.At
			next++
		}
	}
	return at
}

// from returns the rest of the offer that has a body, or nil. Mostly that is an offer's first.
// It gives up once it has taken about as long as so many lookups would.
func (o *offers) from(first mailbox.ContentID, lookups int) []body.Placed {
	const triesPerLookup = 1024
	o.mu.Lock()
	open := o.open
	o.mu.Unlock()
	for i := range min(MaxOffered, lookups*triesPerLookup/max(1, len(open))) {
		for _, bodies := range open {
			if i < len(*bodies) && (*bodies)[i].ID == first {
				return (*bodies)[i:]
			}
		}
	}
	return nil
}
