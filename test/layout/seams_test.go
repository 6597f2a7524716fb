package layout_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"slices"
	"strings"
	"testing"

	"golang.org/x/tools/go/packages"
)

const engine = "internal/replication/replica"

// enginesUsers are put together by package node, and know each other only by interfaces.
var enginesUsers = []string{"internal/replication/repair", "internal/replication/deleted", "internal/replication/machines", "internal/mailstore"}

func TestTheEngineAndItsUsersImportNoUser(t *testing.T) {
	for _, folder := range append(slices.Clone(enginesUsers), engine) {
		found, err := packages.Load(&packages.Config{Mode: packages.NeedName | packages.NeedImports}, module+folder)
		if err != nil || len(found) != 1 || len(found[0].Imports) == 0 {
			t.Fatalf("listing %s: %v", folder, err)
		}
		for imported := range found[0].Imports {
			if within(imported, enginesUsers...) {
				t.Errorf("%s imports %s: have node hand it an interface instead", folder, imported)
			}
		}
	}
}

const mostMethods = 100

// ceilings are for the types that had more when the rule was made. Lower one whenever you can.
var ceilings = map[string]int{
	"internal/accounts/roster.Roster":      101,
	"internal/core/ledger.Ledger":          264,
	"internal/core/merge.Account":          622,
	"internal/core/protocol.Account":       170,
	"internal/core/protocol.Disk":          132,
	"internal/fleet/directory.Client":      175,
	"internal/frontend/imap.session":       178,
	"internal/lab/sim.server":              128,
	"internal/lab/sim.storm":               144,
	"internal/replication/replica.Replica": 159,
	"internal/storage/body.Store":          122,
	"internal/storage/store.Store":         193,
}

func TestNoTypeGathersMethodsWithoutEnd(t *testing.T) {
	all, err := packages.Load(&packages.Config{Mode: packages.NeedName | packages.NeedFiles}, module+"cmd/...", module+"internal/...")
	if err != nil || len(all) == 0 {
		t.Fatalf("listing the packages: %v", err)
	}
	methods, files := map[string]int{}, token.NewFileSet()
	for _, pkg := range all {
		for _, path := range pkg.GoFiles {
			file, err := parser.ParseFile(files, path, nil, parser.SkipObjectResolution)
			if err != nil {
				t.Fatal(err)
			}
			for _, d := range file.Decls {
				if f, ok := d.(*ast.FuncDecl); ok && f.Recv != nil {
					receiver, _, _ := strings.Cut(strings.TrimPrefix(types.ExprString(f.Recv.List[0].Type), "*"), "[")
					methods[strings.TrimPrefix(pkg.PkgPath, module)+"."+receiver]++
				}
			}
		}
	}
	for name, n := range methods {
		if most := max(mostMethods, ceilings[name]); n > most {
			t.Errorf("%s has %d methods, and may have %d: give the new feature a type or a package of its own", name, n, most)
		}
	}
	for name := range ceilings {
		if methods[name] <= mostMethods {
			t.Errorf("%s needs no ceiling any more", name)
		}
	}
}
