package body

import (
	"slices"
	"sync"
	"sync/atomic"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/support/memory"
)

const (
	summaryMemory   = 64 << 20 // for those of all accounts
	summaryOverhead = 96       // of each in memory
	summaryShelves  = 64
)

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
		if shelf.bytes <= memory.Fit(summaryMemory/summaryShelves) {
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
