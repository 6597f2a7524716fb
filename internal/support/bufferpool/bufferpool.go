// Package bufferpool recycles byte buffers, so that moving mail makes little garbage.
// An idle process keeps none of them.
package bufferpool

import (
	"math/bits"
	"sync"
	"unsafe"
	"weak"
)

const (
	minShift   = 10
	largeShift = 19
	maxShift   = 23
)

// classes[i] holds pointers to the first byte of buffers of 1<<i bytes. A bare
// pointer fits in an interface without an allocation; a slice does not.
var classes [maxShift + 1]class

// A sync.Pool keeps one for each processor, which for large buffers adds up to hundreds of megabytes. Those share a stack.
type class struct {
	small sync.Pool

	mu    sync.Mutex
	large []weak.Pointer[byte]
}

func (c *class) get(shift int) (first *byte) {
	if shift < largeShift {
		first, _ = c.small.Get().(*byte)
		return first
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for n := len(c.large) - 1; n >= 0 && first == nil; n-- {
		first, c.large = c.large[n].Value(), c.large[:n]
	}
	return first
}

func (c *class) put(shift int, first *byte) {
	if shift < largeShift {
		c.small.Put(first)
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.large = append(c.large, weak.Make(first))
}

// Get returns n bytes of any content.
func Get(n int) []byte {
	shift := max(minShift, bits.Len(uint(max(n, 1)-1)))
	if shift > maxShift {
		return make([]byte, n)
	}
	if first := classes[shift].get(shift); first != nil {
		return unsafe.Slice(first, 1<<shift)[:n]
	}
	return make([]byte, n, 1<<shift)
}

// Put takes back a buffer from Get, or nil. The caller must not use it again.
func Put(b []byte) {
	shift := bits.TrailingZeros(uint(cap(b)))
	if shift >= minShift && shift <= maxShift && cap(b) == 1<<shift {
		classes[shift].put(shift, unsafe.SliceData(b))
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
