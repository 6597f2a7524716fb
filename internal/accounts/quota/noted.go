package quota

import (
	"context"
	"sync"
	"time"
)

// Each side may take mail and stay below a level that the two pass together, at the same moment or while they are apart. So an account
// that has had mail keeps the level that its user knows of in a note, which both sides have. Once the pair is current, its home side
// holds each change against that. An account with no note, as after an upgrade or an import, is warned of nothing that it has passed.

// The first level has a note of its own, which counts only while there is no other.
// An old disk writes one too, and that must not replace the word of a warning which it has yet to hear of.
const firstNote, knownNote = "first quota level", "quota level"

const (
	// checkAfter is time for the peer's warning, and its note, to cross.
	checkAfter = time.Second
	// restAfterFailure keeps a full disk from filling the log.
	restAfterFailure = time.Minute
)

// Changes has the accounts that are due for a check, each once. The zero value is ready.
type Changes struct {
	mu    sync.Mutex
	since map[string]time.Time // by key
}

// Note says that an account may have changed, by either side's doing. It doesn't wait.
func (c *Changes) Note(key string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.since == nil {
		c.since = map[string]time.Time{}
	}
	if _, found := c.since[key]; !found {
		c.since[key] = time.Now()
	}
}

func (c *Changes) takeDue() (keys []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for key, since := range c.since {
		if time.Since(since) >= checkAfter {
			keys = append(keys, key)
			delete(c.since, key)
		}
	}
	return keys
}

// firstLevels has, by key, the lowest level at which this side's own mail has lately left an account. It becomes the note of one that has none.
type firstLevels struct {
	mu    sync.Mutex
	byKey map[string]int
}

func (f *firstLevels) note(key string, level int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.byKey == nil {
		f.byKey = map[string]int{}
	}
	if earlier, found := f.byKey[key]; !found || level < earlier {
		f.byKey[key] = level
	}
}

func (f *firstLevels) take() (byKey map[string]int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	byKey, f.byKey = f.byKey, nil
	return byKey
}

// check goes through the accounts that have changed.
func (w *Warnings) check(ctx context.Context) {
	for key, level := range w.first.take() {
		w.sendWaiting(ctx)
		if _, noted := w.notedLevel(key); !noted && !w.noteLevel(ctx, key, firstNote, level) {
			w.first.note(key, level)
		}
	}
	if !w.store.Current() {
		return
	}
	for _, key := range w.changes.takeDue() {
		w.sendWaiting(ctx)
		if time.Since(w.failed) < restAfterFailure || !w.store.Current() {
			w.changes.Note(key)
		} else {
			w.checkAccount(ctx, key)
		}
	}
}

func (w *Warnings) checkAccount(ctx context.Context, key string) {
	a, ours := w.store.AtHome(key)
	if !ours {
		return
	}
	known, noted := w.notedLevel(key)
	if !noted {
		return
	}
	switch level := w.Level(a); {
	case level > known:
		w.send(ctx, warning{key, a.Name, a.Quota, level})
	case level < known:
		w.noteLevel(ctx, key, knownNote, level)
	}
}

func (w *Warnings) notedLevel(key string) (level int, noted bool) {
	if level, noted = w.store.NotedLevel(key, knownNote); noted {
		return level, true
	}
	return w.store.NotedLevel(key, firstNote)
}

func (w *Warnings) noteLevel(ctx context.Context, key, note string, level int) (done bool) {
	ctx, cancel := context.WithTimeout(ctx, checkAfter) // an account that is set aside must not hold up the others
	defer cancel()
	err := w.store.NoteLevel(ctx, key, note, level)
	if err != nil {
		w.log.Debug("couldn't note an account's level of quota", "account", key, "error", err)
	}
	return err == nil
}
