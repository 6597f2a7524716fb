package backup

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"hash"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/storage/migrate"
	"twinbox.dev/twinbox/internal/storage/segment"
	"twinbox.dev/twinbox/internal/storage/store"
)

const (
	manifestFile = "manifest.json"
	// format is the highest. It differs from 1 only in that 1.3.0 refuses it, which never looks at the format of the data.
	format = 2
)

// FormatFor returns that of a backup, or an off-site point, of data that has a disk format.
func FormatFor(dataFormat int) int {
	const of1_3 = 7
	if dataFormat <= of1_3 {
		return 1
	}
	return format
}

// RefuseNewer fails for one that this release would misread.
func RefuseNewer(name string, itsFormat, dataFormat int) error {
	switch {
	case itsFormat > format:
		return fmt.Errorf("%s has format %d, and this release knows up to %d: run a newer release", name, itsFormat, format)
	case dataFormat > migrate.Format:
		return fmt.Errorf("%s has data of disk format %d, and this release knows up to %d: run a newer release", name, dataFormat, migrate.Format)
	}
	return nil
}

// manifest lists a backup's files. It is never encrypted.
type manifest struct {
	Format     int             `json:"format"`
	DataFormat int             `json:"data_format,omitempty"` // the server's, if it has said
	Files      map[string]file `json:"files"`                 // as the server had them
	// Unfilled says that the server's disk did not hold all of the pair's accounts.
	Unfilled bool `json:"unfilled,omitempty"`
	// Doubted is the files that were copied with damaged mail or bad sectors in them, or could not be checked. The
	// next backup must not share them: it would not read them, and the server's may be sound by then.
	Doubted []string `json:"doubted,omitempty"`
	// Complete says that no message was found to lack its body.
	Complete bool `json:"complete,omitempty"`
	Lacking  int  `json:"lacking,omitempty"` // so many were
	Rota     rota `json:"rota,omitzero"`

	Recipients []string        `json:"recipients,omitempty"`
	Encrypted  map[string]file `json:"encrypted,omitempty"` // the same files, as they are stored
}

type file struct {
	Size   int64  `json:"size"`
	SHA256 string `json:"sha256"`
	Stamp  int64  `json:"stamp,omitempty"` // see node.File
	// Modified is when the copy was written, by its file system's clock, in Unix nanoseconds.
	Modified int64 `json:"modified,omitempty"`
}

func (f file) sameBytes(g file) bool { return f.Size == g.Size && f.SHA256 == g.SHA256 }

func (m manifest) encrypted() bool { return len(m.Recipients) > 0 }

// stored returns what the backup's folder holds for one of the server's files.
func (m manifest) stored(name string) (string, file) {
	if m.encrypted() {
		return name + ageSuffix, m.Encrypted[name]
	}
	return name, m.Files[name]
}

// Backup is one that has been taken.
type Backup struct {
	Dir string
	manifest
	identities Identities
}

// newest returns the time in the name of a folder's newest backup.
func newest(root string) (_ time.Time, found bool) {
	entries, _ := os.ReadDir(root) // reading the manifest says what is wrong
	for _, e := range slices.Backward(entries) {
		if at, err := time.Parse(nameLayout, e.Name()); err == nil {
			return at, true
		}
	}
	return time.Time{}, false
}

// Find returns the backup at a path, or the newest in it.
func Find(path string) (*Backup, error) {
	b := &Backup{Dir: path}
	if last, found := newest(path); found {
		b.Dir = filepath.Join(path, last.Format(nameLayout))
	}
	text, err := os.ReadFile(filepath.Join(b.Dir, manifestFile))
	if err == nil {
		err = json.Unmarshal(text, &b.manifest)
	}
	if err != nil {
		return nil, fmt.Errorf("found no backup in %s: %w", path, err)
	}
	label, _ := os.ReadFile(filepath.Join(b.Dir, store.LabelFile)) // it may be encrypted
	if err := RefuseNewer(b.Dir, b.Format, max(b.DataFormat, store.FormatOf(label))); err != nil {
		return nil, err
	}
	if err := store.RefuseOld(vfs.Default, b.Dir); err != nil {
		return nil, err
	}
	return b, nil
}

// A tally describes what is written to it.
type tally struct {
	hash hash.Hash
	size int64
}

func newTally() *tally { return &tally{hash: sha256.New()} }

func (t *tally) Write(p []byte) (int, error) {
	t.size += int64(len(p))
	return t.hash.Write(p)
}

func (t *tally) file() file { return file{Size: t.size, SHA256: hex.EncodeToString(t.hash.Sum(nil))} }

// pass copies, and describes what went by.
func pass(to io.Writer, from io.Reader) (file, error) {
	seen := newTally()
	err := segment.Pour(to, from, func(piece []byte) { _, _ = seen.Write(piece) }) // a hash can't fail
	return seen.file(), err
}
