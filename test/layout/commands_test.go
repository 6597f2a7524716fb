package layout_test

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
)

// Other front ends than the command line run the same commands.
func TestAccountCommandsAreWrittenOnceAndPrintNothing(t *testing.T) {
	for folder, forbidden := range map[string]*regexp.Regexp{
		"internal/ops/accounts": regexp.MustCompile(`fmt\.F?[pP]rint\w*|os\.Std\w+|os\.Exit|"log(/slog)?"`),
		"cmd/twinbox":           regexp.MustCompile(`roster\.NeedsPeer|auth\.Edit\(|\.(SetPasswordAlike|ForgetID|Unheard|RecallOwners|SetHold)\(`),
	} {
		paths := must.Get(filepath.Glob(filepath.Join("..", "..", folder, "*.go")))(t)
		if len(paths) == 0 {
			t.Errorf("%s is gone", folder)
		}
		for _, path := range paths {
			if found := forbidden.Find(must.Get(os.ReadFile(path))(t)); found != nil && !strings.HasSuffix(path, "_test.go") {
				t.Errorf("%s has %s: package accounts does the work, and cmd/twinbox prints", path, found)
			}
		}
	}
}
