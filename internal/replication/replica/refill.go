package replica

import (
	"cmp"
	"context"
	"errors"

	"twinbox.dev/twinbox/internal/replication/bodysync"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/segment"
)

var errLacksVolume = errors.New("a volume is missing, or its mail is being refilled")

// TellsOfVolumes reports whether the peer can be asked how its volumes stand.
func (l *Link) TellsOfVolumes() bool { return l.l.Version >= 16 }

// OfferAll implements body.Source.
func (l *Link) OfferAll(ctx context.Context) error {
	_, err := l.l.Calls.Call(ctx, []byte{callOfferAll})
	return err
}

// offerAgain is for a peer that has lost a volume. Only this side knows the order of its disk, and only the peer what it lacks.
// It goes on from where an earlier link had got to.
func (b *backfill) offerAgain(ctx context.Context) error {
	if err := await(ctx, b.over); err != nil || b.r.state.Load().rebuilding {
		return err
	}
	o, err := b.newOffering(ctx)
	if err != nil {
		return err
	}
	from := cmp.Or(b.r.offeredAgain.Load(), &segment.Location{})
	err = b.r.opts.Bodies.InDiskOrder(o.ctx, *from, bodysync.MaxOffered, func(page []body.Placed) {
		o.start(page, true, func(_, to int) error {
			b.r.offeredAgain.Store(new(page[to-1].At))
			return nil
		})
	})
	if err = cmp.Or(o.group.Wait(), err, ctx.Err()); err == nil {
		b.r.offeredAgain.Store(nil)
	}
	return err
}
