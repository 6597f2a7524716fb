package machines

import (
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/replication/peer"
	"twinbox.dev/twinbox/internal/replication/replica"
	"twinbox.dev/twinbox/internal/storage/body"
)

// Mail that came and went while a machine was alone is in no bin but its own. So if it is replaced, it offers
// all its deleted mail, beginning with the accounts that its host has under a legal hold.

// handOverBins reports whether both of the pair's disks have all that they want of it.
func (r *Machines) handOverBins(v visit, told *dismissal) (onBoth bool, _ error) {
	if r.handedOver.Load() { // each offer has the pair read the bodies
		return true, nil
	}
	var refused atomic.Bool
	err := v.eachNamed(told.held, func(v *peer.Visit, name string) error {
		_, taken, err := r.handOverBin(v, name, 0)
		refused.CompareAndSwap(false, !taken)
		return err
	})
	if err != nil {
		return false, err
	}
	taken, err := r.handOverUnheld(v, told.held)
	return !refused.Load() && taken, err
}

// binsHandedOver is how far a replaced machine has got with the bins that are under no hold. Only its visits use it.
type binsHandedOver struct {
	onBoth  sync.Map // by account, the last serial
	offered bool     // it has been through them all once
	hostRun uint64   // the epoch of the host that took them
}

// noteHost has all bins offered again to a host that has started since: it may have done so on a backup or a snapshot.
func (r *Machines) noteHost(host *protocol.Disk) {
	if run := host.Position().Epoch; run != r.binsHandedOver.hostRun {
		r.binsHandedOver = binsHandedOver{hostRun: run}
		r.handedOver.Store(false)
	}
}

// handOverUnheld goes on from where the last visit ended. A host that is apart is offered it all only once.
func (r *Machines) handOverUnheld(v visit, held []string) (onBoth bool, _ error) {
	var names []string
	for state := range ledger.BinStates {
		bins, err := r.store.Bins(state, math.MaxInt64)
		if err != nil {
			return false, err
		}
		for _, bin := range bins {
			names = append(names, bin.Account)
		}
	}
	slices.Sort(names) // one whose state has changed meanwhile is there twice
	names = slices.DeleteFunc(slices.Compact(names), func(name string) bool { return slices.Contains(held, name) })
	done := &r.binsHandedOver
	var refused atomic.Bool
	err := v.eachNamed(names, func(v *peer.Visit, name string) error {
		if done.offered && refused.Load() {
			return nil
		}
		last, _ := done.onBoth.LoadOrStore(name, uint64(0))
		through, taken, err := r.handOverBin(v, name, last.(uint64))
		done.onBoth.Store(name, through)
		refused.CompareAndSwap(false, !taken)
		return err
	})
	done.offered = done.offered || err == nil
	return err == nil && !refused.Load(), err
}

// handOverBin offers an account's messages after a serial, and returns how far both disks have them.
func (r *Machines) handOverBin(v *peer.Visit, name string, after uint64) (through uint64, onBoth bool, err error) {
	through, onBoth = after, true
	err = r.opts.Bins.EachPage(r.ctx, name, after, func(page []ledger.Binned) error {
		b := handOver{account: name, deleted: page}
		for _, m := range page {
			b.offer = append(b.offer, offered{m.Content})
		}
		taken, err := r.makeOffer(v, &b)
		onBoth = onBoth && taken
		if onBoth {
			through = page[len(page)-1].Serial
		}
		return err
	})
	return through, onBoth, err
}

// inheritBin is the host's end. It leaves out what neither machine can read.
func (r *Machines) inheritBin(v *peer.Visit, b handOver) (onBoth bool, _ error) {
	picked, sure := r.opts.Bins.PickLate(b.account, b.deleted)
	if !sure {
		return false, nil
	}
	pins, err := r.opts.Bins.Pin(r.ctx, picked)
	if err != nil {
		return false, err
	}
	defer body.ReleaseAll(pins)
	wanted := make([]byte, len(b.deleted))
	for i, pin := range pins {
		if pin == nil {
			wanted[slices.IndexFunc(b.deleted, func(m ledger.Binned) bool { return m.Serial == picked[i].Serial })] = 1
		}
	}
	if err := v.Send(wanted); err != nil {
		return false, err
	}
	var readable []ledger.Binned
	for i, m := range picked {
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
	err = r.opts.Bins.AdoptLate(r.ctx, b.account, readable)
	if errors.Is(err, replica.ErrApart) { // this disk has it
		return false, nil
	}
	return err == nil, err
}
