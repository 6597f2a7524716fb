package sieve

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/support/client"
)

// An MTA has some twenty connections for all accounts, so one account's deliveries must not queue on them.
func TestASlowScriptDefersItsOwnMailAndHoldsOneConnection(t *testing.T) {
	t.Parallel()
	sc := newScene(t, "[sieve]\n"+stayLinked)
	sc.install(sc.A, "slow", strings.Repeat(`if body :raw :regex "(0|1)*0(0|1){100}c" { stop; }`, 100))
	var body []byte // it never repeats itself, or the match would be quick
	for i := range 128 {
		body = fmt.Appendf(body, "%08b", i)
	}
	const connections = 20
	answers := make(chan error, connections)
	for i := range connections {
		go func() {
			answers <- sc.try(sc.A, user, fmt.Appendf(letter(fmt.Sprint(i)), "%s\r\n", body))
		}()
	}
	taken := 0
	for range connections {
		if err := <-answers; err == nil {
			taken++
		} else if !strings.Contains(err.Error(), "451 4.2.1") {
			t.Error(err)
		}
	}
	if taken == 0 || taken > connections/4 { // one, unless some came only after it
		t.Errorf("%d of the deliveries ran the script to its end", taken)
	}
	sc.deliver(sc.A, "alone")
	if all := must.Get(sc.contents(sc.B))(t); strings.Count(all, "INBOX/") != taken+1 {
		t.Errorf("after %d deliveries the account has %s", taken+1, all)
	}
}

func TestIdleSessionsEndWithTheirAccount(t *testing.T) {
	t.Parallel()
	sc := newScene(t, "[sieve]\n[pop3]\n"+stayLinked)
	logIn := func(address, command string) io.Reader {
		conn := must.Get(net.Dial("tcp", address))(t)
		t.Cleanup(func() { conn.Close() })
		conn.SetDeadline(time.Now().Add(patience))
		fmt.Fprint(conn, command)
		in := bufio.NewReader(conn)
		for !strings.Contains(must.Get(in.ReadString('\n'))(t), "Logged in") {
		}
		return in
	}
	var idlers []io.Reader
	for _, s := range sc.Servers() {
		idlers = append(idlers, logIn(s.POP3, "USER "+user+"\r\nPASS "+pair.Password+"\r\n"),
			logIn(s.Sieve, `AUTHENTICATE "PLAIN" `+encoded("\x00"+user+"\x00"+pair.Password)+"\r\n"))
	}
	other := sc.editorFor(sc.A, pair.User(1))
	sc.twinbox("account", "remove", user)
	for _, in := range idlers {
		must.Get(io.ReadAll(in))(t)
	}
	must.Get(other.Do("LISTSCRIPTS"))(t)
}

// Editors offer shared folders as targets. A folder of the user's own with that name would hide the shared one for good.
func TestAScriptCreatesNoFolderInAnothersName(t *testing.T) {
	sc := start(t, "[sharing]\npublic = \"u2@example.test\"\n"+stayLinked)
	sc.install(sc.A, "main", `fileinto :create "Shared/u1@example.test/Team"; fileinto :create "Public/News"; fileinto :create "Shared/Holiday";`)
	sc.deliver(sc.B, "hello")
	sc.wantMail("INBOX/hello Shared/Holiday/hello")
}

// Bug X1. A script's cost is only counted, never timed, and three steps cost thousands of times what they are counted for:
// compiling a regular expression with ranges that foldingCost misreads, :contains with a key that collides in Go's
// Rabin-Karp search, and finding the end of a long header for each `body :raw`. Such a script never counts as slow.
// So every delivery to that one account holds one of the MTA's connections for minutes or hours, and none gets 451 4.2.1.
// Two uploads of such a regular expression also keep every other user from saving a script.

// scriptTimeLimit is many times the 1.1 s of docs/sieve.md.
const scriptTimeLimit = 20 * time.Second

func crowdedScene(t *testing.T) scene {
	t.Parallel()
	return scene{T: t, Pair: pairtest.Start(t, pair.Options{Config: "[sieve]\n" + stayLinked, Env: []string{"GOMAXPROCS=2"}})}
}

// wideClass is a character class of so many ranges from "-" to U+FFFC.
func wideClass(ranges int) string { return "[" + strings.Repeat("--\ufffc", ranges) + "]" }

