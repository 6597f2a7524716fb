package repair

import (
	"fmt"

	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/support/amount"
)

// LostDisk is what earlier disks of a side had acknowledged without the peer, and never handed over.
type LostDisk struct {
	// HadChanges says that there was any such change. About Missed of them were messages.
	HadChanges bool  `json:"lost_disk_had_changes"`
	Missed     int64 `json:"on_lost_disk"`
}

func lostDiskOf(m protocol.Missed) LostDisk { return LostDisk{m.Any(), m.Messages} }

// Any reports whether there is something. 1.2.0 gives only the count.
func (d LostDisk) Any() bool { return d.HadChanges || d.Missed > 0 }

// Describe puts it into words.
func (d LostDisk) Describe() string {
	what := "changes, such as deletions or flags,"
	if d.Missed > 0 {
		what = "up to " + amount.Count(d.Missed, "message")
	}
	return fmt.Sprintf("an earlier disk had %s that the peer had not confirmed", what)
}

// LostDisk lasts until that disk is back, or the operator acknowledges the loss.
func (r *Repairer) LostDisk() LostDisk { return lostDiskOf(r.store.Missed()) }

func (r *Repairer) giveUpLostDisk() (LostDisk, error) {
	missed, err := r.store.GiveUpMissed()
	return lostDiskOf(missed), err
}
