package meta

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Parts of the names that Pebble gives its files.
const (
	tableSuffix    = ".sst"
	logSuffix      = ".log"
	manifestPrefix = "MANIFEST-"
	optionsPrefix  = "OPTIONS-"
	manifestMarker = "marker.manifest."
	formatMarker   = "marker.format-version."
)

// IsTable reports whether a file, by its name or its path, is a table.
func IsTable(name string) bool { return strings.HasSuffix(name, tableSuffix) }

// IsLog is the same for a log.
func IsLog(name string) bool { return strings.HasSuffix(name, logSuffix) }

// IsManifest takes only a name.
func IsManifest(name string) bool { return strings.HasPrefix(name, manifestPrefix) }

// IsOptions does too.
func IsOptions(name string) bool { return strings.HasPrefix(name, optionsPrefix) }

// TableName returns that of the table with a number.
func TableName(number uint64) string { return fmt.Sprintf("%06d%s", number, tableSuffix) }

// LogName is the same for a log.
func LogName(number uint64) string { return fmt.Sprintf("%06d%s", number, logSuffix) }

// TablesAmong returns the tables among the names of a folder's files, oldest first.
func TablesAmong(names []string) []string { return numbered(names, tableSuffix) }

// LogsAmong is the same for logs.
func LogsAmong(names []string) []string { return numbered(names, logSuffix) }

// LogNumber returns a log's, and false for the name of anything else.
func LogNumber(name string) (uint32, bool) {
	number, isLog := numberOf(name, logSuffix)
	return uint32(number), isLog
}

// Tables returns the sizes of those that are in use, by their numbers.
func (db *DB) Tables() (map[uint64]int64, error) {
	levels, err := db.pebble.SSTables()
	tables := map[uint64]int64{}
	for _, t := range slices.Concat(levels...) {
		tables[uint64(t.BackingSSTNum)] = int64(t.Size)
	}
	return tables, err
}

// CheckTable reads one from the disk, past every cache.
func CheckTable(ctx context.Context, fsys vfs.FS, path string) error {
	table, err := openTable(ctx, fsys, path)
	if err != nil {
		return err
	}
	return errors.Join(table.ValidateBlockChecksums(), table.Close())
}

// numberOf returns the number of a file of Pebble's, if its name has that suffix.
func numberOf(name, suffix string) (uint64, bool) {
	digits, ok := strings.CutSuffix(name, suffix)
	number, err := strconv.ParseUint(digits, 10, 64)
	return number, ok && err == nil
}

// numbered returns the files of one kind, oldest first.
func numbered(names []string, suffix string) []string {
	names = slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		_, ok := numberOf(name, suffix)
		return !ok
	})
	slices.SortFunc(names, byNumber)
	return names
}

// byNumber orders names that differ only in a number.
func byNumber(a, b string) int { return cmp.Or(len(a)-len(b), strings.Compare(a, b)) }

// MissingMarkers returns the stand-ins for those that are not among the names.
func MissingMarkers(names []string) (markers []string) {
	with := func(prefix string) []string {
		return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !strings.HasPrefix(name, prefix) })
	}
	manifests := with(manifestPrefix)
	if len(manifests) > 0 && len(with(manifestMarker)) == 0 {
		markers = append(markers, manifestMarker+"000001."+slices.MaxFunc(manifests, byNumber))
	}
	if len(manifests) > 0 && len(with(formatMarker)) == 0 {
		markers = append(markers, formatMarker+"000001."+pebbleFormat.String())
	}
	return markers
}

// AwaitCleaning is for tests. It returns once the files that nobody needs have been removed.
func (db *DB) AwaitCleaning() { db.pebble.TestOnlyWaitForCleaning() }

// TablesWith is for tests too. It returns the names of those that overlap a span.
func (db *DB) TablesWith(keys Span) (names []string, err error) {
	levels, err := db.pebble.SSTables(pebble.WithKeyRangeFilter(keys.From, keys.To))
	for _, t := range slices.Concat(levels...) {
		names = append(names, TableName(uint64(t.BackingSSTNum)))
	}
	return names, err
}
