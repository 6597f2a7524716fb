package store

import (
	"github.com/cockroachdb/pebble/v2"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/storage/body"
)

// Scrub is how far the background scrub has got. It reads the metadata's tables, compares the accounts, and then reads the bodies.
type Scrub struct {
	Due      int64  // when this one was to begin, in Unix seconds; 0 on a new disk
	Table    uint64 // the number of the last that it read
	Account  string // the last that it came to
	Compared bool   // it is through the accounts
	Bodies   body.ScrubPlace
}

// Code implements codec.Record.
func (s *Scrub) Code(c *codec.Coder) {
	codec.Int(c, 1, &s.Due)
	codec.String(c, 2, &s.Account)
	codec.Bool(c, 3, &s.Compared)
	codec.Array(c, 4, s.Bodies.ID[:])
	codec.Bool(c, 5, &s.Bodies.Indexed)
	codec.Int(c, 6, &s.Bodies.Segment)
	codec.Int(c, 7, &s.Bodies.Offset)
	codec.Int(c, 8, &s.Table)
}

// Scrub returns what was last saved.
func (s *Store) Scrub() (at Scrub, err error) {
	_, err = s.read([]byte{scrubKey}, &at)
	return at, err
}

// SaveScrub is durable with the next sync.
func (s *Store) SaveScrub(at Scrub) error {
	return s.db.Set([]byte{scrubKey}, codec.Append(nil, &at), pebble.NoSync)
}
