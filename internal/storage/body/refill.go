package body

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// While a disk is refilled from its peer, the bodies that come in bulk are not made suspects one by one. That would be as many
// scattered writes again as their entries, and a lookup each to clear them. Collection goes through the index once afterwards instead.
//
//	'R' a random number: a refill has stored such bodies
const refillPrefix = 'R'

// Refill runs take, during which the peer offers all its bodies. Meanwhile it reads the index into the filter, however large that is.
func (s *Store) Refill(ctx context.Context, take func() error) error {
	key := binary.BigEndian.AppendUint64([]byte{refillPrefix}, rand.Uint64())
	s.refill.Store(&key)
	ctx, cancel := context.WithCancel(ctx)
	filled := make(chan error)
	go func() { filled <- s.fillFilter(ctx) }()
	err := take()
	cancel()
	<-filled // without it there are only more lookups

	s.replacing.Lock() // so that no more is stored under the key
	defer s.replacing.Unlock()
	s.refill.CompareAndSwap(&key, nil)
	s.Freed(0)
	return err
}

// suspectRefills makes a suspect of each body that has no reference, if a refill has ended since that was last done.
func (c *collector) suspectRefills(ctx context.Context) error {
	list, err := c.db.NewIter(&pebble.IterOptions{LowerBound: []byte{refillPrefix}, UpperBound: []byte{refillPrefix + 1}})
	if err != nil {
		return err
	}
	var ended [][]byte
	for list.First(); list.Valid(); list.Next() {
		ended = append(ended, bytes.Clone(list.Key()))
	}
	if err := list.Close(); err != nil || len(ended) == 0 || c.refill.Load() != nil {
		return err
	}
	err = c.eachBody(ctx, mailbox.ContentID{}, func(it item) error {
		if it.referenced {
			return nil
		}
		return c.db.Set(suspectKey(it.id, nil), nil, pebble.NoSync)
	})
	if err != nil {
		return err
	}
	for _, key := range ended {
		err = errors.Join(err, c.db.Delete(key, pebble.NoSync))
	}
	return err
}
