package ledger

import (
	"math/bits"

	"github.com/RoaringBitmap/roaring/v2"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// The sets of UIDs that are kept as bitmaps, so that SELECT and EXPUNGE read a few
// bytes for each thousand messages and not their entries.
const (
	All = iota
	Unseen
	Deleted
	sets
)

const chunkUIDs = 1024

// chunk is those sets for a run of UIDs.
type chunk [sets][chunkUIDs / 64]uint64

func (k *chunk) Code(c *codec.Coder) {
	for set := range k {
		words := k[set][:]
		for len(words) > 0 && words[len(words)-1] == 0 {
			words = words[:len(words)-1]
		}
		if codec.Ints(c, codec.Tag(1+set), &words); c.Decoding() {
			clear(k[set][copy(k[set][:], words):])
		}
	}
}

func (l *Ledger) chunkKey(p Place) []byte { return l.key(indexKey, uint64(p.Folder), uint64(p.UID)) }

// chunkOf returns the chunk that has a place, where that begins, and the place's offset in it.
func (l *Ledger) chunkOf(p Place) (k *chunk, first Place, offset mailbox.UID) {
	offset = p.UID % chunkUIDs
	p.UID -= offset
	if k = l.chunks.items[p]; k == nil {
		k = l.chunks.keep(p, new(chunk))
		l.get(l.chunkKey(p), k)
	}
	return k, p, offset
}

// indexed reports whether a view has a UID, by its index.
func (l *Ledger) indexed(f *Folder, uid mailbox.UID) bool {
	k, _, offset := l.chunkOf(Place{f.ID(), uid})
	return k[All][offset/64]>>(offset%64)&1 == 1
}

// countBetween counts the view's UIDs between two, up to most. An old folder's are far apart, and so are the lanes' blocks.
// It gives up, with most, if that would take more of the index than a lookup costs.
func (rs records) countBetween(f *Folder, below, above mailbox.UID, most int) (n int) {
	l := rs.of
	if above-below > 2*chunkUIDs {
		return most
	}
	for uid := below + 1; uid < above && n < most; {
		k, _, offset := l.chunkOf(Place{f.ID(), uid})
		span := min(64-offset%64, above-uid)
		n += bits.OnesCount64(k[All][offset/64] >> (offset % 64) << (64 - span))
		uid += span
	}
	return n
}

func (l *Ledger) index(p Place, member [sets]bool) {
	k, p, offset := l.chunkOf(p)
	for set, in := range member {
		if k[set][offset/64] &^= 1 << (offset % 64); in {
			k[set][offset/64] |= 1 << (offset % 64)
		}
	}
	l.chunks.put(p, k)
}

func (l *Ledger) writeChunk(p Place, k *chunk) {
	if *k == (chunk{}) {
		l.kv.Delete(l.chunkKey(p))
	} else {
		l.set(l.chunkKey(p), k)
	}
}

// Index returns a folder's sets of UIDs.
func (l *Ledger) Index(f *Folder) (index [sets]*roaring.Bitmap) {
	for set := range index {
		index[set] = roaring.New()
	}
	if f.Messages == 0 {
		return index
	}
	l.chunks.flush(l.writeChunk)
	var k chunk
	var uids []uint32
	l.scan(l.chunkKey(Place{Folder: f.ID()}), 1, func(key, value []byte) bool {
		first := mailbox.UID(part(key, 1))
		ok := l.decode(key, value, &k)
		for set := range k {
			uids = uids[:0]
			for i, word := range k[set] {
				for ; word != 0; word &= word - 1 {
					uids = append(uids, uint32(first)+uint32(i*64+bits.TrailingZeros64(word)))
				}
			}
			index[set].AddMany(uids)
		}
		return ok
	})
	return index
}
