// Package bufferpool recycles byte buffers, so that moving mail makes little garbage.
// An idle process keeps none of them.
package bufferpool

import (
	"math/bits"
	"sync"
	"unsafe"
)

const (
	minShift = 10
	maxShift = 23
)

// classes[i] holds pointers to the first byte of buffers of 1<<i bytes. A bare
// pointer fits in an interface without an allocation; a slice does not.
var classes [maxShift + 1]sync.Pool

// Get returns n bytes of any content.
func Get(n int) []byte {
	shift := max(minShift, bits.Len(uint(max(n, 1)-1)))
	if shift > maxShift {
		return make([]byte, n)
	}
	if first, ok := classes[shift].Get().(*byte); ok {
		return unsafe.Slice(first, 1<<shift)[:n]
	}
	return make([]byte, n, 1<<shift)
}

// Put takes back a buffer from Get, or nil. The caller must not use it again.
func Put(b []byte) {
	shift := bits.TrailingZeros(uint(cap(b)))
	if shift >= minShift && shift <= maxShift && cap(b) == 1<<shift {
		classes[shift].Put(unsafe.SliceData(b))
	}
}

// Grow returns b, or a copy that replaces it, with room for n more bytes.
func Grow(b []byte, n int) []byte {
	if cap(b)-len(b) >= n {
		return b
	}
	grown := append(Get(len(b) + n)[:0], b...)
	Put(b)
	return grown
}
