package body_test

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/meta"
)

type fixedUsage struct {
	vfs.FS
	usage vfs.DiskUsage
}

func (f fixedUsage) GetDiskUsage(string) (vfs.DiskUsage, error) { return f.usage, nil }

// Bug S20.
func TestADiskIsAsFullAsDfSays(t *testing.T) {
	const gib = 1 << 30
	for name, c := range map[string]struct{ used, free, budget, excess uint64 }{
		"with room":                          {70, 30, 0, 0},
		"crowded":                            {80, 20, 0, 5},
		"mostly reserved blocks":             {5, 15, 0, 0},
		"crowded, with room for the budget":  {80, 20, 10, 0},
		"crowded, with a budget beyond that": {80, 20, 50, 5},
	} {
		fs := fixedUsage{vfs.NewMem(), vfs.DiskUsage{TotalBytes: 100 * gib, UsedBytes: c.used * gib, AvailBytes: c.free * gib}}
		db := must.Get(meta.Open(meta.Options{FS: vfs.NewMem(), Dir: "meta"}, meta.Plain))(t)
		s := must.Get(body.Open(body.Options{FS: fs, Dir: "/bodies", Index: body.Index{DB: db}, Budget: int64(c.budget * gib), Log: slog.New(slog.DiscardHandler)}))(t)
		if got := s.Excess(); got != int64(c.excess*gib) {
			t.Errorf("%s: it is %d bytes over its mark, want %d GiB", name, got, c.excess)
		}
		must.Succeed(t, s.Close())
		must.Succeed(t, db.Close())
	}
}
