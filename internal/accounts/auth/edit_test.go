package auth

import (
	"os"
	"path/filepath"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
)

func TestAnEditorFindsItsOwnChanges(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "passwd")
	must.Succeed(t, os.WriteFile(path, []byte("#cat:0\nAnn:1\n\nbob:2\nann:3\n"), 0o600))
	dan := Record{Account: Account{Name: "dan"}}
	must.Succeed(t, Edit(path, func(e *Editor) error {
		finds := func(name, want string) {
			t.Helper()
			_, line := e.Find(name)
			if line != want {
				t.Errorf("the line of %q is %q, not %q", name, line, want)
			}
		}
		finds("ANN", "Ann:1\n")
		finds("#cat", "")
		e.Delete("ANN")
		finds("ann", "")
		finds("", "")
		e.Put("bob:4\n")
		e.Put("Ann:5\n")
		finds("ann", "Ann:5\n")
		e.PutAll([]Record{dan})
		finds("dan", dan.Line())
		finds("bob", "bob:4\n")
		return nil
	}))
	saved := string(must.Get(os.ReadFile(path))(t))
	if saved != "#cat:0\n\nbob:4\nAnn:5\n"+dan.Line() {
		t.Errorf("the file is %q", saved)
	}
}
