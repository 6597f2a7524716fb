package main

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/ops/status"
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
	p.unasked(p.A, "", "rename ann@x anne@x")
	p.account(p.B, "b", "passwd ann@x")
	hashed := strings.Split(strings.Split(string(must.Get(os.ReadFile(p.file(p.B)))(t)), "ann@x:")[1], ":")[0]
	answers(t, p.B, "ann@x", 250) // it hasn't heard, so this is still Anne's
	p.Wire.Heal()
	awaitLink(t, p.Pair)
	p.account(p.A, "new", "add ann@x")
	awaitCalm(t, p.Pair)

	for _, s := range p.Servers() {
		must.Await(t, "the side follows", func() bool { return inbox(s.IMAP, "ann@x", "new") == 0 })
		if _, after := session(t, s, "anne@x", "b"); after != before || inbox(s.IMAP, "anne@x", "b") != 2 {
			t.Errorf("side %v: UIDVALIDITY %d after %d, and %d messages", s.Side, after, before, inbox(s.IMAP, "anne@x", "b"))
		}
		if _, successor := session(t, s, "ann@x", "new"); successor <= before {
			t.Errorf("the name's next owner has UIDVALIDITY %d, after %d", successor, before)
		}
		if text := string(must.Get(os.ReadFile(p.file(s)))(t)); !strings.Contains(text, "anne@x:"+hashed+":7:7::/home/ann::key=ann@x\n") {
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

func TestANameGivenToTwoAccountsApartIsDeferred(t *testing.T) {
	t.Parallel()
	p := startTwoFiles(t, `peer.lease = "500ms"`)
	p.account(p.A, "a", "add ann@x")
	answers(t, p.A, "ann@x", 250)

	p.Wire.Cut()
	p.unasked(p.A, "", "rename ann@x sales@x")
	p.account(p.B, "b", "add sales@x")
	answers(t, p.B, "sales@x", 250)
	answers(t, p.B, "sales@x", 250)
	p.Wire.Heal()
	awaitStatus(t, p.A, "both sides warn", func(p status.Pair) bool {
		return strings.Count(fmt.Sprint(p.Problems), "given to two accounts") == 2
	})
	for _, s := range p.Servers() {
		answers(t, s, "sales@x", 451) // and not to one person here, and to another there
	}

	p.account(p.A, "", "rename sales@x anne@x")
	p.account(p.A, "b", "add sales@x")
	awaitCalm(t, p.Pair)
	for _, s := range p.Servers() {
		if ann, sales := inbox(s.IMAP, "anne@x", "a"), inbox(s.IMAP, "sales@x", "b"); ann != 1 || sales != 2 {
			t.Errorf("side %v has %d messages for Anne and %d for sales, want 1 and 2", s.Side, ann, sales)
		}
	}
}

// Bug K13. An account is renamed on one side while the sides are apart, and is later given a new password on the other, as after a
// theft of the old one. When they meet, the rename's entry wins as a whole: the new password is dropped, and the stolen one works again.
func TestARenameOnTheOtherSideBringsNoOldPasswordBack(t *testing.T) {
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
				p.unasked(p.A, "", "rename first@x "+name)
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

// Bug Q14.
func TestARenameHasEndedTheSessionsWhenItReturns(t *testing.T) {
	t.Parallel()
	p := startTwoFiles(t, "")
	onA, _ := session(t, p.A, "first@x", "first")
	onB, _ := session(t, p.B, "first@x", "first")
	p.account(p.A, "", "rename first@x second@x")
	if a, b := ended(onA), ended(onB); !a || !b {
		t.Errorf("the session has ended on a: %v, and on b: %v", a, b)
	}
}
