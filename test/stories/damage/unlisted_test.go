package damage_test

import (
	"archive/zip"
	"bytes"
	"fmt"
	"io/fs"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/storage/disk"
)

// crowdable is a disk that is either empty or 80% full.
type crowdable struct {
	vfs.FS
	crowded *atomic.Bool
}

func (c crowdable) GetDiskUsage(string) (vfs.DiskUsage, error) {
	const size = 100 << 30
	if c.crowded.Load() {
		return vfs.DiskUsage{TotalBytes: size, UsedBytes: size / 5 * 4, AvailBytes: size / 5}, nil
	}
	return vfs.DiskUsage{TotalBytes: size, AvailBytes: size}, nil
}

// savedMail returns the texts that a side has saved for the operator.
func savedMail(r *rig.Rig, side int) (texts []string) {
	fsys := r.Sides[side].FS
	names, _ := fsys.List("/data/unlisted") // there may be no such folder
	for _, name := range names {
		data := must.Get(disk.ReadFile(fsys, "/data/unlisted/"+name))(r.T)
		archive := must.Get(zip.NewReader(bytes.NewReader(data), int64(len(data))))(r.T)
		for _, member := range archive.File {
			texts = append(texts, string(must.Get(fs.ReadFile(archive, member.Name))(r.T)))
		}
	}
	return texts
}

// Bug K6. Side b loses all its metadata while a's disk is replaced.
func TestAcknowledgingAGapSavesTheBodiesThatHaveLostTheirRecords(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		told     int
		recovers bool // or else it takes its data folder for an empty one
	}{{a, true}, {b, true}, {a, false}, {b, false}} {
		for _, lacksRoom := range []bool{false, true} {
			t.Run(fmt.Sprintf("%+v, without room: %v", c, lacksRoom), func(t *testing.T) {
				rig.Story(t, func(r *rig.Rig) {
					var crowded atomic.Bool
					r.KeepDeleted = 0
					r.Tweak = func(o *node.Options) { o.FS = crowdable{o.FS, &crowded} }
					r.Pair()
					r.Must(r.Send(b, "u0", "sound", 5000))
					r.Settle()
					r.Stop(b)
					r.Must(r.Sides[b].FS.RemoveAll("/data/meta"))
					r.Must(r.Sides[b].FS.RemoveAll("/data/outbox"))
					if c.recovers {
						r.MarkDamaged(r.Sides[b].FS)
					}
					r.Restore(a, vfs.NewCrashableMem())
					r.Start(a)
					r.Restart(b, r.Sides[b].FS)
					resumed := c.told
					if c.recovers {
						resumed = b
					}
					r.Must(r.Sides[resumed].Resume())
					r.Settle()
					r.Must(r.Send(b, "u1", "live", 100))
					r.Must(r.Send(b, "u1", "unwanted", 100_000))
					r.DeleteUnread(b, "u1", "unwanted")

					crowded.Store(lacksRoom)
					must.Get(r.Sides[c.told].Acknowledge(r.T.Context(), "", false))(r.T)
					r.Restart(b, r.Sides[b].FS)
					r.Settle()
					r.AwaitSpace(b)
					if lacksRoom && len(savedMail(r, b)) > 0 {
						r.T.Error("a crowded disk was given more")
					}
					crowded.Store(false)
					r.Restart(b, r.Sides[b].FS)
					time.Sleep(3 * time.Minute) // for collection
					want := []string{r.Fates[rig.Subject{Account: "u0", Name: "sound"}].Text}
					if saved := savedMail(r, b); !slices.Equal(saved, want) {
						r.T.Errorf("%d messages were saved, want just the one that lost its record", len(saved))
					}
					if left := r.Sides[b].Status().Bodies.Bytes; left > 5000 {
						r.T.Errorf("its space was not freed: %d bytes are left", left)
					}
				})
			})
		}
	}
}
