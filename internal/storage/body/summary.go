package body

import (
	"bytes"
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/storage/disk"
)

// A summary is something small that a front end has worked out from a body, such as its ENVELOPE. It is never synced
// or sent to the peer, as losing it costs only time. It quotes the mail, so it exists only while its body has an entry:
// both change under the shard's lock, and go in one batch.
//
//	'm' id kind  the summary
const summaryPrefix = 'm'

const (
	summaryMemory   = 64 << 20 // for those of all accounts
	summaryOverhead = 96       // of each in memory
	summaryShelves  = 64
)

func summaryKey(buf []byte, id mailbox.ContentID, kind backend.SummaryKind) []byte {
	return append(append(append(buf[:0], summaryPrefix), id[:]...), byte(kind))
}

// Summaries returns each body's summary of a kind, or "" if it has none or that can't be read.
func (s *Store) Summaries(kind backend.SummaryKind, ids []mailbox.ContentID) []string {
	found := make([]string, len(ids))
	var rest []int
	for i, id := range ids {
		if found[i] = s.summaries.get(summaryName{id, kind}); found[i] == "" {
			rest = append(rest, i)
		}
	}
	if len(rest) == 0 || s.enter() != nil {
		return found
	}
	defer s.leave()
	drops := s.summaries.drops.Load()
	stored, err := s.db.NewIter(disk.Finding())
	if err != nil {
		return found
	}
	defer stored.Close()
	slices.SortFunc(rest, func(a, b int) int { return bytes.Compare(ids[a][:], ids[b][:]) })
	var key []byte
	for _, i := range rest {
		key = summaryKey(key, ids[i], kind)
		if value, ok := disk.Find(stored, key); ok {
			found[i] = string(value)
			s.summaries.put(summaryName{ids[i], kind}, found[i], drops)
		}
	}
	return found
}

// Summarize keeps a summary, if its body is here. It leaves a disk that is nearly full to the mail.
func (s *Store) Summarize(kind backend.SummaryKind, id mailbox.ContentID, summary string) {
	if summary == "" || len(summary) > backend.MaxSummary || s.enter() != nil {
		return
	}
	defer s.leave()
	tight := s.space.low()
	shard := s.lock(id)
	defer shard.Unlock()
	if _, here, _ := disk.Get(s.db, entryKey(id), disk.Likely); !here {
		return
	}
	s.summaries.put(summaryName{id, kind}, summary, s.summaries.drops.Load())
	if !tight {
		_ = s.db.Set(summaryKey(nil, id, kind), []byte(summary), pebble.NoSync) // the next commit that matters will meet the error
	}
}

// commitWithoutSummaries commits a batch, and deletes the summaries of some bodies with it. The caller holds their shard's lock.
func (s *Store) commitWithoutSummaries(batch *pebble.Batch, ids []mailbox.ContentID) error {
	stored, err := s.db.NewIter(&pebble.IterOptions{LowerBound: []byte{summaryPrefix}, UpperBound: []byte{summaryPrefix + 1}})
	if err != nil {
		return err
	}
	for _, id := range ids {
		// The bounds keep each seek from walking over the deletions of earlier passes.
		stored.SetBounds(summaryKey(nil, id, 0), append(summaryKey(nil, id, 255), 0))
		for stored.First(); stored.Valid(); stored.Next() {
			_ = batch.Delete(stored.Key(), nil)
		}
		err = cmp.Or(err, stored.Error())
	}
	if err := cmp.Or(err, stored.Close()); err != nil {
		return err
	}
	err = batch.Commit(pebble.NoSync)
	s.summaries.forget(ids)
	return err
}

type summaryName struct {
	id   mailbox.ContentID
	kind backend.SummaryKind
}

// summaryCache holds summaries in memory. It makes room at random: clients read whole folders in
// order, so if it dropped the oldest, a folder that is a little too large would never find any.
type summaryCache struct {
	shelves [summaryShelves]summaryShelf
	drops   atomic.Uint64 // how often bodies have been collected
}

type summaryShelf struct {
	sync.RWMutex
	held  map[summaryName]string
	kinds []backend.SummaryKind // all that it has had
	bytes int
}

func (c *summaryCache) shelf(id mailbox.ContentID) *summaryShelf {
	return &c.shelves[id[0]%summaryShelves]
}

func (c *summaryCache) get(name summaryName) string {
	shelf := c.shelf(name.id)
	shelf.RLock()
	defer shelf.RUnlock()
	return shelf.held[name]
}

// put does nothing if drops has changed since the summary was read, as its body may have gone.
func (c *summaryCache) put(name summaryName, summary string, drops uint64) {
	shelf := c.shelf(name.id)
	shelf.Lock()
	defer shelf.Unlock()
	if c.drops.Load() != drops {
		return
	}
	if shelf.held == nil {
		shelf.held = map[summaryName]string{}
	}
	if !slices.Contains(shelf.kinds, name.kind) {
		shelf.kinds = append(shelf.kinds, name.kind)
	}
	shelf.remove(name)
	shelf.bytes += summaryOverhead + len(summary)
	for other := range shelf.held {
		if shelf.bytes <= summaryMemory/summaryShelves {
			break
		}
		shelf.remove(other)
	}
	shelf.held[name] = summary
}

func (c *summaryCache) forget(ids []mailbox.ContentID) {
	c.drops.Add(1)
	for _, id := range ids {
		shelf := c.shelf(id)
		shelf.Lock()
		for _, kind := range shelf.kinds {
			shelf.remove(summaryName{id, kind})
		}
		shelf.Unlock()
	}
}

func (s *summaryShelf) remove(name summaryName) {
	if summary, ok := s.held[name]; ok {
		delete(s.held, name)
		s.bytes -= summaryOverhead + len(summary)
	}
}
