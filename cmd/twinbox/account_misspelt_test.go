package main

import (
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
)

// Bug RB6. Such a name has worked with 1.1.0.
func TestAMisspeltNameIsMendedWithItsMail(t *testing.T) {
	t.Parallel()
	p := newTwoFiles(t, "")
	for _, s := range p.Servers() {
		p.write(s, "ann@x.:{PLAIN}a::::::aliases=info@x\n")
	}
	p.start(p.A, p.B)
	answers(t, p.A, "info@x", 250)
	must.Await(t, "the advice", func() bool { return strings.Contains(p.A.Log(), "use `twinbox account rename`") })
	p.account(p.A, "", "rename ann@x. ann@x")
	if got := inbox(p.B.IMAP, "ann@x", "a"); got != 1 {
		t.Errorf("the account has %d messages, want 1", got)
	}
	awaitCalm(t, p.Pair)
}
