package body

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/storage/meta"
)

// A summary is something small that a front end has worked out from a body, such as its ENVELOPE. It is never synced
// or sent to the peer, as losing it costs only time. It quotes the mail, so it exists only while its body has an entry:
// both change under the shard's lock, and go in one batch.
//
// A folder's lie together, in the order of arrival. An account has one for all its copies of a body, so copies cost no disk.
//
//	'M' kind account folder date id -> the summary
//	'W' id kind account             -> its whereabouts: folder, date
//	'm' id kind                     -> a summary of format 5 or before, which nothing reads

// A Series is a folder's summaries of one kind.
type Series struct {
	owner  seriesOwner
	folder mailbox.FolderID
}

// A seriesOwner is the kind, and a hash of the account. Two accounts that shared one would only share summaries of the same bodies.
type seriesOwner [1 + 8]byte

// NewSeries names one.
func NewSeries(account string, folder mailbox.FolderID, kind backend.SummaryKind) Series {
	series, hash := Series{seriesOwner{byte(kind)}, folder}, sha256.Sum256([]byte(account))
	copy(series.owner[1:], hash[:])
	return series
}

func (s Series) name(e *mailbox.Entry) summaryName {
	return summaryName{e.Content, backend.SummaryKind(s.owner[0])}
}

func (s Series) whereabouts(e *mailbox.Entry) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 0, 16), uint64(s.folder)), uint64(e.Date))
}

func (s Series) whereaboutsKey(id mailbox.ContentID) []byte {
	return slices.Concat([]byte{meta.WhereaboutsKey}, id[:], s.owner[:])
}

func summaryKey(buf, owner, whereabouts []byte, id mailbox.ContentID) []byte {
	return append(append(append(append(buf[:0], meta.SummaryKey), owner...), whereabouts...), id[:]...)
}

// Summaries returns each entry's summary, or "" if it has none or that can't be read.
func (s *Store) Summaries(series Series, entries []mailbox.Entry) []string {
	found := make([]string, len(entries))
	var rest []int
	for i := range entries {
		found[i] = s.summaries.get(series.name(&entries[i]))
		if found[i] == "" {
			rest = append(rest, i)
		}
	}
	if len(rest) == 0 || s.enter() != nil {
		return found
	}
	defer s.leave()
	drops := s.summaries.drops.Load()
	take := func(i int, summary []byte) {
		found[i] = string(summary)
		s.summaries.put(series.name(&entries[i]), found[i], drops)
	}
	s.findElsewhere(series, entries, s.findInSeries(series, entries, rest, take), take)
	return found
}

// GatherSummaries moves the entries' summaries into the series, as after a MOVE. It returns the entries that have none, one for each body.
func (s *Store) GatherSummaries(series Series, entries []mailbox.Entry) (lacking []mailbox.Entry) {
	var distinct []int
	for i := range entries {
		if !slices.ContainsFunc(distinct, func(j int) bool { return entries[j].Content == entries[i].Content }) {
			distinct = append(distinct, i)
		}
	}
	if s.enter() != nil {
		return nil
	}
	defer s.leave()
	strays := s.findInSeries(series, entries, distinct, func(int, []byte) {})
	move := func(i int, summary []byte) { s.keepSummary(series, &entries[i], string(summary), onDisk) }
	for _, i := range s.findElsewhere(series, entries, strays, move) {
		lacking = append(lacking, entries[i])
	}
	return lacking
}

// findInSeries passes take the summaries of the chosen entries, in one sweep, and returns those that have none there.
func (s *Store) findInSeries(series Series, entries []mailbox.Entry, chosen []int, take func(int, []byte)) (rest []int) {
	slices.SortFunc(chosen, func(i, j int) int {
		a, b := &entries[i], &entries[j]
		return cmp.Or(cmp.Compare(uint64(a.Date), uint64(b.Date)), bytes.Compare(a.Content[:], b.Content[:]))
	})
	keyOf := func(buf []byte, i int) []byte {
		return summaryKey(buf, series.owner[:], series.whereabouts(&entries[i]), entries[i].Content)
	}
	stored, err := s.db.NewIter(meta.Span{From: keyOf(nil, chosen[0]), To: append(keyOf(nil, chosen[len(chosen)-1]), 0)})
	if err != nil {
		return chosen
	}
	defer stored.Close()
	var key []byte
	stored.First()
	behind := func() bool { return stored.Valid() && bytes.Compare(stored.Key(), key) < 0 }
	for _, i := range chosen {
		key = keyOf(key, i)
		if behind() {
			stored.Next() // which is cheaper, and usually enough
		}
		if behind() {
			stored.SeekGE(key)
		}
		if stored.Valid() && bytes.Equal(stored.Key(), key) {
			take(i, stored.Value())
		} else {
			rest = append(rest, i)
		}
	}
	return rest
}

