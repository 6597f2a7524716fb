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

// drivers are the folders that run the pure core.
var drivers = []string{"internal/core", "internal/replication", "internal/mailstore", "internal/lab/sim", "internal/lab/aged"}

// confined lists an account's layers, each with the folders beside the drivers that may name it.
var confined = map[string][]string{
	"protocol.Account": nil,
	"merge.Account":    nil,
	"ledger.Ledger":    {"internal/storage/store", "internal/ops/inspect", "internal/lab/rig"}, // they recover or show the records themselves
	// A worker's step lends it all three, so the ways to one are confined too.
	"replica.Account": {"internal/replication"},
	"replica.Engine":  {"internal/replication"},
	"replica.Session": {"internal/mailstore"},
	"replica.Inside":  {"internal/node"}, // it hands that to the workers
}

// lenders declare the ways from a replica.Inside to an account's layers.
var lenders = []string{"/replica/engine.go", "/replica/session.go", "/mailstore/mailstore.go"}

func within(pkg string, folders ...string) bool {
	return slices.ContainsFunc(folders, func(folder string) bool { return strings.HasPrefix(pkg+"/", module+folder+"/") })
}

// layersIn visits the places that name one.
func layersIn(node ast.Node, visit func(layer string, at token.Pos)) {
	for n := range ast.Preorder(node) {
		if selector, ok := n.(*ast.SelectorExpr); ok {
			name := types.ExprString(selector)
			if _, isLayer := confined[name]; isLayer {
				visit(name, n.Pos())
			}
		}
	}
}

// Others get a replica.Reader, Editor or Installer, so that the rules and the records can change without them.
func TestAccountsStayInsideReplication(t *testing.T) {
	all, err := packages.Load(&packages.Config{Mode: packages.NeedName | packages.NeedFiles}, module+"...")
	if err != nil || len(all) == 0 {
		t.Fatalf("listing the packages: %v", err)
	}
	files := token.NewFileSet()
	for _, pkg := range all {
		for _, path := range pkg.GoFiles {
			file, err := parser.ParseFile(files, path, nil, parser.SkipObjectResolution)
			if err != nil {
				t.Fatal(err)
			}
			layersIn(file, func(layer string, at token.Pos) {
				if !within(pkg.PkgPath, drivers...) && !within(pkg.PkgPath, confined[layer]...) {
					t.Errorf("%s names %s: add an operation to replica/outside.go instead", files.Position(at), layer)
				}
			})
			if !within(pkg.PkgPath, "internal/replication", "internal/mailstore") {
				continue
			}
			layersIn(exportsOf(file), func(layer string, at token.Pos) {
				if confined[layer] == nil && !slices.ContainsFunc(lenders, func(file string) bool { return strings.HasSuffix(path, file) }) {
					t.Errorf("%s exports %s", files.Position(at), layer)
				}
			})
		}
	}
}

// exportsOf trims a file to what other packages see of it.
func exportsOf(file *ast.File) *ast.File {
	ast.FileExports(file)
	for _, d := range file.Decls {
		if f, ok := d.(*ast.FuncDecl); ok {
			f.Body = nil
		}
	}
	return file
}
