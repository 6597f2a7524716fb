package catchup_test

import (
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/lab/isolate"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/node"
)

// meteredDisk counts the bytes that are appended to its new files.
type meteredDisk struct {
	vfs.FS
	written *atomic.Int64
}

type meteredFile struct {
	vfs.File
	written *atomic.Int64
}

func (d meteredDisk) wrap(f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return meteredFile{f, d.written}, nil
}

func (d meteredDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.wrap(d.FS.Create(name, category))
}

func (d meteredDisk) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.wrap(d.FS.ReuseForWrite(old, name, category))
}

func (f meteredFile) Write(p []byte) (int, error) {
	f.written.Add(int64(len(p)))
	return f.File.Write(p)
}

// Bug L73. The 60 s hold on disks that can carry the backlog in that time, so a promotion must not write many times as much.
func TestAPromotionFullOfKeywordsWritesLittleMoreThanItsBacklog(t *testing.T) {
	rig.Long(t)
	if isolate.KnownBug(t, "L73", `the disks wrote \d+ times the backlog`) {
		return
	}
	rig.Story(t, func(r *rig.Rig) {
		var written atomic.Int64
		r.Tweak = func(o *node.Options) { o.FS = meteredDisk{o.FS, &written} }
		rig.Stock(r)
		showKeywordsApart(r, rig.AccountAt(a), keywordMessages)
		written.Store(0)
		promotesInTime(r, rig.AccountAt(a), 0)
		const backlog = 2 * keywordMessages * 15_000
		if written.Load() > 4*backlog { // a log and a table for each copy, and as much again
			t.Errorf("the disks wrote %d times the backlog", written.Load()/backlog)
		}
	})
}
