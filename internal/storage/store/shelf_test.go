package store

import (
	"bytes"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/meta"
	"twinbox.dev/twinbox/internal/storage/recovery"
)

// makeLarge pads an account's writes until they go on a shelf.
func makeLarge(a *Account) {
	a.Set([]byte("padding"), make([]byte, minShelf))
	a.Delete([]byte("padding"))
	a.LinkAll(nil)
}

// Bug S50.
func TestLargeCommitsKeepTheirOrderWithoutTheManifest(t *testing.T) {
	contents := func(db *meta.DB) map[string]string {
		all, it := map[string]string{}, must.Get(db.NewIter(meta.Span{To: []byte{meta.AccountKey + 1}}))(t)
		for it.First(); it.Valid(); it.Next() {
			all[string(it.Key())] = string(it.Value())
		}
		must.Succeed(t, it.Close())
		return all
	}
	for seed := range uint64(40) {
		fs, random := vfs.NewMem(), rand.New(rand.NewPCG(seed, 0))
		s := openIn(t, fs)
		for i := range 16 {
			a := s.Account(fmt.Sprint("u", random.IntN(3)))
			for range 4 {
				switch key := fmt.Appendf(nil, "%02d", random.IntN(20)); random.IntN(8) {
				case 0:
					a.DeleteRange(key, append(bytes.Clone(key[:1]), 'z'))
				case 1, 2:
					a.Delete(key)
				default:
					a.Set(key, fmt.Append(nil, i))
				}
			}
			if random.IntN(4) == 0 {
				makeLarge(a)
			}
			must.Get(a.Commit())(t)
			switch random.IntN(12) {
			case 0:
				must.Succeed(t, s.db.Flush())
			case 1:
				must.Succeed(t, s.db.Compact(t.Context(), a.full(nil), []byte{meta.AccountKey + 1}))
			}
		}
		want := contents(s.db)
		must.Succeed(t, s.Close())

		db := must.Get(meta.Open(meta.Options{FS: fs, Dir: "new"}, meta.Plain))(t)
		tables, logs := meta.TablesAmong(must.Get(fs.List("/data/meta"))(t)), must.Get(meta.ReadLogs(fs, "/data/meta"))(t)
		must.Succeed(t, db.Merge(fs, "/data/meta", tables, logs))
		if got := contents(db); !maps.Equal(got, want) {
			t.Errorf("seed %d: the tables and logs say %q, and not %q", seed, got, want)
		}
		must.Succeed(t, db.Close())
	}
}

func openIn(t *testing.T, fs vfs.FS) *Store {
	return must.Get(Open(Options{FS: fs, Dir: "/data", Witness: "/state/witness", Log: slog.New(slog.DiscardHandler)}))(t)
}

// commitKeys sets so many keys to one value.
func commitKeys(t *testing.T, a *Account, keys int, value string) {
	for i := range keys {
		a.Set(fmt.Appendf(nil, "x%03d", i), []byte(value))
	}
	must.Get(a.Commit())(t)
}

func valuesOf(kv ledger.KV) (values string) {
	kv.Scan([]byte{0}, []byte{0xff}, func(_, value []byte) bool {
		values += string(value)
		return true
	})
	return values
}

func TestAnAccountReadsTheSameWhereverItHasMoved(t *testing.T) {
	fs := vfs.NewMem()
	s := openIn(t, fs)
	a := s.Account("ann")
	commitKeys(t, a, 100, "0")
	commitKeys(t, s.Account("bob"), 1, "b")
	want := strings.Repeat("0", 100)
	for _, value := range []string{"1", "2"} {
		unlocked := s.Account("ann")
		before, release := a.Snapshot()
		makeLarge(a)
		commitKeys(t, a, 1, value)
		commitKeys(t, a, 2, value)
		if got := valuesOf(before); got != want {
			t.Errorf("a snapshot from before the move has %q", got)
		}
		release()
		after, release := unlocked.Snapshot()
		want = value + value + want[2:]
		if got := [...]string{valuesOf(a), valuesOf(s.Account("ann")), valuesOf(after)}; got != [...]string{want, want, want} {
			t.Errorf("after the move it has %q", got)
		}
		release()
	}
	must.Succeed(t, s.Close())

	s = openIn(t, fs)
	defer s.Close()
	backup := must.Get(OpenBackup(fs, must.Get(s.Checkpoint())(t)))(t)
	defer backup.DB().Close()
	for _, s := range []*Store{s, backup} {
		listed := must.Get(s.Accounts(""))(t)
		if got := valuesOf(s.Account("ann")) + valuesOf(s.Account("bob")); got != want+"b" || len(listed) != 2 {
			t.Errorf("once it is opened again, %v have %q", listed, got)
		}
	}
}

func TestShelvesGoStraightIntoTheLastLevelBesideLiveMail(t *testing.T) {
	s := openIn(t, vfs.NewMem())
	defer s.Close()
	names := []string{"max", "ann", "zoe"}
	for _, name := range names {
		for _, other := range names {
			commitKeys(t, s.Account(other), 1, "live")
		}
		must.Succeed(t, s.db.Compact(t.Context(), []byte{0}, []byte{0xff}))
		a := s.Account(name)
		commitKeys(t, a, 1, "live")
		before := s.db.Stats()
		makeLarge(a)
		commitKeys(t, a, 100, "old")
		after := s.db.Stats()
		if after.IngestedLast == before.IngestedLast || after.Flushes != before.Flushes {
			t.Errorf("%s's snapshot has left\n%+v", name, after)
		}
	}
}

