package peer

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"io"
	"runtime"
	"testing"
	"testing/iotest"
)

// Whatever bytes arrive, frames stay within the limit and within the input.
func FuzzReadFrame(f *testing.F) {
	f.Add(appendFrame([]byte{markKeepalive}, []byte("hello")))
	f.Add([]byte{markGoodbye})
	f.Add(appendFrame(append(appendFrame([]byte{markUnfinished}, []byte("hel")), markReport), []byte("lo")))
	f.Add(binary.AppendUvarint(nil, 1<<64-1))
	f.Add(bytes.Repeat([]byte{0xff}, 11))
	f.Fuzz(func(t *testing.T, input []byte) {
		const limit = 2 * minPooled
		source := bytes.NewReader(input)
		r := reader{Reader: bufio.NewReader(source), limit: limit, asked: func() {}, idle: func() {}}
		var pieces []byte // of this frame, from the input
		r.took = func(n int) {
			read := len(input) - source.Len() - r.Buffered()
			pieces = append(pieces, input[read-n:read]...)
		}
		for ; ; pieces = nil {
			frame, err := r.frame()
			if err != nil {
				return
			}
			if len(frame) > limit || !bytes.Equal(frame, pieces) {
				t.Fatalf("made up a frame of %d bytes", len(frame))
			}
			recycle(frame)
		}
	})
}

// Frames come out as they went in, and a stream that breaks off yields no part of one.
func FuzzFramesSurvive(f *testing.F) {
	f.Add([]byte{}, []byte{}, uint16(0))
	f.Add([]byte{markGoodbye}, bytes.Repeat([]byte{1}, minPooled), uint16(200))
	f.Fuzz(func(t *testing.T, first, second []byte, cut uint16) {
		encoded := append(appendFrame(nil, first), markKeepalive)
		encoded = appendFrame(encoded, second, first)
		last := appendFrame(nil, second)
		encoded = append(encoded, last[:int(cut)%len(last)]...)
		r := bufio.NewReader(iotest.OneByteReader(bytes.NewReader(encoded)))
		for _, want := range [][]byte{first, append(bytes.Clone(second), first...)} {
			got, err := readFrame(r, MaxFrame)
			if err != nil || !bytes.Equal(got, want) {
				t.Fatalf("got %q, %v; want %q", got, err, want)
			}
			recycle(got)
		}
		if got, err := readFrame(r, MaxFrame); err == nil {
			t.Fatalf("a cut frame came out as %q", got)
		}
	})
}

func TestAnnouncedLengthCostsLittleMemory(t *testing.T) {
	input := append(binary.AppendUvarint(nil, firstLength+MaxRoundsFrame), "only this"...)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := readFrame(bufio.NewReader(bytes.NewReader(input)), MaxRoundsFrame)
	runtime.ReadMemStats(&after)
	if used := after.TotalAlloc - before.TotalAlloc; err != io.ErrUnexpectedEOF || used > MaxRoundsFrame/16 {
		t.Errorf("allocated %d bytes, and returned %v", used, err)
	}
}
