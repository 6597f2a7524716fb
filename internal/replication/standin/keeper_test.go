package standin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/lab/must"
)

// keepers has every kind, each of which must behave alike.
var keepers = map[string]func(t *testing.T, budget int64) Keeper{
	"folder": func(t *testing.T, budget int64) Keeper { return open(t, vfs.NewMem(), budget) },
	"sealed": func(t *testing.T, budget int64) Keeper {
		return Seal(open(t, vfs.NewMem(), budget), having("new", "old"))
	},
	"over calls": func(t *testing.T, budget int64) Keeper { return overCalls(open(t, vfs.NewMem(), budget)) },
	"in parts": func(t *testing.T, budget int64) Keeper {
		k := open(t, vfs.NewMem(), budget)
		return Downloading(overCalls(k), func(ctx context.Context, request []byte, take func([]byte) error) error {
			return AnswerInParts(ctx, k, request, take)
		})
	},
	"service": func(t *testing.T, budget int64) Keeper {
		return Seal(startService(t, vfs.NewMem(), Pair{Name: "p", Code: CodeOf("key"), Quota: budget}).client(having("key")), having("key"))
	},
}

func having(keys ...string) func() []string { return func() []string { return keys } }

func overCalls(k Keeper) Keeper {
	return Over(func(ctx context.Context, request []byte) ([]byte, error) { return Answer(ctx, k, request), nil })
}

func forEachKeeper(t *testing.T, budget int64, test func(t *testing.T, k Keeper)) {
	for name, make := range keepers {
		t.Run(name, func(t *testing.T) { test(t, make(t, budget)) })
	}
}

func open(t testing.TB, fs vfs.FS, budget int64) *Folder {
	f := must.Get(OpenFolder(fs, "/lodged", budget))(t)
	t.Cleanup(func() { f.Close() })
	return f
}

func batch(stream string, at uint64, note string, entries ...string) Batch {
	b := Batch{Stream: stream, At: at, Note: []byte(note)}
	for _, e := range entries {
		b.Entries = append(b.Entries, []byte(e))
	}
	return b
}

func read(t testing.TB, k Keeper, stream string, from uint64) (got []string, err error) {
	err = k.Read(t.Context(), stream, from, func(i uint64, entry []byte) error {
		got = append(got, fmt.Sprintf("%d:%.20s", i, entry))
		return nil
	})
	return got, err
}

func wantEntries(t testing.TB, k Keeper, stream string, from uint64, wantErr error, want ...string) {
	t.Helper()
	if got, err := read(t, k, stream, from); !slices.Equal(got, want) || !errors.Is(err, wantErr) {
		t.Fatalf("read %q, %v; want %q, %v", got, err, want, wantErr)
	}
}

func wantList(t testing.TB, k Keeper, want ...string) {
	t.Helper()
	var got []string
	for _, i := range must.Get(k.List(t.Context()))(t) {
		line := fmt.Sprintf("%s %s %s %d", i.Stream, i.Head, i.Note, i.Length)
		for word, is := range map[string]bool{" dropped": i.Dropped, " damaged": i.Damaged, " locked": i.Locked, " old": i.OldKey} {
			if is {
				line += word
			}
		}
		got = append(got, line)
	}
	if !slices.Equal(got, want) {
		t.Fatalf("listed %q, want %q", got, want)
	}
}

func wantLength(t testing.TB, err error, length uint64) {
	t.Helper()
	if wrong, ok := errors.AsType[*LengthError](err); !ok || wrong.Length != length {
		t.Fatalf("got %v, want to be told of the length %d", err, length)
	}
}

func wantError(t testing.TB, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Fatalf("got %v, want %v", err, want)
	}
}

