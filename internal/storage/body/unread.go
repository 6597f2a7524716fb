package body

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/storage/meta"
	"twinbox.dev/twinbox/internal/storage/segment"
)

// A segment that could not be read whole when it was indexed may hold bodies that the index lacks. It is read again
// now and then, and is neither cut nor collected until that works, or every body that is in use has a sound copy.
//
//	'U' segment

// readAgainEvery spares a failing disk.
const readAgainEvery = 10 * time.Minute

func unreadKey(id segment.ID) []byte {
	return binary.BigEndian.AppendUint64([]byte{meta.UnreadKey}, uint64(id))
}

func (s *Store) isUnread(id segment.ID) bool {
	_, found, err := s.db.Get(unreadKey(id), meta.Unlikely)
	return found || err != nil
}

func (s *Store) unread() ([]segment.ID, error) { return s.segmentsUnder(meta.UnreadKey) }

func (s *Store) segmentsUnder(list byte) (ids []segment.ID, err error) {
	it, err := s.db.NewIter(meta.Span{From: []byte{list, 0}, To: []byte{list + 1}})
	if err != nil {
		return nil, err
	}
	for it.First(); it.Valid(); it.Next() {
		ids = append(ids, segment.ID(binary.BigEndian.Uint64(it.Key()[1:])))
	}
	return ids, it.Close()
}

// readAgain adopts what can now be read of those segments.
func (s *Store) readAgain(ctx context.Context) error {
	if s.collector == nil { // a backup is only read
		return nil
	}
	if err := s.enter(); err != nil {
		return err
	}
	defer s.leave()
	ids, err := s.unread()
	for _, id := range ids {
		if err = cmp.Or(err, ctx.Err()); err != nil {
			break
		}
		whole, scanErr := s.segments.Scan(s.codec, id, func(content mailbox.ContentID, size int64, at segment.Location) {
			_, adoptErr := s.adopt(content, entry{Location: at, size: size}, usedOrNot)
			err = cmp.Or(err, adoptErr)
		})
		if errors.Is(scanErr, fs.ErrNotExist) {
			continue // it may be away to be rescued, and must not be cut when it is back
		}
		if err = cmp.Or(err, scanErr); err == nil && whole {
			err = s.db.Delete(unreadKey(id))
		}
	}
	return err
}

// which says which bodies to adopt.
type which bool

const (
	onlyUsed  which = false
	usedOrNot which = true
)

// adopt points the index at a sound record that a scan has found, unless it knows of another. It reports whether the index now names this one.
func (s *Store) adopt(id mailbox.ContentID, found entry, wanted which) (named bool, err error) {
	s.replacing.Lock()
	defer s.replacing.Unlock()
	defer s.lock(id).Unlock()
	v, err := s.view()
	if err != nil {
		return false, err
	}
	it, err := v.find(id)
	if err = errors.Join(err, v.Close()); err != nil {
		return false, err
	}
	batch := s.db.NewBatch()
	defer batch.Close()
	switch {
	case it.Location == found.Location:
		line{id, found.Location}.put(batch)
		return true, s.db.Apply(batch)
	case s.seemsSound(it), !it.referenced && wanted == onlyUsed:
		return false, nil
	}
	s.filter.add(id)
	found.put(batch, id)
	_ = batch.Set(suspectKey(id, nil), nil) // its segment may have been vetted already
	s.collector.doubt(found.Segment)
	defer s.losses.changed() // it may be listed
	return true, s.db.Apply(batch)
}

var errLacking = errors.New("a body has no sound copy")

// reviewUnread reads those segments again if that is due, and gives them up once no body can be in them alone.
func (c *collector) reviewUnread(ctx context.Context) error {
	ids, err := c.unread()
	if err != nil || len(ids) == 0 || time.Since(c.reviewed) < readAgainEvery {
		return err
	}
	c.reviewed = time.Now()
	if err := c.readAgain(ctx); err != nil {
		return err
	}
	err = c.eachUsed(ctx, func(it item) error {
		if !c.seemsSound(it) {
			return errLacking
		}
		return nil
	})
	if errors.Is(err, errLacking) {
		return nil
	}
	for _, id := range ids {
		if err == nil {
			err = c.db.Delete(unreadKey(id))
		}
	}
	return err
}
