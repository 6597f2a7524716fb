package junk

import (
	"io/fs"
	"path/filepath"
	"reflect"
	"slices"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// A move may be on either side's disk before Did is called. So its note is written ahead, and held back in
// memory only. After a crash the filter hears of a move that the user asked for, whether or not that was made.

// Intend notes the calls for deeds that are about to be done. done drops the note, unless Did has had the same deeds, or they may yet be done.
func (h *Hook) Intend(account auth.Account, deeds []mailbox.Deed) (done func(mayYet bool)) {
	n, name := h.noteOf(account, deeds), newName()
	if len(n.Calls) == 0 {
		return func(bool) {}
	}
	h.hold(name, note{})        // no deeds can count on it yet
	if h.save(name, n) != nil { // Did tries again, and warns
		h.release(name)
		return func(bool) {}
	}
	h.hold(name, n)
	return func(mayYet bool) {
		if h.withdraw(name) && !mayYet {
			h.remove(filepath.Join(h.Dir, name))
		}
		h.release(name)
		h.wakeUp()
	}
}

func (h *Hook) hold(name string, n note) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.intended[name] = n
}

func (h *Hook) release(name string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	delete(h.intended, name)
}

// withdraw reports whether a note is still held, and lets no deeds count on it from now on.
func (h *Hook) withdraw(name string) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	_, held := h.intended[name]
	if held {
		h.intended[name] = note{}
	}
	return held
}

// fulfil releases a note that has just these calls, if one is held.
func (h *Hook) fulfil(n note) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	for name, held := range h.intended {
		if reflect.DeepEqual(held, n) {
			delete(h.intended, name)
			return true
		}
	}
	return false
}

// due returns the notes that aren't held, oldest first. One may have been dropped meanwhile.
func (h *Hook) due() []fs.DirEntry {
	notes := h.files()
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.DeleteFunc(notes, func(file fs.DirEntry) bool {
		_, held := h.intended[file.Name()]
		return held
	})
}
