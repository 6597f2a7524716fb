package deleted

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/replication/replica"
	"twinbox.dev/twinbox/internal/storage/body"
)

// binCopy adds another server's deleted messages to an account's bin, but for those that it has.
type binCopy struct {
	bins         *Bins
	account      string
	ours, theirs uint64                                     // how far each bin has been read
	unmatched    map[deletion][]uint64                      // the serials of ours that the other server has yet to name
	unless       func(replica.Account, *ledger.Binned) bool // may be nil

	// The other server names only what it deleted from this time on. earlier has the dates of the rest of ours.
	from    int64
	earlier map[deletion]int64
}

func (b *Bins) newCopy(account string) *binCopy {
	return &binCopy{bins: b, account: account, unmatched: map[deletion][]uint64{}, earlier: map[deletion]int64{}}
}

func (c *binCopy) add(ctx context.Context, messages []ledger.Binned) error {
	for some := range slices.Chunk(messages, binStep) {
		pins, err := c.bins.Pin(ctx, some)
		if err == nil {
			err = c.store(some)
		}
		body.ReleaseAll(pins)
		if err != nil {
			return err
		}
	}
	return nil
}

// store needs the bodies pinned.
func (c *binCopy) store(messages []ledger.Binned) (err error) {
	defer c.bins.engine.Retain(c.account)()
	for done := false; !done && err == nil; {
		_, err = c.bins.engine.Step(c.account, func(a replica.Account) {
			if done = c.readOurs(a); done {
				c.put(a, messages)
			}
		})
	}
	return err
}

// readOurs reads on in the bin, and reports whether it has got to the end.
func (c *binCopy) readOurs(a replica.Account) bool {
	read := 0
	a.Ledger.EachBinned(c.ours, func(m *ledger.Binned) bool {
		if key := deletionOf(m); deletedBefore(m, c.from) {
			c.earlier[key] = m.Date
		} else {
			c.unmatched[key] = append(c.unmatched[key], m.Serial)
		}
		c.ours, read = m.Serial, read+1
		return read < binStep
	})
	return read < binStep
}

func (c *binCopy) put(a replica.Account, messages []ledger.Binned) {
	for _, m := range messages {
		key := deletionOf(&m)
		switch {
		case len(c.unmatched[key]) > 0:
			a.Ledger.CorrectBinned(c.match(key), m)
		case m.Date != 0 && c.earlier[key] == m.Date:
			// Each side has deleted it, and we were first. A second delivery would have another date.
		case isLive(a.Ledger.Message(m.ID)) && (c.bins.engine.Owns(a.Name) || !a.Rules.OnlyACopy()):
			// Its deletion is on its way, and will put it in the bin. One that a move brings will not.
		case c.unless != nil && c.unless(a, &m):
		default:
			m.Age, m.Line = m.Age+int64(a.Rules.Self.Age), 0
			a.Ledger.PutBinned(m)
		}
	}
	c.ours = a.Ledger.Bin.Last
}

// match takes the first of our unmatched records of a message.
func (c *binCopy) match(key deletion) (serial uint64) {
	serials := c.unmatched[key]
	if len(serials) == 1 {
		delete(c.unmatched, key)
	} else {
		c.unmatched[key] = serials[1:]
	}
	return serials[0]
}

// isSettled reports whether a record is of no more use here: the account has gone, or the message is purged or back.
func isSettled(a replica.Account, m *ledger.Binned) bool {
	return a.Rules.Vacated() || a.Ledger.IsPurged(m) || !a.Ledger.Bin.Held && a.Rules.HasUndeleted(m)
}

// hasLeft reports whether the account has been emptied, which may have been since the peer's record was read.
func hasLeft(a replica.Account, _ *ledger.Binned) bool {
	return a.Rules.Vacated() && !a.Ledger.Bin.Held
}

func isLive(m *ledger.Message) bool { return m != nil && !m.Gone }

