// Package layout_test holds the packages to the order that docs/internals.md describes.
package layout_test

import (
	"path"
	"slices"
	"strings"
	"testing"

	"golang.org/x/tools/go/packages"
)

const module = "twinbox.dev/twinbox/"

// layers lists folders from the inside out. A package belongs to the one that
// contains it, and may import only its own layer and those before it.
var layers = []string{
	"internal/core",
	"internal/support",
	"internal/mail",
	"internal/config",
	"internal/storage",
	"internal/replication",
	"internal/mailstore",
	"internal/accounts",
	"internal/node",
	"internal/frontend",
	"internal/fleet",
	"internal/ops",
	"internal/server",
	"cmd/twinbox",
	"internal/lab",
	"cmd/twinlab",
	"test",
}

func layerOf(pkg string) int {
	for dir := strings.TrimPrefix(pkg, module); dir != "."; dir = path.Dir(dir) {
		if i := slices.Index(layers, dir); i >= 0 {
			return i
		}
	}
	return -1
}

func TestImportsPointTowardsTheCore(t *testing.T) {
	all, err := packages.Load(&packages.Config{Mode: packages.NeedName | packages.NeedImports}, module+"...")
	if err != nil || len(all) == 0 {
		t.Fatalf("listing the packages: %v", err)
	}
	isForTests := func(pkg string) bool { return strings.HasSuffix(pkg, "test") }
	for _, pkg := range all {
		own := layerOf(pkg.PkgPath)
		if own < 0 {
			t.Errorf("%s is in no layer", pkg.PkgPath)
		}
		if isForTests(pkg.PkgPath) || own >= layerOf("internal/lab") {
			continue
		}
		for imported := range pkg.Imports {
			if strings.HasPrefix(imported, module) && (layerOf(imported) > own || isForTests(imported)) {
				t.Errorf("%s imports %s", pkg.PkgPath, imported)
			}
		}
	}
}
