package store

import (
	"errors"
	"log/slog"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/storage/meta"
	"twinbox.dev/twinbox/internal/storage/snapshot"
)

func manifestIn(t *testing.T, fs vfs.FS) string {
	names := slices.DeleteFunc(must.Get(fs.List("/data/meta"))(t), func(name string) bool { return !meta.IsManifest(name) })
	return "/data/meta/" + slices.Max(names)
}

var shelved = []string{"ann", "bob"}

func withShelves(t *testing.T, fs vfs.FS) (s *Store, values string) {
	s = openIn(t, fs)
	for _, account := range shelved {
		a := s.Account(account)
		makeLarge(a)
		commitKeys(t, a, 100, "shelved")
		commitKeys(t, a, 1, "logged")
		values += valuesOf(a)
	}
	return s, values
}

// expectWholeOrDamaged spoils the manifest at place after place. Pebble takes a bad last record for a torn write.
func expectWholeOrDamaged(t *testing.T, fs vfs.FS, want string) {
	path := manifestIn(t, fs)
	whole := must.Get(disk.ReadFile(fs, path))(t)
	spoilt := [][]byte{whole}
	for at := len(whole) - 5; at > 0; at -= 31 {
		spoilt = append(spoilt, whole[:at], slices.Concat(whole[:at], []byte{^whole[at]}, whole[at+1:]))
	}
	for i, manifest := range spoilt {
		copied := vfs.NewMem()
		must.Get(vfs.Clone(fs, copied, "/data", "/data"))(t)
		must.Succeed(t, disk.WriteFile(copied, path, string(manifest)))
		s, err := Open(Options{FS: copied, Dir: "/data", Witness: "/state/witness", Log: slog.New(slog.DiscardHandler)})
		if i > 0 && errors.Is(err, ErrDamaged) {
			continue
		}
		must.Succeed(t, err)
		var values string
		for _, account := range shelved {
			values += valuesOf(s.Account(account))
		}
		if values != want {
			t.Errorf("with damage %d of %d it opens, and has %d bytes of %d", i, len(spoilt), len(values), len(want))
		}
		must.Succeed(t, s.Close())
	}
}

// Bug RC7.
func TestAManifestThatHasLostAShelfIsDamaged(t *testing.T) {
	fs := vfs.NewMem()
	s, values := withShelves(t, fs)
	must.Succeed(t, s.Close())
	expectWholeOrDamaged(t, fs, values)
}

func TestAManifestThatHasLostAnEarlierReleasesShelfIsDamaged(t *testing.T) {
	fs := vfs.NewMem()
	s, values := withShelves(t, fs)
	must.Succeed(t, errors.Join(s.db.DeleteRange([]byte{meta.FilledKey}, []byte{meta.FilledKey + 1}), s.db.Sync()))
	must.Get(s.Update(func(d *protocol.Disk) error {
		d.Protocol14, d.Birth = false, 1
		return nil
	}))(t)
	must.Succeed(t, s.Close())
	expectWholeOrDamaged(t, fs, values)
}

func TestAManifestThatHasLostAnAssembledTableIsDamaged(t *testing.T) {
	s, values := withShelves(t, vfs.NewMem())
	defer s.Close()
	must.Succeed(t, s.Sync())
	fs := vfs.NewMem()
	a := must.Get(Assemble(fs, "/data", meta.AllKeys))(t)
	for _, keys := range []meta.Span{{From: []byte{meta.ShelfKey + 1}, To: meta.AllKeys.To}, {From: meta.AllKeys.From, To: []byte{meta.ShelfKey + 1}}} { // the parts come in any order
		must.Succeed(t, s.Parts().Base(t.Context(), func(p snapshot.Part, _ meta.Span) error { return a.Taking(keys).AddBase(p) }))
	}
	must.Succeed(t, a.db.DeleteRange([]byte{meta.FilledKey}, []byte{meta.FilledKey + 1})) // as a restart would have
	must.Succeed(t, errors.Join(a.Finish(s.Label()), a.Close()))
	expectWholeOrDamaged(t, fs, values)
}
