package agent

import (
	"fmt"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/replication/standin"
)

// Another host supplies a code, which must not add a line of its own to the file of pairs.
func FuzzGuests(f *testing.F) {
	f.Add(fmt.Sprintln("p1", standin.CodeOf("the key of a pair"), "1GiB #", keyID("the key of a pair")))
	f.Fuzz(func(t *testing.T, text string) {
		for pair, g := range parseGuests(text) {
			if line := fmt.Sprintln(pair, g.code, "1GiB #", g.keyID); strings.Count(line, "\n") != 1 || parseGuests(line)[pair] != g {
				t.Errorf("%q gives the line %q", text, line)
			}
		}
	})
}
