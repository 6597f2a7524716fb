package body

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/storage/meta"
	"twinbox.dev/twinbox/internal/storage/segment"
)

// The store keeps a list of losses, so that they outlast a restart and can be found without a scan:
//
//	'l' id -> empty, or one byte if the peer has no sound copy either
//
// A body is listed when its copy here is found damaged, or when the caller says that it is lost.
// One that has merely not arrived yet is not. It stays listed, even once it is repaired, until ForgetLoss.

const lossPage = 1024

func lossKey(id mailbox.ContentID) []byte { return append([]byte{meta.LossKey}, id[:]...) }

// A Loss is a body that is on the list.
type Loss struct {
	ID       mailbox.ContentID
	PeerToo  bool     // the peer has answered that it has no sound copy
	Repaired bool     // there is a good copy here again
	Owners   [][]byte // as given to Link; none if it is no longer used
}

type losses struct {
	mu      sync.Mutex // for changing the list
	version atomic.Int64
	grew    chan struct{}
	// unchecked says that entries may name files which are missing or too short, and not be listed yet.
	unchecked atomic.Bool
	missed    sync.Map // of segment.ID: those whose bodies may count as damaged only because the file was away
}

// LossGrew receives when Stats().LossVersion has changed. It is for one goroutine.
func (s *Store) LossGrew() <-chan struct{} { return s.losses.grew }

// list reports whether it had to change the list.
func (s *Store) list(id mailbox.ContentID, peerToo bool) (changed bool, err error) {
	s.losses.mu.Lock()
	defer s.losses.mu.Unlock()
	value, listed, err := s.db.Get(lossKey(id), meta.Unlikely)
	if err != nil || listed && (len(value) > 0 || !peerToo) {
		return false, err
	}
	if peerToo {
		value = []byte{1}
	}
	if err := s.db.Set(lossKey(id), value); err != nil {
		return false, err
	}
	s.losses.changed()
	return true, nil
}

func (l *losses) changed() {
	l.version.Add(1)
	select {
	case l.grew <- struct{}{}:
	default:
	}
}

// listIfDamaged goes by the entry as it is now, since a good copy may have replaced the one that was read.
func (s *Store) listIfDamaged(id mailbox.ContentID) error {
	e, err := s.lookup(id)
	if err == nil && e.damaged {
		_, err = s.list(id, false)
	}
	if errors.Is(err, ErrMissing) {
		return nil
	}
	return err
}

// NoteLacking lists a body that is not merely late, though it may never have been here.
func (s *Store) NoteLacking(id mailbox.ContentID) error {
	if err := s.enter(); err != nil {
		return err
	}
	defer s.leave()
	_, err := s.list(id, false)
	return err
}

// NotePeerLacks lists a body as lost on both sides, and reports whether that is news.
func (s *Store) NotePeerLacks(id mailbox.ContentID) (news bool, err error) {
	if err := s.enter(); err != nil {
		return false, err
	}
	defer s.leave()
	return s.list(id, true)
}

// Listed reports whether a body is on the list of losses.
func (s *Store) Listed(id mailbox.ContentID) bool {
	if s.enter() != nil {
		return false
	}
	defer s.leave()
	_, listed, _ := s.db.Get(lossKey(id), meta.Unlikely)
	return listed
}

// Owners returns those that use a body.
func (s *Store) Owners(id mailbox.ContentID) (owners [][]byte, err error) {
	err = s.withView(func(v view) error {
		loss, err := v.describe(id)
		owners = loss.Owners
		return err
	})
	return owners, err
}

// describe fills in all of a Loss but PeerToo.
func (v view) describe(id mailbox.ContentID) (Loss, error) {
	loss, key := Loss{ID: id}, entryKey(id)
	for v.SeekGE(key); v.Valid() && bytes.HasPrefix(v.Key(), key); v.Next() {
		if len(v.Key()) > keySize {
			loss.Owners = append(loss.Owners, bytes.Clone(v.Key()[keySize+1:]))
		} else if e, err := decodeEntry(v.Value()); err == nil {
			loss.Repaired = !e.damaged
		}
	}
	return loss, v.Error()
}

