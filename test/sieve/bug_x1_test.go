// A script's cost is only counted, never timed, and three steps cost thousands of times what they are counted for:
// compiling a regular expression with ranges that foldingCost misreads, :contains with a key that collides in Go's
// Rabin-Karp search, and finding the end of a long header for each `body :raw`. Such a script never counts as slow.
// So every delivery to that one account holds one of the MTA's connections for minutes or hours, and none gets 451 4.2.1.
// Two uploads of such a regular expression also keep every other user from saving a script.

package sieve

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/isolate"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/support/client"
)

// x1Limit is many times the 1.1 s of docs/sieve.md.
const x1Limit = 20 * time.Second

func x1Scene(t *testing.T) scene {
	t.Parallel()
	return scene{T: t, Pair: pairtest.Start(t, pair.Options{Config: "[sieve]\n" + stayLinked, Env: []string{"GOMAXPROCS=2"}})}
}

// x1Class is a character class of so many ranges from "-" to U+FFFC.
func x1Class(ranges int) string { return "[" + strings.Repeat("--\ufffc", ranges) + "]" }

// x1Key returns n bytes that are all "0" but for the last few, and have the same rolling hash as n times "0".
func x1Key(n int) string {
	const prime, half = 16777619, 4 // as in Go's internal/bytealg
	sums := func(weight uint32, visit func(sum uint32, text string) bool) {
		for i := range 26 * 26 * 26 * 26 {
			text, sum := make([]byte, half), uint32(0)
			for k := range text {
				text[k], i = 'A'+byte(i%26), i/26
				sum = sum*prime + uint32(text[k]-'0')
			}
			if visit(sum*weight, string(text)) {
				return
			}
		}
	}
	weight, ends, key := uint32(1), map[uint32]string{}, ""
	for range half {
		weight *= prime
	}
	sums(1, func(sum uint32, text string) bool { ends[-sum] = text; return false })
	sums(weight, func(sum uint32, text string) bool {
		if end, found := ends[sum]; found {
			key = strings.Repeat("0", n-2*half) + text + end
		}
		return key != ""
	})
	return key
}

func TestBugX1NoScriptHoldsAllOfTheMTAsConnections(t *testing.T) {
	if isolate.KnownBug(t) {
		return
	}
	t.Parallel()
	for _, c := range []struct{ name, script, header, body string }{
		{name: "control", script: `set "p" "[a-z]"; if string :regex "" "${p}" { stop; }` +
			`if body :raw :contains "` + strings.Repeat("0", 450_000) + `A" { stop; }`, body: strings.Repeat("0", 900_000)},
		{name: "regex", script: `set "p" "` + x1Class(800) + `";` + strings.Repeat(`if string :regex "" "${p}" { stop; }`, 6)},
		{name: "contains", script: `if body :raw :contains "` + x1Key(450_000) + `" { stop; }`, body: strings.Repeat("0", 900_000)},
		{name: "header", script: strings.Repeat(`if anyof(body :raw "x", body :content "y" "x") { stop; }`, 3000),
			header: strings.Repeat("X: y\r\n", 100_000)},
	} {
		t.Run(c.name, func(t *testing.T) {
			sc := x1Scene(t)
			editor := sc.editor(sc.A)
			if _, err := editor.Do("PUTSCRIPT", "slow", `require ["body", "regex", "variables"];`+c.script); err != nil {
				t.Logf("the script is refused, which will do: %v", err)
				return
			}
			must.Get(editor.Do("SETACTIVE", "slow"))(t)

			const connections = 20 // Postfix's default, for all accounts
			answers := make(chan error, connections)
			for i := range connections {
				mta := must.Get(client.DialLMTP(sc.A.LMTP, patience))(t)
				defer mta.Close()
				go func() {
					answers <- mta.Deliver(sender, user, slices.Concat([]byte(c.header), letter(fmt.Sprint(i)), []byte(c.body+"\r\n")))
				}()
			}
			limit := time.After(x1Limit)
			for held := connections; held > 1; held-- {
				select {
				case err := <-answers:
					if err != nil && !strings.Contains(err.Error(), "451 4.2.1") {
						t.Error(err)
					}
				case <-limit:
					t.Fatalf("after %v one account's deliveries still hold %d of the MTA's %d connections", x1Limit, held, connections)
				}
			}
		})
	}
}

func TestBugX1NoUploadKeepsOthersFromSavingAScript(t *testing.T) {
	if isolate.KnownBug(t) {
		return
	}
	sc := x1Scene(t)
	other := sc.editorFor(sc.A, pair.User(1))
	must.Get(other.Do("PUTSCRIPT", "main", "keep;"))(t)
	script := `require "regex";` + strings.Repeat(`if header :regex "subject" "`+x1Class(990)+`" { stop; }`, 200)
	for range 2 {
		editor := sc.editor(sc.A)
		go editor.Do("CHECKSCRIPT", script)
	}
	time.Sleep(time.Second)
	other.Timeout = x1Limit
	if _, err := other.Do("PUTSCRIPT", "main", "keep; stop;"); err != nil {
		t.Errorf("another user can't save a script: %v", err)
	}
}
