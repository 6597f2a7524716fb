package peer

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"

	"twinbox.dev/twinbox/internal/support/bufferpool"
)

// A stream is a series of unsigned varints. Each is one of these marks, or
// firstLength plus the length of a frame, whose bytes follow.
const (
	markKeepalive = iota
	markGoodbye
	markReport     // asks how much has been read
	markUnfinished // the next frame is only a piece, and the one after continues it
	firstLength

	markDetour = markUnfinished // on Control, which has no pieces: the next frame is a detour
)

// The longest frames. A longer one ends the link.
const (
	MaxRoundsFrame = 1 << 30
	MaxFrame       = 64 << 20 // on all streams but Rounds, Long and Backlog
)

func appendFrame(dst []byte, parts ...[]byte) []byte {
	if need := len(dst) + binary.MaxVarintLen64 + length(parts); need > cap(dst) {
		dst = append(make([]byte, 0, max(need, 2*cap(dst))), dst...) // append would copy megabytes again for each quarter that they grow
	}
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

// A reader takes frames from a stream.
type reader struct {
	*bufio.Reader
	limit int
	took  func(n int) // the bytes of each frame, or piece of one
	asked func()      // for a report
	idle  func()      // for a keepalive
	// detour is nil but on Control.
	detour func(frame []byte) error
}

// readFrame is for a stream that nobody paces.
func readFrame(r *bufio.Reader, limit int) ([]byte, error) {
	return reader{r, limit, func(int) {}, func() {}, func() {}, nil}.frame()
}

// frame returns the next whole frame.
func (r reader) frame() ([]byte, error) {
	var begun []byte
	for unfinished := false; ; {
		head, err := binary.ReadUvarint(r.Reader)
		switch {
		case err != nil:
			return nil, err
		case head == markKeepalive:
			r.idle()
		case head == markGoodbye:
			return nil, ErrGoodbye
		case head == markReport:
			r.asked()
		case head == markUnfinished:
			unfinished = true
		case head-firstLength > uint64(r.limit-len(begun)):
			return nil, errTooLong(head-firstLength, r.limit)
		default:
			piece, err := r.piece(int(head - firstLength))
			if err != nil {
				return nil, err
			}
			if unfinished && r.detour != nil {
				if err := r.detour(piece); err != nil {
					return nil, err
				}
				unfinished = false
				continue
			}
			if r.took(len(piece)); begun == nil && !unfinished {
				return piece, nil
			}
			begun = append(begun, piece...)
			if recycle(piece); !unfinished {
				return begun, nil
			}
			unfinished = false
		}
	}
}

// piece reads n bytes. Beyond maxPooled, its memory grows with the bytes that arrive and not with the length announced.
func (r reader) piece(n int) ([]byte, error) {
	frame := newFrame(min(n, maxPooled))
	for have := 0; ; {
		if _, err := io.ReadFull(r.Reader, frame[have:]); err != nil {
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

// Frames of these sizes come from a pool.
const (
	minPooled = 4 << 10
	maxPooled = 4 << 20
)

func newFrame(n int) []byte {
	if n < minPooled {
		return make([]byte, n)
	}
	return bufferpool.Get(n)
}

func recycle(frame []byte) {
	if n := cap(frame); minPooled <= n && n <= maxPooled {
		bufferpool.Put(frame)
	}
}
