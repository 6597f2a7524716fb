package seed

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/storage/volume"
	"twinbox.dev/twinbox/internal/support/amount"
)

// ErrNoRoom means that the new machine's disks are too small.
var ErrNoRoom = errors.New("there is no room for the seed")

// room deals one pass's files out to the volumes, in proportion to their free space, so that all of their disks work at once.
type room struct {
	mu     sync.Mutex
	takers []*taker
}

type taker struct {
	folder      string
	cold        bool
	free, given float64
}

// findRoom fails unless so much more mail fits. The data folder keeps room for the records that the rebuild will write.
func findRoom(volumes *volume.Set, mail, records int64) (*room, error) {
	r, folders := new(room), foldersOn(volumes)
	home, free := disk.Device(vfs.Default, volumes.Data), map[uint64]int64{}
	for i, v := range volumes.All {
		usage, err := vfs.Default.GetDiskUsage(v.Path)
		if err != nil {
			return nil, err
		}
		device, spare := disk.Device(vfs.Default, v.Path), int64(usage.AvailBytes)
		if device == home {
			spare -= records
		}
		if spare < 0 {
			return nil, fmt.Errorf("%w: its records need %s more in %s", ErrNoRoom, amount.Size(-spare), v.Path)
		}
		if v.State() == volume.Active {
			r.takers, free[device] = append(r.takers, &taker{folder: folders[i], cold: v.Cold, free: float64(spare + 1)}), spare
		}
	}
	for _, spare := range free {
		mail -= spare
	}
	if mail > 0 {
		return nil, fmt.Errorf("%w: its mail needs %s more; see that each disk is mounted, or add to `volumes`", ErrNoRoom, amount.Size(mail))
	}
	return r, nil
}

// folderFor keeps old and new mail apart, as long as that leaves a volume a quarter of its room.
func (r *room) folderFor(size int64, old bool) string {
	r.mu.Lock()
	defer r.mu.Unlock()
	share := func(t *taker) float64 {
		share := (t.given + float64(size)) / t.free
		if t.cold != old {
			return max(share, 0.75+share/4)
		}
		return share
	}
	t := slices.MinFunc(r.takers, func(a, b *taker) int { return cmp.Compare(share(a), share(b)) })
	t.given += float64(size)
	return t.folder
}
