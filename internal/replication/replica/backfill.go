package replica

import (
	"cmp"
	"context"
	"math/bits"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"twinbox.dev/twinbox/internal/replication/bodysync"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/segment"
	"twinbox.dev/twinbox/internal/storage/store"
	"twinbox.dev/twinbox/internal/support/sleep"
	"twinbox.dev/twinbox/internal/support/waits"
)

// A long link takes more offers at once: each lasts two round trips, and clients may have pulled most of its bodies already.
const (
	minOffers    = 6
	maxOffers    = 16
	timePerOffer = 8 * time.Millisecond
)

// offerBytes keeps offers of large mail short. What is on offer may cross again after a loss of power.
const offerBytes = 24 << 20

// An offer of small mail spends its life waiting for round trips and syncs. So while offers
// are answered within promptOffer, more and more of those share the place of one large one.
const (
	promptOffer = 200 * time.Millisecond
	maxSharing  = 8
)

// backfill offers the bodies that arrived while the peer was away, or all to one that is being rebuilt, in the order in which they lie on disk:
// account by account, each would cost a read of its own. It is only a short cut, as the peer pulls any that it still lacks afterwards.
type backfill struct {
	*link
	wantsAll chan bool
	over     chan struct{}
	bytes    atomic.Int64 // of the backlog, when the link came up
}

func newBackfill(l *link) *backfill {
	return &backfill{link: l, wantsAll: make(chan bool, 1), over: make(chan struct{})}
}

// finish takes the peer's word on whether its disk is being rebuilt, and waits for the last offer.
func (b *backfill) finish(ctx context.Context, wantsAll bool) error {
	select {
	case b.wantsAll <- wantsAll:
	default:
	}
	return await(ctx, b.over)
}

// run offers nothing old from a disk that is itself being rebuilt: that may hold mail which has been deleted.
func (b *backfill) run(beingRebuilt bool) error {
	b.bytes.Store(b.r.store.Queue().Bytes)
	b.awaitSturdy()
	o, err := b.newOffering(b.ctx)
	if err != nil {
		return err
	}
	err = o.offerUnsent(!beingRebuilt)
	if err == nil && !beingRebuilt && b.allIsWanted(o.ctx) {
		err = o.offerAll()
	}
	if err = cmp.Or(o.group.Wait(), err, b.ctx.Err()); err == nil {
		close(b.over)
	}
	return err
}

func (b *backfill) newOffering(ctx context.Context) (*offering, error) {
	sieve, err := b.r.opts.Bodies.Sieve()
	o := &offering{link: b.link, sieve: sieve, sharing: 1, mu: waits.NewLock()}
	o.group, o.ctx = errgroup.WithContext(ctx)
	o.group.SetLimit(bodysync.MaxOffers)
	o.room = semaphore.NewWeighted(max(
		offerBytes*min(minOffers+int64(b.roundTrip/timePerOffer), maxOffers),
		2*body.BulkMemory(b.r.opts.Bodies), // which reaches the files of several disks
	))
	return o, err
}

func (b *backfill) allIsWanted(ctx context.Context) bool {
	select {
	case wanted := <-b.wantsAll:
		return wanted
	case <-ctx.Done():
		return false
	}
}

// offering is the offers that are under way.
type offering struct {
	link   *link
	sieve  *body.Sieve
	group  *errgroup.Group
	making atomic.Int64
	room   *semaphore.Weighted // in bytes
	ctx    context.Context     // ends if one of them fails

	mu      waits.Lock
	sharing int64    // from 1 to maxSharing
	open    []*offer // in order, from the first that the peer has yet to answer
}

type offer struct {
	bodies   []body.Placed
	then     func() error // is run once the peer has answered this, and all before it
	answered bool
	binsToo  bool // deleted mail may go along
}

func (o *offering) offerUnsent(binsToo bool) error {
	kept := o.link.r.store
	for last := (store.Unsent{}); o.ctx.Err() == nil; {
		page, err := kept.Unsent(last)
		if err != nil || len(page) == 0 {
			return err
		}
		placed := make([]body.Placed, len(page))
		for i, u := range page {
			placed[i] = body.Placed{ID: u.Content, At: u.At}
		}
		o.start(placed, binsToo, func(from, to int) error { return kept.Sent(page[from:to]) })
		last = page[len(page)-1]
	}
	return nil
}

// offerAll goes on from where an earlier link had got to with the same disk.
func (o *offering) offerAll() error {
	r := o.link.r
	// On a narrow path, bodies would risk a young link's short leases while the window finds its size.
	for r.side.Young() && !o.link.Wide() && sleep.For(o.ctx, r.timing.Glance()) {
	}
	reached, err := r.store.Offered(r.state.Load().self.PeerBirth)
	if err != nil {
		return err
	}
	return r.opts.Bodies.InDiskOrder(o.ctx, reached.Next, bodysync.MaxOffered, func(page []body.Placed) {
		o.start(page, false, func(_, to int) error {
			return r.store.SaveOffered(store.Offered{PeerBirth: reached.PeerBirth, Next: page[to-1].At})
		})
	})
}

// start cuts a page into offers, and begins each once there is room. It tells taken of those that are answered, in order.
func (o *offering) start(page []body.Placed, binsToo bool, taken func(from, to int) error) {
	for next := 0; next < len(page); {
		from, end := next, min(next+o.link.carrier.OfferLength(), len(page))
		var size int64
		for ; next < end && size < offerBytes && (next == from || o.ofAnAge(page[next-1].At, page[next].At)); next++ {
			size += page[next].At.Length
		}
		to := next
		f := &offer{bodies: page[from:to], binsToo: binsToo, then: func() error { return taken(from, to) }}
		o.mu.Lock()
		o.open = append(o.open, f)
		size = min(max(size, offerBytes/o.sharing), offerBytes)
		o.mu.Unlock()
		if o.room.Acquire(o.ctx, size) != nil {
			return
		}
		o.group.Go(func() error {
			defer o.room.Release(size)
			return o.make(f)
		})
	}
}

// ofAnAge reports whether two bodies may share an offer, all of which goes to one tier of the peer's.
func (o *offering) ofAnAge(a, b segment.Location) bool {
	magnitude := func(id segment.ID) int { return bits.Len64(uint64(o.link.r.opts.Bodies.Volumes.Age(id) / time.Hour)) }
	return a.Segment == b.Segment || magnitude(a.Segment) == magnitude(b.Segment)
}

// make leaves out the mail that has been deleted, unless the path is so fast that live mail hardly waits for it.
func (o *offering) make(f *offer) error {
	done := o.link.carrier.TurnFor(int(o.making.Add(1)))
	defer o.making.Add(-1)
	sift := o.sieve.InUse
	if f.binsToo && o.link.Fast() {
		sift = o.sieve.InUseOrKept
	}
	used, err := sift(f.bodies)
	done()
	began := time.Now()
	if err == nil && len(used) > 0 {
		err = o.link.carrier.Offer(o.ctx, used)
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if time.Since(began) > promptOffer+2*o.link.roundTrip {
		o.sharing = max(o.sharing-1, 1)
	} else if len(used) > bodysync.MaxOffered/2 { // a short one is prompt on any link
		o.sharing = min(o.sharing+1, maxSharing)
	}
	f.answered = err == nil
	for ; err == nil && len(o.open) > 0 && o.open[0].answered; o.open = o.open[1:] {
		err = o.open[0].then()
	}
	return err
}

func await(ctx context.Context, closed <-chan struct{}) error {
	select {
	case <-closed:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
