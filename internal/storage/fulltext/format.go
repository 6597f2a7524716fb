package fulltext

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"io"
	"iter"
	"math/bits"
	"slices"

	"twinbox.dev/twinbox/internal/mail/message"
)

// A lexicon is a file that lists the words of some bodies. It never changes. It is made of pieces that each end in a checksum:
//
//	blocks   the words, sorted by scope and spelling, with an edge on both sides of each
//	lists    for each block, the docs that have each of its words
//	guide    for each hash of a gram, a row with a bit for each block that has such a gram
//	head     the keys, the opaque docs, and where each block and each block's lists begin
//	trailer
//
// So a search for part of a word reads a few rows, the blocks that are in all of them, and the lists of the words that it finds there.
type lexicon struct {
	name string
	trailer
	keys   []key
	opaque []doc
	starts []uint32 // of the blocks, of their lists, and of the guide
}

type trailer struct {
	Head, Docs, Opaque uint32
	Weight             uint32                     // of its builder
	FirstBlock         [message.Scopes + 1]uint32 // of each scope; the last is the number of blocks
}

const (
	// format is in every checksum, so the lexicons of another are made again. Raise it with any change to this file, saved.go or words.go.
	format = "1 " + message.TextsVersion

	blockSize = 2 << 10
	guideBits = 12
	// fewBlocks are read whole, and have no guide.
	fewBlocks = 64
	sumSize   = crc32.Size
)

func (t *trailer) blocks() int { return int(t.FirstBlock[message.Scopes]) }

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A seal makes the checksums of one lexicon. They fail for a piece of another, or from another place.
type seal uint32

func sealOf(name string) seal { return seal(crc32.Checksum([]byte(format+name), castagnoli)) }

func (s seal) sum(piece []byte, at uint32) uint32 {
	return crc32.Update(uint32(s)+at, castagnoli, piece)
}

// bitmapSize returns the bytes for so many bits.
func bitmapSize(n int) int { return (n + 7) / 8 }

func setBit(bitmap []byte, i int) { bitmap[i/8] |= 1 << (i % 8) }

func hasBit(bitmap []byte, i int) bool { return bitmap[i/8]&(1<<(i%8)) != 0 }

// encodeList writes some of a lexicon's docs over buf: as the gaps between them or, unless that is shorter, as a bitmap.
func encodeList(buf []byte, docs []doc, all int) []byte {
	buf = buf[:0]
	var last doc
	for _, d := range docs {
		buf, last = binary.AppendUvarint(buf, uint64(d-last)), d
	}
	if len(buf) < bitmapSize(all) {
		return buf
	}
	buf = buf[:bitmapSize(all)]
	clear(buf)
	for _, d := range docs {
		setBit(buf, int(d))
	}
	return buf
}

// docsIn undoes encodeList.
func docsIn(list []byte, all int) iter.Seq[int] {
	return func(yield func(int) bool) {
		if len(list) == bitmapSize(all) {
			for i, b := range list {
				for ; b != 0; b &= b - 1 {
					if !yield(8*i + bits.TrailingZeros8(b)) {
						return
					}
				}
			}
			return
		}
		for d, rest := 0, list; len(rest) > 0; {
			gap, n := binary.Uvarint(rest)
			d, rest = d+int(gap), rest[n:]
			if !yield(d) {
				return
			}
		}
	}
}

// cutList returns the first of a block's lists, each of which is behind its length.
func cutList(lists []byte) (list, rest []byte) {
	size, n := binary.Uvarint(lists)
	return lists[n:][:size], lists[n:][size:]
}

// pieceWriter leaves its errors to Flush.
type pieceWriter struct {
	*bufio.Writer
	seal seal
	at   uint32
}

// put returns where the piece begins.
func (w *pieceWriter) put(piece []byte) (start uint32) {
	_, _ = w.Write(piece)
	_, _ = w.Write(binary.LittleEndian.AppendUint32(w.AvailableBuffer(), w.seal.sum(piece, w.at)))
	start, w.at = w.at, w.at+uint32(len(piece)+sumSize)
	return start
}

// write writes the lexicon, for a file of that name.
func (b *builder) write(to io.Writer, name string) error {
	w := &pieceWriter{Writer: bufio.NewWriterSize(to, 64<<10), seal: sealOf(name)}
	t := trailer{Docs: uint32(len(b.keys)), Opaque: uint32(len(b.opaque)), Weight: uint32(b.weight())}
	blocks := b.blocks()
	rowSize := bitmapSize(len(blocks))
	guide := make([]byte, rowSize<<guideBits)
	var starts []uint32
	var piece, list []byte
	for n, block := range blocks {
		piece = append(piece[:0], edge...)
		for _, index := range block {
			piece = append(append(piece, b.spelling(index)[1:]...), edge...)
		}
		for row := range gramsOf(piece) {
			setBit(guide[row*rowSize:], n)
		}
		for later := int(b.spelling(block[0])[0]) + 1; later <= message.Scopes; later++ {
			t.FirstBlock[later]++
		}
		starts = append(starts, w.put(piece))
	}
	docsOf := b.invert()
	for _, block := range blocks {
		piece = piece[:0]
		for _, index := range block {
			list = encodeList(list, docsOf(index), len(b.keys))
			piece = append(binary.AppendUvarint(piece, uint64(len(list))), list...)
		}
		starts = append(starts, w.put(piece))
	}
	starts = append(starts, w.at)
	if len(blocks) > fewBlocks {
		for row := range slices.Chunk(guide, rowSize) {
			w.put(row)
		}
	}
	piece = piece[:0]
	for _, k := range b.keys {
		piece = append(piece, k[:]...)
	}
	t.Head = w.put(appendFixed(appendFixed(piece, b.opaque), starts))
	w.put(appendFixed(nil, t))
	return w.Flush()
}

func appendFixed(to []byte, numbers any) []byte {
	to, _ = binary.Append(to, binary.LittleEndian, numbers) // it fails only for a type of no fixed size
	return to
}

// blocks returns the indexes of the words in each.
func (b *builder) blocks() (blocks [][]uint32) {
	type ranked struct {
		prefix uint64 // spares most comparisons a look at the text
		index  uint32
	}
	order := make([]ranked, len(b.words))
	for i := range order {
		var prefix [8]byte
		copy(prefix[:], b.spelling(uint32(i)))
		order[i] = ranked{binary.BigEndian.Uint64(prefix[:]), uint32(i)}
	}
	slices.SortFunc(order, func(x, y ranked) int {
		if x.prefix != y.prefix {
			return cmp.Compare(x.prefix, y.prefix)
		}
		return bytes.Compare(b.spelling(x.index), b.spelling(y.index))
	})
	size, scope := blockSize, byte(0)
	for _, r := range order {
		w := b.spelling(r.index)
		if size >= blockSize || w[0] != scope {
			blocks, size, scope = append(blocks, nil), 0, w[0]
		}
		blocks[len(blocks)-1] = append(blocks[len(blocks)-1], r.index)
		size += len(w)
	}
	return blocks
}

// invert sorts the uses by word, by counting.
func (b *builder) invert() (docsOf func(index uint32) []doc) {
	starts := make([]uint32, len(b.words)+1)
	for _, index := range b.usedWords {
		starts[index]++
	}
	for i := range b.words {
		starts[i+1] += starts[i]
	}
	docs := make([]doc, len(b.usedBy))
	for i, index := range slices.Backward(b.usedWords) {
		starts[index]--
		docs[starts[index]] = b.usedBy[i]
	}
	return func(index uint32) []doc { return docs[starts[index]:starts[index+1]] }
}
