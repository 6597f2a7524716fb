package deleted

import (
	"cmp"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/replication/replica"
	"twinbox.dev/twinbox/internal/storage/body"
)

// The bins of many accounts are copied in a pipeline. The peer sends their records as fast as the link's window allows. The bodies of
// several parts are fetched meanwhile, and the parts are then stored in order. See journal/the-tail-of-a-catch-up.md.

// These bound memory, and pace nothing.
const (
	requestsAtOnce  = 16 // each for a page of the store's list
	partsAtOnce     = 8  // of one request, whose bodies are under way
	accountsPerTurn = 64
)

// binFetch is the copying of one account's bin. It goes on from where the last on this link has ended, if that was kept.
type binFetch struct {
	*binCopy
	link     *replica.Link
	gathered uint64     // ours have their bodies up to this serial
	bin      ledger.Bin // as it was before the peer was asked
	failed   bool
	restarts int64 // see missedBins
}

// fetchAll copies the bins of the accounts that list returns, a page at a time, and syncs. One that fails holds up no other.
func (b *Bins) fetchAll(l *replica.Link, list func(after string) ([]string, error), k fetchKind) error {
	var requests errgroup.Group
	requests.SetLimit(requestsAtOnce)
	for last := ""; ; {
		names, err := list(last)
		if err = cmp.Or(err, l.Context().Err()); err != nil || len(names) == 0 {
			if err = cmp.Or(requests.Wait(), err); err == nil && last != "" {
				err = b.store.Sync()
			}
			return err
		}
		requests.Go(func() error { return b.fetch(l, names, k) })
		last = names[len(names)-1]
	}
}

// fetchKind is what differs between bins that are behind and held ones.
type fetchKind struct {
	cursors *sync.Map // account -> *binFetch
	// begin returns the last fetch, which may be nil, or a new one.
	begin func(last *binFetch, l *replica.Link, name string, bin ledger.Bin) *binFetch
	// pick leaves out the peer's messages that aren't wanted.
	pick func(ledger.Bin, []ledger.Binned) []ledger.Binned
	pin  func(*replica.Link, []ledger.Binned) ([]*body.Pin, error)
	// mendsOurs says that our own records may lack their bodies.
	mendsOurs bool
	// listsLost says that a body which neither side has is a loss. It is asked for again once it has its record, and is listed then.
	listsLost bool
	// end runs in an account's last step, and reports whether to keep its cursor.
	end func(*binFetch, replica.Account) (keep bool)
}

// load is a part on its way into the bins.
type load struct {
	binPart
	messages []ledger.Binned
	ours     bool // it needs only its bodies
	pins     []*body.Pin
	err      error
	pinned   chan struct{}
}

func (b *Bins) fetch(l *replica.Link, names []string, k fetchKind) error {
	fetches, theirs := make([]*binFetch, len(names)), make([]binRequest, len(names))
	err := l.PeekEach(names, func(i int, account *ledger.Ledger) bool {
		kept, _ := k.cursors.LoadAndDelete(names[i]) // after a failure it starts again
		last, _ := kept.(*binFetch)
		f := k.begin(last, l, names[i], account.Bin)
		f.bin = account.Bin
		fetches[i], theirs[i] = f, binRequest{account: names[i], after: f.theirs, from: f.from}
		return true
	})
	if err != nil {
		return err
	}
	loads := make(chan *load, partsAtOnce)
	var storing errgroup.Group
	storing.Go(func() error { return b.storeLoads(l, fetches, loads, k) })
	start := func(next *load, messages []ledger.Binned) error {
		next.messages, next.pinned = messages, make(chan struct{})
		loads <- next
		go func() {
			defer close(next.pinned)
			next.pins, next.err = k.pin(l, messages)
		}()
		return l.Err()
	}
	if k.mendsOurs {
		err = b.eachOwnPart(l, fetches, func(messages []ledger.Binned) error { return start(&load{ours: true}, messages) })
	}
	if err == nil {
		err = b.eachPeerPart(l, theirs, func(part binPart) error {
			var messages []ledger.Binned
			for i, page := range part.pages {
				f := fetches[page.index]
				f.theirs = page.messages[len(page.messages)-1].Serial
				part.pages[i].messages = k.pick(f.bin, page.messages)
				messages = append(messages, part.pages[i].messages...)
			}
			return start(&load{binPart: part}, messages)
		})
	}
	close(loads)
	return cmp.Or(err, storing.Wait())
}

