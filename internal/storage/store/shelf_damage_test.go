package store

import (
	"errors"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/disk"
)

// Bug RC7. Pebble takes a bad last record for a torn write.
func TestAManifestThatHasLostAShelfIsDamaged(t *testing.T) {
	for name, spoil := range map[string]func([]byte) []byte{
		"cut short":  func(b []byte) []byte { return b[:len(b)-5] },
		"a bad byte": func(b []byte) []byte { b[len(b)-5] ^= 1; return b },
	} {
		t.Run(name, func(t *testing.T) {
			fs := vfs.NewMem()
			s := openIn(t, fs)
			for _, account := range []string{"ann", "bob"} {
				a := s.Account(account)
				makeLarge(a)
				commitKeys(t, a, 100, "shelved")
				commitKeys(t, a, 1, "logged")
			}
			must.Succeed(t, s.Close())

			names := slices.DeleteFunc(must.Get(fs.List("/data/meta"))(t), func(name string) bool { return !strings.HasPrefix(name, manifestPrefix) })
			manifest := "/data/meta/" + slices.MaxFunc(names, byNumber)
			must.Succeed(t, disk.WriteFile(fs, manifest, string(spoil(must.Get(disk.ReadFile(fs, manifest))(t)))))

			s, err := Open(Options{FS: fs, Dir: "/data", Witness: "/state/witness", Log: slog.New(slog.DiscardHandler)})
			if err == nil {
				must.Succeed(t, s.Close())
			}
			if !errors.Is(err, ErrDamaged) {
				t.Errorf("it opens with the error %v", err)
			}
		})
	}
}
