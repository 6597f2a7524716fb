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
	// PeerOwed says that a lost machine of the other side's had told this one of changes that never came.
	PeerOwed bool `json:"lost_peer_had_changes"`
}

func lostDiskOf(m protocol.Missed, d protocol.Disk) LostDisk {
	return LostDisk{m.Any(), m.Messages, d.Arrears.Forfeited(d.PeerGone)}
}

// Any reports whether there is something. 1.2.0 gives only the count.
func (d LostDisk) Any() bool { return d.HadChanges || d.Missed > 0 || d.PeerOwed }

// Describe puts it into words.
func (d LostDisk) Describe() string {
	if !d.HadChanges && d.Missed == 0 {
		return "changes never arrived that the other side's lost machine had given notice of"
	}
	what := "changes, such as deletions or flags,"
	if d.Missed > 0 {
		what = "up to " + amount.Count(d.Missed, "message")
	}
	return fmt.Sprintf("an earlier disk had %s that the peer had not confirmed", what)
}

// LostDisk lasts until that disk is back, or the operator acknowledges the loss.
func (r *Repairer) LostDisk() LostDisk { return lostDiskOf(r.store.Missed(), r.store.Disk()) }

func (r *Repairer) giveUpLostDisk() (LostDisk, error) {
	missed, err := r.store.GiveUpMissed()
	lost := lostDiskOf(missed, r.store.Disk())
	if err == nil && lost.PeerOwed {
		err = r.engine.UpdateDisk(func(d *protocol.Disk) { d.Arrears.GiveUp(d.PeerGone) })
	}
	return lost, err
}
