package meta

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/storage/disk"
)

// A table that a compaction has replaced stays on the disk for as long as somebody reads it. Without a manifest that is harmless only while
// all its fellows stay too: once the one with a deletion has gone, the key is back. So they are listed in a file before any is removed.
const obsoleteFile = "obsolete"

// obsoleteFS keeps that list for the database in one folder.
type obsoleteFS struct {
	vfs.FS
	plain vfs.FS // for the list: it never waits for room
	path  string // of the list

	mu      sync.Mutex
	tables  map[string]bool // replaced, and not yet removed
	changed bool            // since the list was written
}

// listObsolete has a database do so. Its options must leave excises off, which would put a part of a table in place of the whole.
func listObsolete(o *pebble.Options, plain vfs.FS, dir string) {
	fsys := &obsoleteFS{FS: o.FS, plain: plain, path: plain.PathJoin(dir, obsoleteFile), tables: map[string]bool{}}
	o.FS, o.EventListener.CompactionEnd = fsys, fsys.compacted
}

func (o *obsoleteFS) compacted(info pebble.CompactionInfo) {
	if info.Err != nil {
		return
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, level := range info.Input {
		for _, table := range level.Tables {
			o.tables[table.FileNum.String()+tableSuffix] = true
		}
	}
	for _, table := range info.Output.Tables { // it may only have moved to another level
		delete(o.tables, table.FileNum.String()+tableSuffix)
	}
	o.changed = true
}

// Remove implements vfs.FS. Pebble removes its tables one at a time.
func (o *obsoleteFS) Remove(name string) error {
	if !strings.HasSuffix(name, tableSuffix) {
		return o.FS.Remove(name)
	}
	o.mu.Lock()
	list, changed := slices.Sorted(maps.Keys(o.tables)), o.changed
	delete(o.tables, o.PathBase(name))
	o.changed = false
	o.mu.Unlock()
	if changed {
		_ = o.write(list) // on a full disk the removal matters more, and no recovery without a manifest counts as whole
	}
	return o.FS.Remove(name)
}

func (o *obsoleteFS) write(list []string) error {
	f, err := o.plain.Create(o.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = f.Write([]byte(disk.WithChecksum(strings.Join(list, " ") + "\n")))
	return errors.Join(err, f.Sync(), f.Close())
}

// Unwrap implements vfs.FS.
func (o *obsoleteFS) Unwrap() vfs.FS { return o.FS }

// withoutObsolete returns all the tables if their folder's list is damaged or missing.
func withoutObsolete(fsys vfs.FS, dir string, tables []string) ([]string, error) {
	data, _, err := disk.GleanFile(fsys, fsys.PathJoin(dir, obsoleteFile))
	line, _, _ := strings.Cut(string(data), "\n")
	if err != nil || string(data) != disk.WithChecksum(line+"\n") {
		return tables, UnlessDamage(err)
	}
	obsolete := strings.Fields(line)
	return slices.DeleteFunc(slices.Clone(tables), func(name string) bool { return slices.Contains(obsolete, name) }), nil
}