// heldCopies keeps the deleted mail of accounts under a legal hold on both disks. Each side bins what it sees deleted, so
// that leaves what a lost disk had, and mail that came and went before it crossed. A side whose bin grows has its peer look.
type heldCopies struct {
	whole  atomic.Pointer[replica.Link] // the last on which the peer has copied all that we had
	copies sync.Map                     // account -> heldCopy, of the peer's bins

	uncopied uncopied
}

type heldCopy struct {
	*binCopy
	link *replica.Link
}

// copyHeld takes what the peer has in an account's bin.
func (b *Bins) copyHeld(ctx context.Context, q binRequest) error {
	l := b.engine.Standing().Link
	last, _ := b.held.copies.LoadAndDelete(q.account) // after a failure it starts again
	c, _ := last.(heldCopy)
	if c.binCopy == nil || c.link != l {
		c = heldCopy{b.newCopy(q.account), l}
		c.unless = hasLeft
	}
	if err := eachPage(ctx, b.peerPage, q.account, &c.theirs, func(page []ledger.Binned) error { return c.add(ctx, page) }); err != nil {
		return err
	}
	b.held.copies.Store(q.account, c)
	return b.store.Sync()
}

// heldIsSafe reports whether the held mail that this side had when a link came up is on the peer's disk too.
func (b *Bins) heldIsSafe(l *replica.Link) bool {
	return b.held.whole.Load() == l || b.store.BinTotals()[ledger.BinHeld].Messages == 0
}

// heldCopyRest gathers deletions, as each copy costs the peer a sync.
const heldCopyRest = 100 * time.Millisecond

// keepHeldCopied reads the list of held accounts only on a new link, or when one of their bins has changed.
func (b *Bins) keepHeldCopied() {
	var on *replica.Link
	var copied map[string]ledger.Tally
	var total ledger.Tally
	var told string
	var grew <-chan struct{}
	for s := b.engine.Standing(); b.sleep(heldCopyRest) && b.engine.Pause(b.ctx, s.Changed, grew, time.Second) == nil; {
		grew = b.held.uncopied.grew.Listen()
		s = b.engine.Standing()
		if s.Link != on {
			on, copied = s.Link, map[string]ledger.Tally{}
		}
		grown, now := b.held.uncopied.offer(), b.store.BinTotals()[ledger.BinHeld]
		if on == nil || !s.Safe || grown.Messages == 0 && now == total && b.held.whole.Load() == on {
			continue
		}
		err := b.offerHeld(on.Context(), grown.newHolds, copied)
		if err == nil {
			total = now
			b.held.uncopied.copied()
			b.held.whole.Store(on)
		} else if on.Err() == nil && b.ctx.Err() == nil && err.Error() != told {
			told = err.Error()
			b.log.Warn("the peer can't copy the deleted mail that is under a legal hold yet", "error", err)
		}
	}
}

// offerHeld has the peer copy each held bin that has changed since it last did.
func (b *Bins) offerHeld(ctx context.Context, newHolds []string, copied map[string]ledger.Tally) error {
	for _, account := range newHolds {
		delete(copied, account)
		// The hold crosses first, or what the peer copies could expire there.
		if err := b.engine.Survey(ctx, account, func(replica.Reader) {}); err != nil {
			return err
		}
	}
	bins, err := b.store.Bins(ledger.BinHeld, math.MaxInt64)
	for _, bin := range bins {
		if bin.Tally == copied[bin.Account] {
			continue
		}
		if _, err := b.peerCopyHeld(ctx, binRequest{account: bin.Account}); err != nil {
			return err
		}
		if most := b.opts.MaxHeld; copied[bin.Account].Bytes < most && most <= bin.Bytes {
			b.log.Error("an account under a legal hold has its new mail deferred, as it has so much deleted mail: raise max_held_size", "account", bin.Account)
		}
		copied[bin.Account] = bin.Tally
	}
	return err
}
