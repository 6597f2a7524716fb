package backup

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/fleet/transfer"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/storage/disk"
)

// A saved folder is the backup that an import takes of one that it is about to delete, or of the messages that it is about to delete from one.
// It has a file for each body, and then a listing.
const (
	bodySuffix  = ".eml"
	listingFile = "folder.json"
)

type listing struct {
	Account string          `json:"account"` // its key
	Folder  string          `json:"folder"`
	Entries []mailbox.Entry `json:"messages"`
}

// SaveFolder copies a folder of an account, by its key, to a new place in root. It returns that once all of the mail is on disk.
// If there are UIDs, it copies only those messages.
func SaveFolder(ctx context.Context, server transfer.Client, account, folder string, uids []mailbox.UID, root string) (dir string, err error) {
	return saveIn(root, func(dir string) error {
		return saveFolder(ctx, server, listing{Account: account, Folder: folder}, uids, dir)
	})
}

// SaveScripts is SaveFolder for Sieve scripts, by their names. The files are numbered in that order, as a name may not suit a file.
func SaveScripts(texts map[string]string, root string) (dir string, err error) {
	return saveIn(root, func(dir string) error {
		for i, name := range slices.Sorted(maps.Keys(texts)) {
			if _, err := save(dir, fmt.Sprint(i+1, ".sieve"), strings.NewReader(texts[name])); err != nil {
				return err
			}
		}
		return disk.SyncDir(vfs.Default, dir)
	})
}

func saveIn(root string, fill func(dir string) error) (dir string, err error) {
	if err := disk.MakeDir(vfs.Default, root); err != nil {
		return "", err
	}
	if dir, err = os.MkdirTemp(root, time.Now().UTC().Format(nameLayout)+"-"); err != nil {
		return "", err
	}
	if err := fill(dir); err != nil {
		return "", errors.Join(err, os.RemoveAll(dir))
	}
	return dir, disk.SyncDir(vfs.Default, root)
}

func saveFolder(ctx context.Context, server transfer.Client, l listing, uids []mailbox.UID, dir string) error {
	var p merge.Parcel
	saved := map[string]bool{}
	if err := server.PackFolder(ctx, l.Account, l.Folder, uids, &p, func(id string, _ int64, content io.Reader) (err error) {
		if !saved[id] {
			saved[id] = true
			_, err = save(dir, id+bodySuffix, content)
		}
		return err
	}); err != nil {
		return err
	}
	i := slices.IndexFunc(p.Folders, func(f merge.Packed) bool { return f.Name == l.Folder })
	if i < 0 {
		return mailbox.ErrNoFolder
	}
	l.Entries = p.Folders[i].Entries
	text, _ := json.Marshal(l) // it holds nothing that JSON could refuse
	if _, err := save(dir, listingFile, bytes.NewReader(text)); err != nil {
		return err
	}
	return disk.SyncDir(vfs.Default, dir)
}

// IsFolder reports whether SaveFolder has made a directory.
func IsFolder(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, listingFile))
	return err == nil
}

// OpenFolder opens a saved folder as all that is known of an account.
func OpenFolder(dir, account string) (*Account, error) {
	var l listing
	text, err := os.ReadFile(filepath.Join(dir, listingFile))
	if err == nil {
		err = json.Unmarshal(text, &l)
	}
	if err != nil {
		return nil, fmt.Errorf("reading %s: %w", dir, err)
	}
	if l.Account != account {
		return nil, fmt.Errorf("%s holds the mail of %s, under the key %s, and not of this account", dir, auth.NameOf(l.Account), l.Account)
	}
	parcel := &merge.Parcel{Folders: []merge.Packed{{LastName: l.Folder, Delta: mailbox.Delta{Entries: l.Entries}}}}
	return NewAccount(dir, account, merge.Restorable{Parcel: parcel}, savedBodies(dir), func() error { return nil }), nil
}

// savedBodies is the directory of a saved folder.
type savedBodies string

func (dir savedBodies) Read(id mailbox.ContentID) (backend.Reader, error) {
	return os.Open(filepath.Join(string(dir), id.String()+bodySuffix))
}

func (dir savedBodies) Lacks(id mailbox.ContentID) (bool, error) {
	content, err := os.Open(filepath.Join(string(dir), id.String()+bodySuffix))
	if err != nil {
		return true, err
	}
	defer content.Close()
	found, err := pass(io.Discard, content)
	return found.SHA256 != id.String(), err
}
