package meta

import (
	"bytes"
	"cmp"
	"container/heap"
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/storage/disk"
)

// The manifest only says which tables are current, and in which level each lies. Without it they can still be merged, since every
// key has its sequence number. But nothing shows whether a table is missing, so nobody can vouch for the result.

// openTable has a reader of its own, as Pebble's would answer from its cache. So would the kernel.
func openTable(ctx context.Context, fsys vfs.FS, name string) (*sstable.Reader, error) {
	f, err := fsys.Open(name)
	if err != nil {
		return nil, err
	}
	disk.DropCache(f)
	readable, err := sstable.NewSimpleReadable(disk.Insistent{File: f})
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	defaults := new(pebble.Options)
	defaults.EnsureDefaults()
	table, err := sstable.NewReader(ctx, readable, defaults.MakeReaderOptions())
	if err != nil {
		return nil, errors.Join(err, readable.Close())
	}
	return table, nil
}

// cursor is a place in one table. That is open only while the merge is among its keys, as there may be more tables than descriptors.
type cursor struct {
	sstable.Iterator
	table *sstable.Reader // nil while it is closed
	path  string
	rank  int // higher for a later table
	key   pebble.InternalKey
	value []byte
}

// open reports false if the table has no first key, or is damaged. So is one that was being written.
func (c *cursor) open(fsys vfs.FS) (found bool, err error) {
	if c.table, err = openTable(context.Background(), fsys, c.path); err != nil {
		return false, UnlessDamage(err)
	}
	it, err := c.table.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return false, UnlessDamage(err)
	}
	c.Iterator = it
	return c.advance(true), nil
}

func (c *cursor) close() (err error) {
	if c.Iterator != nil {
		err = cmp.Or(UnlessDamage(c.Error()), UnlessDamage(c.Close()))
	}
	if c.table != nil {
		_ = c.table.Close() // it was only read
	}
	c.Iterator, c.table = nil, nil
	return err
}

// advance reports false at the table's end, or at damage.
func (c *cursor) advance(first bool) bool {
	step := c.Next
	if first {
		step = c.First
	}
	kv := step()
	if kv == nil {
		return false
	}
	var err error
	c.key = kv.K
	c.value, _, err = kv.Value(nil)
	return err == nil
}

// cursors is a heap, with the latest version of the lowest key on top.
type cursors []*cursor

func (h cursors) Len() int      { return len(h) }
func (h cursors) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *cursors) Push(c any)   { *h = append(*h, c.(*cursor)) }

func (h cursors) Less(i, j int) bool {
	a, b := h[i], h[j]
	return cmp.Or(bytes.Compare(a.key.UserKey, b.key.UserKey), cmp.Compare(b.key.SeqNum(), a.key.SeqNum()), b.rank-a.rank) < 0
}

func (h *cursors) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// erased is a range of keys that was deleted.
type erased struct {
	from, to []byte
	at       pebble.SeqNum
}

// merger merges tables.
type merger struct {
	fs      vfs.FS
	next    cursors
	erased  []erased
	highest pebble.SeqNum
}

// add passes over what is damaged.
func (m *merger) add(path string) error {
	c := &cursor{path: path, rank: len(m.next)}
	found, err := c.open(m.fs)
	if err == nil && c.table != nil {
		err = UnlessDamage(m.addErased(c.table))
	}
	if found {
		c.key = c.key.Clone()
		heap.Push(&m.next, c)
	}
	return cmp.Or(err, c.close())
}

func (m *merger) addErased(table *sstable.Reader) error {
	it, err := table.NewRawRangeDelIter(context.Background(), sstable.NoFragmentTransforms, sstable.NoReadEnv)
	if err != nil || it == nil {
		return err
	}
	defer it.Close()
	span, err := it.First()
	for ; span != nil; span, err = it.Next() {
		m.erased = append(m.erased, erased{bytes.Clone(span.Start), bytes.Clone(span.End), span.LargestSeqNum()})
	}
	return err
}

// each visits the keys that have a value, in order.
func (m *merger) each(visit func(key, value []byte) error) error {
	slices.SortFunc(m.erased, func(a, b erased) int { return bytes.Compare(a.from, b.from) })
	var last []byte
	var over []erased // the ranges that the key lies in
	for len(m.next) > 0 {
		c := m.next[0]
		if c.table == nil {
			found, err := c.open(m.fs)
			if err != nil {
				return err
			} else if !found { // it has been damaged since
				_ = heap.Pop(&m.next).(*cursor).close()
				continue
			}
		}
		if key := c.key.UserKey; !bytes.Equal(key, last) {
			last = append(last[:0], key...)
			if key[0] != ShelfKey { // a shelf never was in a log, so it may be later than one that is still to be flushed
				m.highest = max(m.highest, c.key.SeqNum())
			}
			for ; len(m.erased) > 0 && bytes.Compare(m.erased[0].from, key) <= 0; m.erased = m.erased[1:] {
				over = append(over, m.erased[0])
			}
			over = slices.DeleteFunc(over, func(e erased) bool { return bytes.Compare(e.to, key) <= 0 })
			set := c.key.Kind() == pebble.InternalKeyKindSet || c.key.Kind() == pebble.InternalKeyKindSetWithDelete
			if set && !slices.ContainsFunc(over, func(e erased) bool { return e.at > c.key.SeqNum() }) {
				if err := visit(key, c.value); err != nil {
					return err
				}
			}
		}
		if c.advance(false) {
			heap.Fix(&m.next, 0)
		} else if err := heap.Pop(&m.next).(*cursor).close(); err != nil {
			return err
		}
	}
	return nil
}

func (m *merger) close() (err error) {
	for _, c := range m.next {
		err = cmp.Or(err, c.close())
	}
	return err
}

// Merge fills an empty database from the tables and the logs of a folder.
func (db *DB) Merge(fsys vfs.FS, dir string, tables []string, logs []LogFile) (err error) {
	if tables, err = withoutObsolete(fsys, dir, tables); err != nil {
		return err
	}
	m := merger{fs: fsys}
	defer func() { err = cmp.Or(err, m.close()) }()
	for _, name := range tables {
		if err := m.add(fsys.PathJoin(dir, name)); err != nil {
			return err
		}
	}
	if err := m.each(db.Set); err != nil {
		return err
	}
	for _, log := range unflushed(logs, uint64(m.highest)) {
		for _, data := range log.Batches {
			batch := db.NewBatch()
			if err := batch.raw().SetRepr(data); err != nil {
				return err
			}
			if err := errors.Join(db.Apply(batch), batch.Close()); err != nil {
				return err
			}
		}
	}
	return nil
}

// unflushed returns the logs to replay over tables that reach a sequence number. One that has been flushed does
// no harm if all that came after it is replayed too, but on its own it would undo later changes.
func unflushed(logs []LogFile, highest uint64) []LogFile {
	logs = slices.DeleteFunc(slices.Clone(logs), func(l LogFile) bool { return len(l.Batches) == 0 })
	next := highest + 1
	for i, log := range slices.Backward(logs) {
		from, to := log.span()
		if to < next && to <= highest {
			return logs[i+1:]
		}
		next = from
	}
	return logs
}
