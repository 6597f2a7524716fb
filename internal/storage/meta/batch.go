package meta

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
)

// A Batch is writes that are applied together. The zero value belongs to no database, and is only good for its Bytes.
type Batch pebble.Batch

func (b *Batch) raw() *pebble.Batch { return (*pebble.Batch)(b) }

// Set copies the key and the value.
func (b *Batch) Set(key, value []byte) error { return b.raw().Set(key, value, nil) }

// Delete removes a key.
func (b *Batch) Delete(key []byte) error { return b.raw().Delete(key, nil) }

// SingleDelete is for a key that has been set just once. Unlike Delete, it is gone at the next flush.
func (b *Batch) SingleDelete(key []byte) error { return b.raw().SingleDelete(key, nil) }

// DeleteRange removes the keys from one up to, but without, another.
func (b *Batch) DeleteRange(from, to []byte) error { return b.raw().DeleteRange(from, to, nil) }

// Append adds another's writes.
func (b *Batch) Append(other *Batch) error { return b.raw().Apply(other.raw(), nil) }

// Empty reports whether it has no writes.
func (b *Batch) Empty() bool { return b.raw().Empty() }

// Count returns how many it has.
func (b *Batch) Count() uint32 { return b.raw().Count() }

// Len returns the length of Bytes.
func (b *Batch) Len() int { return b.raw().Len() }

// Bytes returns the batch as the log has it: a header, and then its Writes.
func (b *Batch) Bytes() []byte { return b.raw().Repr() }

// Reader is for a batch with an index.
func (b *Batch) Reader() Reader { return Reader{b.raw()} }

// NewFinder is its Reader's.
func (b *Batch) NewFinder() (*Iterator, error) { return iterator(b.raw().NewIter(finding())) }

// AwaitSync follows DB.StartSync.
func (b *Batch) AwaitSync() error { return b.raw().SyncWait() }

// Close gives its memory back.
func (b *Batch) Close() error { return b.raw().Close() }

// Kind says what a write does.
type Kind pebble.InternalKeyKind

// The kinds that we write. A note has its data as its key, and a range its end as its value.
const (
	KindSet          = Kind(pebble.InternalKeyKindSet)
	KindDelete       = Kind(pebble.InternalKeyKindDelete)
	KindSingleDelete = Kind(pebble.InternalKeyKindSingleDelete)
	KindDeleteRange  = Kind(pebble.InternalKeyKindRangeDelete)
	KindNote         = Kind(pebble.InternalKeyKindLogData)
)

// HeaderLen is that of a batch's header.
const HeaderLen = batchrepr.HeaderLen

// Writes is a batch's bytes, from the beginning of one of its writes on.
type Writes batchrepr.Reader

// WritesOf returns all of a batch's.
func WritesOf(batch []byte) Writes { return Writes(batchrepr.Read(batch)) }

// Next takes the first off. There must be one.
func (w *Writes) Next() (kind Kind, key, value []byte, err error) {
	raw, key, value, _, err := (*batchrepr.Reader)(w).Next()
	return Kind(raw), key, value, err
}

// Write is one of a batch's.
type Write struct {
	abbreviated uint64 // its key, for sorting
	Key, Value  []byte
	Kind        Kind
	order       uint32
}

// EachWrite visits what a batch sets and deletes. It fails if that does anything else, such as naming tables that Pebble has taken.
func EachWrite(batch []byte, visit func(Write)) error {
	for writes := WritesOf(batch); len(writes) > 0; {
		kind, key, value, err := writes.Next()
		if err != nil {
			return err
		}
		switch kind {
		case KindNote:
		case KindSet, KindDelete, KindSingleDelete, KindDeleteRange:
			visit(Write{Key: key, Value: value, Kind: kind})
		default:
			return errors.New("a batch of metadata has an entry of the kind " + pebble.InternalKeyKind(kind).String())
		}
	}
	return nil
}

// AddSettled takes writes to single keys, and adds the last to each, in the order of the keys. It reorders the slice.
// It is for a batch with no index.
func (b *Batch) AddSettled(writes []Write) {
	for i := range writes {
		writes[i].abbreviated, writes[i].order = pebble.DefaultComparer.AbbreviatedKey(writes[i].Key), uint32(i)
	}
	slices.SortFunc(writes, latestFirst)
	for _, w := range slices.CompactFunc(writes, sameKey) {
		b.Add(w)
	}
}

func latestFirst(a, b Write) int {
	if a.abbreviated != b.abbreviated {
		return cmp.Compare(a.abbreviated, b.abbreviated)
	}
	return cmp.Or(bytes.Compare(a.Key, b.Key), cmp.Compare(b.order, a.order))
}

func sameKey(a, b Write) bool { return a.abbreviated == b.abbreviated && bytes.Equal(a.Key, b.Key) }

// Gathered returns a batch's writes in an order that Pebble takes sooner, or nil if they aren't all to single keys. It looks for each key's place
// from the last one's, so each kind of key comes together, roughly in order. A kind is a first byte, or the byte after prefix.
func (db *DB) Gathered(b *Batch, prefix []byte) *Batch {
	type placed struct {
		next     uint64 // the bytes after the kind
		from, to uint32 // of the write
	}
	var kinds [2 << 8][]placed
	all := b.Bytes()
	for writes := WritesOf(all); len(writes) > 0; {
		from := len(all) - len(writes)
		how, key, _, err := writes.Next()
		if err != nil || how != KindSet && how != KindDelete || len(key) == 0 {
			return nil
		}
		kind := int(key[0])
		if len(key) > len(prefix) && bytes.HasPrefix(key, prefix) {
			key = key[len(prefix):]
			kind = 1<<8 + int(key[0])
		}
		kinds[kind] = append(kinds[kind], placed{pebble.DefaultComparer.AbbreviatedKey(key[1:]), uint32(from), uint32(len(all) - len(writes))})
	}
	gathered := append(make([]byte, 0, len(all)), all[:HeaderLen]...)
	for _, kind := range kinds {
		slices.SortFunc(kind, func(a, b placed) int { return cmp.Or(cmp.Compare(a.next, b.next), cmp.Compare(a.from, b.from)) })
		for _, w := range kind {
			gathered = append(gathered, all[w.from:w.to]...)
		}
	}
	sorted := db.NewBatch()
	if sorted.raw().SetRepr(gathered) != nil {
		return nil
	}
	return sorted
}

// Add is for a batch with no index, which can't fail.
func (b *Batch) Add(w Write) {
	switch w.Kind {
	case KindSet:
		_ = b.Set(w.Key, w.Value)
	case KindDeleteRange:
		_ = b.DeleteRange(w.Key, w.Value)
	default:
		_ = b.Delete(w.Key)
	}
}
