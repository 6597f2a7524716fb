package standin

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/disk"
)

func TestWhatIsSealedCanOnlyBeWithheld(t *testing.T) {
	fs := vfs.NewMem()
	f := open(t, fs, 1<<20)
	k := Seal(f, having("key"))
	for _, name := range []string{"a-1", "a-2"} {
		must.Succeed(t, Append(t.Context(), k, batch(name, 0, "secret note", "secret head", "secret 1", "secret 2", "secret 3")))
	}
	if bytes.Contains(must.Get(disk.ReadFile(fs, firstFile))(t), []byte("secret")) {
		t.Fatal("the disk has it in clear text")
	}
	closed := map[string][][]byte{}
	for _, name := range []string{"a-1", "a-2"} {
		must.Succeed(t, f.Read(t.Context(), name, 0, func(_ uint64, e []byte) error {
			closed[name] = append(closed[name], bytes.Clone(e))
			return nil
		}))
	}
	own, other := closed["a-1"], closed["a-2"]
	for name, c := range map[string]struct {
		entries [][]byte
		err     error
		want    []string
	}{
		"changed":             {[][]byte{own[0], append(bytes.Clone(own[1]), 0), own[2]}, ErrDamaged, []string{"2:secret 2"}},
		"swapped":             {[][]byte{own[0], own[2], own[1], own[3]}, ErrDamaged, []string{"3:secret 3"}},
		"from another stream": {[][]byte{own[0], own[1], other[2]}, ErrDamaged, []string{"1:secret 1"}},
		"under another name":  {other, ErrLocked, nil},
		"cut short":           {own[:2], nil, []string{"1:secret 1"}},
	} {
		t.Run(name, func(t *testing.T) {
			f := open(t, vfs.NewMem(), 1<<20)
			must.Succeed(t, Append(t.Context(), f, Batch{Stream: "a-1", Entries: c.entries, Note: own[1]}))
			k := Seal(f, having("key"))
			wantEntries(t, k, "a-1", 1, c.err, c.want...)
			if info := must.Get(k.List(t.Context()))(t)[0]; len(info.Note) > 0 {
				t.Fatalf("an entry passed for the note %q", info.Note)
			}
		})
	}
}

func TestThePairsKeyChangesDuringAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, keys := open(t, vfs.NewMem(), 1<<20), []string{"old"}
		writer := Seal(f, func() []string { return keys })
		change := func(to ...string) {
			keys = to
			time.Sleep(keysLast)
		}
		must.Succeed(t, Append(t.Context(), writer, batch("a-1", 0, "n", "head", "before")))
		change("new", "old")
		wantLength(t, Append(t.Context(), writer, batch("a-1", 2, "", "more")), 0)
		wantLength(t, Append(t.Context(), Seal(f, having(keys...)), batch("a-1", 2, "", "more")), 0)
		must.Succeed(t, Append(t.Context(), writer, batch("a-2", 0, "n", "head", "during")))
		wantList(t, writer, "a-1 head n 2", "a-2 head n 2")
		wantEntries(t, writer, "a-1", 1, nil, "1:before")
		change("new")
		must.Succeed(t, Append(t.Context(), writer, batch("a-2", 2, "", "after")))

		for _, peerHas := range [][]string{{"old"}, {"new", "old"}, {"new"}} {
			wantEntries(t, Seal(f, having(peerHas...)), "a-2", 0, nil, "0:head", "1:during", "2:after")
		}
		wantEntries(t, Seal(f, having("new")), "a-1", 1, nil, "1:before")

		change("third") // at once, and while the keeper is full
		f.SetBudget(0)
		wantList(t, writer, "a-1 head n 2 old", "a-2 head n 3 old")
		wantList(t, Seal(f, having("third")), "a-1   2 locked", "a-2   3 locked")
		wantEntries(t, Seal(f, having("third")), "a-1", 0, ErrLocked)
		f.SetBudget(1 << 20)
		wantList(t, writer, "a-1 head n 2", "a-2 head n 3")
		wantEntries(t, Seal(f, having("third")), "a-1", 1, nil, "1:before")
	})
}

func FuzzSealedHead(f *testing.F) {
	f.Add([]byte{1})
	f.Add(append([]byte{1}, make([]byte, 100)...))
	f.Fuzz(func(t *testing.T, entry []byte) {
		if s, _ := unlock([]root{"new", "old"}, "a-1", entry); s != nil {
			t.Fatal("it opened")
		}
	})
}