// eachOwnPart visits our records that may lack their bodies. The time of each such is noted with the bin.
func (b *Bins) eachOwnPart(l *replica.Link, all []*binFetch, visit func([]ledger.Binned) error) error {
	var fetches []*binFetch
	var wanted []binRequest
	for _, f := range all {
		if f.bin.Messages > 0 {
			fetches, wanted = append(fetches, f), append(wanted, binRequest{account: f.account, after: f.gathered, from: f.from})
		}
	}
	err := b.eachPart(l, wanted, func(part binPart) error {
		var messages []ledger.Binned
		for _, page := range part.pages {
			messages = append(messages, b.worthKeeping(fetches[page.index].bin, page.messages)...)
		}
		if len(messages) == 0 {
			return nil
		}
		return visit(messages)
	})
	for i, f := range fetches {
		f.gathered = wanted[i].after
	}
	return err
}

// storeLoads takes all that come. Once one has no bodies, it stores no more.
func (b *Bins) storeLoads(l *replica.Link, fetches []*binFetch, loads <-chan *load, k fetchKind) (failure error) {
	var broken error
	done := 0
	for next := range loads {
		<-next.pinned
		if broken = cmp.Or(broken, next.err); broken == nil && !next.ours {
			failure = cmp.Or(failure, b.storePart(l, fetches, done, next.binPart, k))
			done = next.done
			if k.listsLost && slices.Contains(next.pins, nil) {
				var again []*body.Pin
				again, broken = k.pin(l, next.messages)
				body.ReleaseAll(again)
			}
		}
		body.ReleaseAll(next.pins)
	}
	return cmp.Or(broken, failure)
}

// chore is what a part has for one account.
type chore struct {
	*binFetch
	messages []ledger.Binned
	last     bool // the peer has no more

	over, keep bool // see fetchKind.end
}

// storePart needs the bodies pinned. So many accounts were done before it.
func (b *Bins) storePart(l *replica.Link, fetches []*binFetch, done int, part binPart, k fetchKind) error {
	var chores []*chore
	for i := done; i < part.done || len(part.pages) > 0; i++ {
		c := &chore{binFetch: fetches[i], last: i < part.done}
		if len(part.pages) > 0 && part.pages[0].index == i {
			c.messages, part.pages = part.pages[0].messages, part.pages[1:]
		}
		if !c.failed {
			chores = append(chores, c)
		}
	}
	var turns errgroup.Group
	for some := range slices.Chunk(chores, accountsPerTurn) {
		turns.Go(func() error { return b.doChores(l, some, k) })
	}
	return turns.Wait()
}

// doChores takes one step for each, and more for one whose own bin is long.
func (b *Bins) doChores(l *replica.Link, chores []*chore, k fetchKind) (failure error) {
	for len(chores) > 0 {
		names := make([]string, len(chores))
		for i, c := range chores {
			names[i] = c.account
		}
		errs := l.StepEach(names, func(i int, a replica.Account) { chores[i].step(a, k) })
		for i, c := range chores {
			c.failed, failure = errs[i] != nil, cmp.Or(failure, errs[i])
			if c.keep && !c.failed {
				k.cursors.Store(c.account, c.binFetch)
			}
		}
		chores = slices.DeleteFunc(chores, func(c *chore) bool { return c.failed || c.over })
	}
	return failure
}

func (c *chore) step(a replica.Account, k fetchKind) {
	if len(c.messages) > 0 {
		if !c.readOurs(a) {
			return
		}
		c.put(a, c.messages)
	}
	c.over, c.keep = true, c.last && k.end(c.binFetch, a)
}
