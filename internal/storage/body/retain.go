package body

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/storage/meta"
	"twinbox.dev/twinbox/internal/storage/volume"
)

// A body that is retained is not collected. A scrub reports its damage, but unless it has a reference too it is never listed as lost.
//
//	'K' id owner

func retainedKey(id mailbox.ContentID, owner []byte) []byte {
	return append(append(append(make([]byte, 0, keySize+len(owner)), meta.RetainedKey), id[:]...), owner...)
}

// Retain is Link for an owner that can do without the body.
func Retain(batch *meta.Batch, id mailbox.ContentID, owner []byte) {
	_ = batch.Set(retainedKey(id, owner), nil) // a batch only appends to memory
}

// Unretain undoes Retain. Tell Freed once the batch is committed.
func Unretain(batch *meta.Batch, id mailbox.ContentID, owner []byte) {
	_ = batch.Delete(retainedKey(id, owner))
	_ = batch.Set(suspectKey(id, owner), nil)
}

// retained is those keys, at the same moment as a view.
type retained struct{ *meta.Iterator }

func (v view) retained() (retained, error) {
	iter, err := v.Clone(meta.Under(meta.RetainedKey))
	return retained{iter}, err
}

func (r retained) has(id mailbox.ContentID) (bool, error) {
	first := retainedKey(id, nil)
	return r.SeekGE(first) && bytes.HasPrefix(r.Key(), first), r.Error()
}

// Excess returns by how many bytes the store is over three quarters full. It is 0 while no space would be given back,
// and while a volume is missing or being refilled: its room may be back in a moment, and what has given way won't.
func (s *Store) Excess() int64 {
	s.collector.mu.Lock()
	defer s.collector.mu.Unlock()
	if s.collector.forbidden() || !s.Volumes.Complete() || !s.space.anyVolume(volume.Active) {
		return 0
	}
	if s.space.anyVolume(volume.Unwritable) && time.Since(*s.space.writable.Load()) < unwritablePatience {
		return 0
	}
	return s.space.excess()
}

// unwritablePatience is how long a volume must have refused writes before deleted mail gives way for that.
const unwritablePatience = 30 * time.Second

// Irremovable reports whether a body may lie on an unwritable volume, so that dropping it would free nothing.
func (s *Store) Irremovable(id mailbox.ContentID) bool {
	if !s.space.anyVolume(volume.Unwritable) {
		return false
	} else if s.enter() != nil {
		return true
	}
	defer s.leave()
	e, err := s.lookup(id)
	return err == nil && s.space.stateOf(e.Segment) == volume.Unwritable || err != nil && !Absent(err)
}

// excess goes by the limit that would be reached first: the budget, or the disk.
func (s *space) excess() int64 {
	m, stored := s.current(), s.segments.Bytes()
	if s.budget > 0 && s.budget-stored <= s.free(m)-m.bodies.reserve {
		return max(0, stored-s.budget/4*3)
	}
	if s.anyVolume(volume.Unwritable) { // what lies there frees nothing, so no more goes than keeps mail flowing
		return max(0, 2*m.bodies.reserve-s.free(m))
	}
	return max(0, m.bodies.wanted()-s.free(m))
}

// Squeeze is Collect, but goes to as much trouble as on a disk that is nearly full.
func (s *Store) Squeeze(ctx context.Context) error {
	s.collector.squeezes.Add(1)
	defer s.collector.squeezes.Add(-1)
	return s.Collect(ctx)
}

// NeededExcess is the Excess that is left once all garbage has gone, such as the bodies of refused mail. It collects that, and
// counts nothing that is stored meanwhile, which may be garbage too. With an error, it counts the garbage that has stayed.
func (s *Store) NeededExcess(ctx context.Context) (int64, error) {
	c := s.collector
	gained := func() int64 { return c.reclaimed.Load() - c.rewritten.Load() }
	gainedBefore, before := gained(), s.Excess()
	if before == 0 {
		return 0, nil
	}
	err := s.Squeeze(ctx)
	left := before - max(0, gained()-gainedBefore)
	return max(0, min(left, s.Excess())), err
}

// MissingRetained returns the owners that retain each of some bodies that are not here. It reorders the slice.
func MissingRetained(s *Store, ids []mailbox.ContentID) (map[mailbox.ContentID][][]byte, error) {
	slices.SortFunc(ids, func(a, b mailbox.ContentID) int { return bytes.Compare(a[:], b[:]) })
	ids = slices.Compact(ids)
	absent, err := s.WhichAbsent(ids)
	if err != nil || len(absent) == 0 {
		return nil, err
	}
	owners := map[mailbox.ContentID][][]byte{}
	return owners, s.withView(func(v view) error {
		kept, err := v.retained()
		if err != nil {
			return err
		}
		for _, i := range absent {
			first := retainedKey(ids[i], nil)
			for kept.SeekGE(first); kept.Valid() && bytes.HasPrefix(kept.Key(), first); kept.Next() {
				owners[ids[i]] = append(owners[ids[i]], bytes.Clone(kept.Key()[keySize:]))
			}
			err = cmp.Or(err, kept.Error())
		}
		return errors.Join(err, kept.Close())
	})
}
