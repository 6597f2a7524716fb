package wire

import (
	"strings"
	"testing"
)

// Bug B80. Allocations stand in for time: a string that is gathered byte by byte grows some twenty times.
func TestALongQuotedStringIsReadInOnePiece(t *testing.T) {
	want := strings.Repeat("b", 60_000)
	line := []byte(`"` + want + `"`)
	allocations := testing.AllocsPerRun(100, func() {
		r := Reader{line: line}
		got := r.Text()
		if got != want || r.Err() != nil {
			t.Fatalf("read %d bytes of %d (%v)", len(got), len(want), r.Err())
		}
	})
	if allocations > 8 {
		t.Errorf("it took %v allocations", allocations)
	}
}
