package sieve

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/frontend/sieve"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/mail/message"
)

// These run the same scripts on the same messages here and in Pigeonhole's sieve-test, and compare what is to be done.

var site = sieve.Site{Relay: true, MaxRedirects: 4, SpamField: "X-Spam-Score", SpamMax: 10}

const envelopeFrom, envelopeTo = "sender@example.org", "user+shop@example.test"

const pigeonholeConfig = `mail_location = maildir:%[1]s/mail
mail_uid = nobody
mail_gid = nogroup
first_valid_uid = 1
postmaster_address = postmaster@example.test
namespace inbox {
  inbox = yes
  separator = /
}
plugin {
  sieve = file:%[1]s
  sieve_extensions = +spamtest +spamtestplus +vacation-seconds +special-use
  sieve_spamtest_status_type = score
  sieve_spamtest_status_header = X-Spam-Score
  sieve_spamtest_max_value = 10
}
`

var included = library{
	"inner": `require ["include", "variables", "fileinto"]; global "shared"; fileinto "in-${shared}-${own}";
		set "shared" "inner"; set "own" "inner"; return; fileinto "Never";`,
	"stops": `stop;`,
	"loop":  `require "include"; include "loop";`,
}

// library is an account with only INBOX, and these scripts.
type library map[string]string

func (l library) Include(name string, _ bool) (*sieve.Script, error) {
	if text, ok := l[name]; ok {
		return sieve.Compile(text, site)
	}
	return nil, nil
}

func (library) HasFolder(name, use string) bool   { return name == mailbox.Inbox && use == "" }
func (library) Remembers(string) bool             { return false }
func (library) ForwardsAreStopped() (bool, error) { return false, nil }

// plan is what is to be done: the flags for each folder, and other actions with none. A script that fails has only failed.
type plan map[string][]string

const failed = "failed"

func (p plan) add(action string, flags ...string) {
	all := append(p[action], strings.Fields(strings.ToLower(strings.Join(flags, " ")))...)
	slices.Sort(all)
	p[action] = slices.Compact(all)
}

func ours(script string, mail []byte) plan {
	compiled, err := sieve.Compile(script, site)
	if err != nil {
		return plan{failed: nil}
	}
	out, err := compiled.Run(&sieve.Delivery{Site: site, Mail: message.New(bytes.NewReader(mail), int64(len(mail))), Size: int64(len(mail)),
		Keys: func() []string { return []string{"seal"} },
		From: envelopeFrom, To: envelopeTo, Owner: "user@example.test", Now: time.Now(), Account: included}, sieve.Outcome{})
	if err != nil {
		return plan{failed: nil}
	}
	p := plan{}
	for _, c := range out.Copies {
		p.add("store "+c.Folder, c.Flags...)
	}
	for _, r := range out.Redirects {
		p.add("redirect <" + r.To + ">")
	}
	if out.Keep {
		p.add("store INBOX", out.Flags...)
	}
	if out.Rejected {
		p.add("reject")
	}
	return p
}

type pigeonhole struct {
	*testing.T
	dir string
}

func newPigeonhole(t *testing.T) pigeonhole {
	pairtest.Need(t, "sieve-test", "dovecot-sieve")
	dir := must.Get(os.MkdirTemp("", "sieve"))(t) // its user can't enter t.TempDir
	t.Cleanup(func() { os.RemoveAll(dir) })
	must.Succeed(t, os.Chmod(dir, 0o777))
	p, config := pigeonhole{t, dir}, fmt.Sprintf(pigeonholeConfig, dir)
	if os.Geteuid() != 0 {
		config = strings.Replace(config, "mail_uid = nobody\nmail_gid = nogroup\n", "", 1)
	}
	p.write("config", config)
	for name, text := range included {
		p.write(name+".sieve", text)
	}
	return p
}

func (p pigeonhole) write(name, text string) string {
	path := filepath.Join(p.dir, name)
	must.Succeed(p, os.WriteFile(path, []byte(text), 0o644))
	return path
}

func (p pigeonhole) theirs(script string, mail []byte) (plan, string) {
	os.Remove(filepath.Join(p.dir, "main.svbin"))
	cmd := exec.Command("sieve-test", "-c", filepath.Join(p.dir, "config"), "-f", envelopeFrom, "-a", envelopeTo, "-r", envelopeTo,
		p.write("main.sieve", script), p.write("mail.eml", string(mail)))
	cmd.Env = append(cmd.Environ(), "HOME="+p.dir)
	out, _ := cmd.CombinedOutput() // its last word says more than its exit status
	if !bytes.Contains(out, []byte("final result: success")) {
		return plan{failed: nil}, string(out)
	}
	result, last := plan{}, ""
	for line := range strings.Lines(string(out)) {
		verb, object, _ := strings.Cut(strings.TrimSuffix(strings.TrimLeft(line, " "), "\n"), ": ")
		switch verb {
		case "* store message in folder":
			last = "store " + mailbox.FolderName(object)
			result.add(last)
		case "+ add IMAP flags":
			result.add(last, object)
		case "* redirect message to":
			result.add("redirect " + object)
		case "* reject message with reason":
			result.add("reject")
		}
	}
	return result, string(out)
}

