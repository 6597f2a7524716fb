package lodging

import (
	"sync"
	"sync/atomic"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/support/bufferpool"
)

// freshBytes bounds each of the two generations.
const freshBytes = 16 << 20

// fresh has copies of the bodies that clients have just brought. They are written past the kernel's cache, so to read each back would cost a turn at the disk.
type fresh struct {
	wanted atomic.Bool // an answer has done without the peer since the sides were last safe

	mu            sync.Mutex
	recent, older map[mailbox.ContentID][]byte
	bytes         int // that have been put in recent, and not taken
}

// NoteBody is for a small body's record, as it is being stored. apart says that its answer is sure to need a stand-in.
func (l *Lodger) NoteBody(id mailbox.ContentID, record []byte, apart bool) {
	f := &l.fresh
	if !l.IsOn() || !apart && !f.wanted.Load() {
		return
	}
	kept := append(bufferpool.Get(len(record))[:0], record...)
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.recent == nil || f.bytes > freshBytes {
		f.recent, f.older, f.bytes = map[mailbox.ContentID][]byte{}, f.recent, 0
	}
	f.recent[id], f.bytes = kept, f.bytes+cap(kept)
}

// take passes a record to use and forgets it, if it is there.
func (f *fresh) take(id mailbox.ContentID, use func(record []byte)) (found bool) {
	f.mu.Lock()
	record, found := f.recent[id]
	if found {
		f.bytes -= cap(record)
		delete(f.recent, id)
	} else if record, found = f.older[id]; found {
		delete(f.older, id)
	}
	f.mu.Unlock()
	if found {
		use(record)
		bufferpool.Put(record)
	}
	return found
}

func (f *fresh) want() {
	if !f.wanted.Load() {
		f.wanted.Store(true)
	}
}

func (f *fresh) clear() {
	f.wanted.Store(false)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.recent, f.older, f.bytes = nil, nil, 0
}
