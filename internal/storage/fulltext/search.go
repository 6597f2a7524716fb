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
	found := make([]*roaring.Bitmap, len(c.shelf.lexicons))
	uids := make([]uint32, 0, len(c.rows))
	var all, unlisted, unindexed int64
	for i, p := range c.places {
		all += int64(c.rows[i].size)
		if p.lexicon == 0 {
			unlisted += int64(c.rows[i].size) + costOfOpening
			unindexed++
			continue
		}
		docs := &found[p.lexicon-1]
		if *docs == nil {
			err := a.consult(c.shelf.lexicons[p.lexicon-1], q.Turn, func(r *reader) (err error) {
				*docs, err = r.find(q.Scopes, needles)
				return err
			})
			if err != nil {
				return nil, err
			}
		}
		if !(*docs).Contains(uint32(p.doc)) {
			uids = append(uids, uint32(c.rows[i].uid))
		}
	}
	if len(found) == 0 || unlisted >= worthIndexing {
		a.hurry()
	}
	if unlisted > 0 {
		a.tendWithin(soon(all))
	}
	a.skipped.Add(int64(len(uids)))
	a.unindexed.Add(unindexed)
	return roaring.BitmapOf(uids...), nil
}

// A catalogue is a listing, with the place of each row's body on a shelf.
type catalogue struct {
	*listing
	shelf  *shelf
	places []place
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
	c = catalogue{now, d.shelf, make([]place, len(now.rows))}
	for i, r := range c.rows {
		c.places[i] = c.shelf.places[r.key]
	}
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
	for s.memory > deskMemory && s.recent.Len() > 1 {
		s.remove(s.recent.Back())
	}
}
