package protocol

import (
	"cmp"
	"math"
	"slices"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/merge"
)

// A machine that goes back to a snapshot with its memory runs one epoch twice. If the second run is behind the first,
// its peer finds it old. If it has synced more often, it lacks no position, but the peer knows of one that it has never sent.
// Package merge's doubt.go says what becomes of its mail.

// maxSilences is how many a disk remembers. It keeps the longest.
const maxSilences = 16

// Silence is a stretch of a run: it has sent no position between these two.
type Silence struct{ Epoch, After, Before uint64 }

// Code implements codec.Record.
func (s *Silence) Code(c *codec.Coder) {
	codec.Int(c, 1, &s.Epoch)
	codec.Int(c, 2, &s.After)
	codec.Int(c, 3, &s.Before)
}

func (s Silence) has(p ledger.Position) bool {
	return p.Epoch == s.Epoch && s.After < p.Seq && p.Seq < s.Before
}

// NoteTold is part of each sync, once the position has advanced. told is the furthest that has been sent so far.
func (d *Disk) NoteTold(told uint64) { d.Untold = d.Position().Seq - min(told, d.Position().Seq) }

// NoteSilence notes one of the last run, and reports whether any position lies in it. It is due whenever a hello ends one.
func (d *Disk) NoteSilence(after, before uint64) bool {
	if before <= after+1 {
		return false
	}
	all := append(slices.Clone(d.Silences), Silence{d.Position().Epoch, after, before})
	slices.SortStableFunc(all, func(a, b Silence) int { return cmp.Compare(b.Before-b.After, a.Before-a.After) })
	d.Silences = all[:min(len(all), maxSilences)]
	return true
}

// noteLastSilence comes before a new epoch is opened. The last sync's position, and the one before it, may have been sent after that sync began.
func (d *Disk) noteLastSilence() {
	if end := d.Epochs.last().Seq; d.Untold > 0 && d.Untold <= end {
		d.NoteSilence(end-d.Untold, end-1)
	}
	d.Untold = 0
}

// Introduced returns the record for a hello or a visit. told is the furthest position that this process has sent before.
func (d Disk) Introduced(told uint64) Disk {
	d.NoteSilence(told, math.MaxUint64)
	return d
}

func (d *Disk) neverSent(p ledger.Position) bool {
	return slices.ContainsFunc(d.Silences, func(s Silence) bool { return s.has(p) })
}

// HasRunTwice reports whether the peer knows of a position that this disk, as Introduced, has never sent.
func (d *Disk) HasRunTwice(peer *Disk) bool { return d.neverSent(peer.PeerPosition()) }

// KeepProof is for hellos that lead to no meeting, and reports whether it has changed the disk. The peer stores nothing of
// such a hello. So if it knows of a position that we have never sent, no later hello may pass for the one that told it.
func (d *Disk) KeepProof(ours, theirs *Disk) bool {
	known := theirs.PeerPosition()
	atRisk := ours.HasRunTwice(theirs) && known.Epoch == d.Position().Epoch && !d.neverSent(known)
	return atRisk && d.NoteSilence(known.Seq-1, known.Seq+1)
}

// IsCopyTo reports whether a machine that has been replaced is not as host knew it, and so may have run twice.
func (d *Disk) IsCopyTo(host *Disk) bool {
	heard := slices.Concat(host.PeerEnds, History{host.PeerPosition()}, endsAgainst(d, host))
	return d.Relapsed || d.Epochs.fallsShortOf(heard) || slices.ContainsFunc(heard, d.neverSent)
}

// endsAgainst returns those of host's Gaps.Ends that show a disk to be a copy, if it falls short of one.
// A disk that was restored falls short for good. But if it has learnt of an end by meeting host, the pair has taken it as it is.
func endsAgainst(d, host *Disk) History {
	if !d.Protocol15 || !host.Protocol15 || !host.has(ledger.Position{Epoch: d.PeerPosition().Epoch}) {
		return host.Gaps.Ends
	}
	return slices.DeleteFunc(slices.Clone(host.Gaps.Ends), d.Gaps.Ends.has)
}

// Relapse is FindOld for a disk that has run twice, and gone further the second time. Its use stays on record.
func (d *Disk) Relapse() {
	used, earlier := d.Used, d.Earlier
	d.FindOld()
	d.Used, d.Earlier, d.Relapsed, d.Clear = used, earlier, true, false
}

// mayHaveRunTwice is for a disk that a meeting finds old. It is false for one that was put back on a machine which has not gone back itself.
// That the disk knows itself to be old proves no such thing: a fleet's directory may have told it, or damage.
func (d *Disk) mayHaveRunTwice(peer *Disk) bool {
	wentBack := d.Machine == peer.PeerMachine && !d.isPresentMachineOf(peer) && !d.isPresentDiskOf(peer)
	return d.Relapsed || d.Refilled() || wentBack || d.HasRunTwice(peer)
}

// LogEpoch names the lines that are logged from here on, and the messages that they make. A run that has run
// twice needs a new name, or the peer would pass over each line until the log is longer than it was the first time.
func (d *Disk) LogEpoch() uint64 { return d.Position().Epoch + 2*uint64(d.RebornInRun) }

// takeGuardedly is takeChanges, with the rules for an old disk that may be a clone's, or may have run twice.
func (a *Account) takeGuardedly(m *Message) {
	self := &a.Rules.Self
	if m.Health != merge.Stale || !self.PeerMayBeClone && !self.PeerRelapsed {
		a.takeChanges(m)
		return
	}
	if self.PeerRelapsed {
		m.Changes = a.Rules.KeepUnproven(m.Changes)
	}
	a.Rules.KeepingDeleted(m.Changes, func(*merge.Account, []merge.Change) { a.takeChanges(m) })
}
