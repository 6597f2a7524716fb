package store

import (
	"cmp"

	"twinbox.dev/twinbox/internal/core/clock"
	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/storage/meta"
)

// Clock returns what was last saved.
func (s *Store) Clock() (r clock.Record, err error) {
	_, err = s.read([]byte{meta.ClockKey}, &r)
	return r, err
}

// SaveClock is durable with the next sync, and so before any change that follows it.
func (s *Store) SaveClock(r clock.Record) error {
	if err := cmp.Or(s.Err(), s.Admit()); err != nil {
		return err
	}
	return s.db.Set([]byte{meta.ClockKey}, codec.Append(nil, &r))
}
