package deleted

import (
	"cmp"
	"context"
	"math"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/replication/replica"
)

// 1.1.0 lists no bin that is behind, and its tombstones tell of none. So a disk that it has written, or that has been
// linked to it, offers its peer every bin, once, on the first link that copies them. Each side then reads the other's.
// So does a disk that has filled a bin from a stand-in, and an old one, as no line may tell its peer of what those have.

func (b *Bins) loadOffered() {
	offered, _ := b.store.BinsOffered() // then they are offered again
	b.offered.Store(offered)
	if b.allEmpty() {
		b.setOffered(true)
	}
}

func (b *Bins) allEmpty() bool {
	for _, total := range b.store.BinTotals() {
		if total.Messages > 0 {
			return false
		}
	}
	return true
}

func (b *Bins) setOffered(offered bool) {
	if b.offered.Swap(offered) != offered {
		_ = b.store.SetBinsOffered(offered) // on a full disk it counts until the next start
	}
}

// OfferAgain implements replica.BinKeeper.
func (b *Bins) OfferAgain() {
	b.offersAsked.Add(1)
	b.setOffered(false)
}

func (b *Bins) owesOffer(l *replica.Link) bool {
	return l != nil && !b.offered.Load()
}

// offersAtOnce share a round trip.
const offersAtOnce = 32

func (b *Bins) offerAll(l *replica.Link) error {
	if !b.owesOffer(l) {
		return nil
	}
	asked := b.offersAsked.Load()
	// In this order, one whose state changes meanwhile is not missed. The held ones are offered on every link.
	for _, state := range []ledger.BinState{ledger.BinUnconfirmed, ledger.BinConfirmed, ledger.BinUnconfirmed} {
		bins, err := b.store.Bins(state, math.MaxInt64)
		if err != nil {
			return err
		}
		offers, ctx := errgroup.WithContext(l.Context())
		offers.SetLimit(offersAtOnce)
		for i := 0; i < len(bins) && ctx.Err() == nil; i++ {
			offers.Go(func() error { return b.missOnBothSides(ctx, binRequest{account: bins[i].Account}) })
		}
		if err := cmp.Or(offers.Wait(), l.Context().Err()); err != nil {
			return err
		}
	}
	if err := b.missOnBothSides(l.Context(), binRequest{}); err != nil {
		return err
	}
	if b.setOffered(true); b.offersAsked.Load() != asked {
		b.setOffered(false)
	}
	return nil
}

func (b *Bins) missOnBothSides(ctx context.Context, q binRequest) error {
	if _, err := b.peerMiss(ctx, q); err != nil {
		return err
	}
	return b.miss(ctx, q)
}

// miss lists an account's bin as behind. With no account, it syncs those that it has listed.
func (b *Bins) miss(_ context.Context, q binRequest) error {
	if q.account == "" {
		return b.store.Sync()
	}
	b.missed.restarts.Add(1)
	_, err := b.engine.Step(q.account, func(a replica.Account) { a.Ledger.MissBinned(0) })
	b.missed.note(longAgo)
	return err
}
