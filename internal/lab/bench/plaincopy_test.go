package bench

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAPlainCopyOfAFileThatHasShrunk(t *testing.T) {
	r := blankRig(Options{Dir: t.TempDir(), Mean: 1}, 1, t.Output())
	path := filepath.Join(r.Dir, "1.seg")
	if err := os.WriteFile(path, make([]byte, pageSize), 0o600); err != nil {
		t.Fatal(err)
	}
	earlier, now := shelf{path: 2 * pageSize}, shelf{path: pageSize}
	for range 20 { // it must end whether or not every stream has arrived
		_, _, err := r.plainCopy(t.Context(), [2][]block{earlier.since(nil)})
		if err == nil {
			t.Fatal("it copied bytes that are not there")
		}
	}
	_, bytes, err := r.plainCopy(t.Context(), [2][]block{now.upTo(earlier).since(nil)})
	if err != nil || bytes != pageSize {
		t.Errorf("of what is left, it copied %d bytes: %v", bytes, err)
	}
}
