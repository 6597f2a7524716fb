package deleted

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/replication/replica"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/store"
)

// binCopy adds another server's deleted messages to an account's bin, but for those that it has.
type binCopy struct {
	bins         *Bins
	account      string
	ours, theirs uint64                                     // how far each bin has been read
	unmatched    map[deletion][]uint64                      // the serials of ours that the other server has yet to name
	unless       func(replica.Account, *ledger.Binned) bool // may be nil
	only         map[deletion]bool                          // all that the other server will name, if that is known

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
		switch key := deletionOf(m); {
		case c.only != nil && !c.only[key]:
		case deletedBefore(m, c.from):
			c.earlier[key] = m.Date
		default:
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
	copies sync.Map                     // account -> *binFetch, of the peer's bins

	uncopied uncopied
}

// copyHeld takes what the peer has in the bins of some accounts.
func (b *Bins) copyHeld(names []string) error {
	l := b.engine.Standing().Link
	if l == nil {
		return replica.ErrApart
	}
	next := func(string) (page []string, _ error) {
		n := min(len(names), binStep)
		page, names = names[:n], names[n:]
		return page, nil
	}
	return b.fetchAll(l, next, fetchKind{
		cursors: &b.held.copies,
		begin: func(f *binFetch, l *replica.Link, name string, _ ledger.Bin) *binFetch {
			if f == nil || f.link != l {
				f = &binFetch{binCopy: b.newCopy(name), link: l}
				f.unless = hasLeft
			}
			return f
		},
		pick: func(_ ledger.Bin, all []ledger.Binned) []ledger.Binned { return all },
		pin: func(l *replica.Link, messages []ledger.Binned) ([]*body.Pin, error) {
			return b.Pin(l.Context(), messages)
		},
		listsLost: true,
		end:       func(*binFetch, replica.Account) bool { return true },
	})
}

// answerCopyHeld is the peer's end of havePeerCopy.
func (b *Bins) answerCopyHeld(_ context.Context, request []byte, _ func([]byte) error) error {
	if !b.engine.Enlist() {
		return store.ErrClosed
	}
	defer b.engine.Done()
	var wanted binsWanted
	if err := wanted.decode(request); err != nil {
		return err
	}
	return b.copyHeld(wanted.names())
}

// havePeerCopy returns once some held bins are on the peer's disk.
func (b *Bins) havePeerCopy(l *replica.Link, wanted binsWanted) error {
	if len(wanted.bins) == 0 {
		return nil
	}
	return b.peerCopyAllHeld(l.Context(), codec.Append(nil, &wanted), noParts)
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
		err := b.offerHeld(on, grown.newHolds, copied)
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
func (b *Bins) offerHeld(l *replica.Link, newHolds []string, copied map[string]ledger.Tally) error {
	const surveysAtOnce = 1024
	var surveys errgroup.Group
	surveys.SetLimit(surveysAtOnce)
	for _, account := range newHolds {
		delete(copied, account)
		// The hold crosses first, or what the peer copies could expire there.
		surveys.Go(func() error { return b.engine.Survey(l.Context(), account, func(replica.Reader) {}) })
	}
	if err := surveys.Wait(); err != nil {
		return err
	}
	bins, err := b.store.Bins(ledger.BinHeld, math.MaxInt64)
	bins = slices.DeleteFunc(bins, func(bin store.Bin) bool { return bin.Tally == copied[bin.Account] })
	var wanted binsWanted
	for _, bin := range bins {
		wanted.bins = append(wanted.bins, binRequest{account: bin.Account})
	}
	if err := b.havePeerCopy(l, wanted); err != nil {
		return err
	}
	for _, bin := range bins {
		if most := b.opts.MaxHeld; copied[bin.Account].Bytes < most && most <= bin.Bytes {
			b.log.Error("an account under a legal hold has its new mail deferred, as it has so much deleted mail: raise max_held_size", "account", bin.Account)
		}
		copied[bin.Account] = bin.Tally
	}
	return err
}
