package textfile

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// Bug PR11. Bug PR14.
func TestAFileIsReadAsACleanOneOrItsFaultIsNamed(t *testing.T) {
	const block = "-----BEGIN CERTIFICATE-----\nAAAA\n-----END CERTIFICATE-----\n"
	path := filepath.Join(t.TempDir(), "chain.pem")
	for saved, fault := range map[string]string{
		"\ufeff" + block + "\ufeff" + block:            "",
		strings.ReplaceAll(block+block, "\n", " \r\n"): "",
		block + block[:30]:                             "cut short",
		"\xff\xfe-\x00":                                "UTF-16",
	} {
		if err := os.WriteFile(path, []byte(saved), 0o600); err != nil {
			t.Fatal(err)
		}
		text, err := ReadPEM(path)
		if !strings.Contains(fmt.Sprint(err), fault) || fault == "" && (err != nil || string(text) != block+block) {
			t.Errorf("%q: got %q and %v", saved, text, err)
		}
	}
}
