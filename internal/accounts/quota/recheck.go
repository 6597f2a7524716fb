package quota

import (
	"sync"
	"time"
)

// Each side may take mail at the same moment and stay below a level that the two pass together. So a side looks at an account again soon after its
// own mail, and warns if the account has passed a level that it would be below without that mail. What a rebuild brings is not its own, and decides nothing.

// recheckAfter is the least time for the peer's mail to cross. The second look comes within twice that.
const recheckAfter = time.Second

// addition is an account's own mail of the last moments.
type addition struct {
	warning // of the highest level that this mail began at or has warned of, which needs no other
	bytes   int64
	last    time.Time
}

type additions struct {
	mu    sync.Mutex
	byKey map[string]addition
}

func (all *additions) note(seen warning, from int, bytes int64) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.byKey == nil {
		all.byKey = map[string]addition{}
	}
	earlier, goesOn := all.byKey[seen.key]
	if goesOn && seen.level <= max(from, earlier.level) { // if the level has risen, that was by the peer's mail
		seen.level = earlier.level
	}
	all.byKey[seen.key] = addition{seen, earlier.bytes + bytes, time.Now()}
}

func (all *additions) takeDue() (due []addition) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for key, a := range all.byKey {
		if time.Since(a.last) >= recheckAfter {
			due = append(due, a)
			delete(all.byKey, key)
		}
	}
	return due
}

func (w *Warnings) recheck() {
	for _, a := range w.added.takeDue() {
		used, _ := w.store.Usage(a.key) // it fails only once the store is closed
		if level := w.levelAt(used.Bytes, a.quota); level > max(a.level, w.levelAt(used.Bytes-a.bytes, a.quota)) {
			a.level = level
			w.queue(a.warning)
		}
	}
}
