package pop3

import (
	"bufio"
	"strings"
	"testing"
)

// FuzzWriteStuffed holds it to the same rule, written for a message that fits in memory.
func FuzzWriteStuffed(f *testing.F) {
	long := strings.Repeat("x", outputBuffer-1)
	for _, message := range []string{"", ".", "A: 1\r\n\r\n.\r\n..two\r\nthree", "A: 1\n\none\n.\nthree\n", "\r\r\n\r", long + "\r\n\r\n1\r\n2", long + "x.\r\n", long + "x", long + "\r"} {
		for _, lines := range []uint8{0, 1, 200} {
			f.Add(message, lines)
		}
	}
	f.Fuzz(func(t *testing.T, message string, lines uint8) {
		var want, got strings.Builder
		left, inBody := lines, false
		for line := range strings.Lines(message) {
			if text, ended := strings.CutSuffix(line, "\n"); ended {
				line = strings.TrimSuffix(text, "\r")
			}
			if inBody && left == 0 {
				break
			} else if inBody {
				left--
			}
			if inBody = inBody || line == ""; strings.HasPrefix(line, ".") {
				want.WriteString(".")
			}
			want.WriteString(line + "\r\n")
		}
		want.WriteString(".\r\n")
		out := bufio.NewWriter(&got)
		if err := writeStuffed(out, strings.NewReader(message), int64(lines)); err != nil || out.Flush() != nil || got.String() != want.String() {
			t.Errorf("got %q and %v, want %q", got.String(), err, want.String())
		}
	})
}
