package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
)

// Bug RB10.
func TestAnExportNamesTheAddressesThatDovecotWouldBounce(t *testing.T) {
	file := filepath.Join(t.TempDir(), "passwd")
	must.Succeed(t, os.WriteFile(file, []byte("Ann@x.test:{PLAIN}s\no'neil@x.test:{PLAIN}s\nbob@x.test:{PLAIN}s::::::aliases=info@x.test\n"), 0o600))
	var out strings.Builder
	warnOfNames(&out, file)
	for name, want := range map[string]bool{"ann@": true, "o'neil@": true, "info@": true, "bob@": false} {
		if strings.Contains(out.String(), name) != want {
			t.Errorf("%s: want %v in %q", name, want, &out)
		}
	}
}
