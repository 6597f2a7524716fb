package migrate

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/storage/journal"
	"twinbox.dev/twinbox/internal/storage/meta"
	"twinbox.dev/twinbox/internal/storage/segment"
	"twinbox.dev/twinbox/internal/storage/volume"
)

// The power fails under 1.2.0, with message 2 in the log, and the next start is of this release.
func TestTheFirstStartDropsWhatAPowerCutHasTorn(t *testing.T) {
	second := ledger.Position{Epoch: 1, Seq: 2}
	for name, c := range map[string]struct {
		bodies string
		ended  bool
		framed *ledger.Position
		kept   bool
	}{
		"its body is whole":         {bodies: "onetwo", kept: true},
		"its body is torn":          {bodies: "onetw?"},
		"its body is not there":     {bodies: "one"},
		"a note says that it ended": {bodies: "onetw?", ended: true, kept: true},
		"the outbox says so":        {bodies: "onetw?", framed: &second, kept: true},
	} {
		t.Run(name, func(t *testing.T) {
			fs := vfs.NewMem()
			o := meta.Options{FS: fs, Dir: "/meta"}
			db := must.Get(meta.Open(o, meta.Plain))(t)
			for i, text := range []string{"one", "two"} {
				note := writeNote{sync: ledger.Position{Epoch: 1, Seq: uint64(1 + i)}}
				note.write = segment.Write{Location: segment.Location{Segment: 7, Offset: int64(3 * i), Length: 3}, Sum: xxhash.Sum64String(text)}
				must.Succeed(t, errors.Join(db.SyncNote(codec.Append(nil, &note)), db.Set([]byte(text), nil), db.Set(journal.SyncKey(note.sync), nil)))
			}
			if c.ended {
				must.Succeed(t, db.SyncNote(codec.Append(nil, &writeNote{sync: second, ended: true})))
			}
			must.Succeed(t, errors.Join(db.Close(), fs.MkdirAll("/bodies", 0o700), disk.WriteFile(fs, "/bodies/"+segment.ID(7).String(), c.bodies)))

			must.Succeed(t, DropTorn(Stopped{FS: fs, Dir: o.Dir, Label: []byte("twinbox format 6 side a"), Volumes: volume.Only(fs, "/bodies"),
				Framed: c.framed, Log: slog.New(slog.DiscardHandler)}))
			db = must.Get(meta.Open(o, meta.Plain))(t)
			defer db.Close()
			_, one, _ := db.Get([]byte("one"), meta.Likely)
			if _, two, _ := db.Get([]byte("two"), meta.Likely); !one || two != c.kept {
				t.Errorf("it has the first: %v, and the second: %v", one, two)
			}
		})
	}
}
