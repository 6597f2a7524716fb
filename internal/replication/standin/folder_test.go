package standin

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/disk"
)

const firstFile = "/lodged/a-1.stream"

func watched(fs vfs.FS, before func(errorfs.Op) error) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(before))
}

func isSync(op errorfs.Op) bool {
	return op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData
}

func entryAt(i uint64, round int) string { return fmt.Sprintf("%d/%-*d", i, 20+int(i*977%9000), round) }

// The power fails before each call to the disk in turn, and some of what was not synced is there all the same.
func TestAPowerCutLosesNothingThatWasConfirmedAndDamagesNothing(t *testing.T) {
	for seed := range uint64(20) {
		random, mem := rand.New(rand.NewPCG(seed, 0)), vfs.NewCrashableMem()
		for round := range 4 { // each on a disk that the last has left
			type cut struct {
				fs        *vfs.MemFS
				confirmed uint64
			}
			var cuts []cut
			var confirmed uint64
			f := open(t, watched(mem, func(errorfs.Op) error {
				cuts = append(cuts, cut{mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(101), RNG: random}), confirmed})
				return nil
			}), 1<<30)
			for _, info := range must.Get(f.List(t.Context()))(t) {
				confirmed = info.Length
			}
			for range 3 {
				var last func() error
				at := confirmed
				for range 1 + random.IntN(4) {
					last, at = f.Begin(t.Context(), batch("a-1", at, fmt.Sprint(at+2), entryAt(at, round), entryAt(at+1, round))), at+2
				}
				must.Succeed(t, last())
				confirmed = at
			}
			next := cuts[random.IntN(len(cuts))].fs.CrashClone(vfs.CrashCloneCfg{})
			for _, c := range cuts {
				checkAfterCut(t, open(t, c.fs, 1<<30), c.confirmed)
			}
			mem = next
		}
	}
}

func checkAfterCut(t *testing.T, f *Folder, confirmed uint64) {
	t.Helper()
	list := must.Get(f.List(t.Context()))(t)
	if len(list) == 0 && confirmed == 0 {
		return
	}
	if len(list) != 1 || list[0].Length < confirmed || list[0].Damaged || string(list[0].Note) != fmt.Sprint(list[0].Length) {
		t.Fatalf("%d entries were confirmed, and there is %+v", confirmed, list)
	}
	latest := 0
	must.Succeed(t, f.Read(t.Context(), "a-1", 0, func(i uint64, entry []byte) error {
		var round int
		if _, err := fmt.Sscanf(string(entry), "%d/%d", new(int), &round); err != nil || string(entry) != entryAt(i, round) || round < latest {
			return fmt.Errorf("entry %d is %.20s, after one of round %d", i, entry, latest)
		}
		latest = round
		return nil
	}))
}

func TestADropThatIsCutShortLeavesTheStreamOrItsHead(t *testing.T) {
	mem := vfs.NewCrashableMem()
	var cuts []*vfs.MemFS
	f := open(t, watched(mem, func(errorfs.Op) error {
		for _, percent := range []int{0, 100} {
			cuts = append(cuts, mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: rand.New(rand.NewPCG(1, 1))}))
		}
		return nil
	}), 1<<20)
	must.Succeed(t, Append(t.Context(), f, batch("a-1", 0, "n", "head", "mail")))
	cuts = nil
	must.Succeed(t, f.Drop(t.Context(), "a-1", 2))
	for _, fs := range cuts {
		after := open(t, fs, 1<<20)
		must.Succeed(t, after.Drop(t.Context(), "a-1", 2))
		wantList(t, after, "a-1 head n 2 dropped")
	}
	done := mem.CrashClone(vfs.CrashCloneCfg{})
	if names := must.Get(done.List("/lodged"))(t); len(names) != 1 {
		t.Fatalf("left %q", names)
	}
	wantList(t, open(t, done, 1<<20), "a-1 head n 2 dropped")
}

func rewrite(t testing.TB, fs vfs.FS, name string, change func([]byte) []byte) {
	must.Succeed(t, disk.WriteFile(fs, name, string(change(must.Get(disk.ReadFile(fs, name))(t)))))
}

