package backup

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/must"
)

func TestEachFileHasItsTurnAndNoRunReadsMuch(t *testing.T) {
	files := map[string]file{}
	var total int64
	for i := range 1000 {
		size := int64(i%64+1) << 20
		files[fmt.Sprint(i)], total = file{Size: size}, total+size
	}
	var r rota
	seen := map[string]bool{}
	for range rotaRuns {
		var read int64
		for _, name := range r.advance(files) {
			seen[name], read = true, read+files[name].Size
		}
		if read > total/50 {
			t.Errorf("a run reads %d bytes of %d", read, total)
		}
	}
	if len(seen) != len(files) {
		t.Errorf("%d files of %d were read", len(seen), len(files))
	}
}

func TestOneDamagedFileHasAllOthersRead(t *testing.T) {
	b := emptyBackup(filepath.Join(t.TempDir(), "one"), Recipients{})
	data := make([]byte, smallBackup/2)
	for _, name := range []string{"overwritten", "rotten", "sound"} {
		b.Files[name] = must.Get(save(b.Dir, name, bytes.NewReader(data)))(t)
	}
	data[0] = 1
	spoil := func(name string, later time.Duration) {
		path, at := filepath.Join(b.Dir, name), time.Unix(0, b.Files[name].Modified).Add(later)
		must.Succeed(t, errors.Join(os.WriteFile(path, data, 0o600), os.Chtimes(path, at, at)))
		b.dropRotten()
	}
	spoil("rotten", 0)
	if len(b.Files) != 3 {
		t.Fatal("a file was read out of its turn")
	}
	spoil("overwritten", time.Second)
	if _, kept := b.Files["sound"]; !kept || len(b.Files) != 1 {
		t.Errorf("the next backup would share %v", b.Files)
	}
}