// requireAll leaves out ereject, which Pigeonhole 0.5 lacks.
var requireAll = strings.Replace(`require ["`+strings.Join(site.Extensions(), `", "`)+`"];`+"\n", `"ereject", `, "", 1)

func eachMessage(t *testing.T, compare func(p pigeonhole, name string, mail []byte)) {
	t.Parallel()
	for _, file := range must.Value(filepath.Glob("testdata/messages/*.eml")) {
		name := strings.TrimSuffix(filepath.Base(file), ".eml")
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			compare(newPigeonhole(t), name, bytes.ReplaceAll(must.Value(os.ReadFile(file)), []byte("\n"), []byte("\r\n")))
		})
	}
}

func TestScriptsDoAsInPigeonhole(t *testing.T) {
	scripts := strings.Split(string(must.Value(os.ReadFile("testdata/scripts.txt"))), "----\n")
	eachMessage(t, func(p pigeonhole, name string, mail []byte) {
		for _, script := range scripts {
			if _, err := sieve.Compile(requireAll+script, site); err != nil && name != "plain" {
				continue // once will do
			}
			want, said := p.theirs(requireAll+script, mail)
			if got := ours(requireAll+script, mail); fmt.Sprint(got) != fmt.Sprint(want) {
				p.Errorf("%s\ngot  %q\nwant %q\n%s", script, got, want, said)
			}
		}
	})
}

// differences lists the tests that we answer otherwise on purpose, with the message.
var differences = map[[2]string]string{
	{"plain", `date :index 2 :originalzone :is "received" "hour" "18"`}:          "Pigeonhole reads the first Received, whatever the index.",
	{"plain", `date :index 1 :last :originalzone :is "received" "zone" "-0500"`}: "Likewise.",
	{"broken", `spamtest :count "eq" :comparator "i;ascii-numeric" "1"`}:         "RFC 5235, section 3.1 counts 0 for mail that was not tested.",
	{"list", `header :matches "subject" "Gr??e*"`}:                               "RFC 5228, section 2.7.1 has ? take one octet.",
	{"multipart", `body :text :contains "Pay now & save"`}:                       "Pigeonhole puts a space in place of a tag.",
	{"", `string "a" "A"`}: "Pigeonhole's default comparator for this test is i;octet.",
}

// compareTests runs many tests in one script, each of which sets a flag.
func (p pigeonhole) compareTests(name string, mail []byte, tests []string) {
	script := requireAll
	for i, test := range tests {
		script += fmt.Sprintf("if %s { addflag \"t%d\"; }\n", test, i)
	}
	want, said := p.theirs(script, mail)
	got := ours(script, mail)
	if len(got["store INBOX"]) == 0 || len(want["store INBOX"]) == 0 {
		p.Fatalf("got %q, and Pigeonhole says:\n%s", got, said)
	}
	for i, test := range tests {
		flag := fmt.Sprint("t", i)
		here, there := slices.Contains(got["store INBOX"], flag), slices.Contains(want["store INBOX"], flag)
		if why := differences[[2]string{name, test}]; (here != there) != (why != "") {
			p.Errorf("%s is %v here, and %v in Pigeonhole. %s", test, here, there, why)
		}
	}
}

func TestTestsAnswerAsInPigeonhole(t *testing.T) {
	tests := strings.Split(strings.TrimSpace(string(must.Value(os.ReadFile("testdata/tests.txt")))), "\n")
	eachMessage(t, func(p pigeonhole, name string, mail []byte) { p.compareTests(name, mail, tests) })
}

func TestRandomComparisonsAnswerAsInPigeonhole(t *testing.T) {
	t.Parallel()
	p, r := newPigeonhole(t), rand.New(rand.NewPCG(1, 2))
	pick := func(from ...string) string { return from[r.IntN(len(from))] }
	word := func(letters ...string) (s string) {
		for range r.IntN(6) {
			s += pick(letters...)
		}
		return s
	}
	p.compareTests("", []byte("\r\n"), []string{"true", `string "a" "A"`})
	for range 10 {
		tests := make([]string, 400)
		for i := range tests {
			relation := `:value "` + pick("lt", "le", "eq", "ne", "ge", "gt") + `"`
			tests[i] = pick(
				fmt.Sprintf(`string :comparator "%s" %s "%s" "%s"`, pick("i;octet", "i;ascii-casemap"), pick(":is", ":contains", relation), word("a", "A", "b"), word("a", "B")),
				fmt.Sprintf(`string :comparator "i;ascii-numeric" %s "%s" "%s"`, relation, word("0", "1", "9", "x"), word("0", "1", "9", "x")),
				fmt.Sprintf(`string :comparator "i;ascii-casemap" :regex "%s" "%s"`, word("a", "A", "b", "."), "a"+word("a*", "b+", "(a|b)", ".", `\\.`, "[^a]")+pick("", "$")),
				// Pigeonhole misses some matches if a pattern has both wildcards. FuzzMatches covers those.
				fmt.Sprintf(`string :comparator "i;ascii-casemap" :matches "%s" "%s"`, word("a", "A", "b", "*"), pick(word("a", "b", "*"), word("a", "b", "?"))),
			)
		}
		p.compareTests("", []byte("Subject: any\r\n\r\n"), tests)
	}
}

