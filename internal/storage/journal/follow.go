package journal

import (
	"bytes"
	"sync"

	"twinbox.dev/twinbox/internal/storage/meta"
)

// A tap keeps in memory what has gone into Pebble's log since its feed was last called.
type tap struct {
	wanted  func(waiting, added int) bool
	decoder meta.LogDecoder

	mu     sync.Mutex // Pebble's writer takes it, so it is never held for long
	writes []meta.LogWrite
	size   int
}

// Follow implements Journal.
func (j *Ring) Follow(wanted func(waiting, added int) bool) Feed {
	t := &tap{wanted: wanted}
	j.tap.Store(t)
	return t.feed
}

func (t *tap) feed() (batches [][]byte, unbroken bool) {
	t.mu.Lock()
	writes := t.writes
	t.writes, t.size = nil, 0
	t.mu.Unlock()
	return t.decoder.Batches(writes)
}

// keep reports false if the tap must end.
func (t *tap) keep(w meta.LogWrite) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.wanted(t.size, len(w.Data)) {
		return false
	}
	t.writes, t.size = append(t.writes, w), t.size+len(w.Data)
	return true
}

// show passes the tap, if there is one, a copy of what Pebble writes to a log.
func (j *Ring) show(w meta.LogWrite) {
	t := j.tap.Load()
	if t != nil && !t.keep(meta.LogWrite{Log: w.Log, Data: bytes.Clone(w.Data)}) {
		j.tap.CompareAndSwap(t, nil)
	}
}
