package replica

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/replication/bodysync"
	"twinbox.dev/twinbox/internal/storage/segment"
	"twinbox.dev/twinbox/internal/storage/store"
)

// A long link takes more offers at once: each lasts two round trips, and clients may have pulled most of its bodies already.
const (
	minOffers    = 6
	timePerOffer = 8 * time.Millisecond
)

// backfill offers the bodies that arrived while the peer was away, in the order in which they lie on disk: account by
// account, each would cost a read of its own. It is only a short cut, as the peer pulls any that it still lacks afterwards.
type backfill struct {
	*link
	over  chan struct{}
	bytes atomic.Int64 // of the backlog, when the link came up
}

func newBackfill(l *link) *backfill { return &backfill{link: l, over: make(chan struct{})} }

func (b *backfill) run() error {
	b.bytes.Store(b.r.store.Queue().Bytes)
	b.awaitSturdy()
	offers, ctx := errgroup.WithContext(b.ctx)
	offers.SetLimit(min(minOffers+int(b.roundTrip/timePerOffer), bodysync.MaxOffers))
	for last := (store.Unsent{}); ctx.Err() == nil; {
		page, err := b.r.store.Unsent(last)
		if err != nil || len(page) == 0 {
			if err = cmp.Or(offers.Wait(), err); err == nil {
				close(b.over)
			}
			return err
		}
		offers.Go(func() error {
			if err := b.offer(ctx, page); err != nil {
				return err
			}
			return b.r.store.Sent(page)
		})
		last = page[len(page)-1]
	}
	return cmp.Or(offers.Wait(), b.ctx.Err())
}

// offer leaves out the mail that has been deleted.
func (b *backfill) offer(ctx context.Context, page []store.Unsent) error {
	ids, where := make([]mailbox.ContentID, len(page)), make(map[mailbox.ContentID]segment.Location, len(page))
	for i, u := range page {
		ids[i], where[u.Content] = u.Content, u.At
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
