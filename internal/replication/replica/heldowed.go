package replica

import (
	"context"
	"math"
	"time"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/merge"
)

// Deleted mail under a legal hold crosses only after a rebuild, and no record says how much there is.
// So a disk that has been rebuilt is owed it, until it has once copied each of the peer's held bins.

// owedHeld returns the accounts that are under a hold, if the disk is owed their mail.
func (b *Bins) owedHeld() (accounts []string, owed bool, _ error) {
	d := b.r.store.Disk()
	if !d.Fill.Unfilled() && d.Birth == b.held.copiedBirth.Load() && !b.r.store.IsOwedHeldMail() {
		return nil, false, nil
	}
	bins, err := b.r.store.Bins(ledger.BinHeld, math.MaxInt64)
	for _, bin := range bins {
		accounts = append(accounts, bin.Account)
	}
	return accounts, true, err
}

// claimHeld copies what the disk is owed, if the peer can give it: now, or else only once the live mail has crossed.
// It reports whether some may still be missing.
func (b *Bins) claimHeld(ctx context.Context, now bool) (lacks bool, _ error) {
	d, s := b.r.store.Disk(), b.r.state.Load()
	accounts, owed, err := b.owedHeld()
	if err == nil && len(accounts) > 0 {
		err = b.r.store.SetOwedHeldMail(true)
	}
	if err != nil || !owed || s.link == nil || d.Fill.Unfilled() || !now && !s.safe {
		return err != nil || len(accounts) > 0, err
	}
	for _, account := range accounts {
		if err := b.copyHeld(ctx, binRequest{account: account}); err != nil {
			return true, err
		}
	}
	b.held.copiedBirth.Store(d.Birth)
	return false, b.r.store.SetOwedHeldMail(false)
}

// LacksHeld reports whether a rebuild has left held mail on the peer's disk alone, and the operator hasn't given that up. It first tries to fetch it.
func (b *Bins) LacksHeld(ctx context.Context) bool {
	lacks, _ := b.claimHeld(ctx, true) // whatever the reason
	d := b.r.store.Disk()
	return lacks && !d.PeerGone && d.Fill != merge.Resumed
}

func (b *Bins) keepClaimingHeld() {
	for b.r.sleep(time.Second) {
		_, _ = b.claimHeld(b.r.ctx, false) // the peer offers the same bins, and logs a failure
	}
}
