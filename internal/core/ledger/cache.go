package ledger

import (
	"slices"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// A change to a message is read again by each step of its round. An account keeps a few hundred records for that.
// One that is Roomy keeps enough for the parts of a large command that are on their way, until that is over.
// Any other keeps enough for the join of a day's backlog.
const (
	maxCached       = 256
	maxCachedChunks = 4
	joinLines       = 2048
	joinBytes       = 1 << 20 // of records that are read and written
	roomyLines      = 8192
	tailPositions   = 64 << 10 // which bounds the ranges among those lines
	roomyBytes      = 3 << 20  // of records that are read and written; it keeps up to twice that

	// fewRecords are not worth reading together.
	fewRecords = 32
	fewInAJoin = 3 // which finds little in Pebble's cache
)

// cache holds decoded records, and knows which have to be written.
type cache[K comparable, V any] struct {
	items    map[K]*V
	older    map[K]*V // what items had before; see Ledger.trimCaches
	dirty    []K
	isDirty  map[K]struct{}
	complete bool // every stored record is in items
}

func (c *cache[K, V]) find(k K) (v *V, found bool) {
	if v, found = c.items[k]; !found && c.older != nil {
		if v, found = c.older[k]; found {
			c.keep(k, v)
		}
	}
	return v, found
}

func (c *cache[K, V]) keep(k K, v *V) *V {
	if c.items == nil {
		c.items = map[K]*V{}
	}
	c.items[k] = v
	return v
}

func (c *cache[K, V]) put(k K, v *V) {
	c.keep(k, v)
	// Most steps change one or two records, which is no reason to build a map.
	const few = 8
	if len(c.dirty) == few && c.isDirty == nil {
		c.isDirty = map[K]struct{}{}
		for _, k := range c.dirty {
			c.isDirty[k] = struct{}{}
		}
	}
	if c.isDirty == nil {
		if !slices.Contains(c.dirty, k) {
			c.dirty = append(c.dirty, k)
		}
	} else if _, known := c.isDirty[k]; !known {
		c.isDirty[k] = struct{}{}
		c.dirty = append(c.dirty, k)
	}
}

func (c *cache[K, V]) isUnwritten(k K) bool {
	if c.isDirty == nil {
		return slices.Contains(c.dirty, k)
	}
	_, dirty := c.isDirty[k]
	return dirty
}

// letGo forgets a record that nobody else has, unless it has yet to be written.
func (c *cache[K, V]) letGo(k K) {
	if !c.isUnwritten(k) {
		delete(c.items, k)
	}
}

func (c *cache[K, V]) flush(write func(K, *V)) {
	for _, k := range c.dirty {
		write(k, c.items[k])
	}
	if c.dirty = c.dirty[:0]; c.isDirty != nil {
		c.dirty, c.isDirty = nil, nil
	}
}

// trimCaches follows each Flush.
func (l *Ledger) trimCaches() {
	large := len(l.messages.items) > maxCached || l.messages.older != nil || l.entries.items != nil
	// The look that follows a part comes once that is agreed, and the next part may come just after.
	resting := !l.Dirty() && l.wasClean
	switch l.wasClean = !l.Dirty(); {
	case large && l.Roomy && !resting:
		if l.cachedBytes > roomyBytes {
			l.messages.older, l.messages.items = l.messages.items, make(map[mailbox.ID]*Message, len(l.messages.items))
			l.entries.older, l.entries.items = l.entries.items, make(map[Place]*mailbox.Entry, len(l.entries.items))
			l.cachedBytes = 0
		}
	case large && !l.Roomy && l.Dirty() && l.cachedBytes <= joinBytes:
	case large || !l.Dirty():
		l.dropCaches()
	}
	if len(l.chunks.items) > maxCachedChunks {
		l.chunks.items = nil
	}
	l.tail = l.tailAbove(l.Seq - min(l.Seq, tailPositions))
	if len(l.pages.items) > maxCachedPages || resting {
		l.pages.items = nil
	}
}

// InLargeChange reports whether the account is keeping the records of a large command, and the sides are agreeing on its parts.
func (l *Ledger) InLargeChange() bool {
	return l.Roomy && l.entries.items != nil && l.Dirty() && l.Seq-l.Covered <= roomyLines
}

func (l *Ledger) dropCaches() {
	l.scanned = nil
	l.messages.items, l.messages.older, l.entries, l.cachedBytes = nil, nil, cache[Place, mailbox.Entry]{}, 0
}

// LoadEntries prepares for a change to n entries, one by one. If they are many, it reads them all at
// once, and keeps them and those that are written. A UID need not be in use.
func (l *Ledger) LoadEntries(f *Folder, n int, uidOf func(i int) mailbox.UID) {
	if n <= fewRecords && (l.Roomy || n <= fewInAJoin) {
		return
	}
	if l.entries.items == nil {
		l.entries.items = make(map[Place]*mailbox.Entry, n)
	}
	var missing []mailbox.UID
	for i := range n {
		if uid := uidOf(i); uid != 0 && uid < f.Next {
			if _, cached := l.entries.find(Place{f.ID(), uid}); !cached && l.indexed(f, uid) {
				missing = append(missing, uid)
			}
		}
	}
	slices.Sort(missing)
	l.records().findStored(f, slices.Compact(missing))
}

// noteEntry says what a place now has. An entry is never changed where it lies.
func (rs records) noteEntry(p Place, e *mailbox.Entry) {
	l := rs.of
	switch {
	case l.entries.items == nil:
	case e == nil:
		l.entries.keep(p, nil)
	default:
		l.entries.keep(p, new(*e))
	}
}

// cachedEntries is findStored, if it can be done in memory.
func (rs records) cachedEntries(f *Folder, uids []mailbox.UID) (found []mailbox.Entry, all bool) {
	l := rs.of
	if l.entries.items == nil {
		return nil, false
	}
	for _, uid := range uids {
		e, cached := l.entries.find(Place{f.ID(), uid})
		if !cached {
			return nil, false
		} else if e != nil {
			found = append(slices.Grow(found, len(uids)-len(found)), *e)
		}
	}
	return found, true
}
