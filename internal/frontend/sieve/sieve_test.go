package sieve

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"mime"
	"net/mail"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"twinbox.dev/twinbox/internal/mail/message"
)

// test/sieve compares the language with Pigeonhole's. These are for what sieve-test can't show.

var site = Site{Relay: true, MaxRedirects: 2, SpamField: "X-Spam-Status", SpamMax: 10}

var requireAll = `require ["` + strings.Join(site.Extensions(), `", "`) + `"];`

const letter = "From: Ann <ann@example.org>\r\nTo: me@example.test\r\nSubject: =?utf-8?q?Gr=C3=BC=C3=9Fe?=\r\nMessage-ID: <1@example.org>\r\n\r\nHello.\r\n"

// account has a Junk folder, and includes itself under any name.
type account struct {
	source   string
	memos    []string
	operator bool // the script is the operator's
	locked   bool
}

func (a *account) ForwardsAreStopped() (bool, error) { return a.locked, nil }

func (a *account) Include(string, bool) (*Script, error) { return Compile(a.source, site) }
func (a *account) Remembers(name string) bool            { return slices.Contains(a.memos, name) }
func (a *account) HasFolder(name, use string) bool {
	return (name == "" || name == "Junk") && (use == "" || use == `\Junk`)
}

func (a *account) run(source, sender, text string) (Outcome, error) {
	a.source = source
	s, err := Compile(source, site)
	if err != nil {
		return Outcome{}, err
	}
	out, err := s.Run(&Delivery{Site: site, Mail: message.New(strings.NewReader(text), int64(len(text))), Size: int64(len(text)),
		From: sender, To: "me+tag@example.test", Owner: "me@example.test", Now: time.Unix(1_800_000_000, 0).UTC(), Account: a,
		ByOperator: a.operator, Keys: func() []string { return []string{"key"} }}, Outcome{})
	for _, r := range out.Remember {
		a.memos = append(a.memos, r.Name)
	}
	return out, err
}

func outcomeOf(t *testing.T, a *account, source, sender, text string) Outcome {
	t.Helper()
	out, err := a.run(requireAll+source, sender, text)
	if err != nil {
		t.Fatalf("%s: %v", source, err)
	}
	return out
}

func TestMistakesNameTheirLine(t *testing.T) {
	for source, want := range map[string]string{
		"keep;\n\nfileinto \"A\";":                        `line 3: fileinto: the script must require "fileinto"`,
		"# one\n/* two\n*/ if true {\nkeep\nstop; }":      `line 4: keep: did not expect "stop"; is a semicolon missing?`,
		"if header \"a\" text:\nb\n.\n{ keep; ]":          `line 4: expected '}', but found ']'`,
		"require \"imap4flags\";\naddflag \"v\" \"x\";":   `line 2: addflag: the script must require "variables"`,
		"if " + strings.Repeat("not ", 1000) + "true { }": "line 1: blocks and tests are nested more than 32 deep",
		"keep; # \xff": "line 1: the script is not UTF-8 text",
		`require "regex"; if header :regex "a" "(a{99}){99}|(b{100}c{100}){9}{3}" {}`: "line 1: header: the regular expression",
	} {
		if _, err := Compile(source, site); err == nil || !strings.HasPrefix(err.Error(), want) {
			t.Errorf("%.50q: got %v, want %s", source, err, want)
		}
	}
}

func TestASiteOffersOnlyWhatItCanDo(t *testing.T) {
	for _, source := range []string{`require "vacation";`, `require "vacation-seconds";`, `require "spamtest";`, `redirect "a@example.net";`} {
		if _, err := Compile(source, Site{MaxRedirects: 4}); err == nil {
			t.Errorf("took %s", source)
		}
	}
}

