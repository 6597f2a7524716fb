package body

import (
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/storage/meta"
)

// These are for a caller who has other copies of some bodies, and can only go through all of those.

// Mishaps rises whenever a body may have become unreadable. It is above 0 if any was so at the start.
func Mishaps(s *Store) int64 { return s.losses.version.Load() + s.Volumes.mishaps.Load() }

func (vs *Volumes) noteEarlierMishaps() {
	if listed, err := vs.s.db.HasAny(meta.Under(meta.LossKey)); listed || err != nil || !vs.Complete() {
		vs.mishaps.Add(1)
	}
}

// WantsBack reports whether a body that is in use, or kept as deleted mail, has been here and is now damaged, gone or away. It reads only the index.
func WantsBack(s *Store, id mailbox.ContentID) (bool, error) {
	var it item
	if err := s.withView(func(v view) (err error) {
		it, err = v.find(id)
		return err
	}); err != nil || !it.stored || s.seemsSound(it) {
		return false, err
	}
	wanted, err := s.Volumes.wanted([]item{it})
	return len(wanted) > 0, err
}
