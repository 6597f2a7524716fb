package ring

import (
	"crypto/subtle"
	"slices"

	"twinbox.dev/twinbox/internal/storage/disk"
)

// A last frame that is not whole may be torn, or may have ended and then been damaged. So the same write ends with a piece of
// parity, on pages of its own. It makes the frame whole, which is right in both cases. If too much is bad for that, it still tells
// them apart: a torn write leaves sectors as they were before it. See journal/the-rings-parity.md.
//
// Its offset is the length of the pages before it. Its bytes are the checksums of their sectors, those of what they have
// replaced, and a row of sectors, of which the nth is the exclusive or of the frame's nth, the one a row further on, and so on.

const (
	sectorSize, sumSize = 512, 4
	// leastRow fits in two pages with the rest of its piece. A large frame's row is a rowShare of it.
	leastRow, rowShare = 15, 16
	// anySum stands for a sector of which we don't know what it holds.
	anySum = 0
)

var sumOfZeros = checksum(make([]byte, sectorSize))

// rowOf returns how many sectors of parity so many have. It is odd, so that damage at one place in several pages falls on different ones.
func rowOf(sectors int) int { return min(sectors, max(leastRow, sectors/rowShare|1)) }

func paritySize(covered int) int {
	sectors := covered / sectorSize
	return 2*sectors*sumSize + rowOf(sectors)*sectorSize
}

// sizeWithParity returns the room that pieces of some length take in a ring.
func sizeWithParity(length int) int64 {
	covered := disk.RoundUp(int64(length))
	return covered + disk.RoundUp(int64(headerSize+paritySize(int(covered))))
}

// sectorSums has a checksum for each sector of a ring.
type sectorSums []uint32

// of returns those of some pages.
func (s *sectorSums) of(at, size int64) sectorSums {
	for int64(len(*s))*sectorSize < at+size {
		*s = append(*s, sumOfZeros)
	}
	return (*s)[at/sectorSize:][:size/sectorSize]
}

func (s sectorSums) note(written []byte) {
	for i := range len(written) / sectorSize {
		s[i] = checksum(written[i*sectorSize:][:sectorSize])
	}
}

// fillParity is given the sums of the sectors that are to be replaced, and updates them.
func fillParity(parity, covered []byte, sums sectorSums) {
	sectors := len(covered) / sectorSize
	put := func(to []byte) {
		for i, sum := range sums[:sectors] {
			order.PutUint32(to[i*sumSize:], sum)
		}
	}
	put(parity[sectors*sumSize:])
	sums.note(covered)
	put(parity)
	row := parity[2*sectors*sumSize:]
	clear(row)
	addRows(row, covered)
}

func addRows(sum, covered []byte) {
	for row := range slices.Chunk(covered, len(sum)) {
		subtle.XORBytes(sum, sum, row)
	}
}

// mend returns a copy of the pages before a piece of parity, with those bad sectors made good that are alone in their columns.
// It is a copy as a later frame may have taken those pages, and nil if nothing is made good. ended says that the write has reached every sector.
func mend(before []byte, parity Piece) (mended []byte, ended bool) {
	size := parity.Offset
	if size <= 0 || size > int64(len(before)) || size%disk.PageSize != 0 || len(parity.Data) != paritySize(int(size)) {
		return nil, false
	}
	covered, sectors := before[len(before)-int(size):], int(size)/sectorSize
	sums, bad := make(sectorSums, sectors), map[int][]int{} // by column
	sums.note(covered)
	ended = true
	for i, sum := range sums {
		if sum != order.Uint32(parity.Data[i*sumSize:]) {
			replaced := order.Uint32(parity.Data[(sectors+i)*sumSize:])
			ended = ended && sum != replaced && replaced != anySum
			bad[i%rowOf(sectors)] = append(bad[i%rowOf(sectors)], i)
		}
	}
	var difference []byte
	for column, in := range bad {
		if len(in) > 1 {
			continue
		}
		if mended == nil {
			mended, difference = slices.Clone(covered), slices.Clone(parity.Data[2*sectors*sumSize:])
			addRows(difference, covered)
		}
		sector := mended[in[0]*sectorSize:][:sectorSize]
		subtle.XORBytes(sector, sector, difference[column*sectorSize:])
	}
	return mended, ended
}
