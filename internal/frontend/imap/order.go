package imap

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/RoaringBitmap/roaring/v2"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/frontend/imap/command"
	"twinbox.dev/twinbox/internal/mail/backend"
)

// A webmail connects and sorts the whole folder for every page that it shows. A UID names one message for
// ever, so the order of some UIDs never changes: the server remembers it, and only puts new mail in its place.
const (
	ordersMemory = 32 << 20 // for all folders
	// Fewer than this are sorted afresh in under a millisecond.
	fewestToRemember = 500
	// To place a message costs about as much as to sort 256, and shifts all that follow it.
	sortsPerPlacing, mostToPlace = 256, 200
)

type orderName struct {
	account  string // its key
	folder   backend.Ref
	criteria string
}

// order is some UIDs of a folder, sorted. It holds nothing of the mail, and doesn't change once it is remembered.
type order struct {
	sorted []mailbox.UID
	covers *roaring.Bitmap
}

func (o order) memory() int { return 256 + 4*cap(o.sorted) + int(o.covers.GetSizeInBytes()) }

// orders is safe for concurrent use. It makes room at random.
type orders struct {
	mu     sync.Mutex
	held   map[orderName]order
	memory int
}

func (all *orders) recall(name orderName) (order, bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	o, ok := all.held[name]
	return o, ok
}

func (all *orders) remember(name orderName, o order) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.held == nil {
		all.held = map[orderName]order{}
	}
	all.forget(name)
	all.held[name], all.memory = o, all.memory+o.memory()
	for other := range all.held {
		if all.memory <= ordersMemory {
			break
		}
		all.forget(other)
	}
}

func (all *orders) forget(name orderName) {
	if o, ok := all.held[name]; ok {
		all.memory -= o.memory()
		delete(all.held, name)
	}
}

// inOrder sorts some of the folder's messages. It may leave out those that have gone.
func (s *session) inOrder(uids *roaring.Bitmap, criteria []command.Criterion) ([]mailbox.UID, error) {
	name, n := orderName{s.user.Key(), s.view.ref, fmt.Sprint(criteria)}, uids.GetCardinality()
	if o, known := s.srv.orders.recall(name); known {
		if sorted, err := s.reuse(name, o, uids, criteria); err != errOutdated {
			return sorted, err
		}
	}
	sorted, err := s.sortAfresh(uids, criteria)
	if err == nil && n >= fewestToRemember && n > uint64(s.view.count()/2) {
		covers := uids.Clone()
		if uint64(len(sorted)) < n {
			covers = bitmapOf(sorted)
		}
		s.srv.orders.remember(name, order{sorted, covers})
	}
	return sorted, err
}

var errOutdated = errors.New("the order had better be made afresh")

// reuse is inOrder from an order that is remembered.
func (s *session) reuse(name orderName, o order, uids *roaring.Bitmap, criteria []command.Criterion) ([]mailbox.UID, error) {
	fresh := roaring.AndNot(uids, o.covers)
	if fresh.GetCardinality() > min(uids.GetCardinality()/sortsPerPlacing, mostToPlace) {
		return nil, errOutdated
	}
	if !fresh.IsEmpty() && uids.Intersects(s.view.gone) { // placing drops those, though a promoted UID still names its message
		return nil, errOutdated
	}
	if err := s.claimRows(uint64(len(o.sorted)), false); err != nil {
		return nil, err
	}
	if !fresh.IsEmpty() {
		present := roaring.AndNot(s.view.uids, s.view.gone)
		present.And(o.covers)
		sorted, err := s.place(o.among(present, int(fresh.GetCardinality())), fresh, newTable(criteria))
		if err != nil {
			return nil, err
		}
		present.Or(fresh)
		o = order{sorted, present}
		s.srv.orders.remember(name, o)
	}
	return o.among(uids, 0), s.pace()
}

// among returns a copy with only some of the UIDs, and room for more.
func (o order) among(uids *roaring.Bitmap, room int) []mailbox.UID {
	some := make([]mailbox.UID, 0, int(uids.GetCardinality())+room)
	for _, uid := range o.sorted {
		if uids.Contains(uint32(uid)) {
			some = append(some, uid)
		}
	}
	return some
}

// place inserts messages in a sorted list, and reads only those that it compares them with.
func (s *session) place(sorted []mailbox.UID, fresh *roaring.Bitmap, t *table) (_ []mailbox.UID, err error) {
	rows := map[mailbox.UID]int32{}
	load := func(uid mailbox.UID) {
		if _, loaded := rows[uid]; loaded || err != nil {
			return
		}
		rows[uid] = int32(len(t.uids))
		if err = s.eachRow(roaring.BitmapOf(uint32(uid)), t.keyed, t.add); err == nil && len(t.uids) < len(rows) {
			err = errOutdated // it has gone just now
		}
	}
	for uid := range roaring.Values(fresh) {
		at, _ := slices.BinarySearchFunc(sorted, mailbox.UID(uid), func(other, uid mailbox.UID) int {
			load(other)
			if load(uid); err != nil {
				return 0
			}
			return t.compare(rows[other], rows[uid])
		})
		if err != nil {
			return nil, err
		}
		sorted = slices.Insert(sorted, at, mailbox.UID(uid))
	}
	return sorted, nil
}
