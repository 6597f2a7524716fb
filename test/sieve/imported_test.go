package sieve

import (
	"fmt"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/frontend/sieve"
	"twinbox.dev/twinbox/internal/lab/must"
)

// Bugs K190 and PV3.
func TestARewrittenScriptMatchesWhatItDidInPigeonhole(t *testing.T) {
	t.Parallel()
	patterns := []string{`\d{4}`, `^\d*x$`, `\d+|^x`, `(x)|\d(y)`, `\D`, `\Ax`, `x\z`, `\t`, `\x41`, `\Qx`, `[\d]`, `[^\w]+$`, `^[x\]y]`, "\\`x", `x\'`, `^xy+?$`, `^xy??$`, `\w+\s\.`}
	var script strings.Builder
	for i, pattern := range patterns {
		for _, comparator := range []string{"i;octet", "i;ascii-casemap"} {
			fmt.Fprintf(&script, "if not header :comparator %q :regex \"subject\" [\"never\", %q] { addflag \"f%d-%s\"; }\n", comparator, pattern, i, comparator[2:7])
		}
	}
	p, original := newPigeonhole(t), requireAll+script.String()
	rewritten, _, err := sieve.FromPigeonhole(original)
	must.Succeed(t, err)
	for _, subject := range []string{"invoice 2027", "dddd", "DDDD", "x", "xy", "xz", "Ax", "A", "x41", "Qx", "a\tb", "t", `\`, `\y]`, "w", "`x", "x'", "1y", "a ."} {
		mail := []byte("Subject: " + subject + "\r\n\r\n")
		want, said := p.theirs(original, mail)
		if got := ours(rewritten, mail); len(want["store INBOX"]) == 0 || fmt.Sprint(got) != fmt.Sprint(want) {
			t.Errorf("for %q\ngot  %q\nwant %q\n%s", subject, got, want, said)
		}
		if back, said := p.theirs(rewritten, mail); fmt.Sprint(back) != fmt.Sprint(want) {
			t.Errorf("after going back, for %q\ngot  %q\nwant %q\n%s", subject, back, want, said)
		}
	}
}

func TestARewrittenPatternKeepsTheNumbersOfItsGroups(t *testing.T) {
	rewritten, _, err := sieve.FromPigeonhole(requireAll + `if header :regex "subject" "\\d*(list)" { fileinto "${1}"; }`)
	must.Succeed(t, err)
	if got := ours(rewritten, []byte("Subject: list\r\n\r\n")); fmt.Sprint(got) != "map[store list:[]]" {
		t.Errorf("got %q", got)
	}
}

// Bug PV8.
func TestAPatternThatMayStillDifferIsNamed(t *testing.T) {
	for pattern, want := range map[string]bool{`^.{0,40}$`: true, `Über`: true, `[^a]b`: true, `${key}`: true, `x{2}?`: true, `[A-z]{15}`: true, `[-a-zA-Z0-9_-]+`: false, `a.*b\\.c[^d]+`: false, `\\d`: false} {
		if _, unsure, err := sieve.FromPigeonhole(`if header :regex "to" "` + pattern + `" { discard; }`); err != nil || unsure != want {
			t.Errorf("%s: %v, %v", pattern, unsure, err)
		}
	}
}
