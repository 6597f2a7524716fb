package fulltext

import (
	"container/list"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/support/memory"
)

// RuledOut is backend.Account's, for one of an account's folders.
func (x *Index) RuledOut(ctx context.Context, name string, folder mailbox.FolderID, q backend.Inquiry) *roaring.Bitmap {
	needles := needlesOf(q.Folded)
	if x.Off || len(needles) == 0 || q.Passing && x.known(name) == nil {
		return roaring.New()
	}
	a := x.begin(name)
	const tries = 3 // lexicons may be merged under a search
	for range tries {
		uids, err := a.ruledOut(ctx, folder, q, needles)
		if err == nil {
			return uids
		}
		if !errors.Is(err, errGone) {
			break
		}
		a.edition.Add(1)
	}
	a.tendWithin(moment) // which reports any lasting trouble
	return roaring.New()
}

func (a *account) ruledOut(ctx context.Context, folder mailbox.FolderID, q backend.Inquiry, needles [][]byte) (*roaring.Bitmap, error) {
	q.Turn.Rest()
	c, err := a.catalogue(ctx, folder)
	if err != nil {
		return nil, err
	}
	found := make([][]uint64, len(c.shelf.lexicons)) // a bit for each doc, up to the last that was found
	for i, v := range c.shelf.lexicons {
		if !c.uses[i] {
			continue
		}
		err := a.consult(v, q.Turn, func(r *reader) error {
			docs, err := r.find(q.Scopes, needles)
			if err == nil {
				found[i] = docs.ToDense()
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	uids := c.without(found)
	unindexed := int64(len(c.rows)) - int64(c.indexed.GetCardinality())
	a.skipped.Add(int64(uids.GetCardinality()))
	a.unindexed.Add(unindexed)
	if len(found) == 0 || c.unindexedBytes+unindexed*costOfOpening >= worthIndexing {
		a.hurry()
	}
	if unindexed > 0 {
		a.tendWithin(soon(a.leastBytes.Load()))
	}
	return uids, nil
}

// A catalogue is a listing, with the place of each row's body on a shelf.
type catalogue struct {
	*listing
	shelf  *shelf
	places []place
	uses   []bool // for each lexicon, whether any of the places is in it

	indexed        *roaring.Bitmap // the UIDs that have a place
	unindexedBytes int64
}

// newCatalogue takes what places it can from an earlier one, which has none unless it is for the same shelf. Each look at the shelf misses the processor's cache.
func newCatalogue(l *listing, s *shelf, earlier catalogue) catalogue {
	c := catalogue{listing: l, shelf: s, places: make([]place, len(l.rows)), uses: make([]bool, len(s.lexicons)), indexed: roaring.New()}
	was := 0
	for i, r := range l.rows {
		for was < len(earlier.places) && earlier.rows[was].uid < r.uid {
			was++
		}
		if was < len(earlier.places) && earlier.rows[was].key == r.key {
			c.places[i] = earlier.places[was]
		} else {
			c.places[i] = s.places[r.key]
		}
	}
	for i, p := range c.places {
		if p.lexicon == 0 {
			c.unindexedBytes += int64(l.rows[i].size)
			continue
		}
		c.uses[p.lexicon-1] = true
		c.indexed.Add(uint32(l.rows[i].uid))
	}
	return c
}

// without returns the UIDs that have a place, other than those of some docs.
func (c catalogue) without(found [][]uint64) *roaring.Bitmap {
	uids := c.indexed.Clone()
	for i, p := range c.places {
		if p.lexicon == 0 {
			continue
		}
		docs, word := found[p.lexicon-1], int(p.doc/64)
		if word < len(docs) && docs[word]>>(p.doc%64)&1 != 0 {
			uids.Remove(uint32(c.rows[i].uid))
		}
	}
	return uids
}

// A desk is what an account's searches keep in memory. One of them has it at a time.
type desk struct {
	owner   *account
	edition int64 // the account's, before the shelf was read
	shelf   *shelf
	folders map[mailbox.FolderID]catalogue
	memory  int
}

// catalogue returns a folder's as it is now. It waits for no turn meanwhile, as a guest's would hold up the owner's searches.
func (a *account) catalogue(ctx context.Context, folder mailbox.FolderID) (c catalogue, err error) {
	if err := a.atDesk.Acquire(ctx, 1); err != nil {
		return c, err
	}
	defer a.atDesk.Release(1)
	began := time.Now()
	d := a.desks.take(a)
	defer func() {
		a.desks.put(d)
		backend.Worked(ctx, time.Since(began))
	}()
	if edition := a.edition.Load(); d.shelf == nil || d.edition != edition {
		for id, c := range d.folders {
			d.folders[id] = catalogue{listing: c.listing}
		}
		d.edition = edition
		d.shelf, err = a.readShelf(backend.Unpaced)
		if err != nil {
			return c, err
		}
	}
	c = d.folders[folder]
	now, err := a.list(folder, c.listing)
	if err != nil || now == c.listing && c.shelf != nil {
		return c, err
	}
	c = newCatalogue(now, d.shelf, c)
	d.folders[folder] = c
	return c, nil
}

// deskMemory bounds the desks that are not in use. It is enough for well over a million messages.
const deskMemory = 128 << 20

// desks keeps the ones that were used last.
type desks struct {
	mu     sync.Mutex
	recent list.List
	of     map[*account]*list.Element
	memory int
}

// take removes an account's desk, or makes one.
func (s *desks) take(a *account) *desk {
	s.mu.Lock()
	defer s.mu.Unlock()
	if e := s.of[a]; e != nil {
		return s.remove(e)
	}
	return &desk{owner: a, folders: map[mailbox.FolderID]catalogue{}}
}

func (s *desks) remove(e *list.Element) *desk {
	d := s.recent.Remove(e).(*desk)
	delete(s.of, d.owner)
	s.memory -= d.memory
	return d
}

func (s *desks) put(d *desk) {
	if d.shelf == nil {
		return
	}
	d.memory = 1<<10 + d.shelf.memory()
	for _, c := range d.folders {
		d.memory += 256 + 36*cap(c.rows)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.of[d.owner], s.memory = s.recent.PushFront(d), s.memory+d.memory
	for s.memory > memory.Fit(deskMemory) && s.recent.Len() > 1 {
		s.remove(s.recent.Back())
	}
}
