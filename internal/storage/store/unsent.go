package store

import (
	"bytes"
	"encoding/binary"
	"errors"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/meta"
	"twinbox.dev/twinbox/internal/storage/segment"
)

// Unsent is a body that arrived while the peer was away. They are listed in the order in which
// they lie on disk, so that catching up can read them in one backfill. The list is only a hint:
// the peer pulls any body that it still lacks when it is told of the message.
type Unsent struct {
	Content mailbox.ContentID
	At      segment.Location // collection may have moved it since
	key     []byte
}

// Code implements codec.Record.
func (u *Unsent) Code(c *codec.Coder) {
	codec.Array(c, 1, u.Content[:])
	codec.Int(c, 2, &u.At.Length)
}

// NoteUnsent adds a body to the list.
func (a *Account) NoteUnsent(pin *body.Pin) {
	if pin.At.Length == 0 {
		return // it was here already
	}
	key := []byte{meta.UnsentKey}
	for _, part := range [...]uint64{uint64(a.s.Age()), uint64(pin.At.Segment), uint64(pin.At.Offset)} {
		key = binary.BigEndian.AppendUint64(key, part)
	}
	a.check(a.writer().Set(key, codec.Append(nil, &Unsent{Content: pin.Content(), At: pin.At})))
}

// Unsent returns the next page of the list. Start after the zero value.
func (s *Store) Unsent(last Unsent) ([]Unsent, error) {
	from := []byte{meta.UnsentKey}
	if last.key != nil {
		from = append(bytes.Clone(last.key), 0)
	}
	return page(s, from, []byte{meta.UnsentKey + 1}, func(it *meta.Iterator) (Unsent, error) {
		defer it.Next()
		u := Unsent{key: bytes.Clone(it.Key())}
		u.At.Segment, u.At.Offset = segment.ID(binary.BigEndian.Uint64(u.key[9:])), int64(binary.BigEndian.Uint64(u.key[17:]))
		err := codec.Decode(it.Value(), &u)
		return u, err
	})
}

// Sent takes bodies off the list.
func (s *Store) Sent(sent []Unsent) error {
	batch := s.db.NewBatch()
	for _, u := range sent {
		_ = batch.Delete(u.key) // can't fail without an index
	}
	return errors.Join(s.db.Apply(batch), batch.Close())
}

// Offered is how far a peer that is being rebuilt has been offered all our bodies. It too is only a hint.
type Offered struct {
	PeerBirth uint32 // of the disk that has taken them
	Next      segment.Location
}

// Code implements codec.Record.
func (o *Offered) Code(c *codec.Coder) {
	codec.Int(c, 1, &o.PeerBirth)
	codec.Int(c, 2, &o.Next.Segment)
	codec.Int(c, 3, &o.Next.Offset)
}

// Offered returns what was last saved for one of the peer's disks, or else the start.
func (s *Store) Offered(peerBirth uint32) (o Offered, err error) {
	_, err = s.read([]byte{meta.OfferedKey}, &o)
	if o.PeerBirth != peerBirth {
		o = Offered{PeerBirth: peerBirth}
	}
	return o, err
}

// SaveOffered is durable with the next sync.
func (s *Store) SaveOffered(o Offered) error {
	return s.db.Set([]byte{meta.OfferedKey}, codec.Append(nil, &o))
}
