package clients

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
)

// inboxOf returns a source with only that folder.
func inboxOf(messages uint32) quirky {
	q := plainSource()
	q.folders, q.messages, q.opening = q.folders[:1], messages, fmt.Sprintf("* %d EXISTS\r\n* OK [UIDNEXT %d] .", messages, messages+1)
	return q
}

// replacing returns the source with a change to its FETCH responses.
func (q quirky) replacing(pattern, with string) quirky {
	compiled := regexp.MustCompile("(?s)" + pattern)
	q.edit = func(answer string) string { return compiled.ReplaceAllString(answer, with) }
	return q
}

// Bug I30.
func TestAnImportTakesAMessageHoweverItsFetchIsLaidOut(t *testing.T) {
	t.Parallel()
	for name, edit := range map[string][2]string{
		"flags apart":   {`^(\* \d FETCH \(UID \d) (FLAGS \S+)`, "$1 $2)\r\n$1"},
		"UID apart":     {`^(\* \d FETCH \()(UID \d) `, "$1$2)\r\n$1"},
		"another item":  {`INTERNALDATE`, "EMAILID (M7) INTERNALDATE"},
		"small letters": {`BODY`, "body.peek"},
		"RFC822":        {`BODY\[\]`, "RFC822"},
		"no space":      {` \{`, "{"},
		"a warning":     {`$`, "sh: warning: setlocale: cannot change locale\r\n"},
		"a blank line":  {`$`, "\r\n"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source, p := inboxOf(3).replacing(edit[0], edit[1]), operated(t, stayLinked)
			source.items = `UID FLAGS (\Seen) INTERNALDATE "17-Jul-1996 02:44:25 +0000" RFC822.SIZE 99`
			says(t, must.Get(source.importTo(t, p))(t), "3 new messages")
			s := login(t, p.A, user)
			s.do("EXAMINE INBOX")
			m := s.do("UID FETCH 2 (FLAGS BODY.PEEK[])").Messages()[0]
			expect(t, "its flags", m.Flags, `\Seen`)
			expect(t, "its text", []string{string(m.Body)}, string(letter("0.2")))
		})
	}
}

// Bugs I30 and I31.
func TestWhatTheSourceWithholdsStopsNoOtherMailAndComesOnceLater(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		earlier, all  uint32
		pattern, with string
		meanwhile     int
	}{
		"counted but not listed":      {0, 3, `^\* 2 .*`, "", 2},
		"and the last":                {0, 3, `^\* 3 .*`, "", 2},
		"and here already":            {3, 5, `^\* 2 .*`, "", 5},
		"and only one of two here":    {2, 5, `^\* [23] .*`, "", 4},
		"listed but not described":    {0, 3, `^\* 2 .*SIZE.*`, "", 2},
		"described by an earlier run": {3, 5, `^\* 2 .*SIZE.*`, "", 5},
		"one of each":                 {0, 6, `^\* (2 |3 .*SIZE|5 .*BODY).*`, "", 3},
		"longer than its literal":     {0, 3, `(UID 2 BODY\[\]).*`, "$1 {10}\r\nSubject: cut)\r\n", 2},
		"hundreds":                    {0, 300, `^(\* 1?\d?\d .*BODY\[\]).*`, "$1 NIL)\r\n", 101},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := operated(t, stayLinked)
			must.Get(inboxOf(c.earlier).importTo(t, p))(t)
			for range 2 {
				out, err := inboxOf(c.all).replacing(c.pattern, c.with).importTo(t, p)
				got := converged(t, p, user)["INBOX"].contents()
				if err == nil || len(got) != c.meanwhile {
					t.Fatalf("want a failure and %d messages, but got %v and %d: %s", c.meanwhile, err, len(got), out)
				}
			}
			var want []string
			for uid := range c.all {
				want = append(want, fmt.Sprint("0.", uid+1))
			}
			slices.Sort(want)
			for range 2 {
				must.Get(inboxOf(c.all).importTo(t, p))(t)
				expect(t, "INBOX", converged(t, p, user)["INBOX"].contents(), want...)
			}

			out, _ := inboxOf(c.all).replacing(c.pattern, c.with).importTo(t, p) // what came late has UIDs of ours by now
			expect(t, out+"INBOX", converged(t, p, user)["INBOX"].contents(), want...)
		})
	}
}

func TestTheRestOfAMessageIsNotPassedOverAsNoise(t *testing.T) {
	t.Parallel()
	p := operated(t, stayLinked)
	for _, uid := range []string{"2", "3"} {
		out, err := inboxOf(3).replacing(`(UID `+uid+` BODY\[\]).*`, "$1 {10}\r\nSubject: :)\r\n\r\nthe rest\r\n)\r\n").importTo(t, p)
		if err == nil {
			t.Fatalf("UID %s has come cut off: %s", uid, out)
		}
	}
	must.Get(inboxOf(3).importTo(t, p))(t)
	expect(t, "INBOX", converged(t, p, user)["INBOX"].contents(), "0.1", "0.2", "0.3")
}

func TestASourceThatCanReadNothingCostsItsMailNoUID(t *testing.T) {
	t.Parallel()
	p := operated(t, stayLinked)
	if out, err := inboxOf(150).replacing(`(BODY\[\]).*`, "$1 NIL)\r\n").importTo(t, p); err == nil {
		t.Errorf("the import says: %s", out)
	}
	must.Get(inboxOf(150).importTo(t, p))(t)
	if uid := converged(t, p, user)["INBOX"].uidOf("0.7"); uid != 7 {
		t.Errorf("UID 7 has become %d", uid)
	}
}

// Bug I32.
func TestAnImportedScriptFindsAFolderByTheNameThatItsSourceLists(t *testing.T) {
	t.Parallel()
	source, p := plainSource(), operated(t, stayLinked)
	source.folders = append(source.folders[:1], [2]string{`() "/" B&APw-ro`, "B&APw-ro"}, [2]string{`() "/" a/./b`, "a/./b"})
	source.script = `require "fileinto"; fileinto "B&APw-ro"; fileinto "a/./b";`
	must.Get(source.importTo(t, p))(t)
	deliver(t, p.A, "invoice")
	all := converged(t, p, user)
	expect(t, "Büro", all["B&APw-ro"].contents(), "1.1", "1.2", "1.3", "invoice")
	expect(t, "a/_/b", all["a/_/b"].contents(), "2.1", "2.2", "2.3", "invoice")
}

func TestALineThatKeepsBreakingMakesNoMessagePassForUnreadable(t *testing.T) {
	t.Parallel()
	source, p := inboxOf(200), operated(t, stayLinked)
	const amongTheBodies = 25_000
	out, err := importWith(t, &pair.Server{IMAP: breaksOff(t, serveLines(t, source.serveIMAP), amongTheBodies)}, p)
	if err == nil || strings.Contains(out, "can't read") {
		t.Errorf("the import says: %s", out)
	}
	must.Get(source.importTo(t, p))(t)
	inbox := converged(t, p, user)["INBOX"]
	for uid := range source.messages {
		if got := inbox.uidOf(fmt.Sprint("0.", uid+1)); got != uid+1 {
			t.Fatalf("UID %d has become %d", uid+1, got)
		}
	}
}
