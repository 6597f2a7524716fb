package store

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/storage/meta"
)

const (
	contentSize = len(mailbox.ContentID{})
	awaitedSize = contentSize + 2*8
)

// AwaitBinned implements ledger.KV. The list names no account, so no erasure has to find it.
func (a *Account) AwaitBinned(bodies []ledger.AwaitedBody) {
	value := make([]byte, 0, len(bodies)*awaitedSize)
	for _, b := range bodies {
		value = binary.BigEndian.AppendUint64(append(value, b.Content[:]...), uint64(b.At))
		value = binary.BigEndian.AppendUint64(value, uint64(b.Charge))
	}
	hash := sha256.Sum256(value)
	a.check(a.writer().Set(append([]byte{meta.AwaitedBinKey}, hash[:16]...), value))
}

// AwaitedBins is those lists.
type AwaitedBins struct{ Of *Store }

// Any reports whether there is one.
func (w AwaitedBins) Any() (bool, error) { return w.Of.db.HasAny(meta.Under(meta.AwaitedBinKey)) }

// Take passes their bodies to find, about so many to a call and several calls at once, and drops the lists for which that succeeds.
// A sync makes that durable, and with it the bodies that find has stored.
func (w AwaitedBins) Take(perCall int, find func([]ledger.AwaitedBody) error) error {
	const parts = 8
	var takers errgroup.Group
	for part := range parts {
		keys := meta.Under(meta.AwaitedBinKey)
		keys.From = []byte{meta.AwaitedBinKey, byte(256 * part / parts)}
		if part+1 < parts {
			keys.To = []byte{meta.AwaitedBinKey, byte(256 * (part + 1) / parts)}
		}
		takers.Go(func() error { return w.take(keys, perCall, find) })
	}
	return takers.Wait()
}

func (w AwaitedBins) take(rest meta.Span, atOnce int, find func([]ledger.AwaitedBody) error) error {
	for {
		var bodies []ledger.AwaitedBody
		done := w.Of.db.NewBatch()
		err := w.Of.db.Scan(rest, func(it *meta.Iterator) {
			for it.First(); it.Valid() && len(bodies) < atOnce; it.Next() {
				for v := it.Value(); len(v) >= awaitedSize; v = v[awaitedSize:] {
					at, charge := binary.BigEndian.Uint64(v[contentSize:]), binary.BigEndian.Uint64(v[contentSize+8:])
					bodies = append(bodies, ledger.AwaitedBody{Content: mailbox.ContentID(v), At: int64(at), Charge: int64(charge)})
				}
				_ = done.Delete(it.Key()) // can't fail without an index
				rest.From = append(bytes.Clone(it.Key()), 0)
			}
		})
		if err != nil || done.Empty() {
			return errors.Join(err, done.Close())
		}
		if err = find(bodies); err == nil {
			err = w.Of.db.Apply(done)
		}
		if err = errors.Join(err, done.Close()); err != nil {
			return err
		}
	}
}