func TestDamageIsToldOfAndCostsOnlyItsBatch(t *testing.T) {
	for spoilt, want := range map[string][]string{
		"second": {"0:head", "2:third", "3:last"},
		"last":   {"0:head", "1:second", "2:third"}, // only the mark at the end tells this from a torn write
		"head":   {"1:second", "2:third", "3:last"},
	} {
		for name, view := range map[string]func(Keeper) Keeper{"here": func(k Keeper) Keeper { return k }, "over calls": overCalls} {
			t.Run(spoilt+" "+name, func(t *testing.T) {
				fs := vfs.NewMem()
				f := open(t, fs, 1<<20)
				for i, e := range []string{"head", "second", "third", "last"} {
					must.Succeed(t, Append(t.Context(), f, batch("a-1", uint64(i), "", e)))
				}
				must.Succeed(t, f.Close())
				rewrite(t, fs, firstFile, func(b []byte) []byte { return bytes.Replace(b, []byte(spoilt), bytes.ToUpper([]byte(spoilt)), 1) })
				k := view(open(t, fs, 1<<20))
				if info := must.Get(k.List(t.Context()))(t)[0]; !info.Damaged || info.Length != 4 {
					t.Fatalf("listed %+v", info)
				}
				wantEntries(t, k, "a-1", 0, ErrDamaged, want...)
			})
		}
	}
}

func TestAFileThatIsCutShortTellsItsWriterTheLength(t *testing.T) {
	fs := vfs.NewMem()
	f := open(t, fs, 1<<20)
	must.Succeed(t, Append(t.Context(), f, batch("a-1", 0, "n1", "head")))
	must.Succeed(t, Append(t.Context(), f, batch("a-1", 1, "n2", "second")))
	must.Succeed(t, f.Close())
	rewrite(t, fs, firstFile, func(b []byte) []byte { return b[:bytes.Index(b, []byte("second"))] })
	f = open(t, fs, 1<<20)
	wantList(t, f, "a-1 head n1 1")
	wantLength(t, Append(t.Context(), f, batch("a-1", 2, "", "third")), 1)
}

func TestBatchesShareOneSyncAndAFailedOneIsNeverTriedAgain(t *testing.T) {
	var syncs atomic.Int64
	var failing atomic.Bool
	f := open(t, watched(vfs.NewMem(), func(op errorfs.Op) error {
		if isSync(op) && syncs.Add(1) > 0 && failing.Swap(false) {
			return errors.New("a bad sector")
		}
		return nil
	}), 1<<20)
	must.Succeed(t, Append(t.Context(), f, batch("a-1", 0, "", "head")))
	syncs.Store(0)
	first, second := f.Begin(t.Context(), batch("a-1", 1, "", "x")), f.Begin(t.Context(), batch("a-1", 2, "n", "y"))
	wantList(t, f, "a-1 head  1")
	if must.Succeed(t, errors.Join(first(), second())); syncs.Load() != 1 {
		t.Fatalf("%d syncs", syncs.Load())
	}
	failing.Store(true)
	first, second = f.Begin(t.Context(), batch("a-1", 3, "", "x")), f.Begin(t.Context(), batch("a-1", 4, "", "y"))
	if first() == nil || second() == nil || Append(t.Context(), f, batch("a-1", 5, "", "z")) == nil {
		t.Fatal("a batch was confirmed after a failed sync")
	}
	wantList(t, f, "a-1 head n 3")
	must.Succeed(t, Append(t.Context(), f, batch("a-2", 0, "", "head")))
	must.Succeed(t, f.Drop(t.Context(), "a-1", 3))
}

type nearlyFull struct {
	vfs.FS
	free uint64
}

func (fs *nearlyFull) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: fs.free}, nil
}

func TestAFolderLeavesATenthOfItsDisk(t *testing.T) {
	fs := &nearlyFull{vfs.NewMem(), 1<<30/10 + 1<<20}
	f := open(t, fs, 1<<40)
	wantError(t, Append(t.Context(), f, batch("a-1", 0, "", "head", strings.Repeat("x", 2<<20))), ErrFull)
	must.Succeed(t, Append(t.Context(), f, batch("a-1", 0, "", "head", strings.Repeat("x", 1<<19))))
}

// Bug LX11.
func TestAFolderAlsoLeavesWhatItsNeighbourNeeds(t *testing.T) {
	const needs = 128 << 20
	f := open(t, &nearlyFull{vfs.NewMem(), 1<<30/10 + needs + 1<<20}, 1<<40)
	f.ShareDisk(func() int64 { return needs })
	if room := must.Get(RoomOf(t.Context(), Seal(f, having("key"))))(t); room != 1<<20 {
		t.Errorf("it has room for %d bytes", room)
	}
	wantError(t, Append(t.Context(), f, batch("a-1", 0, "", "head", strings.Repeat("x", 2<<20))), ErrFull)
	must.Succeed(t, Append(t.Context(), f, batch("a-1", 0, "", "head", strings.Repeat("x", 1<<19))))
}