// findElsewhere is findInSeries for the summaries that lie with another of the account's folders, or in their bodies' digests.
func (s *Store) findElsewhere(series Series, entries []mailbox.Entry, chosen []int, take func(int, []byte)) (rest []int) {
	stored, err := s.db.NewFinder()
	if err != nil {
		return chosen
	}
	defer stored.Close()
	for _, i := range chosen {
		id := entries[i].Content
		value, found := stored.Find(series.whereaboutsKey(id))
		if found {
			value, found = stored.Find(summaryKey(nil, series.owner[:], value, id))
		}
		if !found {
			value, _ = stored.Find(digestKey(id))
			value = digest(value).summary(backend.SummaryKind(series.owner[0]))
		}
		if len(value) > 0 {
			take(i, value)
		} else {
			rest = append(rest, i)
		}
	}
	return rest
}

// RoomForSummaries reports whether they are stored. A disk that is nearly full is left to the mail.
func (s *Store) RoomForSummaries() bool { return !s.space.low() }

// Summarize keeps a summary that a client has asked for, if its body is here.
func (s *Store) Summarize(series Series, e mailbox.Entry, summary string) {
	if s.enter() == nil {
		defer s.leave()
		s.keepSummary(series, &e, summary, inMemoryToo)
	}
}

// StoreSummary is Summarize for one that is made ahead, and so must push no other out of memory.
func (s *Store) StoreSummary(series Series, e mailbox.Entry, summary string) {
	if s.enter() == nil {
		defer s.leave()
		s.keepSummary(series, &e, summary, onDisk)
	}
}

type keeping int

const (
	onDisk keeping = iota
	inMemoryToo
)

func (s *Store) keepSummary(series Series, e *mailbox.Entry, summary string, where keeping) {
	if summary == "" || len(summary) > backend.MaxSummary {
		return
	}
	id, room := e.Content, s.RoomForSummaries()
	shard := s.lock(id)
	defer shard.Unlock()
	if _, here, _ := s.db.Get(entryKey(id), meta.Likely); !here {
		return
	}
	if where == inMemoryToo {
		s.summaries.put(series.name(e), summary, s.summaries.drops.Load())
	}
	pointer, whereabouts := series.whereaboutsKey(id), series.whereabouts(e)
	former, moved, err := s.db.Get(pointer, meta.Unlikely)
	if !room || err != nil {
		return
	}
	batch := s.db.NewBatch()
	defer batch.Close()
	if moved {
		_ = batch.Delete(summaryKey(nil, series.owner[:], former, id))
	}
	_ = batch.Set(pointer, whereabouts)
	_ = batch.Set(summaryKey(nil, series.owner[:], whereabouts, id), []byte(summary))
	_ = s.db.Apply(batch) // the next commit that matters will meet the error
}

// commitWithoutSummaries commits a batch, and deletes the summaries of some bodies with it. The caller holds their shard's lock.
func (s *Store) commitWithoutSummaries(batch *meta.Batch, ids []mailbox.ContentID) error {
	stored, err := s.db.NewIter(meta.Under(meta.WhereaboutsKey))
	if err != nil {
		return err
	}
	for _, id := range ids {
		// The bounds keep each seek from walking over the deletions of earlier passes.
		first := append([]byte{meta.WhereaboutsKey}, id[:]...)
		stored.SetSpan(meta.Span{From: first, To: slices.Concat(first, bytes.Repeat([]byte{0xff}, len(seriesOwner{})+1))})
		for stored.First(); stored.Valid(); stored.Next() {
			_ = batch.Delete(stored.Key())
			owner := stored.Key()[len(first):]
			if len(owner) == len(seriesOwner{}) {
				_ = batch.Delete(summaryKey(nil, owner, stored.Value(), id))
			}
		}
		err = cmp.Or(err, stored.Error())
	}
	if err := cmp.Or(err, stored.Close()); err != nil {
		return err
	}
	err = s.db.Apply(batch)
	s.summaries.forget(ids)
	return err
}
