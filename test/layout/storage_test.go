package layout_test

import (
	"strings"
	"testing"

	"golang.org/x/tools/go/packages"
)

// Pebble's vfs is only an interface to files, so anybody may use that.
func TestOnlyMetaImportsPebble(t *testing.T) {
	const pebble = "github.com/cockroachdb/pebble/"
	all, err := packages.Load(&packages.Config{Mode: packages.NeedName | packages.NeedImports}, module+"...")
	if err != nil || len(all) == 0 {
		t.Fatalf("listing the packages: %v", err)
	}
	for _, pkg := range all {
		for imported := range pkg.Imports {
			if strings.HasPrefix(imported, pebble) && !strings.Contains(imported, "/vfs") && pkg.PkgPath != module+"internal/storage/meta" {
				t.Errorf("%s imports %s: use internal/storage/meta", pkg.PkgPath, imported)
			}
		}
	}
}