// Losses visits the list, a page at a time.
func (s *Store) Losses(ctx context.Context, visit func([]Loss) error) error {
	for from := []byte{meta.LossKey}; ctx.Err() == nil; {
		page, err := s.lossesFrom(from)
		if err != nil || len(page) == 0 {
			return err
		}
		from = append(lossKey(page[len(page)-1].ID), 0)
		if err := visit(page); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (s *Store) lossesFrom(from []byte) (page []Loss, err error) {
	if err := s.enter(); err != nil {
		return nil, err
	}
	defer s.leave()
	// A body is marked before it is listed. So the list is opened first, or one that has just been both would pass for repaired.
	list, err := s.db.NewIter(meta.Span{From: from, To: []byte{meta.LossKey + 1}})
	if err != nil {
		return nil, err
	}
	v, err := s.view()
	if err != nil {
		return nil, errors.Join(err, list.Close())
	}
	defer v.Close()
	for list.First(); list.Valid() && err == nil && len(page) < lossPage; list.Next() {
		var loss Loss
		loss, err = v.describe(mailbox.ContentID(list.Key()[1:]))
		loss.PeerToo = len(list.Value()) > 0
		page = append(page, loss)
	}
	return page, errors.Join(err, list.Close())
}

// ForgetLoss takes a body off the list if it is still repaired, or unused. Its summaries go too, as they may be of the wrong bytes.
func (s *Store) ForgetLoss(id mailbox.ContentID) error {
	if err := s.enter(); err != nil {
		return err
	}
	defer s.leave()
	s.losses.mu.Lock() // before the view, so that new damage is either seen or listed again
	defer s.losses.mu.Unlock()
	v, err := s.view()
	if err != nil {
		return err
	}
	defer v.Close()
	if now, err := v.describe(id); err != nil || !now.Repaired && len(now.Owners) > 0 {
		return err
	}
	batch := s.db.NewBatch()
	defer batch.Close()
	_ = batch.Delete(lossKey(id)) // can't fail without an index
	defer s.lock(id).Unlock()
	return s.commitWithoutSummaries(batch, []mailbox.ContentID{id})
}

// seemsSound is as much as can be told without reading the body.
func (s *Store) seemsSound(it item) bool {
	return it.stored && !it.damaged && s.segments.Has(it.Location)
}

// CheckFiles lists the bodies whose files are missing or too short. It compares each file with its table
// of contents: the first time, and whenever one has gone since. It reads only the bodies whose files have come back, or end in zeros.
// It is for one goroutine.
func (s *Store) CheckFiles(ctx context.Context) error {
	return cmp.Or(s.listMissing(ctx), s.clearReturned(ctx))
}

// clearReturned reads again what was marked as damaged while its file was away. It leaves the rest to the next call if that takes long.
func (s *Store) clearReturned(ctx context.Context) error {
	const turn = 10 * time.Second
	for _, id := range s.segments.Returned() {
		s.losses.missed.Store(id, nil)
		s.Freed(0) // the peer may have replaced its bodies
	}
	began := time.Now()
	for id := range s.losses.missed.Range {
		if time.Since(began) > turn {
			break
		}
		s.losses.missed.Delete(id)
		if start := (segment.Location{Segment: id.(segment.ID)}); s.segments.Has(start) {
			if err := s.eachLines(ctx, start, s.retestDamaged); err != nil {
				s.losses.missed.Store(id, nil)
				return err
			}
		}
	}
	return nil
}

func (s *Store) retestDamaged(lines []line) error {
	items, err := s.current(lines)
	for _, it := range items {
		if !it.damaged {
			continue
		}
		if err := s.Verify(it.id); err != nil && !Absent(err) && !errors.Is(err, ErrAway) {
			return err
		}
	}
	return err
}

func (s *Store) listMissing(ctx context.Context) error {
	if s.segments.DropMissing() {
		s.space.volumes.Check()
		s.losses.unchecked.Store(true)
	}
	if !s.losses.unchecked.Load() || s.Volumes.away() {
		return nil
	}
	if s.Volumes.refills() { // it stays unchecked until that has ended
		if s.Volumes.counted.Swap(true) {
			return nil
		}
		return s.Volumes.countUnrefilled(ctx)
	}
	last, err := s.lastLines()
	if err == nil {
		err = (&rescuer{store: s}).checkEnds(ctx, last)
	}
	for _, l := range last {
		if err != nil || s.segments.Has(l.Location) {
			continue
		} else if !s.Volumes.Complete() {
			return nil
		}
		s.segments.Await(l.Location)
		bodies := 0
		err = s.eachLines(ctx, segment.Location{Segment: l.Segment}, func(lines []line) error {
			// If collection removed the file, no entry names it any more.
			items, err := s.current(slices.DeleteFunc(lines, func(l line) bool { return s.segments.Has(l.Location) }))
			for _, it := range items {
				news, markErr := s.markMissing(it)
				if err = cmp.Or(err, markErr); news {
					bodies++
				}
			}
			return err
		})
		if bodies > 0 {
			s.log.Error("a file of stored mail is missing or cut short; its messages will be fetched from the peer, but check the disk", "file", l.Segment.String(), "bodies", bodies)
		}
	}
	s.losses.unchecked.Store(err != nil || !s.Volumes.Complete())
	return err
}

// markMissing lists a body whose copy is not where its entry says, if it is in use.
func (s *Store) markMissing(it item) (news bool, err error) {
	if s.segments.IsStray(it.Location) {
		return false, nil
	}
	shard := s.lock(it.id)
	shard.early.take(it.id) // or Pin would vouch for it when its message comes
	shard.Unlock()
	err = s.withView(func(v view) error {
		if used, err := v.referenced(it.id); err != nil || !used {
			return err
		}
		if news, it.damaged = !it.damaged, true; news {
			if err := s.replace(it.id, it.Location, it.entry); err != nil {
				return err
			}
		}
		return s.listIfDamaged(it.id)
	})
	return news, err
}
