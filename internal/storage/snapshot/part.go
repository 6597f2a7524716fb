package snapshot

import (
	"bytes"
	"sync"

	"github.com/klauspost/compress/zstd"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/meta"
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

func partOf(batch *meta.Batch) Part { return bytes.Clone(Compress(batch.Bytes())) } // without the room to spare

// portable reports whether a key means the same wherever the bodies lie.
func portable(key []byte) bool {
	return key[0] != meta.UnsentKey && key[0] != meta.OfferedKey && key[0] != meta.ScrubKey && !body.IsLocal(key)
}

// settleBatches returns a part that does what the batches do, with only the last write to each key. It reports false if one doesn't tell what it does.
func settleBatches(batches [][]byte) (_ Part, told bool) {
	var settled meta.Batch // it has no index, so no write to it can fail
	var points []meta.Write
	flush := func() {
		settled.AddSettled(points)
		points = points[:0]
	}
	for _, batch := range batches {
		err := meta.EachWrite(batch, func(w meta.Write) {
			switch {
			case w.Kind == meta.KindDeleteRange:
				flush()
				_ = settled.DeleteRange(w.Key, w.Value)
			case portable(w.Key):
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

// Unpacked is a part that has been decompressed.
type Unpacked []byte

// Unpack is for a part that has several readers.
func (p Part) Unpack() (Unpacked, error) { return Decompress(p) }

func (p Part) each(visit func(meta.Write)) error {
	batch, err := Decompress(p)
	if err != nil {
		return err
	}
	return meta.EachWrite(batch, visit)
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
	return meta.EachWrite(batch, func(w meta.Write) {
		id, owner, found := body.UseOf(w.Key)
		if found && w.Kind != meta.KindDeleteRange {
			visit(Use{w.Key, id, owner, w.Kind != meta.KindSet})
		}
	})
}
