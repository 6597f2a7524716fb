package store

import (
	"bytes"
	"runtime"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"twinbox.dev/twinbox/internal/storage/disk"
)

// Most of what a lookup or a write costs in Pebble is cache misses, which keys that come in order share.
// The account is locked meanwhile, so many lookups are also made side by side.
const (
	keysPerFinder = 64
	mostFinders   = 8
	sortedWrites  = 512 // and more
)

// GetAll implements ledger.KV.
func (a *Account) GetAll(keys [][]byte) [][]byte {
	values, order := make([][]byte, len(keys)), make([]int, len(keys))
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(i, j int) int { return bytes.Compare(keys[i], keys[j]) })
	finders := max(1, min(len(keys)/keysPerFinder, mostFinders, runtime.GOMAXPROCS(0)/2))
	var all []*pebble.Iterator
	var finding sync.WaitGroup
	for share := range slices.Chunk(order, len(keys)/finders+1) {
		it, err := a.reader().NewIter(disk.Finding())
		if a.check(err); err != nil {
			break
		}
		all = append(all, it)
		finding.Go(func() {
			key := bytes.Clone(a.key[:a.prefix])
			for _, i := range share {
				key = append(key[:a.prefix], keys[i]...)
				if value, found := disk.Find(it, key); found {
					values[i] = append([]byte{}, value...)
				} else if it.Error() != nil { // which the next seek would clear
					return
				}
			}
		})
	}
	finding.Wait()
	for _, it := range all {
		a.check(it.Close())
	}
	return values
}

// inOrder returns a batch with the same effect as one that it takes, and that is quicker to commit.
func (s *Store) inOrder(batch *pebble.Batch) *pebble.Batch {
	if batch.Count() < sortedWrites {
		return batch
	}
	type write struct {
		key, value []byte
		index      int32
		sets       bool
	}
	writes := make([]write, 0, batch.Count())
	for r := batch.Reader(); ; {
		kind, key, value, ok, err := r.Next()
		if err == nil && !ok {
			break
		} else if err != nil || kind != pebble.InternalKeyKindSet && kind != pebble.InternalKeyKindDelete {
			return batch
		}
		writes = append(writes, write{key, value, int32(len(writes)), kind == pebble.InternalKeyKindSet})
	}
	slices.SortFunc(writes, func(x, y write) int {
		if order := bytes.Compare(x.key, y.key); order != 0 {
			return order
		}
		return int(x.index - y.index)
	})
	sorted := s.db.NewBatchWithSize(batch.Len())
	for i, w := range writes { // without an index, neither can fail
		switch {
		case i+1 < len(writes) && bytes.Equal(w.key, writes[i+1].key):
		case w.sets:
			_ = sorted.Set(w.key, w.value, nil)
		default:
			_ = sorted.Delete(w.key, nil)
		}
	}
	_ = batch.Close() // which only frees memory
	return sorted
}
