package replica

import (
	"errors"
	"math"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/replication/peer"
	"twinbox.dev/twinbox/internal/storage/body"
)

// Mail that came and went while a machine was alone is in no bin but its own. So if it is
// replaced, it hands over the deleted mail of each account that its host has under a legal hold.

// heldAccounts returns their names, in order.
func (b *Bins) heldAccounts() (names []string, _ error) {
	bins, err := b.r.store.Bins(ledger.BinHeld, math.MaxInt64)
	for _, bin := range bins {
		names = append(names, bin.Account)
	}
	return names, err
}

// bequeathBins reports whether both of the pair's disks have all of it.
func (r *Replica) bequeathBins(v *peer.Visit, accounts []string) (onBoth bool, _ error) {
	if r.handedOver.Load() { // each offer has the pair read the bodies
		return true, nil
	}
	onBoth = true
	for _, name := range accounts {
		err := eachPage(r.ctx, r.bins.page, name, new(uint64), func(page []ledger.Binned) error {
			b := bequest{account: name, deleted: page}
			for _, m := range page {
				b.offer = append(b.offer, offered{m.Content})
			}
			taken, err := r.makeOffer(v, &b)
			onBoth = onBoth && taken
			return err
		})
		if err != nil {
			return false, err
		}
	}
	return onBoth, nil
}

// inheritBin is the host's end. It leaves out what neither machine can read.
func (r *Replica) inheritBin(v *peer.Visit, b bequest) (onBoth bool, _ error) {
	pins, err := r.bins.Pin(r.ctx, b.deleted)
	if err != nil {
		return false, err
	}
	defer body.ReleaseAll(pins)
	wanted := make([]byte, len(pins))
	for i, pin := range pins {
		if pin == nil {
			wanted[i] = 1
		}
	}
	if err := v.Send(wanted); err != nil {
		return false, err
	}
	var readable []ledger.Binned
	for i, m := range b.deleted {
		if pins[i] == nil {
			pins[i], err = r.receiveSupplied(v, m.Content)
		}
		if err != nil {
			return false, err
		}
		if pins[i] != nil {
			readable = append(readable, m)
		}
	}
	err = r.bins.Adopt(r.ctx, b.account, readable)
	if errors.Is(err, ErrApart) { // this disk has it
		return false, nil
	}
	return err == nil, err
}
