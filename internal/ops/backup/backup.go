// Package backup copies a running server's data folder, and brings mail back from such a copy.
//
// Each backup is a folder that is complete in itself. It shares unchanged files
// with the one before by hard links, so any of them can simply be deleted.
package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/fleet/transfer"
	"twinbox.dev/twinbox/internal/server/node"
	"twinbox.dev/twinbox/internal/storage/disk"
)

const (
	manifestFile = "manifest.json"
	partialDir   = "partial"
	lockFile     = "lock"
	nameLayout   = "20060102T150405.000Z"
	format       = 1
)

// manifest lists a backup's files.
type manifest struct {
	Format int             `json:"format"`
	Files  map[string]file `json:"files"`
}

type file struct {
	Size   int64  `json:"size"`
	SHA256 string `json:"sha256"`
}

// Serve lets Take copy a node.
func Serve(m *transfer.Mux, n *node.Node) {
	m.Handle("backup", func(ctx context.Context, r transfer.Reader, w *transfer.Writer) error {
		var last manifest
		if err := r.Read(&last, nil); err != nil {
			return err
		}
		return n.Backup(ctx, func(files []node.File) error {
			var same []string
			for _, f := range files {
				if sent, err := send(w, f, last.Files[f.Name]); err != nil {
					return err
				} else if !sent {
					same = append(same, f.Name)
				}
			}
			return w.Record(same)
		})
	})
}

// send sends a file, unless the caller has it.
func send(w *transfer.Writer, f node.File, has file) (sent bool, err error) {
	alike := has.SHA256 != "" && has.Size == f.Size
	if alike && f.Unique {
		return false, nil
	}
	content, err := f.Open()
	if err != nil {
		return false, err
	}
	defer content.Close()
	if alike {
		if ours, err := pass(io.Discard, io.NewSectionReader(content, 0, f.Size)); err != nil || ours == has {
			return false, err
		}
	}
	return true, w.File(f.Name, f.Size, io.NewSectionReader(content, 0, f.Size))
}

// pass copies, and describes what went by.
func pass(to io.Writer, from io.Reader) (file, error) {
	hash := sha256.New()
	size, err := io.Copy(io.MultiWriter(to, hash), from)
	return file{size, hex.EncodeToString(hash.Sum(nil))}, err
}

// Taken describes a new backup.
type Taken struct {
	Dir           string
	Bytes, Copied int64
}

// Take adds a backup of a server to the folder root.
func Take(ctx context.Context, server transfer.Client, root string) (t Taken, err error) {
	if err := os.MkdirAll(root, 0o700); err != nil {
		return t, err
	}
	lock, err := vfs.Default.Lock(filepath.Join(root, lockFile))
	if err != nil {
		return t, fmt.Errorf("another backup to %s is running (%w)", root, err)
	}
	defer lock.Close()
	partial := filepath.Join(root, partialDir)
	if err := os.RemoveAll(partial); err != nil {
		return t, err
	}
	lastDir, last := previous(root)
	t.Dir = filepath.Join(root, time.Now().UTC().Format(nameLayout))

	next := manifest{format, map[string]file{}}
	var same []string
	err = server.Call(ctx, "backup", func(w *transfer.Writer) error { return w.Record(last) }, func(r transfer.Reader) error {
		return r.Read(&same, func(name string, size int64, content io.Reader) (err error) {
			t.Copied += size
			next.Files[name], err = save(partial, name, content)
			return err
		})
	})
	if err != nil {
		return t, err
	}
	for _, name := range same {
		to, err := place(partial, name)
		if err == nil {
			err = os.Link(filepath.Join(lastDir, name), to)
		}
		if next.Files[name] = last.Files[name]; err != nil {
			return t, fmt.Errorf("%w; backups need a file system with hard links", err)
		}
	}
	for _, f := range next.Files {
		t.Bytes += f.Size
	}
	text, _ := json.MarshalIndent(next, "", "\t") // it holds nothing that JSON could refuse
	if _, err := save(partial, manifestFile, bytes.NewReader(text)); err != nil {
		return t, err
	}
	if err := syncDirs(partial); err != nil {
		return t, err
	}
	if err := os.Rename(partial, t.Dir); err != nil {
		return t, err
	}
	return t, disk.SyncDir(vfs.Default, root)
}

// previous returns the files of the newest backup that are still there. If in doubt, they are copied again.
func previous(root string) (dir string, m manifest) {
	dir, m, _ = find(root)
	maps.DeleteFunc(m.Files, func(name string, f file) bool {
		info, err := os.Stat(filepath.Join(dir, name))
		return err != nil || info.Size() != f.Size
	})
	return dir, m
}

// find returns the backup at a path, or the newest in it.
func find(path string) (dir string, m manifest, err error) {
	dir = path
	entries, _ := os.ReadDir(path) // reading the manifest says what is wrong
	for _, e := range slices.Backward(entries) {
		if _, err := time.Parse(nameLayout, e.Name()); err == nil {
			dir = filepath.Join(path, e.Name())
			break
		}
	}
	text, err := os.ReadFile(filepath.Join(dir, manifestFile))
	if err == nil {
		err = json.Unmarshal(text, &m)
	}
	if err != nil {
		return dir, manifest{}, fmt.Errorf("found no backup in %s: %w", path, err)
	} else if m.Format > format {
		return dir, manifest{}, fmt.Errorf("%s has format %d, and this release knows up to %d: run a newer release", dir, m.Format, format)
	}
	return dir, m, nil
}

// place makes room for a file whose name comes from elsewhere.
func place(dir, name string) (string, error) {
	if !filepath.IsLocal(name) {
		return "", fmt.Errorf("%q can't be part of a data folder", name)
	}
	path := filepath.Join(dir, name)
	return path, os.MkdirAll(filepath.Dir(path), 0o700)
}

// save writes a file durably, but for its name.
func save(dir, name string, content io.Reader) (file, error) {
	path, err := place(dir, name)
	if err != nil {
		return file{}, err
	}
	to, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return file{}, err
	}
	f, err := pass(to, content)
	return f, errors.Join(err, to.Sync(), to.Close())
}

func syncDirs(root string) error {
	return filepath.WalkDir(root, func(path string, e os.DirEntry, err error) error {
		if err != nil || !e.IsDir() {
			return err
		}
		return disk.SyncDir(vfs.Default, path)
	})
}
