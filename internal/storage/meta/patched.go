package meta

import (
	"bytes"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// OpenPatched opens a damaged database for reading, with all that can be read of its logs. It changes nothing there.
func OpenPatched(o Options, logs []LogFile) (*DB, error) {
	fsys := &patched{unlocked{o.FS}, map[string]LogFile{}}
	for _, log := range logs {
		fsys.logs[log.Name] = log
	}
	o.Through = fsys
	db := newDB(o)
	p := db.pebbleOptions()
	p.ReadOnly, p.DisableConsistencyCheck = true, true // a table that is missing spoils only its own keys
	return db.open(p)
}

// Overlooks reports how its manifest seems to end too early, given the names of the tables in its folder. One that the manifest doesn't
// know of may be obsolete, or unfinished. But it may have replaced one that is missing, or be the latest of all.
func (db *DB) Overlooks(tables []string) (replacement, latestOfAll bool) {
	known, _ := db.Tables() // it can fail only if asked for their properties
	var latestUnknown uint64
	for _, name := range tables {
		number, _ := numberOf(name, tableSuffix)
		if _, isKnown := known[number]; !isKnown {
			latestUnknown = number
		}
	}
	latestOfAll = latestUnknown != 0
	for number := range known {
		replacement = replacement || number < latestUnknown && !slices.Contains(tables, TableName(number))
		latestOfAll = latestOfAll && number < latestUnknown
	}
	return replacement, latestOfAll
}

// patched is a damaged store's folder as Pebble can open it. It has no options, which are not needed, logs
// with no damage in them, and markers in place of any that have been deleted.
type patched struct {
	vfs.FS
	logs map[string]LogFile
}

func (p patched) List(dir string) ([]string, error) {
	names, err := p.FS.List(dir)
	names = slices.DeleteFunc(names, func(name string) bool { return strings.HasPrefix(name, optionsPrefix) })
	return append(names, MissingMarkers(names)...), err
}

func (p patched) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	log, isLog := p.logs[p.PathBase(name)]
	if !isLog {
		return p.FS.Open(name, options...)
	}
	var mended bytes.Buffer
	w := record.NewWriter(&mended)
	for _, batch := range log.Batches {
		_, _ = w.WriteRecord(batch) // to memory
	}
	err := w.Close()
	return vfs.NewMemFile(mended.Bytes()), err
}
