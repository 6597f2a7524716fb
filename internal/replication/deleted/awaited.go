package deleted

import (
	"maps"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/replication/replica"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/store"
)

// A record that has crossed with its deletion leaves only its body to be looked for. The backlog's stream has brought most of those.

// These bound memory, and pace nothing.
const (
	awaitedPerCall = 1 << 16
	bodiesPerPull  = 1024
	pullsAtOnce    = 2 // of each call
)

// bodiless counts the records whose bodies are being fetched. Status leaves them out, as this disk doesn't have that mail.
type bodiless struct{ messages, bytes atomic.Int64 }

func (t *bodiless) add(all []lackingBody, sign int64) {
	for _, b := range all {
		t.messages.Add(sign)
		t.bytes.Add(sign * b.Charge)
	}
}

type lackingBody struct {
	ledger.AwaitedBody
	owners []store.User
}

// gatherAwaited fetches the rest.
func (b *Bins) gatherAwaited(l *replica.Link) error {
	b.bodiless.messages.Store(0)
	b.bodiless.bytes.Store(0)
	var found atomic.Bool
	err := store.AwaitedBins{Of: b.store}.Take(awaitedPerCall, func(all []ledger.AwaitedBody) error {
		found.Store(true)
		lacking, err := b.whichLack(all)
		if err != nil {
			return err
		}
		b.bodiless.add(lacking, +1)
		var pulls errgroup.Group
		pulls.SetLimit(pullsAtOnce)
		for some := range slices.Chunk(lacking, bodiesPerPull) {
			pulls.Go(func() error { return b.pullOrTakeBack(l, some) })
		}
		return pulls.Wait()
	})
	if err != nil || !found.Load() {
		return err
	}
	return b.store.Sync()
}

func (b *Bins) whichLack(all []ledger.AwaitedBody) (lacking []lackingBody, _ error) {
	ids := make([]mailbox.ContentID, len(all))
	for i := range all {
		ids[i] = all[i].Content
	}
	owners, err := body.MissingRetained(b.opts.Bodies, ids)
	for _, awaited := range all {
		if found := owners[awaited.Content]; found != nil {
			lacking = append(lacking, lackingBody{awaited, store.Users(found)})
		}
	}
	return lacking, err
}

// pullOrTakeBack leaves no record without its body. The peer may have let one go since, or this disk may have no room for it.
func (b *Bins) pullOrTakeBack(l *replica.Link, some []lackingBody) error {
	came := map[mailbox.ContentID]bool{}
	for _, lacking := range some {
		came[lacking.Content] = false
	}
	if ids := slices.Collect(maps.Keys(came)); !b.crowding.isCrowded(b.ctx) {
		pins, err := l.Pull(l.Context(), ids)
		for i, pin := range pins {
			came[ids[i]] = pin != nil
		}
		if body.ReleaseAll(pins); err != nil {
			return err
		}
	}
	for _, lacking := range some {
		if came[lacking.Content] {
			continue
		}
		if err := b.takeBack(lacking); err != nil {
			return err
		}
	}
	b.bodiless.add(some, -1)
	return nil
}

func (b *Bins) takeBack(lacking lackingBody) error {
	for _, u := range lacking.owners {
		b.missed.restarts.Add(1)
		_, err := b.engine.Step(u.Account, func(a replica.Account) {
			if !a.Rules.Self.Holds(lacking.Content) { // or a stream has just brought it, and counts on the record
				ledger.BinTraffic{Of: a.Ledger}.TakeBack(lacking.AwaitedBody, u.Message)
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// withoutAwaited leaves out of a page of our bin the records that may yet be taken back. Nothing would take back a copy of one.
func (b *Bins) withoutAwaited(bin ledger.Bin, page []ledger.Binned) []ledger.Binned {
	if len(page) == 0 || bin.Held {
		return page
	}
	if awaits, err := (store.AwaitedBins{Of: b.store}).Any(); err == nil && !awaits {
		return page
	}
	pins, here := b.opts.Bodies.PinAll(bodiesOfBinned(page)), page[:0]
	defer body.ReleaseAll(pins)
	for i, pin := range pins {
		if pin != nil {
			here = append(here, page[i])
		}
	}
	return here
}
