// Package ring is the file in which one write and one sync make new bodies and their commits durable. It is a redo log: each piece
// says where in which file it belongs, and is needed only until that file has been synced. See journal/the-ring.md.
//
// A frame begins on a page, and is padded to one. It is pieces of segments, and last one of the metadata's log, which may be empty.
// Its parity follows, on the next page.
// Each has this header, in little-endian numbers, and can be found and checked without any other:
//
//	salt (8), frame (8), settled (8), file (8), offset (8), length (4), seam (4), kind (1), index (3), checksums of the bytes (4) and of the header (4)
package ring

import (
	"encoding/binary"
	"hash/crc32"

	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/support/bufferpool"
)

// Where the fields of a header are.
const (
	frameAt, settledAt, fileAt, offsetAt = 8, 16, 24, 32
	lengthAt, seamAt, kindAt, sumAt      = 40, 44, 48, 52
	headerSumAt, headerSize              = 56, 60
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	order      = binary.LittleEndian
)

func checksum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

// Kind says what sort of file a piece belongs in.
type Kind uint8

// The kinds.
const (
	OfSegment Kind = iota + 1
	OfLog
	ofParity
)

// A Piece is some bytes that are appended to a file.
type Piece struct {
	Kind   Kind
	File   uint64
	Offset int64
	Data   []byte

	seam uint32
	// adrift says that an earlier piece of its file is lost, so that the seam may not fit.
	adrift bool
}

// seamSize is how many of the bytes before a piece must be as they were. That tells its own file from an older copy, or a namesake.
const seamSize = 32

// A Tail is the end of a file that is appended to. The zero offset is its beginning.
type Tail struct {
	Kind   Kind
	File   uint64
	Offset int64
	last   [seamSize]byte
}

// Next returns the piece that data would be.
func (t *Tail) Next(data []byte) Piece {
	return Piece{Kind: t.Kind, File: t.File, Offset: t.Offset, Data: data, seam: checksum(t.last[:])}
}

// Advance moves past data.
func (t *Tail) Advance(data []byte) {
	t.Offset += int64(len(data))
	data = data[max(0, len(data)-seamSize):]
	copy(t.last[copy(t.last[:], t.last[len(data):]):], data)
}

// A Frame gathers pieces. The zero value is empty, and holds no memory.
type Frame struct {
	data, buffer []byte
	pieces       uint32
}

// Len returns how many bytes it has.
func (f *Frame) Len() int { return len(f.data) }

// Add copies a piece. One of the log comes last.
func (f *Frame) Add(p Piece) {
	length := len(f.data) + headerSize + len(p.Data)
	if need := int(sizeWithParity(length)); need > cap(f.data) {
		const least = 128<<10 - disk.PageSize
		aligned, buffer := disk.Pages(int64(max(need, 3*len(f.data), least)))
		f.data = append(aligned[:0], f.data...)
		bufferpool.Put(f.buffer)
		f.buffer = buffer
	}
	p.describe(f.data[len(f.data):length], f.pieces)
	f.data, f.pieces = append(f.data[:len(f.data)+headerSize], p.Data...), f.pieces+1
}

// describe fills in the part of a header that is the piece's own.
func (p Piece) describe(header []byte, index uint32) {
	order.PutUint64(header[fileAt:], p.File)
	order.PutUint64(header[offsetAt:], uint64(p.Offset))
	order.PutUint32(header[lengthAt:], uint32(len(p.Data)))
	order.PutUint32(header[seamAt:], p.seam)
	order.PutUint32(header[kindAt:], index<<8|uint32(p.Kind))
	order.PutUint32(header[sumAt:], checksum(p.Data))
}

// seal fills in the rest of each header, adds the parity, and returns whole pages. It updates the sums of those that they replace.
func (f *Frame) seal(salt, number, settled uint64, sums sectorSums) []byte {
	stamp := func(header []byte) {
		order.PutUint64(header, salt)
		order.PutUint64(header[frameAt:], number)
		order.PutUint64(header[settledAt:], settled)
		order.PutUint32(header[headerSumAt:], checksum(header[:headerSumAt]))
	}
	for rest := f.data; len(rest) > 0; rest = rest[headerSize+order.Uint32(rest[lengthAt:]):] {
		stamp(rest)
	}
	covered := disk.Padded(f.data)
	all := covered[:len(covered)+headerSize+paritySize(len(covered))]
	header := all[len(covered):]
	parity := Piece{Kind: ofParity, Offset: int64(len(covered)), Data: header[headerSize:]}
	fillParity(parity.Data, covered, sums)
	parity.describe(header, f.pieces)
	stamp(header)
	all = disk.Padded(all)
	sums[len(covered)/sectorSize:].note(all[len(covered):])
	return all
}

// Release empties it.
func (f *Frame) Release() {
	bufferpool.Put(f.buffer)
	*f = Frame{}
}