// Bug B23. Go's parser takes these for plain characters, with no error, so the rule never matched.
func TestRegularExpressionsAreReadAsInPigeonhole(t *testing.T) {
	t.Parallel()
	p := newPigeonhole(t)
	tests := []string{"true"}
	for _, pattern := range []string{
		`#[0-9]{,2}x`, `^#[0-9]{,}x`, `\\<(1|2){,2}x`, `[{,2}]x`, `#\\{,2}x`, `#[{],2}x`,
		`#[[.1.]]`, `#[[=1=]]2`, `#[^[.1.]]`, `#[[.0.]-[.9.]]+x`, `#[a[.-.]z]`, `#[[.^.]1]`, `#[[:digit:][.-.]]{,2}x`, `#[.1.]`,
	} {
		tests = append(tests, `header :regex "subject" "`+pattern+`"`)
	}
	for _, subject := range []string{"#x", "#12x", "#123x", "#{,2}x", "#-x", "#m", "#.]", "#0x"} {
		t.Run(subject, func(t *testing.T) {
			pigeonhole{t, p.dir}.compareTests("", []byte("Subject: "+subject+"\r\n\r\ntext\r\n"), tests)
		})
	}
}

// Bug H5. A script that discards or rejects all but what it knows must know it in untidy mail too.
func TestUntidyMailIsTestedAsInPigeonhole(t *testing.T) {
	t.Parallel()
	p := newPigeonhole(t)
	compare := func(before, after string, values []string, tests ...string) {
		for _, value := range values {
			t.Run(value, func(t *testing.T) {
				pigeonhole{t, p.dir}.compareTests("", []byte(before+value+after), append(tests, "true"))
			})
		}
	}
	const rest = "\r\n\r\ntext\r\n"
	compare("To: ", rest, []string{"a@x.test, bare", "Doe, John <a@x.test>", "b@y.test,,a@x.test", ",a@x.test", "bare, none", `"a b"@x.test`},
		`address :is "to" "a@x.test"`, `address :domain :is "to" "x.test"`, `address :is "to" "\"a b\"@x.test"`, `address :contains "to" "bare"`,
		`address :count "eq" :comparator "i;ascii-numeric" "to" "1"`)
	compare("Subject: ", rest, []string{"a\r\n\tb", "a\r\n\t\tb", "a\tb", "=?utf-8?q?a_b_?="}, `header :is "subject" "a b"`, "header :contains \"subject\" \"\t\"")
	compare("Subject: ", rest, []string{"pay now", "repay now", "<pay>"}, `header :regex "subject" "\\<pay\\>"`, `header :regex "subject" "[\\<]pay"`)
	compare("Subject: ", rest, []string{"<>", "a b", "--a", "a--", "a/b"}, `header :regex "subject" "\\<\\>"`, `header :regex "subject" "\\< *\\>"`,
		`header :regex "subject" "--\\>"`, `header :regex "subject" "\\</b\\>"`, `header :regex "subject" "(\\<|x)A\\>.*$"`)
	compare("Content-Type: ", "", []string{"multipart/mixed; boundary=b\r\n\r\n--b\r\none\r\n--b--\r\n", "multipart/mixed; boundary=b\r\n\r\n--b\r\n\r\n--b--\r\n",
		"message/rfc822\r\n\r\nSubject: one\r\n"}, `body :is ""`)
	compare("Date: ", rest, []string{"Mon, 7 Feb 1994\r\n\t10:00:00 +0100", "Mon,7 Feb 1994 10:00:00 +0100", "(x) Mon, (y) 7 Feb 1994 09:00:00 Z", "7 February 1994 09:00:00"},
		`date :zone "+0000" :is "date" "iso8601" "1994-02-07T09:00:00Z"`, `date :originalzone :is "date" "zone" "+0100"`)
	compare("Subject: s\r\n", "", []string{"", "Content-Type: multipart/mixed; boundary=b\r\n\r\none\r\n", "Content-Type: application/xhtml+xml\r\n\r\n<p>one</p>"},
		`body :is ""`, `body :raw :is ""`, `body :contains "one"`, `body :contains "<p>"`)
}
