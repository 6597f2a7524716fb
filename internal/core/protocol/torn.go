package protocol

import "twinbox.dev/twinbox/internal/core/ledger"

// A start drops a last sync that it can't make whole. As a rule a power cut has torn it, and nobody knows of it. But it may have ended, and
// been damaged since, which only the peer can tell. The side serves meanwhile, with the numbers that SkipUnheard and merge's passDropped leave it.
// If the peer does know of that sync the disk is old, and is rebuilt. But it is no spare, so what was done on it counts.

// NoteTorn comes before Start, on a disk that has dropped a sync. A run that never linked has told the peer of none.
func NoteTorn(d *Disk) {
	if end := d.Epochs.last(); end.Epoch != 0 && end.Epoch == d.Gaps.MetIn {
		d.Torn = ledger.Position{Epoch: end.Epoch, Seq: end.Seq + 1}
	}
}

// lacksOnlyTorn reports whether that very sync is the last that host has heard of. A copy lacks whatever its original did next.
func lacksOnlyTorn(d, host *Disk) bool {
	return d.Torn.Epoch != 0 && d.Torn == host.peerLastSeen() && d.Machine == host.PeerMachine && host.Protocol15
}
