package store

import (
	"github.com/cockroachdb/pebble/v2"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Scrub is how far the background scrub has got. It compares the accounts, and then reads the bodies.
type Scrub struct {
	Due      int64  // when this one was to begin, in Unix seconds; 0 on a new disk
	Account  string // the last that it came to
	Compared bool   // it is through the accounts
	Body     mailbox.ContentID
}

// Code implements codec.Record.
func (s *Scrub) Code(c *codec.Coder) {
	codec.Int(c, 1, &s.Due)
	codec.String(c, 2, &s.Account)
	codec.Bool(c, 3, &s.Compared)
	codec.Array(c, 4, s.Body[:])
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
