package disk

import (
	"unsafe"

	"twinbox.dev/twinbox/internal/support/bufferpool"
)

// PageSize is the unit of I/O past the page cache, which must be of whole pages, at page boundaries in memory too.
const PageSize = 4096

// RoundUp returns whole pages for n bytes.
func RoundUp(n int64) int64 { return (n + PageSize - 1) &^ (PageSize - 1) }

// Pages returns aligned memory for n bytes rounded up, and the buffer to give back to the pool.
func Pages(n int64) (aligned, buffer []byte) {
	buffer = bufferpool.Get(int(RoundUp(n)) + PageSize)
	skip := -uintptr(unsafe.Pointer(&buffer[0])) % PageSize
	aligned = buffer[skip:cap(buffer)]
	return aligned[: RoundUp(n) : len(aligned)&^(PageSize-1)], buffer
}

// Padded returns such memory with zeros to the end of its last page.
func Padded(aligned []byte) []byte {
	whole := aligned[:RoundUp(int64(len(aligned)))]
	clear(whole[len(aligned):])
	return whole
}
