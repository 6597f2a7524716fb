package command_test

import (
	"errors"
	"os"
	"strconv"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/frontend/imap"
	"twinbox.dev/twinbox/internal/frontend/imap/command"
	"twinbox.dev/twinbox/internal/frontend/imap/wire"
)

func valid() []string {
	return []string{
		`id ("name" "x" "os" NIL)`,
		"LOGIN {1+}\r\nu \"p\\\"\\\\\"",
		`LOGIN shared*member secret`,
		`AUTHENTICATE PLAIN =`,
		`ENABLE QRESYNC IMAP4rev2`,
		`CREATE x (USE (\Sent))`,
		`RENAME a "b c"`,
		`SETQUOTA "" (STORAGE 512)`,
		`SELECT INBOX (QRESYNC (67890007 90060115194045000 1:29997 (5000,7500 15000,22500)))`,
		`EXAMINE INBOX (QRESYNC (1 1 (1 1)) CONDSTORE)`,
		`LIST (SUBSCRIBED RECURSIVEMATCH) "" ("%" a*) RETURN (CHILDREN STATUS (MESSAGES SIZE))`,
		`LSUB "" *`,
		`STATUS [Gmail] (UIDNEXT HIGHESTMODSEQ)`,
		`APPEND x (\seen $Junk) " 7-feb-1994 21:52:25 -0800" ~{5}`,
		`FETCH 1,3:*,$ FULL`,
		`UID FETCH 1:* (FLAGS) (CHANGEDSINCE 0 VANISHED)`,
		`FETCH 1 (BODY BODY.PEEK[1.2.HEADER.FIELDS.NOT (To "X]")]<0.10> BINARY.SIZE[1] BINARY[]<1.1> BODY[1.MIME])`,
		`STORE 1 (UNCHANGEDSINCE 0) -FLAGS.SILENT \Seen x`,
		`STORE 1 FLAGS ()`,
		`UID EXPUNGE 4294967295`,
		`UID MOVE $ Trash`,
		`SEARCH RETURN (MIN SAVE) CHARSET UTF-8 OR (1:3 UNSEEN) NOT HEADER a "" SENTON "1-Feb-1994" LARGER 0`,
		`SEARCH MODSEQ "/flags/\\draft" all 620162338 UNKEYWORD x UID * THREADID T1`,
		`UID SORT RETURN (MIN COUNT) (REVERSE DATE displayfrom DATE) "UTF-8" SAVEDON 1-Feb-1994 SAVEDATESUPPORTED`,
		`THREAD REFERENCES US-ASCII 1:*`,
		`FETCH 1 (PREVIEW (LAZY) SAVEDATE)`,
		`APPEND x (\Draft) CATENATE (`,
		`COMPRESS deflate`,
	}
}

func invalid() []string {
	return []string{
		``, `NOOP x`, `UID NOOP`, `LOGIN u`, `LOGIN "u p`, `LOGIN "\u" p`, "LOGIN {1+}\r\n\x00 p", `LOGIN {99999} p`, "LOGIN \xff p",
		`STATUS x ()`, `STATUS x (FOO)`, `SELECT x (QRESYNC (0 1))`, `LIST (RECURSIVEMATCH) "" *`, `LIST "" ()`, `EXPUNGE 1`,
		`APPEND x "31-Feb-2020 00:00:00 +0000" {1}`, `APPEND x (\Recent) {1}`, `APPEND x "text"`, `APPEND x {-1}`, `APPEND x {}`,
		`FETCH 0 UID`, `FETCH 4294967296 UID`, `FETCH 1, UID`, `FETCH 1 ()`, `FETCH 1 (ALL)`, `FETCH 1 BODY.PEEK`, `FETCH 1 BODY[0]`,
		`FETCH 1 BODY[1.]`, `FETCH 1 BODY[MIME]`, `FETCH 1 BODY[]<1>`, `FETCH 1 BODY[]<1.0>`, `FETCH 1 BINARY[TEXT]`,
		`FETCH 1 BODY[HEADER.FIELDS ()]`, `FETCH 1 UID (CHANGEDSINCE 1 VANISHED)`, `UID FETCH 1 UID (VANISHED)`,
		`STORE 1 FLAGS`, `STORE 1 FLAGS (\*)`, `STORE 1 *FLAGS (a)`,
		`SORT () UTF-8 ALL`, `SORT (REVERSE) UTF-8 ALL`, `SORT (DATE) UTF-8`, `THREAD REFS UTF-8 ALL`, `COMPRESS GZIP`,
		`SEARCH`, `SEARCH ()`, `SEARCH OR ALL`, `SEARCH UNALL`, `SEARCH ON 1-Foo-2000`, `SEARCH RETURN (FOO) ALL`,
		`SEARCH ` + strings.Repeat("NOT ", command.MaxNesting) + "ALL",
		`SEARCH` + strings.Repeat(" ALL", command.MaxSearchKeys+1),
	}
}

