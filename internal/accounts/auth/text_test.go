package auth

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
)

// Bug Q41.
func TestAFileFromAnotherSystemsEditorIsReadWholeOrRefused(t *testing.T) {
	for text, refusal := range map[string]string{
		"ann:{PLAIN}a\r\nbob:{PLAIN}b\r\n":        "",
		"ann:{PLAIN}a\r\r\nbob:{PLAIN}b\r":        "",
		"\ufeffann:{PLAIN}a\nbob:{PLAIN}b\n":      "",
		"# all\rann:{PLAIN}a\rbob:{PLAIN}b\r":     "line 1 goes on after a carriage return",
		"# all\nann:{PLAIN}a\rbob:{PLAIN}b\n":     "line 2 goes on after a carriage return",
		"\xff\xfea\x00n\x00n\x00:\x00a\x00\n\x00": "UTF-16",
	} {
		path := filepath.Join(t.TempDir(), "passwd")
		must.Succeed(t, os.WriteFile(path, []byte(text), 0o600))
		records, err := List(path)
		if refusal == "" {
			if len(records) != 2 || records[0].Line() != "ann:{PLAIN}a\n" || records[1].Line() != "bob:{PLAIN}b\n" {
				t.Errorf("%q has %v (%v)", text, records, err)
			}
			continue
		}
		for _, err := range []error{err, Check(path), Add(path, Record{Account: Account{Name: "cy"}})} {
			if err == nil || !strings.Contains(err.Error(), refusal) {
				t.Errorf("%q gives %v, want %q", text, err, refusal)
			}
		}
	}
}

// Bug PR6.
func TestANameThatNoMailWouldFindMakesABadLine(t *testing.T) {
	for _, name := range []string{"j\xf6rg@x", `"ann@x"`, "<ann@x>", "ann@x.", "ann\u200b@x", "ann@x\u00a0"} {
		if _, _, err := ParseLine(name + ":{PLAIN}a\n"); err == nil {
			t.Errorf("%+q passes", name)
		}
	}
	a, _ := open(t, "j\xf6rg@x:*\n")
	for address, want := range map[string]error{"jörg@x": ErrBusy, "nobody@x": ErrUnknown} {
		if _, _, err := a.Lookup(address); err != want {
			t.Errorf("%s: got %v", address, err)
		}
	}
}
