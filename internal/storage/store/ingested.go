package store

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Only the manifest has the sequence number of a table that Pebble has taken as it was, and the log has only its name.
// This file gives such a table its place in a recovery without the manifest.

// stamp is a property of the table: a sequence number between those of its accounts' earlier commits and their later ones.
type stamp pebble.SeqNum

const stampName = "twinbox.sequence"

// newStamp needs the accounts to be locked.
func (s *Store) newStamp() (stamp, error) {
	batch := s.db.NewBatch()
	defer batch.Close()
	err := cmp.Or(batch.LogData(nil, nil), batch.Commit(pebble.NoSync))
	return stamp(batch.SeqNum()), err
}

// stampOf returns 0 for a table of Pebble's own.
func stampOf(table *sstable.Reader) sstable.SyntheticSeqNum {
	value := []byte(table.UserProperties[stampName])
	if len(value) < 8 {
		return 0
	}
	return sstable.SyntheticSeqNum(binary.BigEndian.Uint64(value[len(value)-8:]))
}

// FinishTable implements sstable.BlockPropertyCollector, like the methods that follow.
func (n stamp) FinishTable(buf []byte) ([]byte, error) {
	return binary.BigEndian.AppendUint64(buf, uint64(n)), nil
}

func (stamp) Name() string                                           { return stampName }
func (stamp) AddPointKey(sstable.InternalKey, []byte) error          { return nil }
func (stamp) AddRangeKeys(sstable.Span) error                        { return nil }
func (stamp) AddCollectedWithSuffixReplacement(_, _, _ []byte) error { return nil }
func (stamp) SupportsSuffixReplacement() bool                        { return false }
func (stamp) FinishDataBlock(buf []byte) ([]byte, error)             { return buf, nil }
func (stamp) AddPrevDataBlockToIndexBlock()                          {}
func (stamp) FinishIndexBlock(buf []byte) ([]byte, error)            { return buf, nil }

// overlap is among the writes of every such commit.
var overlap = write{key: []byte{ingestKey}, kind: pebble.InternalKeyKindDelete}

// ensureNote has Pebble note the next tables in its log. It does that only if they overlap a memtable, and its queue of those is short.
func (s *Store) ensureNote() error {
	if s.db.Metrics().MemTable.Count > 2 {
		if err := s.db.Flush(); err != nil {
			return err
		}
	}
	return s.db.Delete(overlap.key, pebble.NoSync)
}

// ingestedBy returns the tables, if a batch of the log is Pebble's note that it has taken some.
func ingestedBy(batch []byte) (tables []string) {
	for r := batchrepr.Read(batch); ; {
		kind, key, _, ok, _ := r.Next()
		if !ok || kind != pebble.InternalKeyKindIngestSST {
			return tables
		}
		number, _ := binary.Uvarint(key)
		tables = append(tables, pebble.TableNum(number).String()+tableSuffix)
	}
}

// replayable returns the logs' batches after the last that names a table which has gone. A compaction
// has merged that one with all that came before, and to replay those batches without it would undo it.
func replayable(logs []logFile, tables []string) (batches [][]byte) {
	gone := func(name string) bool { return !slices.Contains(tables, name) }
	for _, log := range logs {
		for _, batch := range log.batches {
			batches = append(batches, batch)
			if slices.ContainsFunc(ingestedBy(batch), gone) {
				batches = nil
			}
		}
	}
	return batches
}

// replayTable adds to a batch all that such a table does.
func replayTable(batch *pebble.Batch, fsys vfs.FS, path string) (err error) {
	var m merger
	defer func() { err = cmp.Or(err, m.close()) }()
	if err := m.add(fsys, path); err != nil {
		return err
	}
	// None of these can fail without an index.
	for _, e := range m.erased {
		_ = batch.DeleteRange(e.from, e.to, nil)
	}
	for _, c := range m.next {
		for more := true; more; more = c.advance(false) {
			if c.key.Kind() == pebble.InternalKeyKindSet {
				_ = batch.Set(c.key.UserKey, c.value, nil)
			} else {
				_ = batch.Delete(c.key.UserKey, nil)
			}
		}
	}
	return nil
}
