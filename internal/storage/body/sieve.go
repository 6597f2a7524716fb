package body

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"sync/atomic"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/storage/meta"
)

// doubts are the lists of the bodies that may be out of use, or damaged. One that has a line, was once linked or vetted, and is on none of them, is neither.
var doubts = [...]byte{meta.SuspectKey, meta.RetainedKey, meta.LossKey}

// bytesPerLookup is how much of those lists, or of the index, can be read in the time that it takes to look up one body.
const bytesPerLookup = 2048

// A Sieve picks the bodies that are fit to be offered. Bodies in the order of the disk lie all over the index, and a
// lookup for each would be most of the cost of sending small ones. So it reads those lists instead, now and then, and looks
// up only the bodies on them. One that is deleted in between may still be offered. It is safe for concurrent use.
type Sieve struct {
	store   *Store
	due     atomic.Int64             // after how many more bodies it reads the lists
	doubted atomic.Pointer[[]uint32] // how their ids begin, in order; nil until then
	kept    atomic.Pointer[[]uint64] // the same for the retained ones that have a sound entry
}

// Sieve returns a new one.
func (s *Store) Sieve() (*Sieve, error) {
	if err := s.enter(); err != nil {
		return nil, err
	}
	defer s.leave()
	v := &Sieve{store: s}
	for _, list := range doubts {
		size, err := s.db.Size(meta.Under(list))
		if err != nil {
			return nil, err
		}
		v.due.Add(int64(size / bytesPerLookup))
	}
	return v, nil
}

// InUse returns those of the bodies that some message refers to. It leaves out any
// that is marked as damaged, as the peer would take that on its checksums alone.
func (v *Sieve) InUse(page []Placed) ([]Placed, error) { return v.sift(page, 0) }

// InUseOrKept is InUse, and has the small bodies of deleted mail too. The disk reads those with their neighbours anyway, and
// later each would cost a read, a frame and a commit of its own. See journal/deleted-bodies-cross-with-their-neighbours.md.
func (v *Sieve) InUseOrKept(page []Placed) ([]Placed, error) {
	const small = 16 << 10
	return v.sift(page, small)
}

// sift lets bodies that are only retained pass, up to a length.
func (v *Sieve) sift(page []Placed, longestRetained int64) (used []Placed, err error) {
	err = v.store.withView(func(index view) error {
		lists, err := index.Clone(meta.Span{})
		if err != nil {
			return err
		}
		left := v.due.Add(-int64(len(page)))
		if left < 0 && left+int64(len(page)) >= 0 {
			err = v.readDoubts(lists, index)
		}
		var unsure []Placed
		used = make([]Placed, 0, len(page))
		for _, p := range page {
			if !p.unvetted && (!v.doubts(p.ID) || p.At.Length <= longestRetained && v.keeps(p.ID)) && hasLine(lists, p) {
				used = append(used, p)
			} else {
				unsure = append(unsure, p)
			}
		}
		slices.SortFunc(unsure, func(a, b Placed) int { return bytes.Compare(a.ID[:], b.ID[:]) })
		lists.SetSpan(meta.Under(meta.RetainedKey))
		for _, p := range unsure {
			it, findErr := index.find(p.ID)
			sound, wanted := it.stored && !it.damaged, it.referenced
			if sound && !wanted && it.Length <= longestRetained && findErr == nil {
				wanted, findErr = retained{lists}.has(p.ID)
			}
			err = cmp.Or(err, findErr)
			if sound && wanted {
				used = append(used, Placed{ID: p.ID, At: it.Location})
			}
		}
		return errors.Join(err, lists.Close())
	})
	if !v.store.Volumes.Complete() { // an offer would wait for them
		used = slices.DeleteFunc(used, func(p Placed) bool { return !v.store.segments.Has(p.At) })
	}
	return used, err
}

// hasLine is quickest if the body's is the next.
func hasLine(lines *meta.Iterator, p Placed) bool {
	key := lineKey(p.At)
	end := append(key, 0)
	isAt := func(valid bool) bool { return valid && bytes.Equal(lines.Key(), key) }
	found := lines.Valid() && isAt(lines.NextBefore(end)) || isAt(lines.SeekBefore(key, end))
	return found && bytes.HasPrefix(lines.Value(), p.ID[:])
}

func (v *Sieve) doubts(id mailbox.ContentID) bool {
	doubted := v.doubted.Load()
	if doubted == nil {
		return true
	}
	_, found := slices.BinarySearch(*doubted, binary.BigEndian.Uint32(id[:]))
	return found
}

func (v *Sieve) keeps(id mailbox.ContentID) bool {
	kept := v.kept.Load()
	if kept == nil {
		return false
	}
	_, found := slices.BinarySearch(*kept, binary.BigEndian.Uint64(id[:]))
	return found
}

// readDoubts is due again once it has cost each body one key.
func (v *Sieve) readDoubts(lists *meta.Iterator, index view) error {
	var doubted []uint32
	var kept []uint64
	for _, list := range doubts {
		lists.SetSpan(meta.Under(list))
		for lists.First(); lists.Valid(); lists.Next() {
			doubted = append(doubted, binary.BigEndian.Uint32(lists.Key()[1:]))
			if list != meta.RetainedKey {
				continue
			}
			it, err := index.find(mailbox.ContentID(lists.Key()[1:keySize])) // only its entry says that such a body is damaged
			if err != nil {
				return err
			} else if it.stored && !it.damaged {
				kept = append(kept, binary.BigEndian.Uint64(it.id[:]))
			}
		}
		if err := lists.Error(); err != nil {
			return err
		}
	}
	lists.SetSpan(meta.Span{})
	slices.Sort(doubted)
	v.doubted.Store(&doubted)
	v.kept.Store(&kept)
	v.due.Store(lists.Passed() + index.Passed())
	return nil
}
