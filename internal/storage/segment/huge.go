package segment

import (
	"slices"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/storage/iosched"
	"twinbox.dev/twinbox/internal/support/bufferpool"
)

const (
	hugePageSize = 2 << 20
	// hugeLull is how long such memory is kept after its last use.
	hugeLull = time.Second
	// longestPooled is the most that ordinary memory is kept for.
	longestPooled = 4 << 20
)

// stretches is for the disks that seek. Only what is used of it takes memory.
var stretches = &hugeBuffers{size: iosched.Stretch + hugePageSize, count: 32}

// hugeBuffers lends a backlog the memory for its direct reads and writes, in huge pages if the kernel has any. A request
// from ordinary memory is a list of its pages, and a few long ones fill a virtual disk's queue, so that every sync waits
// for a place there. See journal/keeping-the-stream-full.md. It is safe for concurrent use. A nil one lends ordinary memory.
type hugeBuffers struct {
	size, count int

	mu     sync.Mutex
	mapped []byte // nil while idle
	free   [][]byte
	lent   int
	idle   *time.Timer
}

// get returns aligned memory for n bytes rounded up. Nobody may touch it after release.
func (h *hugeBuffers) get(n int64) (aligned []byte, release func()) {
	if buffer := h.take(int(n)); buffer != nil {
		return buffer[:disk.RoundUp(n)], func() { h.put(buffer) }
	}
	if n > longestPooled && h != stretches {
		return stretches.get(n)
	}
	aligned, buffer := disk.Pages(n)
	return aligned, func() { bufferpool.Put(buffer) }
}

// take returns nil if ordinary memory will do, or must.
func (h *hugeBuffers) take(n int) []byte {
	if h == nil || n < writeSize/4 || n > h.size {
		return nil
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.mapped == nil {
		h.mapAll()
	}
	last := len(h.free) - 1
	if last < 0 {
		return nil
	}
	buffer := h.free[last]
	h.free, h.lent = h.free[:last], h.lent+1
	return buffer
}

func (h *hugeBuffers) mapAll() {
	mapped, err := unix.Mmap(-1, 0, h.size*h.count+2*hugePageSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return
	}
	preferHugePages(mapped)
	skip := -uintptr(unsafe.Pointer(&mapped[0])) % hugePageSize
	h.mapped, h.free = mapped, slices.Collect(slices.Chunk(mapped[skip:][:h.size*h.count], h.size))
}

func (h *hugeBuffers) put(buffer []byte) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.free, h.lent = append(h.free, buffer), h.lent-1
	if h.idle == nil {
		h.idle = time.AfterFunc(hugeLull, h.unmap)
	} else {
		h.idle.Reset(hugeLull)
	}
}

func (h *hugeBuffers) unmap() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.lent == 0 && h.mapped != nil {
		_ = unix.Munmap(h.mapped) // it is a whole mapping
		h.mapped, h.free = nil, nil
	}
}
