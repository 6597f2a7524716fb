package replica

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/replication/bodysync"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/segment"
	"twinbox.dev/twinbox/internal/storage/store"
	"twinbox.dev/twinbox/internal/support/sleep"
)

// A long link takes more offers at once: each lasts two round trips, and clients may have pulled most of its bodies already.
const (
	minOffers    = 6
	timePerOffer = 8 * time.Millisecond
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
	offers, ctx := errgroup.WithContext(b.ctx)
	offers.SetLimit(min(minOffers+int(b.roundTrip/timePerOffer), bodysync.MaxOffers))
	err := b.offerUnsent(ctx, offers)
	if err == nil && !beingRebuilt {
		err = b.offerAll(ctx, offers)
	}
	if err = cmp.Or(offers.Wait(), err, b.ctx.Err()); err == nil {
		close(b.over)
	}
	return err
}

func (b *backfill) offerUnsent(ctx context.Context, offers *errgroup.Group) error {
	for last := (store.Unsent{}); ctx.Err() == nil; {
		page, err := b.r.store.Unsent(last)
		if err != nil || len(page) == 0 {
			return err
		}
		offers.Go(func() error {
			placed := make([]body.Placed, len(page))
			for i, u := range page {
				placed[i] = body.Placed{ID: u.Content, At: u.At}
			}
			if err := b.offer(ctx, placed); err != nil {
				return err
			}
			return b.r.store.Sent(page)
		})
		last = page[len(page)-1]
	}
	return nil
}

func (b *backfill) offerAll(ctx context.Context, offers *errgroup.Group) error {
	select {
	case wanted := <-b.wantsAll:
		if !wanted {
			return nil
		}
	case <-ctx.Done():
		return nil
	}
	// A rebuild's joins take longer than its bodies, so those need not risk a young link's short leases while the window finds its size.
	for b.r.side.Young() && sleep.For(ctx, b.r.timing.Glance()) {
	}
	return b.r.opts.Bodies.InDiskOrder(ctx, bodysync.MaxOffered, func(page []body.Placed) {
		offers.Go(func() error { return b.offer(ctx, page) })
	})
}

// offer leaves out the mail that has been deleted.
func (b *backfill) offer(ctx context.Context, page []body.Placed) error {
	ids, where := make([]mailbox.ContentID, len(page)), make(map[mailbox.ContentID]segment.Location, len(page))
	for i, p := range page {
		ids[i], where[p.ID] = p.ID, p.At
	}
	ids, err := b.r.opts.Bodies.InUse(ids)
	if err != nil || len(ids) == 0 {
		return err
	}
	at := make([]segment.Location, len(ids))
	for i, id := range ids {
		at[i] = where[id]
	}
	return b.carrier.Offer(ctx, ids, at)
}

func await(ctx context.Context, closed <-chan struct{}) error {
	select {
	case <-closed:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
