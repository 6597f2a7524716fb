package deleted

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/replication/replica"
	"twinbox.dev/twinbox/internal/storage/store"
	"twinbox.dev/twinbox/internal/support/waits"
)

// holdList keeps store.Holds. The account's note is the truth, but both sides may be restored from before it.
// So at each start the listed holds are merged in again, under their first stamps: any later release beats them.
type holdList struct {
	mu         sync.Mutex
	holds      store.Holds
	unsaved    bool
	saving     waits.Lock
	changed    waits.Bell
	reinstated atomic.Bool // until then the side is not current, and so destroys nothing
}

func (h *holdList) load(b *Bins) {
	var err error
	if h.holds, err = b.store.Holds(); err != nil {
		b.log.Error("can't read the list of legal holds, and makes it anew: if both sides have been restored, see `twinbox quota --all`", "error", err)
	}
	h.unsaved, h.saving = err != nil, waits.NewLock()
	h.reinstated.Store(len(h.holds) == 0)
}

// note follows an account's note. One that has never Changed has gone with the account.
func (h *holdList) note(account string, hold mailbox.Note) {
	h.mu.Lock()
	defer h.mu.Unlock()
	switch listed := h.holds[account]; {
	case hold.Exists && hold.Changed > listed:
		h.holds[account] = hold.Changed
	case listed != 0 && (hold.Changed == 0 || hold.Changed > listed):
		delete(h.holds, account)
	default:
		return
	}
	h.unsaved = true
	h.changed.Ring()
}

func (h *holdList) all() store.Holds {
	h.mu.Lock()
	defer h.mu.Unlock()
	return maps.Clone(h.holds)
}

// swapUnsaved returns what it was.
func (h *holdList) swapUnsaved(now bool) (was bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	was, h.unsaved = h.unsaved, now
	return was
}

// ListHolds returns nil once the list on disk has all the holds that have been set so far.
func (b *Bins) ListHolds() error {
	h := &b.holds
	h.saving.Lock()
	defer h.saving.Unlock()
	if !h.swapUnsaved(false) {
		return nil
	}
	err := b.store.SaveHolds(h.all())
	if err != nil {
		h.swapUnsaved(true)
	}
	return err
}

func (b *Bins) keepHoldsListed() {
	h := &b.holds
	for begun, told := false, false; ; {
		changed, s := h.changed.Listen(), b.engine.Standing()
		// Until then the peer may know that an account has left, or the account's records be replaced.
		if status := b.engine.Status(); !begun && status.Ready && (s.Link == nil || s.Current) {
			begun = b.reinstateHolds() == nil
		}
		err := b.ListHolds()
		if err != nil && !told {
			b.log.Error("can't list the legal holds beside the witness yet", "error", err)
		}
		told = err != nil
		if b.engine.Pause(b.ctx, s.Changed, changed, time.Second) != nil {
			return
		}
	}
}

func (b *Bins) reinstateHolds() error {
	listed := b.holds.all()
	names, err := b.HeldAccounts()
	if err != nil {
		return err
	}
	for _, name := range names {
		listed[name] += 0
	}
	for name, began := range listed {
		b.engine.Nudge(name, func(a replica.Account) {
			// An account that has yet to be rebuilt lacks its hold as a matter of course.
			if news := a.Rules.ReinstateHold(began); news && a.Rules.Health() == merge.Sound {
				b.log.Warn("the data is from before an account's legal hold, which has been set again", "account", name)
			}
			b.holds.note(name, a.Ledger.HoldNote())
		})
	}
	b.holds.reinstated.Store(true)
	return nil
}