func TestAScriptOverItsLimitsFailsAndDoesNothing(t *testing.T) {
	numbered := func(n int, format string) (s string) {
		for i := range n {
			s += fmt.Sprintf(format, i)
		}
		return s
	}
	fill := `set "a" "aaaaaaaa";` + strings.Repeat(`set "a" "${a}${a}";`, 20)
	for source, want := range map[string]string{
		fill + strings.Repeat(`if string :matches "${a}" "*`+strings.Repeat("a", 900)+`b" {}`, 100): "too much time",
		fill + `reject "` + strings.Repeat("${a}", 10_000) + `";`:                                   "too much time or memory",
		`if string :regex "" "[ -\\x{1e942}]` + strings.Repeat("[ -\U0001e942]", 2) + `" {}`:        "too large",
		numbered(256, `set "v%d" "";`):                 "more than 255 variables",
		numbered(33, `fileinto "f%d";`):                "more than 32 folders",
		numbered(3, `redirect "%d@example.net";`):      "more than 2 addresses",
		numbered(17, `if duplicate :uniqueid "%d" {}`): "more than 16 identities",
		`include "again";`:                             `in "again", line 1: include: "again" includes itself`,
		`set "up" ".."; redirect "${up}/x";`:           `redirect: "${up}/x" has a value that won't do`,
	} {
		out, err := new(account).run(requireAll+`addflag "x";`+source, "ann@example.org", letter)
		if _, own := errors.AsType[*Error](err); !own || !strings.Contains(err.Error(), want) || len(out.Copies)+len(out.Flags) > 0 {
			t.Errorf("%.60s: got %v and %v, want %s", source, out, err, want)
		}
	}
}

type unreadable struct{}

func (unreadable) ReadAt([]byte, int64) (int, error) { return 0, iotest.ErrTimeout }

func TestAMessageThatCannotBeReadIsNotTheScriptsFault(t *testing.T) {
	for _, test := range []string{`exists "a"`, `body "a"`, `body :raw "a"`} {
		s, _ := Compile(requireAll+"if "+test+" { discard; }", site)
		if _, err := s.Run(&Delivery{Mail: message.New(unreadable{}, 100)}, Outcome{}); err != iotest.ErrTimeout {
			t.Errorf("%s: %v", test, err)
		}
	}
}

func TestAccountAndSiteTests(t *testing.T) {
	spam := "X-Spam-Status: Yes, score=7.5 required=5.0\r\nX-Spam-Status: No, score=0\r\n" + letter
	for test, want := range map[string]bool{
		`specialuse_exists "\\junk"`: true, `specialuse_exists "Junk" "\\Junk"`: true, `specialuse_exists ["\\Junk", "\\Sent"]`: false,
		`specialuse_exists "Other" "\\Junk"`: false, `mailboxexists "Junk"`: true, `mailboxexists ""`: false,
		`spamtest :percent "75"`: true, `currentdate "iso8601" "2027-01-15T08:00:00Z"`: true,
		`envelope :domain "from" ""`: true, `envelope :count "eq" "from" "0"`: true,
	} {
		if got := !outcomeOf(t, new(account), "if "+test+" { discard; }", "", spam).Keep; got != want {
			t.Errorf("%s is %v", test, got)
		}
	}
}

func TestDuplicate(t *testing.T) {
	a := new(account)
	for i, step := range []struct {
		arguments     string
		seen, renewed bool
	}{
		{"", false, true}, {"", true, false}, {":last", true, true}, {`:uniqueid "<1@example.org>"`, true, false},
		{`:handle "other"`, false, true}, {`:header "x-absent"`, false, false}, {`:header "x-absent"`, false, false}, {":seconds 0", false, true},
	} {
		out := outcomeOf(t, a, fmt.Sprintf("if anyof (duplicate %s, duplicate %[1]s) { discard; }", step.arguments), "", letter)
		if out.Keep == step.seen || len(out.Remember) > 1 || (len(out.Remember) == 1) != step.renewed {
			t.Errorf("step %d, %q: %+v", i, step.arguments, out)
		}
	}
}

