package deleted

import (
	"context"
	"math"
	"slices"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/replication/replica"
)

// What a replaced machine and its host need, to hand over the deleted mail that only the machine has.

// HeldAccounts returns the accounts whose bins are under a legal hold, in order.
func (b *Bins) HeldAccounts() (names []string, _ error) {
	bins, err := b.store.Bins(ledger.BinHeld, math.MaxInt64)
	for _, bin := range bins {
		names = append(names, bin.Account)
	}
	return names, err
}

// PickLate returns those of a replaced machine's deleted messages that this side would keep. In a rebuild it may have yet to hear of a hold.
func (b *Bins) PickLate(account string, offered []ledger.Binned) (picked []ledger.Binned, sure bool) {
	var bin ledger.Bin
	b.engine.Nudge(account, func(a replica.Account) {
		bin = a.Ledger.Bin
		sure = bin.Held || a.Rounds.Trusted()
		picked = slices.DeleteFunc(slices.Clone(offered), func(m ledger.Binned) bool { return isTooLate(a, &m) })
	})
	return b.worthKeeping(bin, picked), sure
}

// isTooLate lets a purge take what the replaced machine deleted later too, as that never heard of it.
func isTooLate(a replica.Account, m *ledger.Binned) bool {
	purged := a.Ledger.Note(ledger.PurgeOf(m.Content)).Changed > m.Arrived
	return !a.Ledger.Bin.Held && (purged || isSettled(a, m))
}

// EachPage visits this side's messages after a serial.
func (b *Bins) EachPage(ctx context.Context, account string, after uint64, visit func([]ledger.Binned) error) error {
	return eachPage(ctx, b.page, account, &after, visit)
}

// AdoptLate is Adopt for what PickLate has picked.
func (b *Bins) AdoptLate(ctx context.Context, account string, messages []ledger.Binned) error {
	return onBothSides(ctx, b.adopt, b.peerAdopt, binRequest{account: account, messages: messages, late: true})
}