// collidingKey returns n bytes that are all "0" but for the last few, and have the same rolling hash as n times "0".
func collidingKey(n int) string {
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

// Bug X1.
func TestNoScriptHoldsAllOfTheMTAsConnections(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ name, script, header, body string }{
		{name: "control", script: `set "p" "[a-z]"; if string :regex "" "${p}" { stop; }` +
			`if body :raw :contains "` + strings.Repeat("0", 450_000) + `A" { stop; }`, body: strings.Repeat("0", 900_000)},
		{name: "regex", script: `set "p" "` + wideClass(800) + `";` + strings.Repeat(`if string :regex "" "${p}" { stop; }`, 6)},
		{name: "contains", script: `if body :raw :contains "` + collidingKey(450_000) + `" { stop; }`, body: strings.Repeat("0", 900_000)},
		{name: "header", script: strings.Repeat(`if anyof(body :raw "x", body :content "y" "x") { stop; }`, 3000),
			header: strings.Repeat("X: y\r\n", 100_000)},
	} {
		t.Run(c.name, func(t *testing.T) {
			sc := crowdedScene(t)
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
			limit := time.After(scriptTimeLimit)
			for held := connections; held > 1; held-- {
				select {
				case err := <-answers:
					if err != nil && !strings.Contains(err.Error(), "451 4.2.1") {
						t.Error(err)
					}
				case <-limit:
					t.Fatalf("after %v one account's deliveries still hold %d of the MTA's %d connections", scriptTimeLimit, held, connections)
				}
			}
		})
	}
}

// Bug X1.
func TestNoUploadKeepsOthersFromSavingAScript(t *testing.T) {
	sc := crowdedScene(t)
	other := sc.editorFor(sc.A, pair.User(1))
	must.Get(other.Do("PUTSCRIPT", "main", "keep;"))(t)
	script := `require "regex";` + strings.Repeat(`if header :regex "subject" "`+wideClass(990)+`" { stop; }`, 200)
	for range 2 {
		editor := sc.editor(sc.A)
		go editor.Do("CHECKSCRIPT", script)
	}
	time.Sleep(time.Second)
	other.Timeout = scriptTimeLimit
	if _, err := other.Do("PUTSCRIPT", "main", "keep; stop;"); err != nil {
		t.Errorf("another user can't save a script: %v", err)
	}
}

// Bug X7. All recipients of a message run their scripts at once, and each parses the message for itself. Nothing bounds the sum:
// the limits are by account. A stranger's message takes some 4 MiB for each recipient whose script looks at the header, as the spam
// script of docs/sieve.md does, and 16 MiB for each whose script looks at the body. Twenty such messages take 4 or 16 GiB.
func TestMailToManyRecipientsTakesBoundedMemory(t *testing.T) {
	// By default Postfix makes 20 connections, with 50 recipients on each.
	const recipients, most = 50, 512 << 20
	const spam = `require ["fileinto", "special-use", "spamtest", "relational", "comparator-i;ascii-numeric"];
		if spamtest :value "ge" :comparator "i;ascii-numeric" "6" { fileinto :specialuse "\\Junk" "Junk"; }`
	manyFields, longText := strings.Repeat("a:\r\n", 250_000), strings.Repeat(strings.Repeat("x", 62)+"\r\n", 8<<20/64)
	for _, c := range []struct {
		name, script, header, body string
		connections                int
	}{
		{"control", `keep;`, manyFields, longText, 8},
		{"header", spam, manyFields, "", 8},
		{"body", `require ["body", "fileinto"]; if body :contains "You have won" { fileinto "Junk"; }`, "", longText, 2},
	} {
		t.Run(c.name, func(t *testing.T) {
			config := fmt.Sprintf("[sieve]\nspam_header = \"X-Spam-Score\"\nbefore = [%q]\n%s", writeFile(t, t.TempDir(), "all.sieve", c.script), stayLinked)
			p := pairtest.Start(t, pair.Options{Users: c.connections * recipients, Config: config, Env: []string{"GOMAXPROCS=4"}})
			before := p.A.Usage().PeakRSS
			var senders errgroup.Group
			for i := range c.connections {
				senders.Go(func() error {
					mta, err := client.DialLMTP(p.A.LMTP, 2*patience)
					if err != nil {
						return err
					}
					defer mta.Close()
					var to []string
					for k := range recipients {
						to = append(to, pair.User(i*recipients+k))
					}
					_, err = mta.DeliverAll(sender, to, fmt.Appendf(nil, "%s%s%s", c.header, letter(fmt.Sprint(i)), c.body))
					return err
				})
			}
			must.Succeed(t, senders.Wait())
			grew := p.A.Usage().PeakRSS - before
			if t.Logf("%d messages of %d KiB, to %d recipients each, took %d MiB", c.connections, len(c.header+c.body)>>10, recipients, grew>>20); grew > most {
				t.Errorf("that is more than %d MiB", most>>20)
			}
		})
	}
}
