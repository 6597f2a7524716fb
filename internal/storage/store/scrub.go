package store

import (
	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/meta"
)

// A ScrubKind says who started a scrub. Each has a place of its own.
type ScrubKind string

// The kinds, as their keys end.
const (
	BackgroundScrub ScrubKind = ""
	VerifyScrub     ScrubKind = "v"
)

func (k ScrubKind) key() []byte { return append([]byte{meta.ScrubKey}, k...) }

// Scrub is how far a scrub has got. It reads the metadata's tables, compares the accounts, and then reads the bodies.
type Scrub struct {
	Due      int64  // when this one was to begin, in Unix seconds; 0 on a new disk
	Table    uint64 // the number of the last that it read
	Account  string // the last that it came to
	Compared bool   // it is through the accounts
	Bodies   body.ScrubPlace

	LastWhole int64 // when one of its kind last got to the end, in Unix seconds; 0 if none has
	Done      int64 // in millionths

	// The rest is for verify: its name on both sides, and what it has found so far.
	Run                                                               int64
	Accounts, Skipped, RepairedFolders, RepairedBodies, AwaitedBodies int64
	DamagedDeleted                                                    int64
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
	codec.Int(c, 9, &s.LastWhole)
	codec.Int(c, 10, &s.Done)
	codec.Int(c, 11, &s.Run)
	codec.Int(c, 12, &s.Accounts)
	codec.Int(c, 13, &s.Skipped)
	codec.Int(c, 14, &s.RepairedFolders)
	codec.Int(c, 15, &s.RepairedBodies)
	codec.Int(c, 16, &s.AwaitedBodies)
	codec.Int(c, 17, &s.DamagedDeleted)
}

// Scrub returns what was last saved.
func (s *Store) Scrub(kind ScrubKind) (at Scrub, err error) {
	_, err = s.read(kind.key(), &at)
	return at, err
}

// SaveScrub is durable with the next sync.
func (s *Store) SaveScrub(kind ScrubKind, at Scrub) error {
	return s.db.Set(kind.key(), codec.Append(nil, &at))
}

// TableBytes returns about the size of the metadata's tables. Unlike Pebble's metrics, it never waits for a full disk.
func (s *Store) TableBytes() int64 {
	size, _ := s.db.Size(meta.AllKeys) // 0 will do
	return int64(size)
}