func TestOneSidesDroppedStreamsNeverCrowdOutTheOthers(t *testing.T) {
	fs := vfs.NewMem()
	f := open(t, fs, 1<<20)
	want := []string{"b-0 head  1 dropped"}
	for i := range 2 * KeptDropped {
		name := fmt.Sprint("a-", 999-i)
		if i == 0 {
			name = "b-0"
		} else if i >= KeptDropped {
			want = append([]string{name + " head  1 dropped"}, want...)
		}
		must.Succeed(t, Append(t.Context(), f, batch(name, 0, "", "head")))
		must.Succeed(t, f.Drop(t.Context(), name, 1))
		if i%7 == 0 {
			f = open(t, fs, 1<<20)
		}
	}
	wantList(t, f, want...)
}

func FuzzStreamFile(f *testing.F) {
	fs := vfs.NewMem()
	folder := open(f, fs, 1<<20)
	for i := range uint64(3) {
		must.Succeed(f, Append(f.Context(), folder, batch("a-1", 2*i, "note", "x", "y")))
	}
	f.Add(bytes.TrimRight(must.Get(disk.ReadFile(fs, firstFile))(f), "\x00"))
	f.Fuzz(func(t *testing.T, data []byte) {
		fs := vfs.NewMem()
		must.Succeed(t, errors.Join(fs.MkdirAll("/lodged", 0o700), disk.WriteFile(fs, firstFile, string(data)), disk.WriteFile(fs, "/lodged/a-2.dropped", string(data))))
		folder := open(t, fs, 1<<30)
		for _, info := range must.Get(folder.List(t.Context()))(t) {
			if got, err := read(t, folder, info.Stream, 0); err == nil && uint64(len(got)) != info.Length {
				t.Fatalf("read %d entries of %d", len(got), info.Length)
			}
		}
	})
}

func BenchmarkAppend(b *testing.B) {
	for _, size := range []int{200, 4 << 10, 64 << 10, 1 << 20} {
		for _, where := range []string{"folder", "sealed", "service"} {
			b.Run(fmt.Sprint(where, "/", size), func(b *testing.B) {
				var k Keeper = must.Get(OpenFolder(vfs.Default, b.TempDir(), 1<<40))(b)
				if where == "service" {
					k = startServiceIn(b, vfs.Default, b.TempDir(), Pair{Name: "p", Code: CodeOf("key"), Quota: 1 << 40}).client(having("key"))
				}
				if where != "folder" {
					k = Seal(k, having("key"))
				}
				must.Succeed(b, Append(b.Context(), k, batch("a-1", 0, "", "head")))
				next := batch("a-1", 0, "position", strings.Repeat("x", size))
				b.SetBytes(int64(size))
				for b.Loop() {
					next.At++
					must.Succeed(b, Append(b.Context(), k, next))
				}
			})
		}
	}
}

// Bug XS8. Linux keeps the pages of a failed sync, and takes them for written. So a start can read them, and its own sync passes them over.
func TestAStartWritesAgainWhatIsNotKnownToBeSynced(t *testing.T) {
	mem := vfs.NewMem()
	var fails atomic.Bool
	f := open(t, watched(mem, func(op errorfs.Op) error {
		if fails.Load() && isSync(op) {
			return errorfs.ErrInjected
		}
		return nil
	}), 1<<20)
	must.Succeed(t, Append(t.Context(), f, batch("a-1", 0, "", "head", "synced")))
	synced, _ := f.streams["a-1"].state()
	if fails.Store(true); Append(t.Context(), f, batch("a-1", 2, "", "in the cache")) == nil {
		t.Fatal("the sync did not fail")
	}
	var written []int64
	after := open(t, watched(mem, func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWriteAt {
			written = append(written, op.Offset)
		}
		return nil
	}), 1<<20)
	if !slices.Contains(written, synced.end) {
		t.Errorf("it has written at %d, and not at %d", written, synced.end)
	}
	wantEntries(t, after, "a-1", 0, nil, "0:head", "1:synced", "2:in the cache")
}
