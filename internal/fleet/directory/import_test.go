package directory_test

import (
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
)

// Bug PR7.
func TestAnImportReadsAFileAsALonePairDoes(t *testing.T) {
	d := start(t)
	bad := func(line int, err error) { t.Errorf("line %d: %v", line, err) }
	must.Get(d.Import(t.Context(), strings.NewReader("\ufeffann:{PLAIN}a::::::pair=p\r\n"), bad))(t)
	must.Get(d.Account(t.Context(), "ann"))(t)
	for text, cause := range map[string]string{"\xff\xfeb\x00:\x00\n\x00": "UTF-16", "bob:*\rcy:*\r": "carriage return"} {
		if _, err := d.Import(t.Context(), strings.NewReader(text), bad); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q: got %v", text, err)
		}
	}
}
