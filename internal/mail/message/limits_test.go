package message

import (
	"io"
	"runtime"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
)

func count(p *Part) (parts, depth int) {
	for _, child := range p.inner() {
		n, d := count(child)
		parts, depth = parts+n, max(depth, d)
	}
	return parts + 1, depth + 1
}

func TestNestingIsLimited(t *testing.T) {
	for _, level := range []string{"Content-Type: message/rfc822\n\n", "Content-Type: multipart/mixed; boundary=b\n\n--b\n"} {
		if _, depth := count(must.Value(fromString(strings.Repeat(level, 10*maxDepth)).Structure())); depth != maxDepth {
			t.Errorf("%q: depth %d", level, depth)
		}
	}
}

func TestPartsAreLimited(t *testing.T) {
	m := fromString("Content-Type: multipart/mixed; boundary=b\n\n" + strings.Repeat("--b\n\nx\n", 2*maxParts) + "the end")
	if parts, _ := count(must.Value(m.Structure())); parts != maxParts {
		t.Errorf("%d parts", parts)
	}
	if !must.Value(m.BodyContains(NewPattern("the end"))) {
		t.Error("the text after the last part that counts is lost")
	}
}

func TestHostileHeadersKeepLittleMemory(t *testing.T) {
	m := fromString("Content-Type: message/rfc822\n\n" + strings.Repeat("To: "+strings.Repeat("a,", 10_000)+"\n", 200))
	if n := len(must.Value(m.Structure()).Envelope.To); n == 0 || n > 100_000 {
		t.Errorf("kept %d addresses", n)
	}
}

func TestAHugeLineIsStreamed(t *testing.T) {
	const size = 24 << 20
	for _, start := range []string{"X-Long: ", "Content-Transfer-Encoding: base64\r\n\r\n"} {
		m := fromString(start + strings.Repeat("x", size))
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		must.Value(m.Structure())
		if start == "X-Long: " {
			c := must.Value(m.Section(Section{Piece: HeaderFields, Fields: []string{"X-Long"}}))
			if c.Size != m.size {
				t.Errorf("the field has %d bytes of %d", c.Size, m.size)
			}
		} else {
			must.Value(io.Copy(io.Discard, must.Value(m.Binary([]int{1})).Slice(0, 10).Reader()))
		}
		runtime.ReadMemStats(&after)
		if allocated := after.TotalAlloc - before.TotalAlloc; allocated > size*3/4 {
			t.Errorf("%q: allocated %d MiB", start, allocated>>20)
		}
	}
}
