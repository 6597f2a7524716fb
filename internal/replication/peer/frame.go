package peer

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"math/bits"
	"sync"
)

// A stream is a series of unsigned varints. Each is one of these two marks, or
// firstLength plus the length of a frame, whose bytes follow.
const (
	markKeepalive = iota
	markGoodbye
	firstLength
)

// The longest frames. A longer one ends the link.
const (
	MaxRoundsFrame = 1 << 30
	MaxFrame       = 64 << 20 // on all streams but Rounds and Long
)

func appendFrame(dst []byte, parts ...[]byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(firstLength+length(parts)))
	for _, part := range parts {
		dst = append(dst, part...)
	}
	return dst
}

func length(parts [][]byte) (n int) {
	for _, part := range parts {
		n += len(part)
	}
	return n
}

func errTooLong(n uint64, limit int) error {
	return fmt.Errorf("a frame of %d bytes is over the limit of %d", n, limit)
}

// readFrame returns the next frame, skipping keepalives. Beyond maxPooled, its
// memory grows with the bytes that arrive and not with the length announced.
func readFrame(r *bufio.Reader, limit int, pool *framePool) ([]byte, error) {
	var head uint64
	for head == markKeepalive {
		var err error
		if head, err = binary.ReadUvarint(r); err != nil {
			return nil, err
		}
	}
	if head == markGoodbye {
		return nil, ErrGoodbye
	}
	if head-firstLength > uint64(limit) {
		return nil, errTooLong(head-firstLength, limit)
	}
	n := int(head - firstLength)
	frame := pool.get(min(n, maxPooled))
	for have := 0; ; {
		if _, err := io.ReadFull(r, frame[have:]); err != nil {
			return nil, err
		}
		if have = len(frame); have == n {
			return frame, nil
		}
		longer := make([]byte, min(n, 4*have))
		copy(longer, frame)
		frame = longer
	}
}

const (
	minPooled     = 4 << 10
	maxPooledBits = 22
	maxPooled     = 1 << maxPooledBits
)

// A framePool keeps used frames, by the power of two that is their capacity.
type framePool [maxPooledBits + 1]sync.Pool

func (p *framePool) get(n int) []byte {
	if n < minPooled {
		return make([]byte, n)
	}
	class := bits.Len(uint(n - 1))
	if used, ok := p[class].Get().(*[]byte); ok {
		return (*used)[:n]
	}
	return make([]byte, n, 1<<class)
}

func (p *framePool) put(frame []byte) {
	if n := cap(frame); minPooled <= n && n <= maxPooled {
		p[bits.Len(uint(n))-1].Put(&frame)
	}
}
