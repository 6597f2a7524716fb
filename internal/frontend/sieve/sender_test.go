package sieve

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
)

// Nothing that a sender puts in a message switches a script off.

const blocksAnn = `if address :is "from" "ann@example.org" { discard; }`

// Bug LM7.
func TestALongHeaderHidesNoField(t *testing.T) {
	for name, c := range map[string]struct{ padding, rules string }{
		"many fields":   {padding: strings.Repeat("X-Pad: "+strings.Repeat("x", 891)+"\r\n", 1220)},
		"one field":     {padding: "X-Pad: " + strings.Repeat("x", 2<<20) + "\r\n"},
		"tested fields": {strings.Repeat("To:\r\n", 100_000), strings.Repeat(`if exists "to" {}`, 5)},
		"encoded words": {"Subject:" + strings.Repeat(" =?x?q?a?=", 50_000) + "\r\n", strings.Repeat(`if header "subject" "b" {}`, 5)},
	} {
		if out, err := new(account).run(c.rules+blocksAnn, "", c.padding+letter); err != nil || out.Keep {
			t.Errorf("%s: the message is kept (%v)", name, err)
		}
	}
}

// Bugs LM6 and LM7.
func TestAMessageThatCannotBeTestedIsNotTheScriptsFault(t *testing.T) {
	for name, c := range map[string]struct{ padding, rules string }{
		"many fields": {padding: strings.Repeat("From: "+strings.Repeat("x", 891)+"\r\n", 1220)},
		"one field":   {padding: "From: (" + strings.Repeat("x", 1<<20) + ") ann@example.org\r\n"},
		"effort":      {strings.Repeat("To:\r\n", 100_000), strings.Repeat(`if exists "to" {}`, 25)},
	} {
		if _, err := new(account).run(c.rules+blocksAnn, "", c.padding+letter); !errors.Is(err, ErrCostly) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

// Bug LM6.
func TestAnOrdinaryPatternCostsTheSameOnAnyText(t *testing.T) {
	for pattern, piece := range map[string]string{
		`filename=.*\.(exe|scr|bat|pif|vbs|cmd)`:                    "filename=.......",
		`\<(loan|casino|pills|winner|bonus|crypto|jackpot|ärger)\>`: "l c p w ä ",
	} {
		re, err := compileRegex(pattern, true)
		if err != nil {
			t.Fatal(err)
		}
		text, effort := strings.Repeat(piece, 10_000), 0
		if matched, _ := re.newWalk(func(n int) { effort += n }).through(text, false); matched || effort > len(text)*11/10 {
			t.Errorf("%s cost %d for %d bytes, and matched: %v", pattern, effort, len(text), matched)
		}
	}
}

const archives = `redirect :copy "archive@example.net";`

// Bug N7.
func TestACopiedSealKeepsNothingOutOfTheArchive(t *testing.T) {
	seal := outcomeOf(t, &account{operator: true}, archives, "", letter).Redirects[0].Text
	for text, want := range map[string]int{
		"Received: by the archive\r\n" + seal + letter:  0,
		seal + letter + "More.\r\n":                     1,
		"Subject: other\r\n" + seal + letter:            1,
		strings.Repeat(seal, 50) + letter + "More.\r\n": 1,
	} {
		if out := outcomeOf(t, &account{operator: true}, archives, "", text); len(out.Redirects) != want || !out.Keep {
			t.Errorf("%d redirects of %q", len(out.Redirects), text)
		}
	}
}

// Bug N7.
func TestALoopThatRewritesTheMessageEnds(t *testing.T) {
	a, text := &account{operator: true}, letter
	for lap := range maxLaps {
		text = outcomeOf(t, a, archives, "", text).Redirects[0].Text + text + fmt.Sprintln("Footer", lap)
	}
	if _, err := a.run(requireAll+archives, "", text); err != ErrLoop {
		t.Errorf("the operator's script got %v", err)
	}
	text = outcomeOf(t, new(account), archives, "", letter).Redirects[0].Text + letter + "Footer\r\n"
	if out := outcomeOf(t, new(account), archives, "", text); len(out.Redirects) > 0 || !out.Keep {
		t.Errorf("a user's script got %+v", out)
	}
}

// Bug DC5.
func TestANameThatTheSenderHasSpoiltSendsOnlyThatCopyToInbox(t *testing.T) {
	rules := archives + `if header :matches "List-Id" "*<*>*" { fileinto :create "Lists/${2}"; }`
	out := outcomeOf(t, &account{operator: true}, rules, "", "List-Id: <../a//b>\r\n"+letter)
	if len(out.Redirects) != 1 || len(out.Copies) != 1 || !isInInbox(out.Copies[0]) {
		t.Errorf("got %+v", out)
	}
}

// Bug DC6.
func TestAPatternWithAVariableIsCompiledOnceForAllAddresses(t *testing.T) {
	rules := `set "domain" "example.org";` + strings.Repeat(`if address :regex "Cc" "^sales@${domain}$" {}`, 10)
	cc := "Cc: " + strings.Repeat("somebody@example.net,\r\n ", 500) + "bob@example.net\r\n"
	if out := outcomeOf(t, new(account), rules+blocksAnn, "", cc+letter); out.Keep {
		t.Error("the last rule did not run")
	}
}

// table has its digits in ever new places.
func table(size int) string {
	var text []byte
	for i := uint32(0); len(text) < size; i++ {
		text = fmt.Appendf(text, "%x,%x %x\r\n", i*2654435761, i*i*40503, i*2246822519>>(i%20))
	}
	return string(text)
}

// Bugs DC1, DW1 and DW2.
func TestAGapInAPatternCostsLittleOnATable(t *testing.T) {
	text, far := table(1<<20), strings.Repeat("-", 1001)
	for _, c := range []struct {
		pattern, words string
		most           int // for a byte, if the words are there
	}{
		{`[0-9].{0,40}(bitcoin|wallet)`, "wallet", 8},
		{`[0-9].{30}[g-z]{3}`, "xyz", 8},
		{`\<[1-4].{10,200}(.){0,9}[g-zä]\>`, "Äz", 20},
		{`[0-9].{0,1000}wallet`, "wallet", 40},
		{`[0-9](.|\r\n){0,40}wallet`, "wallet", 80},
	} {
		effort := 0
		w := must.Get(compileRegex(c.pattern, true))(t).newWalk(func(n int) { effort += n })
		if matched, _ := w.through(text[:50_000]+" "+strings.Repeat("1", 31)+c.words, false); !matched {
			t.Errorf("%s missed %q", c.pattern, c.words)
		}
		for text, most := range map[string]int{text: 2, text[:100_000] + far + c.words: c.most} {
			effort = 0
			if matched, _ := w.through(text, false); matched || effort > most*len(text) {
				t.Errorf("%s cost %d for %d bytes, and matched: %v", c.pattern, effort, len(text), matched)
			}
		}
	}
}

// Bugs DW1 and DW2.
func TestAScriptWithGapsGetsThroughManyTables(t *testing.T) {
	rules := strings.Repeat(`if body :text :regex ["[0-9].{0,400}bitcoin", "[0-9].{0,400}wallet"] { stop; }`, 2)
	text := "From: ann@example.org\r\nContent-Type: multipart/mixed; boundary=b\r\n\r\n" + strings.Repeat("--b\r\n\r\n"+table(3000), 100) + "--b--\r\n"
	if out := outcomeOf(t, new(account), archives+rules+blocksAnn, "", text); out.Keep || len(out.Redirects) != 1 {
		t.Errorf("got %+v", out)
	}
}

// Bugs DC1, DW1 and DW2.
func TestNoBodySwitchesAScriptOff(t *testing.T) {
	const rule = `if body :raw :comparator "i;octet" :is "y" {}`
	text := letter + strings.Repeat("x", maxBody)
	for _, a := range []*account{{operator: true}, {}} {
		if out := outcomeOf(t, a, strings.Repeat(rule, 1000)+blocksAnn, "", text); out.Keep {
			t.Error("the last rule did not run")
		}
		if _, err := a.run(requireAll+strings.Repeat(rule, 2000), "", text); !errors.Is(err, ErrCostly) {
			t.Errorf("over the limit, a script got %v (the operator's: %v)", err, a.operator)
		}
	}
}

// Bug DW3.
func TestACopyWhoseNameIsSpoiltGivesTheInboxNoFlags(t *testing.T) {
	for _, before := range []string{"", "keep;", `fileinto "INBOX";`} {
		out := outcomeOf(t, new(account), before+`set "tag" "CI/"; fileinto :copy :flags "\\Seen" "Archive/${tag}";`, "", letter)
		if len(out.Flags) > 0 || len(out.Copies) != 1 || len(out.Copies[0].Flags) > 0 {
			t.Errorf("after %q, got %+v", before, out)
		}
	}
}

// Bug KL6.
func TestAValueThatTheSenderHasSpoiltVoidsNoScriptOfTheOperators(t *testing.T) {
	const spoilt, rules = "X-Word: a b (\r\n" + letter, `if header :matches "X-Word" "*" { set "word" "${1}"; } %s discard;`
	for use, kept := range map[string]bool{
		`redirect :copy "archive+${word}@example.net";`:    false,
		`redirect "archive+${word}@example.net";`:          true, // or it would be nowhere
		`vacation :from "${word}" "Away.";`:                false,
		`fileinto :specialuse "${word}" "Junk";`:           false,
		`if header :regex "Subject" "${word}" { keep; }`:   false,
		`if currentdate "${word}" "1" { keep; }`:           false,
		`if currentdate :zone "${word}" "day" "1" {keep;}`: false,
		`if envelope "${word}" "1" { keep; }`:              false,
		`if specialuse_exists "${word}" { keep; }`:         false,
	} {
		script := fmt.Sprintf(rules, use)
		if out := outcomeOf(t, &account{operator: true}, script, "ann@example.org", spoilt); out.Keep != kept || out.Unfit == nil || len(out.Redirects) > 0 {
			t.Errorf("%s: got %+v", use, out)
		}
		if _, err := new(account).run(requireAll+script, "ann@example.org", spoilt); err == nil {
			t.Errorf("%s: a user's script went on, as Pigeonhole's doesn't", use)
		}
	}
}

// Bugs AV1, EV1, EV3 and EV4. Two users who forward to each other each get such a copy, and it is the last.
func TestASecondCopyOfForwardedMailPassesNoScriptOfTheOperatorsAndIsKeptForAUser(t *testing.T) {
	const forwarded = forwardedBy + ": x@example.org\r\n"
	for _, script := range []string{`redirect "quarantine@example.net"; stop;`, archives + "discard;"} {
		for _, c := range []struct {
			operator bool
			text     string
			kept     bool
		}{
			{true, letter, false},
			{true, "Subject: no id\r\n\r\n", false},
			{false, letter, true},
			{false, "Subject: no id\r\n\r\n", true},
		} {
			a := &account{operator: c.operator}
			first, second := outcomeOf(t, a, script, "", forwarded+c.text), outcomeOf(t, a, script, "", forwarded+c.text)
			if len(first.Redirects) != 1 || first.Keep || (len(second.Redirects) == 0) != c.kept || second.Keep != c.kept {
				t.Errorf("%s, %+v: got %+v, and then %+v", script, c, first, second)
			}
		}
	}
}
