package message

import (
	"io"
	"runtime"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
)

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// Bug CL3.
func TestSectionsThatHaveBeenBegunHoldNoMoreThanMemorySays(t *testing.T) {
	text := "X: " + strings.Repeat("x", 900<<10) + "\r\n\r\n"
	m, before := New(strings.NewReader(text), int64(len(text))), liveHeap()
	var begun []io.Reader
	for range 30 {
		r := must.Get(m.Section(Section{Piece: HeaderFields, Fields: []string{"X"}}))(t).Slice(0, 1).Reader()
		if got := must.Get(io.ReadAll(r))(t); string(got) != "X" {
			t.Fatalf("the section begins with %q", got)
		}
		begun = append(begun, r)
	}
	if held := liveHeap() - before; held > 2*m.Memory() {
		t.Errorf("they hold %d bytes, and Memory says %d", held, m.Memory())
	}
	runtime.KeepAlive(begun)
}
