package protocol

import (
	"errors"
	"slices"

	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/core/seating"
)

// In a fleet, a disk holds its pair's record (package seating). A meeting that all other rules allow also needs both machines to be seated
// in it. If only one is, that one asks the directory to seat the other, and they meet again. Disks without a record skip all this.

// Why the record allows no link.
var (
	ErrCaller    = errors.New("the peer is a new machine, which the directory has yet to seat")
	ErrOtherTerm = errors.New("the sides hold different records of the pair, and one has yet to read it: a new machine or disk links only while the directory answers")
	ErrNoSeat    = errors.New("the pair's record in the directory does not name this machine")
)

// MemberOf returns what the disk knows of its machine's part in the record.
func MemberOf(d *Disk) seating.Member {
	m := seating.Member{Side: d.Side, Own: seating.Seat{Machine: d.Machine}, Pair: d.NamedPair(), Held: heldBy(d),
		Active: d.Service.Active(), Sound: d.sound(), Resumed: d.Fill == merge.Resumed, PeerHolds: d.PeerProtocol15}
	if !d.PeerGone {
		m.LastPeer = d.PeerMachine
	}
	return m
}

// heldBy leaves out a record that the disk took while it was empty, and had the wrong pair's name.
func heldBy(d *Disk) seating.Record {
	if !d.Record.IsOf(d.NamedPair()) {
		return seating.Record{}
	}
	return d.Record
}

// TakeRecord stores the directory's record, unless that is older. It reports whether a link with the last peer must end.
func TakeRecord(d *Disk, r seating.Record) (parts bool) {
	if !MemberOf(d).Takes(r) {
		return false
	}
	d.Record = r
	if r.IsFormer(d.Machine) && d.Service.Active() {
		d.Service = Unseated
	}
	return !r.Has(d.Side, d.Machine) || !r.Has(d.Side.Peer(), d.PeerMachine)
}

// ForgetRecord follows Start on a server that has no directory, as in a restore drill. Nobody could seat a machine there.
func ForgetRecord(d *Disk) { d.Record = seating.Record{} }

// checkSeats is a meeting's last test.
func checkSeats(ours, theirs *Hello) error {
	our, their := heldBy(&ours.Disk), heldBy(&theirs.Disk)
	switch {
	case our.SameTerm(their) && (our.Term == 0 || seatsBoth(ours, theirs)):
	case vouchesAlone(ours, theirs), vouchesAlone(theirs, ours):
	case followsOldRules(ours, theirs), followsOldRules(theirs, ours):
	case our.Term < their.Term, seatsBoth(ours, theirs), isOnlyATerm(our):
		return ErrOtherTerm
	case our.Has(ours.Side, ours.Machine):
		return ErrCaller
	default:
		return ErrNoSeat
	}
	return nil
}

// isOnlyATerm reports whether a record is what startSeated leaves, which says nothing of any machine.
func isOnlyATerm(r seating.Record) bool { return r.Equal(seating.Record{Pair: r.Pair, Term: r.Term}) }

func seatsBoth(h, other *Hello) bool {
	r := heldBy(&h.Disk)
	return r.Has(h.Side, h.Machine) && r.Has(other.Side, other.Machine)
}

// vouchesAlone reports whether one record will do. The first only writes down what was so, and 1.2.0 or a lone server holds none.
func vouchesAlone(h, other *Hello) bool {
	return seatsBoth(h, other) && heldBy(&other.Disk).Term == 0 && (h.Record.Term == 1 || !other.Protocol15 || other.Lone)
}

// followsOldRules reports whether the seated machine is one of those two kinds, which can seat nobody. The newcomer then seats itself, once they are linked.
func followsOldRules(h, newcomer *Hello) bool {
	r := heldBy(&newcomer.Disk)
	return (!h.Protocol15 || h.Lone) && r.Has(h.Side, h.Machine) && !r.IsFormer(newcomer.Machine)
}

// RecordedAsFormer reports whether a side that is seated, and has the pair's mail, knows by a record that other has lost its seat.
func RecordedAsFormer(host, other *Disk) bool {
	former := other.Service == Unseated || outranks(host, other)
	return former && heldBy(host).Has(host.Side, host.Machine) && host.current() && host.judges(other)
}

// outranks reports whether a machine's record shows that other is former, whatever other makes of it.
func outranks(d, other *Disk) bool {
	return heldBy(d).IsFormer(other.Machine) && heldBy(other).Term <= d.Record.Term
}

// leftAsHeard reports whether a former machine's disk has all that host has heard of it. With no successor yet, Gaps.Ends can't tell.
func leftAsHeard(d, host *Disk) bool {
	return !d.Epochs.fallsShortOf(slices.Concat(host.PeerEnds, History{host.peerLastSeen()}))
}

// awaitedBy reports whether host has room for this empty or restored disk, by its record or as its peer has retired. That it has called too early then counts for nothing.
func awaitedBy(d, host *Disk) bool {
	r, side := heldBy(host), host.Side.Peer()
	room := host.Retirement.PeerRetired || r.Awaits(side) || r.Has(side, d.Machine) && d.Machine != host.PeerMachine
	return room && (d.Pair == 0 || d.Fill == merge.Old)
}

// startSeated returns the machine's number, as a rule the witness's. But a seated disk doesn't become former by a witness that has turned up again.
// An old or empty disk is left with only the witness's term: it links with nobody, and takes no lower one.
func startSeated(d *Disk, w *Witness, epoch uint64) (machine uint64) {
	if d.Record.IsFormer(w.Machine) && d.Record.Has(d.Side, d.Machine) && !d.oldOrResumed() {
		return epoch
	}
	if w.Term > d.Record.Term {
		d.Record = seating.Record{Pair: w.Pair, Term: w.Term}
	}
	return w.Machine
}
