package durability_test

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"slices"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/ops/removal"
	"twinbox.dev/twinbox/internal/storage/disk/disktest"
)

// Bug DS6.
func TestAnErasedAccountsScriptLeavesEveryFile(t *testing.T) {
	t.Parallel()
	const secret = "7f3c9a1e5b8d4026"
	rig.AtEachHome(t, "erased", func(r *rig.Rig, key string) {
		r.Tweak = func(o *node.Options) { o.FS = disktest.Wrap(o.FS) } // which says that it has room
		r.RestartBoth()
		r.Must(r.Sides[b].PutScript(r.T.Context(), key, "away", "keep; # "+secret))
		backup := r.Image(b, 100)
		register := oneErased{record: auth.Removed{Name: key, Key: key, At: time.Now(), Erased: true, Notes: auth.Notes{Emptied: true}}}
		erase := func(when string) {
			ctx, stop := context.WithCancel(r.T.Context())
			defer stop()
			for _, side := range r.Sides {
				go removal.NewKeeper(side.Node, register, time.Hour, slog.New(slog.DiscardHandler)).Run(ctx, nil)
			}
			time.Sleep(2 * time.Minute)
			for side := range r.Sides {
				if files := holders(r, side, secret); len(files) > 0 {
					r.T.Errorf("%s, side %d has it in %q", when, side, files)
				}
			}
		}
		if len(holders(r, b, secret)) == 0 {
			r.T.Fatal("it was never in a file")
		}
		erase("after the erasure")
		r.Restore(b, backup)
		r.Start(b)
		r.Settle()
		erase("after a restore")
	})
}

func holders(r *rig.Rig, side int, text string) []string {
	disk := r.Sides[side].FS
	return slices.DeleteFunc(slices.Concat(r.Files(disk, "/data/meta/*"), r.Files(disk, "/data/outbox/*")), func(name string) bool {
		f, err := disk.Open(name)
		r.Must(err)
		defer f.Close()
		data, err := io.ReadAll(f)
		r.Must(err)
		return !bytes.Contains(data, []byte(text))
	})
}
