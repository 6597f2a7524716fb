// A side remembers the names that either account file has had, so that they get 451 and never 550. It doesn't remember
// their aliases. So when a line goes missing, or only the peer has it yet, mail for that account's aliases bounces.

package main

import (
	"testing"
)

func TestBugF10TheAliasOfAMissingLineIsNotBounced(t *testing.T) {
	t.Parallel()
	p := startTwoFiles(t, "")
	for _, s := range p.Servers() {
		p.write(s, firstLine+"ann@x:{PLAIN}a::::::aliases=sales@x\n")
	}
	answers(t, p.B, "sales@x", 250)
	awaitCalm(t, p.Pair)
	p.write(p.B, firstLine)
	p.awaitWarning(p.B, "missing from this side's account file")
	answers(t, p.B, "ann@x", 451)
	answers(t, p.B, "sales@x", 451)
}
