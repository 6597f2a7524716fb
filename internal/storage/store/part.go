package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/klauspost/compress/zstd"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/storage/body"
)

// A Part is some writes to the metadata, as a compressed batch of Pebble's. It says nothing of where
// bodies lie on this disk, so it suits a copy that keeps those by their ids.
type Part []byte

// basePartSize is before compression. It bounds what must be fetched of other accounts to read one.
const basePartSize = 4 << 20

// Neither can fail with these options.
var (
	compressor = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(2))
		return e
	})
	decompressor = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(2<<30))
		return d
	})
)

// Compress is how a part is, with a checksum.
func Compress(plain []byte) []byte { return compressor().EncodeAll(plain, nil) }

// Decompress undoes that.
func Decompress(compressed []byte) ([]byte, error) { return decompressor().DecodeAll(compressed, nil) }

func partOf(batch *pebble.Batch) Part { return bytes.Clone(Compress(batch.Repr())) } // without the room to spare

// portable reports whether a key means the same wherever the bodies lie.
func portable(key []byte) bool {
	return key[0] != unsentKey && key[0] != offeredKey && key[0] != scrubKey && !body.IsLocal(key)
}

// settleBatches returns a part that does what the batches do, with only the last write to each key. It reports false if one doesn't tell what it does.
func settleBatches(batches [][]byte) (_ Part, told bool) {
	var settled pebble.Batch // it has no index, so no write to it can fail
	var points []write
	flush := func() {
		slices.SortFunc(points, compareWrites)
		for _, w := range settle(points) {
			w.addTo(&settled)
		}
		points = points[:0]
	}
	for _, batch := range batches {
		err := eachWrite(batch, func(w write) {
			switch {
			case w.kind == pebble.InternalKeyKindRangeDelete:
				flush()
				_ = settled.DeleteRange(w.key, w.value, nil)
			case portable(w.key):
				w.abbreviated, w.order = abbreviate(w.key), uint32(len(points))
				points = append(points, w)
			}
		})
		if err != nil {
			return nil, false
		}
	}
	flush()
	return partOf(&settled), true
}

// eachWrite visits what a batch sets and deletes. It fails if that does anything else, such as naming tables that Pebble has taken.
func eachWrite(batch []byte, visit func(write)) error {
	for r := batchrepr.Read(batch); ; {
		kind, key, value, more, err := r.Next()
		if !more {
			return err
		}
		switch kind {
		case pebble.InternalKeyKindLogData:
		case pebble.InternalKeyKindSet, pebble.InternalKeyKindDelete, pebble.InternalKeyKindSingleDelete, pebble.InternalKeyKindRangeDelete:
			visit(write{key: key, value: value, kind: kind})
		default:
			return errors.New("a batch of metadata has an entry of the kind " + kind.String())
		}
	}
}

// Unpacked is a part that has been decompressed.
type Unpacked []byte

// Unpack is for a part that has several readers.
func (p Part) Unpack() (Unpacked, error) { return Decompress(p) }

func (p Part) each(visit func(write)) error {
	batch, err := Decompress(p)
	if err != nil {
		return err
	}
	return eachWrite(batch, visit)
}

// A Use is a part's word that a message, or the deleted mail, has begun or ceased to use a body.
type Use struct {
	Key     []byte // the same for both
	Content mailbox.ContentID
	Owner   []byte // for Users; nil for deleted mail, which can do without the body
	Ended   bool
}

// Uses visits them in order.
func (p Part) Uses(visit func(Use)) error {
	batch, err := p.Unpack()
	if err != nil {
		return err
	}
	return batch.Uses(visit)
}

// Uses is Part.Uses.
func (batch Unpacked) Uses(visit func(Use)) error {
	return eachWrite(batch, func(w write) {
		id, owner, found := body.UseOf(w.key)
		if found && w.kind != pebble.InternalKeyKindRangeDelete {
			visit(Use{w.key, id, owner, w.kind != pebble.InternalKeyKindSet})
		}
	})
}

// A Span is the keys from one up to, but without, another.
type Span struct{ From, To []byte }

// AllKeys is the span of a whole store.
var AllKeys = Span{[]byte{0}, []byte{0xff}}

// spanOf returns that of an account's keys, given what they begin with.
func spanOf(prefix []byte) Span {
	return Span{bytes.Clone(prefix), append(bytes.Clone(prefix[:len(prefix)-1]), 1)}
}

// Overlaps reports whether a key could be in both.
func (s Span) Overlaps(t Span) bool {
	return bytes.Compare(s.From, t.To) < 0 && bytes.Compare(t.From, s.To) < 0
}

func (s Span) has(key []byte) bool {
	return bytes.Compare(s.From, key) <= 0 && bytes.Compare(key, s.To) < 0
}

// Base passes visit all of the metadata as it is at one moment, in order. That is after the last call of Changes,
// and it does no harm that the next call's parts repeat what came in between.
func (s *Store) Base(ctx context.Context, visit func(Part, Span) error) error {
	then := s.db.NewSnapshot()
	defer then.Close()
	err := s.Sync()
	for rest := AllKeys; err == nil && rest.Overlaps(AllKeys); {
		var batch pebble.Batch
		span := rest
		err = scanAlone(then, &pebble.IterOptions{LowerBound: rest.From, UpperBound: rest.To}, func(it *pebble.Iterator) {
			for it.First(); it.Valid() && batch.Len() < basePartSize; it.Next() {
				if portable(it.Key()) {
					_ = batch.Set(it.Key(), it.Value(), nil) // can't fail without an index
				}
			}
			if it.Valid() {
				span.To = bytes.Clone(it.Key())
			}
		})
		err = cmp.Or(err, s.Err(), ctx.Err())
		if err == nil {
			err = visit(partOf(&batch), span)
		}
		rest.From = span.To
	}
	return err
}

// Label returns the text of the data folder's.
func (s *Store) Label() string { return s.label(new(s.Disk())) }
