package node_test

// A side whose metadata was damaged, or that was restored, has nearly all of the mail on its own disk. Its rebuild forgets each account
// (merge.Empty) before the peer's records of it have come. If the peer's disk dies meanwhile, the accounts that were under way are
// left with nothing, though this disk had their mail a moment before. After `twinbox resume` no loss is known.

import (
	"fmt"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/isolate"
)

func TestBugK10ARebuildThatLosesItsPeerKeepsTheMailThatItsOwnDiskHad(t *testing.T) {
	if isolate.KnownBug(t) {
		return
	}
	t.Parallel()
	const accounts, each = 50, 20
	for _, c := range []struct {
		name    string
		damaged bool
		after   time.Duration
	}{
		{"control: restored, and the peer dies before the rebuild", false, 0},
		{"restored, and the peer dies in the rebuild", false, 700 * time.Millisecond},
		{"control: damaged, and the peer dies before the rebuild", true, 0},
		{"damaged, and the peer dies in the rebuild", true, 700 * time.Millisecond},
	} {
		t.Run(c.name, func(t *testing.T) {
			story(t, func(r *rig) {
				r.pair()
				for i := range accounts * each {
					r.must(r.send(a, fmt.Sprint("m", i%accounts), fmt.Sprint(i), 100))
				}
				r.settle()
				backup := r.image(b, 100)
				r.restart(b, r.sides[b].disk)
				r.wire.cut()
				if c.damaged { // in a way that lets every record be salvaged
					r.stop(b)
					disk := r.sides[b].disk
					r.spoil(disk, r.files(disk, "/data/meta/marker.manifest*")[0], nil)
					r.restart(b, disk)
				} else {
					r.restore(b, backup)
					r.start(b)
				}
				if c.after > 0 {
					r.wire.limit(128 << 10)
					r.rejoin()
					time.Sleep(c.after)
				}
				r.sides[a].dead.Store(true)
				r.unplug(a)
				time.Sleep(bound)
				r.must(r.sides[b].Resume())

				left := 0
				for i := range accounts {
					v, err := r.list(b, fmt.Sprint("m", i))
					r.must(err)
					left += len(v.messages)
				}
				if left < accounts*each {
					t.Errorf("this disk had all %d messages when its rebuild began, and has %d. It knows of the losses %+v", accounts*each, left, r.sides[b].Status().Losses)
				}
			})
		})
	}
}
