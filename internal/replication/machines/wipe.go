package machines

import (
	"slices"
	"strings"
	"time"

	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/replication/lodging"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/volume"
)

// A receipt is the pair's yes, at the end of a visit, to whether both its disks have all that this machine has handed over.
// The machine asks again every askLeases. Any visit that ends otherwise voids it, and so does its age, should a visit hang.
const (
	askLeases     = 5
	receiptLeases = 15
)

// PairWentBack is the one reason to keep a disk that says that the pair lacks mail.
const PairWentBack = "the other side has gone back to a snapshot, and may lack mail that this machine has: stop its successor, and run `twinbox reinstate` here"

// FolderIsEmpty is the reason of a machine whose disk has died, or is not mounted.
const FolderIsEmpty = "its data folder is empty though it has had mail: mount the disk, and start it again to hand that over"

// Wipe says whether a machine's disks are still needed.
type Wipe struct {
	// MayWipe rests on nothing but this machine's own fresh receipt.
	MayWipe bool `json:"may_wipe"`
	// Keep says why a receipt would not do, for a machine that has been replaced.
	Keep string `json:"keep_disk_because"`
}

// Wipe is cheap.
func (r *Machines) Wipe() Wipe {
	s := r.engine.Status()
	if s.Service != protocol.Replaced {
		return Wipe{}
	}
	var keep string
	d := r.store.Disk()
	switch {
	case r.outlasts.Load():
		return Wipe{Keep: PairWentBack}
	case d.Awaits != 0:
		keep = FolderIsEmpty
	case d.Gaps.Incomplete:
		keep = "it has lost some of its metadata, and so can't tell whether it holds mail that the pair lacks"
	case slices.ContainsFunc(s.Bodies.Volumes, func(v body.VolumeStats) bool { return v.State == volume.Missing }):
		keep = "a volume is missing: mount it, and start it again to hand that over"
	case r.store.Missed().Any(), protocol.HasLaterFolder(&d):
		keep = "this is not its latest data folder: start it on that one"
	case r.unreadable.Load():
		keep = "it can't read some mail that it was to hand over: see its log, check its disks and their owner, and start it again"
	case r.opts.Accounts != nil && r.engine.Introduction().Commanded:
		keep = "its account file may have commands that the pair never heard of: repeat them there"
	}
	if err := r.opts.StandIns.Allows(lodging.Wipe); err != nil {
		keep = strings.TrimPrefix(keep+"; and "+err.Error(), "; and ")
	}
	return Wipe{keep == "" && s.HandedOver && d.Late == 0 && s.Backlog.Changes+s.Backlog.Messages == 0, keep}
}

func (r *Machines) hasReceipt() bool {
	at := r.receipt.Load()
	return at != nil && time.Since(*at) < receiptLeases*r.opts.Lease
}
