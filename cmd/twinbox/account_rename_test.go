package main

import (
	"os"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
)

func TestARenameOutlastsWhatASideDidApart(t *testing.T) {
	t.Parallel()
	p := startTwoFiles(t, `peer.lease = "500ms"`)
	for _, s := range p.Servers() {
		p.write(s, firstLine+"ann@x:{PLAIN}a:7:7::/home/ann\n")
	}
	answers(t, p.A, "ann@x", 250)
	open, before := session(t, p.B, "ann@x", "a")

	p.Wire.Cut()
	p.account(p.A, "", "rename ann@x anne@x")
	p.account(p.A, "new", "add ann@x")
	p.account(p.B, "b", "passwd ann@x")
	answers(t, p.B, "ann@x", 250) // it hasn't heard, so this is still Anne's
	p.Wire.Heal()
	awaitCalm(t, p.Pair)

	for _, s := range p.Servers() {
		must.Await(t, "the side follows", func() bool { return inbox(s.IMAP, "ann@x", "new") == 0 })
		if _, after := session(t, s, "anne@x", "a"); after != before || inbox(s.IMAP, "anne@x", "a") != 2 {
			t.Errorf("side %v: UIDVALIDITY %d after %d, and %d messages", s.Side, after, before, inbox(s.IMAP, "anne@x", "a"))
		}
		if _, successor := session(t, s, "ann@x", "new"); successor <= before {
			t.Errorf("the name's next owner has UIDVALIDITY %d, after %d", successor, before)
		}
		if text := string(must.Get(os.ReadFile(p.file(s)))(t)); !strings.Contains(text, "anne@x:{PLAIN}a:7:7::/home/ann::key=ann@x\n") {
			t.Errorf("side %v has:\n%s", s.Side, text)
		}
	}
	if !ended(open) {
		t.Error("a session under the old name goes on")
	}
	refuses(t, "an account already", "account", "rename", "anne@x", "first@x", "--config", p.A.ConfigFile)
	p.account(p.A, "", "remove first@x")
	refuses(t, "has had another owner", "account", "rename", "anne@x", "first@x", "--config", p.A.ConfigFile)
	p.account(p.B, "", "remove anne@x")
	p.account(p.A, "", "restore anne@x")
	answers(t, p.B, "anne@x", 250)
}