func newReader(input string) *wire.Reader {
	return wire.NewReader(strings.NewReader(input), func() error { return nil }, 1<<20)
}

func TestGrammar(t *testing.T) {
	parse := func(text string) error {
		r := newReader("a " + text + "\r\n")
		r.Next(1 << 16)
		_, err := imap.Parse(r)
		return err
	}
	for _, text := range valid() {
		if err := parse(text); err != nil {
			t.Errorf("%s: %v", text, err)
		}
	}
	for _, text := range invalid() {
		if err := parse(text); !errors.As(err, new(wire.SyntaxError)) {
			t.Errorf("%.80q: got %v, want a syntax error", text, err)
		}
	}
}

// FuzzParse checks that any input is used up, a command at a time, and that
// nothing that is sent back could break the line that it is sent in.
func FuzzParse(f *testing.F) {
	for _, text := range append(valid(), invalid()...) {
		f.Add("a " + text + "\r\n")
	}
	corpus, err := os.ReadFile("testdata/corpus.txt") // what earlier runs found, as a Go string on each line
	if err != nil {
		f.Fatal(err)
	}
	for line := range strings.Lines(string(corpus)) {
		input, err := strconv.Unquote(strings.TrimSpace(line))
		if err != nil {
			f.Fatal(err)
		}
		f.Add(input)
	}
	f.Fuzz(func(t *testing.T, input string) {
		r := newReader(input)
		for range len(input) + 1 {
			echoed := r.Next(1 << 12)
			c, err := imap.Parse(r)
			if syntax, ok := errors.AsType[wire.SyntaxError](err); ok {
				echoed += string(syntax)
			} else if err != nil {
				return
			} else if fetch, ok := c.Args.(command.Fetch); ok {
				for _, item := range fetch.Items {
					echoed += item.Label
				}
			} else if store, ok := c.Args.(command.Store); ok {
				echoed += strings.Join(store.Flags, "")
			}
			if strings.ContainsFunc(echoed, func(c rune) bool { return c < ' ' || c > '~' }) {
				t.Fatalf("would send %q", echoed)
			}
		}
		t.Fatal("the parser does not advance")
	})
}

func TestParseURL(t *testing.T) {
	u, ok := command.ParseURL("/a%20b/c;uidvalidity=7/;UID=20/;SECTION=1.HEADER.FIELDS%20(To)/;PARTIAL=3.9")
	if s := u.Item.Section; !ok || u.Folder != "a b/c" || u.Validity != 7 || u.UID != 20 || len(s.Path) != 1 || len(s.Fields) != 1 || u.Item.Offset != 3 || u.Item.Length != 9 {
		t.Errorf("got %+v, %v", u, ok)
	}
	for _, text := range []string{"", "/INBOX", "/INBOX/;UID=0", "/%zz/;UID=1", "//host/INBOX/;UID=1", "imap://host/INBOX/;UID=1", "/INBOX/;UID=1;URLAUTH=anonymous",
		"/INBOX/;UID=1/;SECTION=1]x", "/INBOX/;UID=1/;SECTION=1]%0D%0A", "/INBOX/;UID=1/;SECTION=HEADER.FIELDS%20({9}", "/INBOX/;UID=1/;PARTIAL=1.0", "/INBOX/;SECTION=1/;UID=1"} {
		if u, ok := command.ParseURL(text); ok {
			t.Errorf("%s: got %+v", text, u)
		}
	}
}
