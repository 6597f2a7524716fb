package dovecot

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"twinbox.dev/twinbox/internal/lab/awkward"
)

// allowed lists, by message, the questions that may get other answers than Dovecot's.
// internal/mail/message tests what those answers are.
var allowed = []struct{ reason, message, question string }{
	{"bytes-kept", "bare-lf", `.`},
	{"bytes-kept", "nul", `BODY\.PEEK|RFC822`},
	{"mime-case", "plain", `^BODY(STRUCTURE)?$`},
	{"mime-case", "every-content-field", `^BODY(STRUCTURE)?$`},
	{"no-blank-line", "header-only", `HEADER\.FIELDS `},
	{"no-blank-line", "header-cut-short", `HEADER\.FIELDS `},
	{"no-blank-line", "empty-messages", `HEADER\.FIELDS`},
	{"no-blank-line", "encoded-message", `HEADER\.FIELDS`},
	{"invalid-type", "empty-fields", `^BODY(STRUCTURE)?$|BINARY|PREVIEW|"body"`},
	{"invalid-type", "type-without-subtype", `^BODY(STRUCTURE)?$|PREVIEW|"body"`},
	{"invalid-type", "type-with-garbage", `^BODY(STRUCTURE)?$|PREVIEW|"body"`},
	{"invalid-type", "repeated-fields", `"body"`},
	{"preview", "digest", `PREVIEW`},
	{"no-mime-version", "encoding-without-mime", `^BODY(STRUCTURE)?$`},
	{"invalid-address", "more-broken-addresses", `ENVELOPE`},
	{"flawed-encoding", "broken-quoted-printable", `BINARY`},
	{"flawed-encoding", "broken-base64", `BINARY|PREVIEW|"second half"`},
	{"flawed-encoding", "unknown-encoding", `"begin"|BINARY|PREVIEW`},
	{"flawed-encoding", "encoded-message", `BINARY\.SIZE`},
	{"flawed-encoding", "encoded-words", `"mystery"|"straße"`},
}

func fetchItems(message []byte) []string {
	items := []string{"ENVELOPE", "BODY", "BODYSTRUCTURE", "PREVIEW", "RFC822.SIZE", "RFC822.HEADER", "BODY.PEEK[]<5.20>", "BINARY.PEEK[1]<3.4>"}
	paths := []string{"", "1.", "2.", "1.1."}
	if regexp.MustCompile(`(?i)multipart/|message/`).Match(message) {
		paths = append(paths, "3.", "4.", "1.2.", "2.1.", "2.2.", "2.2.2.", "3.2.", "3.2.1.", "1.1.2.")
	}
	for _, path := range paths {
		part := strings.TrimSuffix(path, ".")
		items = append(items, "BODY.PEEK["+part+"]", "BINARY.PEEK["+part+"]", "BINARY.SIZE["+part+"]")
		for _, piece := range []string{"HEADER", "TEXT", "MIME", "HEADER.FIELDS (SUBJECT TO)", "HEADER.FIELDS.NOT (SUBJECT FROM)"} {
			if path+piece != "MIME" {
				items = append(items, "BODY.PEEK["+path+piece+"]")
			}
		}
	}
	return items
}

func searches() map[string][]string {
	text := []string{"", "body", "preamble", "epilogue", "enclosed one", "enclosed text", "image/gif", "hidden", "привет", "köln", "KO", "日本語",
		"€", "unlabelled", "failed", "second half", "so on", "no MIME", "subject: first", "andré", "no colon", "begin", "softbreak", "cafe", "mystery"}
	addresses := []string{"", "pete@silly", "chap", "andré pirard", "<first@", "müller, j", "иван", "spaced@example.test", "dear", "group", "Folded Name"}
	return map[string][]string{
		"BODY": text, "TEXT": text, "FROM": addresses, "TO": addresses, "CC": addresses, "BCC": addresses,
		"SUBJECT":           {"", "several spaces", "spaces and", "you understand", "mystery", "second", "colon", "grüße"},
		"HEADER Subject":    {"", "several spaces", "spaces and"},
		"HEADER From":       {"his account"},
		"HEADER X-Language": {"straße"},
		"SENTON":            {"7-Feb-1994", "1-Jan-1970", "1-Jul-2003", "1-Jan-2001", "13-Feb-1989", "21-Nov-1997", "31-Dec-2022", "1-Jan-2023"},
	}
}

// messages asks everything about every awkward message.
func (c comparison) messages() {
	both := func(command string) (ours, theirs string) {
		return c.twinbox.ask(1, "t "+command), c.dovecot.ask(1, "t "+command)
	}
	used := make([]bool, len(allowed))
	compare := func(message, question, ours, theirs string) {
		if ours == theirs {
			return
		}
		for i, a := range allowed {
			if a.message == message && regexp.MustCompile(a.question).MatchString(question) {
				used[i] = true
				return
			}
		}
		c.t.Errorf("%s: %s\n%s", message, question, difference(ours, theirs))
	}

	corpus := awkward.Messages()
	both("SELECT INBOX")
	for i, m := range corpus {
		ours, theirs := both("APPEND INBOX " + literal(string(m.Data)))
		compare(m.Name, "APPEND", ours, theirs)
		for _, item := range fetchItems(m.Data) {
			ours, theirs := both(fmt.Sprintf("FETCH %d %s", i+1, item))
			compare(m.Name, item, ours, theirs)
			if again := c.twinbox.ask(1, fmt.Sprintf("t FETCH %d %s", i+1, item)); again != ours {
				c.t.Errorf("%s: %s, from its summary\n%s", m.Name, item, difference(again, ours))
			}
		}
	}
	for key, texts := range searches() {
		for _, text := range texts {
			ours, theirs := both("SEARCH CHARSET UTF-8 " + key + " " + literal(text))
			for i, m := range corpus {
				found := func(answer string) string {
					return fmt.Sprint(slices.Contains(strings.Fields(answer), fmt.Sprint(i+1)), strings.HasSuffix(answer, "t OK"))
				}
				compare(m.Name, fmt.Sprintf("%s %q", key, text), found(ours), found(theirs))
			}
		}
	}
	for i, a := range allowed {
		if c.listed(a.reason); !used[i] {
			c.t.Errorf("%s no longer differs in %s", a.message, a.question)
		}
	}
}
