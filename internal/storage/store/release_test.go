package store_test

import (
	"encoding/binary"
	"runtime"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/fakeclock"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/meta"
)

func numbered(i int) (m mailbox.Message) {
	binary.BigEndian.PutUint32(m.ID[:], uint32(i+1))
	binary.LittleEndian.PutUint32(m.Content[:], uint32(i+1))
	m.Folder, m.Size = mailbox.InboxID, 1
	return m
}

func (s side) step(change func(*ledger.Ledger)) {
	kv := s.meta.Account("u")
	l := ledger.Open(kv, 1)
	change(l)
	l.Flush()
	must.Get(kv.Commit())(s.t)
}

// stock gives the account so many messages, and as many in its bin.
func (s side) stock(n int) {
	for first := 0; first < n; first += 1000 {
		s.step(func(l *ledger.Ledger) {
			for i := first; i < first+1000; i++ {
				m := l.PutFact(numbered(i), 0)
				l.PutBinned(ledger.Binned{ID: m.ID, Content: m.Content, Size: 1})
			}
		})
	}
	must.Succeed(s.t, s.meta.Sync())
}

func (s side) keysUnder(first byte) (n int64) {
	it := must.Get(s.meta.DB().NewIter(meta.Under(first)))(s.t)
	defer it.Close()
	for it.First(); it.Valid(); it.Next() {
		n++
	}
	return n
}

// wantReferencesInStep returns how many messages the account has.
func (s side) wantReferencesInStep() int {
	s.t.Helper()
	l := ledger.Open(s.meta.Account("u"), 1)
	messages, binned := int64(len(l.MessagesWhere(func(*ledger.Message) bool { return true }))), int64(len(l.AllBinned()))
	linked, retained, listed := s.keysUnder('b'), s.keysUnder('K'), s.keysUnder('R')
	if l.Messages != messages || linked != messages || l.Bin.Messages != binned || retained != binned || listed > 0 {
		s.t.Errorf("%d messages count as %d, and have %d references; %d in the bin count as %d, and have %d; %d keys of lists are left",
			messages, l.Messages, linked, binned, l.Bin.Messages, retained, listed)
	}
	return int(messages)
}

func liveHeap() int64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc)
}

// Bug OP6.
func TestAWipeKeepsNothingInMemoryForEachMessage(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		s := openSide(t, vfs.NewMem())
		s.stock(40_000)
		must.Succeed(t, s.meta.DB().Flush())
		before := liveHeap()
		s.step(func(l *ledger.Ledger) {
			l.Wipe()
			if grown := liveHeap() - before; grown > 16<<20 { // the disk is in memory too
				t.Errorf("the step holds %d MiB", grown>>20)
			}
		})
		if left := s.wantReferencesInStep(); left > 0 {
			t.Errorf("%d messages are left", left)
		}
	})
}

// The step takes one message up again, as a copy does that follows the emptying.
func TestACrashInALargeWipeLeavesAllOrNothing(t *testing.T) {
	const stocked = 7000
	fakeclock.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		var images []*vfs.MemFS
		fs, writes := vfs.NewCrashableMem(), -1
		s := openSide(t, withFault(fs, func(op errorfs.Op) error {
			mu.Lock()
			defer mu.Unlock()
			if writes >= 0 && op.Kind == errorfs.OpFileWrite {
				if writes++; writes%16 == 6 {
					images = append(images, crash(fs, 100))
				}
			}
			return nil
		}))
		s.stock(stocked)
		must.Succeed(t, s.meta.DB().Flush())
		mu.Lock()
		writes = 0
		mu.Unlock()
		s.step(func(l *ledger.Ledger) {
			l.Wipe()
			l.PutFact(numbered(stocked-1), 0)
		})
		if left := s.wantReferencesInStep(); left != 1 {
			t.Errorf("%d messages are left", left)
		}
		s.close()
		outcomes := map[int]int{}
		for _, image := range images {
			s := openSide(t, image)
			outcomes[s.wantReferencesInStep()]++
			s.close()
		}
		if len(outcomes) != 2 || outcomes[stocked] == 0 || outcomes[1] == 0 {
			t.Errorf("the crashes, by how many messages each left: %v", outcomes)
		}
	})
}

// A start works off only the last epoch's lists, so it must do that before its own epoch is on disk.
func TestASecondCrashInTheStartAfterALargeWipeLeavesNoReference(t *testing.T) {
	// crashes returns an image for some of the writes of some work.
	crashes := func(t *testing.T, fs *vfs.MemFS, every int, prepare, work func(side)) (images []*vfs.MemFS) {
		var mu sync.Mutex
		writes, counting := 0, prepare == nil
		s := openSide(t, withFault(fs, func(op errorfs.Op) error {
			mu.Lock()
			defer mu.Unlock()
			if counting && (op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileSyncData) {
				if writes++; writes%every == 0 {
					images = append(images, crash(fs, 100*(writes/every%2)))
				}
			}
			return nil
		}))
		if prepare != nil {
			prepare(s)
			mu.Lock()
			counting = true
			mu.Unlock()
		}
		work(s)
		s.close()
		return images
	}
	fakeclock.Test(t, func(t *testing.T) {
		stock, wipe := func(s side) { s.stock(7000) }, func(s side) { s.step((*ledger.Ledger).Wipe) }
		starts := 0
		for _, first := range crashes(t, vfs.NewCrashableMem(), 23, stock, wipe) {
			for _, second := range crashes(t, first, 7, nil, func(side) {}) {
				s := openSide(t, second)
				s.wantReferencesInStep()
				s.close()
				starts++
			}
		}
		if starts < 5 {
			t.Errorf("only %d pairs of crashes were tried", starts)
		}
	})
}
