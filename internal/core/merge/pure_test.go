package merge_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// TestPure keeps I/O, clocks, randomness and goroutines out of the packages that the
// simulator drives. With any of them, a seed would no longer replay a failure.
func TestPure(t *testing.T) {
	pure := []string{"mailbox", "codec", "clock", "ledger", "merge", "seating", "protocol"}
	imports := strings.Fields(`bytes cmp crypto/sha256 encoding/binary encoding/hex errors fmt hash/crc64 iter maps math math/bits
		slices strconv strings sync sync/atomic time github.com/cespare/xxhash/v2 github.com/RoaringBitmap/roaring/v2 github.com/RoaringBitmap/roaring/v2/roaring64
		google.golang.org/protobuf/encoding/protowire`)
	for _, name := range pure {
		imports = append(imports, "twinbox.dev/twinbox/internal/core/"+name)
	}
	// Of these packages, only so much is pure.
	partly := map[string][]string{
		"time": {"Time", "Duration", "Hour", "Minute", "Second", "Millisecond", "Microsecond"},
		"fmt":  {"Errorf", "Sprintf", "Sprint"},
		"iter": {"Seq", "Seq2"},
		// In the simulator's one thread these never wait.
		"sync":   {"Mutex"},
		"atomic": {"Bool", "Int64"},
	}

	fset := token.NewFileSet()
	for _, name := range pure {
		paths, _ := filepath.Glob(filepath.Join("..", name, "*.go"))
		if len(paths) == 0 {
			t.Errorf("package %s has moved", name)
		}
		for _, path := range paths {
			if strings.HasSuffix(path, "_test.go") {
				continue
			}
			file, err := parser.ParseFile(fset, path, nil, parser.SkipObjectResolution)
			if err != nil {
				t.Fatal(err)
			}
			for node := range ast.Preorder(file) {
				switch n := node.(type) {
				case *ast.ImportSpec:
					if !slices.Contains(imports, strings.Trim(n.Path.Value, `"`)) {
						t.Errorf("%v: imports %s", fset.Position(n.Pos()), n.Path.Value)
					}
					if n.Name != nil {
						t.Errorf("%v: imports %s under another name, which hides what is used of it", fset.Position(n.Pos()), n.Path.Value)
					}
				case *ast.GoStmt, *ast.ChanType:
					t.Errorf("%v: a goroutine or a channel", fset.Position(n.Pos()))
				case *ast.SelectorExpr:
					if pkg, ok := n.X.(*ast.Ident); ok && partly[pkg.Name] != nil && !slices.Contains(partly[pkg.Name], n.Sel.Name) {
						t.Errorf("%v: uses %s.%s", fset.Position(n.Pos()), pkg.Name, n.Sel.Name)
					}
				}
			}
		}
	}
}
