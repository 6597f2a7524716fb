package proxy

import (
	"bytes"
	"slices"
	"strings"
	"testing"
)

// However a client's input is cut into reads, the server gets it up to the end of the first line that commits, and no more.
func FuzzCommit(f *testing.F) {
	f.Add("RETR 1\r\nDELE 1\r\nQUIT\r\nXRECEIPT 99999\r\n", uint8(3))
	f.Add("a line that is long and ends in QUIT\r\nQUITE\r\nQUIT", uint8(15))
	f.Fuzz(func(t *testing.T, input string, size uint8) {
		commits := func(line string) bool { return line == "QUIT\r\n" }
		want, committed := "", false
		for line := range strings.Lines(input) {
			if want, committed = want+line, commits(line); committed {
				break
			}
		}
		var got bytes.Buffer
		var err error
		to := &committing{Writer: &got, commits: commits}
		for piece := range slices.Chunk([]byte(input), 1+int(size)) {
			if _, err = to.Write(piece); err != nil {
				break
			}
		}
		if got.String() != want || (err == errCommitted) != committed {
			t.Errorf("got %q and %v, want %q", got.String(), err, want)
		}
		if _, referred := ownerIn(Reply{Refusal, input}); referred {
			t.Error("a refusal refers to an owner")
		}
	})
}
