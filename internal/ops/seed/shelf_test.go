package seed

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/segment"
)

type watchedFile struct {
	vfs.File
	sync func() error
}

func (f watchedFile) Sync() error { return f.sync() }

// A power cut may keep any name and any line, and take whatever has not been synced. So a file must have neither before its sync has succeeded.
func TestFilesThatShareASyncCountOnlyAfterIt(t *testing.T) {
	const files = 3
	for failing := range segment.ID(files + 1) { // there is no segment 0
		dir := t.TempDir()
		reopen := func() *shelf { return must.Get(openShelf(dir, []string{dir}))(t) }
		s, synced := reopen(), map[segment.ID]bool{}
		wantOnlySynced := func() {
			for id := range reopen().files {
				if !synced[id] {
					t.Errorf("after a power cut, %v would count", id)
				}
			}
		}
		for id := segment.ID(1); id <= files; id++ {
			path := filepath.Join(dir, id.String())
			file := must.Get(vfs.Default.Create(path+arrivingSuffix, vfs.WriteCategoryUnspecified))(t)
			s.arrived = append(s.arrived, arrival{id: id, path: path, file: watchedFile{file, func() error {
				if wantOnlySynced(); id == failing {
					return os.ErrInvalid
				}
				synced[id] = true
				return nil
			}}})
		}
		err := s.settle(checkpoint{})
		wantOnlySynced()
		if failing != 0 && !errors.Is(err, os.ErrInvalid) {
			t.Errorf("a failed sync has given %v", err)
		}
		for id := segment.ID(1); failing == 0 && id <= files; id++ {
			if f := reopen().files[id]; err != nil || f == nil || !f.isChecked("") {
				t.Errorf("%v has not been kept (%v)", id, err)
			}
		}
	}
}
