package durability_test

import (
	"fmt"
	"testing"

	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/storage/disk"
)

// Bug D71. The power fails as the message is acknowledged, and its file is deleted before the start.
func TestThePeerHasWhatIsTakenForTorn(t *testing.T) {
	for _, taker := range []int{a, b} {
		rig.AtEachHome(t, fmt.Sprint("delivered to side ", taker), func(r *rig.Rig, account string) {
			r.Must(r.Send(taker, account, "first", 5000))
			r.Settle()
			r.Must(r.Send(taker, account, "last", 5000))
			r.Wire.Cut()
			r.Must(disk.SyncDir(r.Sides[b].FS, "/data/bodies")) // as the kernel may have, so that there is a file to delete
			image := r.Image(b, 0)
			for _, file := range r.Files(image, "/data/bodies/*.seg") {
				r.Must(image.Remove(file))
			}
			r.Must(disk.SyncDir(image, "/data/bodies"))
			r.Restart(b, image)
			r.Rejoin()
			r.Converge()
		})
	}
}
