package rebuild_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/lab/rig"
)

// The harmed file has so few of the bodies that a sample of an offer usually misses them.
func TestARestoredBackupIsNotSafeUntilItHasTheBodiesThatItLacked(t *testing.T) {
	for _, harm := range []string{"deleted", "emptied", "halved", "clipped"} {
		t.Run(harm, func(t *testing.T) {
			t.Parallel()
			rig.Story(t, func(r *rig.Rig) {
				r.Pair()
				for part, messages := range []int{70, 8, 150} {
					for i := range messages {
						r.Must(r.Send(a, fmt.Sprint("m", i%5), fmt.Sprint(part, " ", i), 1000))
					}
					r.Settle()
					r.RestartBoth() // which begins another file
				}
				r.Settle()
				backup := r.Image(b, 100)
				r.Spoil(backup, smallestSegment(r, backup), rig.Harms[harm])
				for i := range 10 {
					r.Must(r.Send(a, "m0", fmt.Sprint("later ", i), 1000))
				}
				r.Settle()
				r.AwaitClearWitness(b)
				r.Restore(b, backup)
				r.Wire.SetRoundTrip(80 * time.Millisecond)
				r.Start(b)
				checkOnceSafe(r)
			})
		})
	}
}

// checkOnceSafe cuts the link as soon as either side says that the pair is safe, and reads each side alone.
func checkOnceSafe(r *rig.Rig) {
	r.T.Helper()
	r.AwaitLink()
	for began := time.Now(); !r.Sides[a].Status().CaughtUp && !r.Sides[b].Status().CaughtUp; time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			r.T.Fatalf("never safe:\n%+v\n%+v", r.Sides[a].Status(), r.Sides[b].Status())
		}
	}
	r.Wire.Cut()
	for _, broken := range r.Check() {
		r.T.Error(broken)
	}
}

func smallestSegment(r *rig.Rig, disk vfs.FS) string {
	size := func(name string) int64 {
		info, err := disk.Stat(name)
		r.Must(err)
		return info.Size()
	}
	return slices.MinFunc(r.Files(disk, "/data/bodies/*"+rig.Bodies), func(x, y string) int { return cmp.Compare(size(x), size(y)) })
}
