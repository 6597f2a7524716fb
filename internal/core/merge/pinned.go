package merge

import "twinbox.dev/twinbox/internal/core/ledger"

// A lost disk, or a backup of it, may turn up at any time with a delivery that never crossed. If another
// attempt at that delivery was stored here and deleted, only its tombstone tells it from mail that
// nobody else has. We can't know which deliveries those are, so all that may be are made pinned:
// those from a retry window before we last had all that disk's changes, until a retry window after the rebuild.
//
// After a meeting with no sound disk, a disk that turns up offers all its mail, and not only its log. So every
// message that such a disk may have is pinned, delivered or not: those of the salvage, and those that a late disk brings.
//
// A loss shows only when the sides meet. So whoever drives these rules must let
// tombstones expire only while the sides are linked, and have both caught up.

func (a *Account) hasLostADisk() bool { return a.Self.Birth != 0 || a.Self.PeerBirth != 0 }

// pinsFrom returns the age at which those begin, or 0 for all. Half a window is slack. 1.2.0 reads a snapshot as if all were pinned.
func (a *Account) pinsFrom() ledger.Age {
	if !a.Self.Peer15 {
		return 0
	}
	return a.Self.LostSince - min(a.Self.LostSince, a.Self.RetryWindow*3/2)
}

// tombstonesSince returns the age from which a retry window ends when a deletion that is agreed now may be forgotten.
func (a *Account) tombstonesSince() ledger.Age {
	return a.Self.Age + max(a.Self.KeepTombstones, a.Self.RetryWindow) - a.Self.RetryWindow
}

// wary returns how much longer a new delivery may be the retry of one on a lost disk.
func (a *Account) wary() ledger.Age {
	until := a.Ledger.WaryUntil
	if a.hasLostADisk() {
		until = max(until, a.Self.Latest+a.Self.RetryWindow)
	}
	return until - min(until, a.Self.Age)
}

// mirrorPinned takes over what a parcel's pair knew of lost disks, as the account may go back there.
func (a *Account) mirrorPinned(p *Parcel) {
	if p.Wary > 0 {
		a.Ledger.WaryUntil = max(a.Ledger.WaryUntil, a.Self.Age+p.Wary)
	}
	for _, id := range p.Pinned {
		if m := a.Ledger.Message(id); m != nil && !m.Pinned {
			fact := m.Message
			fact.Pinned = true
			a.recordMessage(fact, false, ours)
		}
	}
}