func TestASalvageFindsShelvesWithoutTheTableThatNamesThem(t *testing.T) {
	fs := vfs.NewMem()
	s := openIn(t, fs)
	names := []string{"max", "ann", "zoe", "ann"}
	for _, name := range names {
		a := s.Account(name)
		makeLarge(a)
		commitKeys(t, a, 1, name)
	}
	must.Succeed(t, s.db.Flush())
	tables := must.Get(s.db.TablesWith(meta.Under(meta.AccountKey)))(t)
	must.Succeed(t, s.Close())
	for _, table := range tables {
		must.Succeed(t, fs.Remove("/data/meta/"+table))
	}
	must.Succeed(t, fs.Rename("/data/meta", s.path(recovery.DamagedDir)))

	damaged := must.Get(s.openSalvage(ledger.Position{}, nil))(t)
	defer damaged.close()
	found := damaged.accounts()
	for _, name := range names {
		if found[name] == nil || valuesOf(damaged.account(name, found[name])) != name {
			t.Errorf("%s is lost, among %q", name, found)
		}
	}
}

func TestSnapshotsThatComeTogetherAreAllShelved(t *testing.T) {
	s := openIn(t, vfs.NewMem())
	defer s.Close()
	var steps sync.WaitGroup
	for i := range 32 {
		steps.Go(func() {
			name := fmt.Sprint("u", i)
			a := s.Account(name)
			makeLarge(a)
			commitKeys(t, a, 1, name)
			if again := s.Account(name); valuesOf(again) != name || again.key[0] != meta.ShelfKey {
				t.Errorf("%s has %q under %q", name, valuesOf(again), again.key)
			}
		})
	}
	steps.Wait()
}

// fewFiles lets only so many be open for reading. It is for one goroutine.
type fewFiles struct {
	vfs.FS
	left int
}

type countedFile struct {
	vfs.File
	left *int
}

func (f *fewFiles) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if f.left == 0 {
		return nil, syscall.EMFILE
	}
	file, err := f.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	f.left--
	return countedFile{file, &f.left}, nil
}

func (f countedFile) Close() error {
	*f.left++
	return f.File.Close()
}

func TestMoreShelvesThanDescriptorsAreReadWithoutTheManifest(t *testing.T) {
	const accounts = 30
	fs := vfs.NewMem()
	s := openIn(t, fs)
	for i := range accounts {
		a := s.Account(fmt.Sprint("u", i))
		makeLarge(a)
		commitKeys(t, a, 2, "x")
	}
	must.Succeed(t, s.Close())

	merged := newStore(s.opts)
	merged.db = must.Get(meta.Open(meta.Options{FS: fs, Dir: "new"}, meta.Plain))(t)
	defer merged.db.Close()
	tables, logs := meta.TablesAmong(must.Get(fs.List("/data/meta"))(t)), must.Get(meta.ReadLogs(fs, "/data/meta"))(t)
	must.Succeed(t, merged.db.Merge(&fewFiles{fs, accounts / 3}, "/data/meta", tables, logs))
	for i := range accounts {
		if got := valuesOf(merged.Account(fmt.Sprint("u", i))); got != "xx" {
			t.Errorf("account %d has %q", i, got)
		}
	}
}

// Bug B70.
func TestAShelfThatIsCompactedEarlyHidesNoLogWithoutTheManifest(t *testing.T) {
	fs := vfs.NewCrashableMem()
	s := openIn(t, fs)
	for _, neighbour := range []shelf{{1}, {3}} {
		must.Succeed(t, s.db.Set(append(neighbour.prefixOf("max"), 'x'), nil))
	}
	must.Succeed(t, s.db.Flush())
	commitKeys(t, s.Account("ann"), 1, "only in the log")
	reader := s.db.NewSnapshot() // which has the compaction keep sequence numbers
	late := func(w *meta.TableWriter) error { return w.Set(append(shelf{2}.prefixOf("zoe"), 'x'), nil) }
	must.Succeed(t, s.db.Ingest([]meta.Table{late}, s.Sync))
	must.Succeed(t, s.db.Compact(t.Context(), []byte{meta.ShelfKey}, []byte{meta.ShelfKey + 1}))
	must.Succeed(t, reader.Close())
	defer s.Close()

	merged := newStore(s.opts)
	merged.db = must.Get(meta.Open(meta.Options{FS: fs, Dir: "new"}, meta.Plain))(t)
	defer merged.db.Close()
	image := fs.CrashClone(vfs.CrashCloneCfg{})
	tables, logs := meta.TablesAmong(must.Get(image.List("/data/meta"))(t)), must.Get(meta.ReadLogs(image, "/data/meta"))(t)
	must.Succeed(t, merged.db.Merge(image, "/data/meta", tables, logs))
	if got := valuesOf(merged.Account("ann")); got != "only in the log" {
		t.Errorf("the account has %q", got)
	}
}