func TestAStreamIsAppendedToReadAndDropped(t *testing.T) {
	forEachKeeper(t, 1<<20, func(t *testing.T, k Keeper) {
		ctx := t.Context()
		wantLength(t, Append(ctx, k, batch("a-1", 3, "", "x")), 0)
		must.Succeed(t, Append(ctx, k, batch("a-1", 0, "n1", "head", "x")))
		wantLength(t, Append(ctx, k, batch("a-1", 0, "no", "other")), 2)
		must.Succeed(t, Append(ctx, k, batch("a-1", 2, "n2")))
		must.Succeed(t, Append(ctx, k, batch("a-1", 2, "", "", "z")))
		wantList(t, k, "a-1 head n2 4")
		wantEntries(t, k, "a-1", 1, nil, "1:x", "2:", "3:z")
		wantEntries(t, k, "a-1", 9, nil)
		wantEntries(t, k, "a-2", 0, ErrNoStream)
		wantLength(t, k.Drop(ctx, "a-1", 3), 4)
		must.Succeed(t, k.Drop(ctx, "a-1", 4))
		must.Succeed(t, k.Drop(ctx, "a-1", 4))
		wantList(t, k, "a-1 head n2 4 dropped")
		wantEntries(t, k, "a-1", 0, ErrDropped)
		wantError(t, Append(ctx, k, batch("a-1", 4, "", "late")), ErrDropped)
	})
}

func TestBatchesThatAreBegunTogetherKeepTheirOrder(t *testing.T) {
	forEachKeeper(t, 64<<20, func(t *testing.T, k Keeper) {
		var waits []func() error
		var want []string
		for i := range uint64(300) {
			waits = append(waits, k.Begin(t.Context(), batch("a-1", i, "", fmt.Sprintf("%-20000d", i))))
			want = append(want, fmt.Sprintf("%d:%-20d", i, i))
		}
		wantLength(t, k.Drop(t.Context(), "a-1", 1), 300)
		for _, wait := range slices.Backward(waits) {
			must.Succeed(t, wait())
		}
		for _, from := range []uint64{0, 52, 53, 54, 299} {
			wantEntries(t, k, "a-1", from, nil, want[from:]...)
		}
	})
}

func TestAFullKeeperRefusesAndEvictsNothing(t *testing.T) {
	forEachKeeper(t, 1<<20, func(t *testing.T, k Keeper) {
		large := strings.Repeat("x", 600<<10)
		must.Succeed(t, Append(t.Context(), k, batch("a-1", 0, "n", "head", large)))
		wantError(t, Append(t.Context(), k, batch("a-1", 2, "no", large)), ErrFull)
		wantError(t, Append(t.Context(), k, batch("a-2", 0, "no", "head", large)), ErrFull)
		wantList(t, k, "a-1 head n 2")
		must.Succeed(t, k.Drop(t.Context(), "a-1", 2))
		must.Succeed(t, Append(t.Context(), k, batch("a-2", 0, "n", "head", large)))
	})
}

func TestWhatIsPastALimitIsRefused(t *testing.T) {
	forEachKeeper(t, 64<<20, func(t *testing.T, k Keeper) {
		for _, b := range []Batch{
			batch("../a", 0, "", "head"), batch("", 0, "", "head"), batch("a", 0, "note"),
			batch("a", 0, "", strings.Repeat("x", 2*MaxHead)), batch("a", 0, strings.Repeat("x", 2*MaxNote), "head"),
			batch("a", 0, "", "head", strings.Repeat("x", MaxBatch+1000)), batch("a", 0, "", make([]string, MaxEntries+1)...),
		} {
			wantError(t, Append(t.Context(), k, b), ErrInvalid)
		}
		most := slices.Repeat([]string{strings.Repeat("x", MaxBatch/MaxEntries)}, MaxEntries)
		must.Succeed(t, Append(t.Context(), k, batch("a", 0, strings.Repeat("x", MaxNote), most...)))
		if got := must.Get(read(t, k, "a", 0))(t); len(got) != MaxEntries {
			t.Fatalf("read %d entries", len(got))
		}
	})
}
