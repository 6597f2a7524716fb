package store

import (
	"bytes"
	"encoding/binary"
	"sync"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/storage/meta"
)

// Slips keeps the peer's slips, a key for each. Its writes ride in each sync's own batch, behind all that was committed before them.
// So a slip goes only with the step that has spent it, and one that is spent before its sync is never written.
type Slips struct {
	s *Store

	mu      sync.Mutex
	last    SlipKey
	pending map[SlipKey][]byte // nil deletes it
}

// SlipKey names one.
type SlipKey uint64

func (k SlipKey) bytes() []byte {
	return binary.BigEndian.AppendUint64([]byte{meta.SlipKey}, uint64(k))
}

// Load visits those that earlier runs have left, in the order in which they came. It must come before Put.
func (p *Slips) Load(visit func(SlipKey, []byte)) error {
	type slip struct {
		key    SlipKey
		record []byte
	}
	for {
		found, err := page(p.s, (p.last + 1).bytes(), meta.Under(meta.SlipKey).To, func(it *meta.Iterator) (slip, error) {
			defer it.Next()
			return slip{SlipKey(binary.BigEndian.Uint64(it.Key()[1:])), bytes.Clone(it.Value())}, nil
		})
		if err != nil || len(found) == 0 {
			return err
		}
		for _, f := range found {
			p.last = f.key
			visit(f.key, f.record)
		}
	}
}

// Of is Load for a backup. It returns an account's.
func (p *Slips) Of(account string) (slips []merge.Slip, _ error) {
	p.last = 0
	err := p.Load(func(_ SlipKey, record []byte) {
		var m protocol.Message
		if codec.Decode(record, &m) == nil && m.Account == account && m.Slip != nil && m.Slip.Lines.Valid() {
			slips = append(slips, m.Slip.Lines)
		}
	})
	return slips, err
}

// Put takes over a record. The ticket covers the bodies that were pinned before it too.
func (p *Slips) Put(record []byte) (SlipKey, Ticket) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.last++
	p.set(p.last, record)
	return p.last, p.s.journal.Ticket()
}

// Delete starts no sync.
func (p *Slips) Delete(key SlipKey) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.pending[key] != nil {
		delete(p.pending, key)
		return
	}
	p.set(key, nil)
	p.s.unsynced.Store(true)
}

func (p *Slips) set(key SlipKey, record []byte) {
	if p.pending == nil {
		p.pending = map[SlipKey][]byte{}
	}
	p.pending[key] = record
}

// addTo follows the journal's Begin.
func (p *Slips) addTo(batch *meta.Batch) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for key, record := range p.pending {
		if record == nil {
			_ = batch.Delete(key.bytes()) // can't fail without an index
		} else {
			_ = batch.Set(key.bytes(), record)
		}
	}
	clear(p.pending)
}