func TestARedirectDoesNotLoop(t *testing.T) {
	const source = `redirect "other@example.net";`
	post := outcomeOf(t, new(account), source, "ann@example.org", letter).Redirects[0]
	if out := outcomeOf(t, new(account), source, post.From, post.Text+letter); len(out.Redirects) > 0 || !out.Keep || post.From != "ann@example.org" {
		t.Errorf("forwarded %+v again", post)
	}
}

func TestVacationAnswersOnlyPeopleWhoWroteToTheUser(t *testing.T) {
	elsewhere := strings.Replace(letter, "To: me@", "To: all@", 1)
	for _, c := range []struct {
		sender, text string
		answered     bool
	}{
		{"ann@example.org", letter, true},
		{"ann@example.org", "Auto-Submitted: no\r\n" + letter, true},
		{"ann@example.org", "Cc: Alias@example.test\r\n" + elsewhere, true},
		{"ann@example.org", elsewhere, false},
		{"", letter, false},
		{"me@example.test", letter, false},
		{"MAILER-DAEMON@example.org", letter, false},
		{"owner-news@example.org", letter, false},
		{"news-request@example.org", letter, false},
		{"ann@example.org", "Auto-Submitted: auto-replied\r\n" + letter, false},
		{"ann@example.org", "Precedence: bulk\r\n" + letter, false},
		{"ann@example.org", "List-Id: <news.example.org>\r\n" + letter, false},
	} {
		out := outcomeOf(t, new(account), `vacation :addresses "alias@example.test" "Away.";`, c.sender, c.text)
		if (out.Reply != nil) != c.answered || !out.Keep {
			t.Errorf("from %q, %.40q: %+v", c.sender, c.text, out)
		}
	}
}

func TestAVacationReply(t *testing.T) {
	replyTo := func(text, arguments string) (*mail.Message, Outcome) {
		out := outcomeOf(t, new(account), `if header :matches "subject" "*" { vacation `+arguments+`; }`, "ann@example.org", text)
		m, err := mail.ReadMessage(strings.NewReader(out.Reply.Text))
		if err != nil {
			t.Fatal(err)
		}
		return m, out
	}
	m, plain := replyTo(letter, `:days 0 "Später."`)
	subject, _ := new(mime.WordDecoder).DecodeHeader(m.Header.Get("Subject"))
	body, _ := io.ReadAll(m.Body)
	got := fmt.Sprintf("%q %s %d|%s|%s|%s|%s|%q", plain.Reply.From, plain.Reply.To, plain.Reply.Once.Seconds,
		m.Header.Get("From"), subject, m.Header.Get("In-Reply-To"), m.Header.Get("Auto-Submitted"), body)
	if want := `"" ann@example.org 86400|<me@example.test>|Auto: Grüße|<1@example.org>|auto-replied|"Sp=C3=A4ter.\r\n"`; got != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}

	const echo = ":seconds 5 :subject \"Re: ${1}\" :mime \"Content-Type: text/html\n\n<p>Away\""
	m, hostile := replyTo("Subject: =?utf-8?q?x=0D=0ABcc:_victim@example.net?=\r\n"+letter, echo)
	if m.Header.Get("Bcc") != "" || m.Header.Get("Content-Type") != "text/html" || hostile.Reply.Once.Seconds != 5 {
		t.Errorf("got %+v", hostile.Reply)
	}
	if _, other := replyTo(letter, echo); other.Reply.Once != hostile.Reply.Once || plain.Reply.Once.Name == other.Reply.Once.Name {
		t.Error("the memo must follow the script's text, and not its variables")
	}
}

// Bug B23.
func TestARepeatIsNeverTakenForPlainCharacters(t *testing.T) {
	for _, pattern := range []string{`^ticket.{,2000}$`, `{,2}`, `a*{,2}`} {
		if _, err := Compile(requireAll+`if not header :regex "subject" "`+pattern+`" { discard; }`, site); err == nil {
			t.Errorf("%s is accepted", pattern)
		}
	}
}

