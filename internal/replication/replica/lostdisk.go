package replica

import (
	"fmt"

	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/support/amount"
	"twinbox.dev/twinbox/internal/support/sleep"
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
func (r *Replica) LostDisk() LostDisk { return lostDiskOf(r.store.Missed()) }

func (r *Replica) giveUpLostDisk() (LostDisk, error) {
	missed, err := r.store.GiveUpMissed()
	return lostDiskOf(missed), err
}

// keepConfirming tells the store how old a change must be for the peer to have it. Only new work that has left counts
// towards how far the peer is behind, so a lease is allowed for leaving, and for what was left over from the catch-up.
func (l *link) keepConfirming() {
	r := l.r
	for wasSafe := false; sleep.For(l.ctx, r.timing.Lease); {
		standing := l.standing()
		safe := standing.Link == l.id && r.state.Load().safe && len(r.side.Aside()) == 0
		if safe && wasSafe {
			r.store.NoteConfirmed(standing.Behind + r.timing.Lease)
		}
		wasSafe = safe
	}
}
