package body

import (
	"context"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/storage/meta"
)

// A message may refer to a body that is still to come, with no pin. These find whether it has come. Such a
// reference must be committed before they are called, and then keeps any body that they find from being collected.

// passDrops returns once collection is deleting no entry by a view from before the call.
func (s *Store) passDrops() {
	for first := range s.shards {
		s.lock(mailbox.ContentID{byte(first)}).Unlock()
	}
}

// WhichAbsent returns the indexes of the bodies that are not here, or are known to be damaged.
func (s *Store) WhichAbsent(ids []mailbox.ContentID) (absent []int, _ error) {
	if err := s.enter(); err != nil {
		return nil, err
	}
	defer s.leave()
	s.passDrops()
	keys := make([][]byte, len(ids))
	for i := range ids {
		keys[i] = ids[i][:]
	}
	values, err := s.db.FindAll([]byte{meta.BodyKey}, keys)
	for i, value := range values {
		e, badEntry := decodeEntry(value)
		if !s.seemsSound(item{entry: e, stored: badEntry == nil}) {
			absent = append(absent, i)
		}
	}
	return absent, err
}

// WorthFetching leaves out, of the bodies that the peer offers, some that are very probably here. A restored backup has nearly all,
// and a lookup for each would take longer than to store them again. So if a sample of those that the filter knows are here,
// it believes the filter. Whatever that passes over is found, like any body that was never offered, by the other calls in this file.
func (s *Store) WorthFetching(offered []mailbox.ContentID) []mailbox.ContentID {
	const perSample = 64
	if s.Volumes.refills() && s.Volumes.crowded() { // see ErrNoRoom
		return nil
	}
	if s.collector.refills.Load() == 0 || !s.filter.complete.Load() {
		return offered
	}
	var sample []mailbox.ContentID
	unknown := make([]mailbox.ContentID, 0, len(offered))
	for i, id := range offered {
		if s.filter.lacks(id) {
			unknown = append(unknown, id)
		} else if (i-len(unknown))%perSample == 0 {
			sample = append(sample, id)
		}
	}
	if len(unknown) > len(offered)/8 { // the filter is then wrong about too many of the rest
		return offered
	}
	pins := s.PinAll(sample)
	defer ReleaseAll(pins)
	if slices.Contains(pins, nil) {
		return offered
	}
	return unknown
}

// WorthScanning reports whether EachAbsent would cost less than WhichAbsent does for so many bodies.
func (s *Store) WorthScanning(bodies int64) bool {
	const perLookup, unflushed = 512, 8 << 20 // bytes of the index
	if s.enter() != nil {
		return false
	}
	defer s.leave()
	size, err := s.db.Size(meta.Under(meta.BodyKey))
	return err == nil && bodies*perLookup > int64(size)+unflushed
}

// EachAbsent goes through the whole index, and passes visit the owners of each such body that has any. The calls take turns.
func (s *Store) EachAbsent(ctx context.Context, visit func(owners [][]byte) error) error {
	s.passDrops()
	turn := make(chan struct{}, 1)
	return s.eachBodyAtOnce(ctx, func(it item) error {
		if !it.referenced || s.seemsSound(it) {
			return nil
		}
		owners, err := s.Owners(it.id)
		if err != nil {
			return err
		}
		turn <- struct{}{}
		defer func() { <-turn }()
		return visit(owners)
	})
}

// eachBodyAtOnce is eachBody on half of the processors, in no order.
func (s *Store) eachBodyAtOnce(ctx context.Context, visit func(item) error) error {
	scans, ctx := errgroup.WithContext(ctx)
	parts := min(max(2, runtime.GOMAXPROCS(0)/2), 8)
	for part := range parts {
		first, end := 256*part/parts, 256*(part+1)/parts
		scans.Go(func() error {
			return s.eachBodyWhile(ctx, mailbox.ContentID{byte(first)}, func(id mailbox.ContentID) bool { return int(id[0]) < end }, visit)
		})
	}
	return scans.Wait()
}
