package main

// An account is renamed on one side while the sides are apart, and is later given a new password on the other, as after a
// theft of the old one. When they meet, the rename's entry wins as a whole: the new password is dropped, and the stolen one works again.

import (
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/isolate"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
)

func TestBugK13ARenameOnTheOtherSideBringsNoOldPasswordBack(t *testing.T) {
	if isolate.KnownBug(t) {
		return
	}
	t.Parallel()
	for _, name := range []string{"first@x", "renamed@x"} {
		t.Run(map[string]string{"first@x": "control: no rename", "renamed@x": "a rename"}[name], func(t *testing.T) {
			t.Parallel()
			p := startTwoFiles(t, "")
			answers(t, p.B, "first@x", 250)
			pairtest.Part(t, p.Pair)
			alone := func(s *pair.Server, password string, args ...string) {
				cmd := command(t, append(append([]string{"account"}, args...), "--config", s.ConfigFile)...)
				cmd.Stdin = strings.NewReader(password + "\n")
				if out, _ := cmd.CombinedOutput(); !strings.Contains(string(out), "makes the same change when the two are next linked") {
					t.Fatalf("account %s: %s", args[0], out)
				}
			}
			if name != "first@x" {
				alone(p.A, "", "rename", "first@x", name)
			}
			alone(p.B, "new", "passwd", "first@x", "--scheme", "SSHA")
			p.Wire.Heal()
			awaitCalm(t, p.Pair)
			must.Await(t, "side b knows the name", func() bool { return deliver(p.B.LMTP, name, "hello") == nil })
			for _, s := range p.Servers() {
				if inbox(s.IMAP, name, "first") >= 0 || inbox(s.IMAP, name, "new") < 0 {
					t.Errorf("side %v takes the old password, or not the new one", s.Side)
				}
			}
		})
	}
}
