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