func FuzzScript(f *testing.F) {
	scripts, _ := os.ReadFile("../../../test/sieve/testdata/scripts.txt")
	tests, _ := os.ReadFile("../../../test/sieve/testdata/tests.txt")
	text, _ := os.ReadFile("../../../test/sieve/testdata/messages/multipart.eml")
	for source := range strings.SplitSeq(string(scripts), "----\n") {
		f.Add(source, letter)
	}
	for test := range strings.Lines(string(tests)) {
		f.Add("if "+test+` { vacation "${1}"; }`, string(text))
	}
	f.Add(`if body :contains "x" { discard; }`, "Content-Type: text/plain; charset=utf-32\r\n\r\n\r\n") // Bug CL2.
	f.Fuzz(func(t *testing.T, source, text string) {
		out, err := new(account).run(requireAll+source, "ann@example.org", text)
		if _, own := errors.AsType[*Error](err); err != nil && !own && !errors.Is(err, ErrCostly) {
			t.Fatal(err)
		}
		if out.Rejected && (out.Keep || out.Reply != nil || len(out.Copies)+len(out.Redirects) > 0) {
			t.Errorf("rejected, and yet: %+v", out)
		}
	})
}

// FuzzMatches holds :matches to a regular expression that means the same.
func FuzzMatches(f *testing.F) {
	f.Add("**?a?", "*aaa")
	f.Add(`[*] *\?*`, "[a] b? c?")
	f.Add(`*a*b\`, `abab\`)
	token := regexp.MustCompile(`(?s)\\?.`)
	f.Fuzz(func(t *testing.T, pattern, value string) {
		if len(pattern) > 200 || len(value) > 2000 || strings.ContainsFunc(pattern+value, func(c rune) bool { return c > '~' }) {
			t.Skip()
		}
		same := token.ReplaceAllStringFunc(pattern, func(s string) string {
			if wildcard := map[string]string{"*": "(.*?)", "?": "(.)"}[s]; wildcard != "" {
				return wildcard
			}
			return regexp.QuoteMeta(s[len(s)-1:])
		})
		got, want := glob(&run{Delivery: new(Delivery)}, pattern, value, value), regexp.MustCompile("(?s)^"+same+"$").FindStringSubmatch(value)
		if !slices.Equal(got, want) {
			t.Errorf("%q on %q: got %q, want %q", pattern, value, got, want)
		}
	})
}

// Bug LM12. Each bracket that was never closed had the rest of the pattern read again.
func TestAPatternIsScannedOnce(t *testing.T) {
	for _, pattern := range []string{`\Q[\.[\<{,2}\E`, `[\.[\.[\<`} {
		for _, pieces := range []*regexp.Regexp{bracketOrEscape, posixPiece} {
			if got := pieces.FindAllString(pattern, -1); !slices.Equal(got, []string{pattern}) {
				t.Errorf("%s is read as %q", pattern, got)
			}
		}
	}
	if re, err := compileRegex(`^\Q[\<\Ea{,2}$`, false); err != nil || !re.MatchString(`[\<aa`) {
		t.Errorf("quoted text was respelled, or what follows it was not (%v)", err)
	}
}

// Bug LM6.
func TestAPatternIsChargedForTheStepsThatItTakes(t *testing.T) {
	const rule = `if body :raw :regex "filename=.*\\.(exe|scr|bat|pif|vbs|cmd)" { addflag "pif"; }`
	large := letter + strings.Repeat("ZmlsZW5hbWU9f\r\n", 400_000)
	for text, want := range map[string][]string{large: nil, large + "FileName=a.pif\r\n": {"pif"}} {
		if got := outcomeOf(t, new(account), rule, "ann@example.org", text).Flags; !slices.Equal(got, want) {
			t.Errorf("the flags are %q, want %q", got, want)
		}
	}
}

func FuzzFollowingAgreesWithTheLibrary(f *testing.F) {
	f.Add(`(?m)^a.*\b(b|Ç)$`, "x\nA ç\n")
	f.Add(`^[^a]{2,}$`, "\xff\n")
	f.Add(`\<1.{0,70}(a|bc)+(.){2,3}\>`, "1 "+strings.Repeat("x", 66)+"bcxy")
	f.Add(`1.{0,70}a`, "1"+strings.Repeat("x", 71)+"a")
	f.Fuzz(func(t *testing.T, pattern, value string) { checkFollowing(t, pattern, value) })
}

// checkFollowing takes one walk and one sweep through all the values.
func checkFollowing(t *testing.T, pattern string, values ...string) {
	re, err := compileRegex(pattern, true)
	if err != nil {
		return
	}
	w, s := re.newWalk(func(int) {}), re.newWalk(func(int) {})
	s.giveUp()
	for _, value := range values {
		walked, _ := w.through(value, len(value)%2 == 0)
		swept, _ := s.through(value, len(value)%2 == 0)
		bare, _ := s.sweep.through(value, false)
		if walked != swept || walked != bare || !re.hasEdges && walked != re.MatchString(value) {
			t.Errorf("on %q for %q, the walk says %v, and the sweep %v (by itself, %v)", value, pattern, walked, swept, bare)
		}
	}
}

func TestFollowingAgreesWithTheLibraryOnNestedRepeats(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	pick := func(all ...string) string { return all[dice.IntN(len(all))] }
	var pattern func(depth int) string
	pattern = func(depth int) (s string) {
		for range 1 + dice.IntN(4) {
			piece := pick("a", "b", "ä", ".", "[^a]", " ", `\b`, "^", "$", `\<`, `\>`)
			if depth > 0 && dice.IntN(3) == 0 {
				piece = "(" + pattern(depth-1) + pick("", "|") + pattern(depth-1) + ")"
			}
			s += piece + pick("", "", "", "?", "*", "+", "{2}", "{0,3}", "{1,70}", "{0,2}?")
		}
		return s
	}
	for range 1000 {
		values := make([]string, 10)
		for i := range values {
			for range dice.IntN(8) {
				values[i] += strings.Repeat(pick("a", "b", "Ä", " ", "\n", "\xff"), 1+dice.IntN(8)/7*(60+dice.IntN(15)))
			}
		}
		checkFollowing(t, pick("", "^")+pattern(2)+pick("", "$"), values...)
	}
}

// Bug LO6.
func TestRareSpellingsOfAPatternMeanWhatPOSIXSays(t *testing.T) {
	for pattern, value := range map[string]string{`[0-9]{04}`: "1234", `a{1,02}`: "aa", `a{,05}`: "aaa", `a{00,010}`: "aaaaaaaaaa", `a{,}`: "aa", `[[.].]]`: "]"} {
		if re, err := compileRegex("^"+pattern+"$", false); err != nil || !re.MatchString(value) {
			t.Errorf("%s doesn't match %q (%v)", pattern, value, err)
		}
	}
}

// Bug CY9.
func TestHasFlagSplitsWhatAVariableHolds(t *testing.T) {
	out := outcomeOf(t, new(account), `set "labels" "A B"; addflag "B"; if hasflag "${labels}" { discard; }`, "", letter)
	if out.Keep {
		t.Error("the second flag did not match")
	}
}

// Bug CY9.
func TestTheTextOfHTMLHasCDATAAndNoAttributes(t *testing.T) {
	for html, want := range map[string]bool{
		`<img alt="a>offer">`: false, `<img alt = 'a>offer'>`: false, `<![CDATA[offer]]>`: true,
		`<p class="a">offer<br class="b">`: true, `<p it's>offer, it's`: true, `<a href="open>offer`: true,
	} {
		out := outcomeOf(t, new(account), `if body :contains "offer" { discard; }`, "", "MIME-Version: 1.0\r\nContent-Type: text/html\r\n\r\n"+html)
		if out.Keep == want {
			t.Errorf("%s: it should match: %v", html, want)
		}
	}
}
