package store_test

import (
	"bytes"
	"fmt"
	"log/slog"
	"maps"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/meta"
	"twinbox.dev/twinbox/internal/storage/store"
)

func openOn(t *testing.T, fs vfs.FS) *store.Store {
	t.Helper()
	s := must.Get(store.Open(store.Options{FS: fs, Dir: "/data", Witness: "/state/witness", Log: slog.New(slog.DiscardHandler)}))(t)
	t.Cleanup(func() { must.Succeed(t, s.Close()) })
	return s
}

var bulkAccounts = [...]string{"zoe", "ann"}

// commitOld leaves some keys for commitBulk to replace. It doesn't sync them.
func commitOld(t *testing.T, s *store.Store) {
	for _, name := range append(bulkAccounts[:], "bystander") {
		a := s.Account(name)
		for _, key := range []string{"e-old", "h", "m-old", "m-stays"} {
			a.Set([]byte(key), []byte("old"))
		}
		a.Link(mailbox.ContentID{1}, mailbox.ID{1})
		must.Get(a.Commit())(t)
	}
}

// commitBulk has a write of each kind, and some that undo others.
func commitBulk(t *testing.T, s *store.Store) {
	var steps []store.Step
	for _, name := range bulkAccounts {
		a := s.Account(name)
		a.Set([]byte("e-early"), []byte("new"))
		a.DeleteRange([]byte("e"), []byte("f"))
		a.DeleteRange([]byte("e-"), []byte("g"))
		a.Set([]byte("h"), []byte("first"))
		a.Delete([]byte("m-old"))
		a.Unlink(mailbox.ContentID{1}, mailbox.ID{1})
		var references []ledger.Reference
		for i := range byte(250) {
			a.Set(fmt.Append(nil, "e", i), bytes.Repeat([]byte{i}, 10_000))
			references = append(references, ledger.Reference{Content: mailbox.ContentID{^i}, Message: mailbox.ID{i}})
		}
		a.LinkAll(references)
		a.Unlink(references[0].Content, references[0].Message)
		a.Set([]byte("h"), []byte("last"))
		steps = append(steps, store.Step{Keys: a})
	}
	must.Succeed(t, s.Wait(must.Get(s.Commit(steps...))(t)))
}

// recordsOf returns those of the accounts, and of their bodies. It gives those on an account's shelf the keys that they would otherwise have, and leaves any others as they are.
func recordsOf(t *testing.T, s *store.Store) map[string]string {
	records := map[string]string{}
	it := must.Get(s.DB().NewIter(meta.Span{To: []byte("c")}))(t)
	for ok := it.First(); ok; ok = it.Next() {
		if isPlate := it.Key()[0] == 'A' && len(it.Key()) == 1+8+1; !isPlate { // a shelf's own key
			records[string(it.Key())] = string(it.Value())
		}
	}
	must.Succeed(t, it.Close())
	for home, shelf := range maps.Clone(records) {
		if home[0] != 'a' || !strings.HasSuffix(home, "\x00") {
			continue
		}
		delete(records, home)
		for key, value := range maps.Clone(records) {
			if strings.HasPrefix(key, home) {
				t.Errorf("%q is left behind", key)
			}
			rest, shelved := strings.CutPrefix(key, "A"+shelf+home[1:])
			if shelved {
				delete(records, key)
				records[home+rest] = value
			}
		}
	}
	return records
}

func withFault(fs vfs.FS, fault func(errorfs.Op) error) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(fault))
}

func TestALargeCommitIsTheSameInTablesAsInTheLog(t *testing.T) {
	noRoom := func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, ".incoming") {
			return syscall.ENOSPC
		}
		return nil
	}
	byTables, byLog := openOn(t, vfs.NewMem()), openOn(t, withFault(vfs.NewMem(), noRoom))
	for _, s := range []*store.Store{byTables, byLog} {
		commitOld(t, s)
		commitBulk(t, s)
		commitOld(t, s)
		commitBulk(t, s)
	}
	if ingests := [...]uint64{byTables.DB().Stats().Ingests, byLog.DB().Stats().Ingests}; ingests != [...]uint64{2, 0} {
		t.Errorf("the stores have taken tables %d times", ingests)
	}
	if got, want := recordsOf(t, byTables), recordsOf(t, byLog); !maps.Equal(got, want) || len(want) < 1000 {
		t.Errorf("the tables leave %d records, and the log %d others", len(got), len(want))
	}
}

func TestALargeCommitSurvivesAPowerLossWholeOrNotAtAll(t *testing.T) {
	fs := vfs.NewCrashableMem()
	var mu sync.Mutex
	var images []*vfs.MemFS
	var risky atomic.Bool
	s := openOn(t, withFault(fs, func(op errorfs.Op) error {
		if syncs := op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData; syncs && risky.Load() {
			mu.Lock()
			defer mu.Unlock()
			images = append(images, fs.CrashClone(vfs.CrashCloneCfg{}))
		}
		return nil
	}))
	commitOld(t, s)
	must.Succeed(t, s.Sync())
	before := recordsOf(t, s)
	risky.Store(true)
	commitBulk(t, s)
	risky.Store(false)
	after := recordsOf(t, s)

	mu.Lock()
	defer mu.Unlock()
	for i, image := range images {
		if got := recordsOf(t, openOn(t, image)); !maps.Equal(got, before) && !maps.Equal(got, after) {
			t.Errorf("at sync %d it leaves %d records, and not %d or %d", i, len(got), len(before), len(after))
		}
		if names := must.Get(image.List("/data/meta"))(t); strings.Contains(fmt.Sprint(names), ".incoming") {
			t.Errorf("at sync %d it leaves the files %v", i, names)
		}
	}
	if !maps.Equal(recordsOf(t, openOn(t, fs.CrashClone(vfs.CrashCloneCfg{}))), after) {
		t.Error("it is lost, though its ticket was durable")
	}
}

// Bug S53. The race that spoils a checkpoint has no call on the disk by which to aim at it.
func TestALargeCommitWaitsForACheckpoint(t *testing.T) {
	var s *store.Store
	var begun atomic.Bool
	committed := make(chan struct{})
	s = openOn(t, withFault(vfs.NewMem(), func(op errorfs.Op) error {
		if strings.HasPrefix(op.Path, "/data/checkpoint/meta") && !begun.Swap(true) {
			go func() {
				defer close(committed)
				commitBulk(t, s)
			}()
			select {
			case <-committed:
				t.Error("Pebble has taken tables in the middle of a checkpoint")
			case <-time.After(time.Second):
			}
		}
		return nil
	}))
	commitOld(t, s)
	_, err := s.Checkpoint()
	<-committed
	must.Succeed(t, err)
}
