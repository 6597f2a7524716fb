package protocol

import (
	"errors"
	"slices"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/ledger"
)

// A machine that was replaced may boot again, with a witness that agrees with its disk. As an old disk it would be
// rebuilt, and its successor would then be the old one; merely refused, it would serve alone. So it is told.
//
// A machine goes by a number in its witness. A backup that is restored where it was taken keeps that number,
// and one that is restored elsewhere gets a new one. Neither is a machine that has had a successor.

// Why a machine gets no link.
var (
	ErrReplaced     = errors.New("this machine has been replaced by another")
	ErrPeerReplaced = errors.New("a machine that has been replaced is running again, and was turned away: switch it off")
)

// maxFormer is how many replaced machines a pair remembers.
const maxFormer = 32

// Machines says which machines have been the pair's sides.
type Machines struct {
	Machine, PeerMachine uint64
	Former               []Former // of both sides, so that one that is rebuilt learns them too
	// Replaced: we have been told so. We then take no mail, show nothing, and only hand over our log.
	Replaced bool
	// Affirmed is when it was last taken for its side, by a peer at a meeting or by an operator who resumed it. It is in Unix seconds, or 0 if not known.
	Affirmed uint32
}

// Former is a machine that has had a successor.
type Former struct {
	Machine uint64
	// If the successor is an earlier snapshot of it, they go by one number. The original
	// is then the one that has Reached this far, and has had no birth since Birth.
	Reached ledger.Position
	Birth   uint32
}

// Code implements codec.Record.
func (m *Machines) Code(c *codec.Coder) {
	codec.Int(c, 1, &m.Machine)
	codec.Int(c, 2, &m.PeerMachine)
	codec.List(c, 3, &m.Former)
	codec.Bool(c, 4, &m.Replaced)
	codec.Int(c, 5, &m.Affirmed)
}

// Code implements codec.Record.
func (f *Former) Code(c *codec.Coder) {
	codec.Int(c, 1, &f.Machine)
	codec.Nested(c, 2, &f.Reached)
	codec.Int(c, 3, &f.Birth)
}

// Replaces reports whether other is a machine of our peer's side that has had a successor.
func (d *Disk) Replaces(other *Disk) bool {
	if other.Replaced {
		return other.Pair == 0 || other.Pair == d.Pair
	}
	if d.MayServe() && d.hasTheLaterGap(other) && other.Machine != d.PeerMachine && other.MayServe() && other.Pair == d.Pair {
		// The pair has gone on without it since a gap, in which the record of its replacement may have been lost.
		return other.outdated(d) && (slices.Contains(d.Former, Former{Machine: other.Machine}) || !other.succeededPeerOf(d))
	}
	if len(other.PeerEpochs) > 0 && !d.accountsFor(other.PeerPosition()) {
		return false // it has met a later disk of our side, which took it: what ours says of it is out of date
	}
	// Whichever machine has the side's present disk is that side.
	return other.outdated(d) && slices.ContainsFunc(d.Former, func(f Former) bool {
		switch {
		case f.Machine != other.Machine:
			return false
		case f.Reached.Epoch == 0:
			return f.Machine != d.PeerMachine
		}
		return other.trustedByWitness() && other.Birth <= f.Birth && other.has(f.Reached)
	})
}

// succeededPeerOf reports whether this machine came after the last that the other met: it knows that one as replaced, or stands
// alone on an operator's word, and was affirmed later. Neither would do alone: a replaced machine can be put to use again, and a clock can be wrong.
func (d *Disk) succeededPeerOf(other *Disk) bool {
	later := other.Affirmed != 0 && d.Affirmed > other.Affirmed
	return later && (d.Resumed || slices.Contains(d.Former, Former{Machine: other.PeerMachine}))
}

// trustedByWitness holds for a disk that has come with its own witness, whatever a fleet's directory has made of the two.
func (d *Disk) trustedByWitness() bool { return !d.Vouched && !d.Resumed }

// predecessor returns the machine whose place next takes, if there is one.
func (d *Disk) predecessor(next *Disk) (f Former, found bool) {
	switch known := d.PeerPosition(); {
	case d.PeerMachine == 0:
		return f, false
	case d.PeerMachine != next.Machine:
		return Former{Machine: d.PeerMachine}, true
	case next.trustedByWitness() && !next.has(known): // its witness was put back with its disk
		return Former{d.PeerMachine, known, d.PeerBirth}, true
	}
	return f, false
}

func meetMachines(ours, theirs *Disk) Machines {
	m, heard := ours.Machines, slices.Clone(theirs.Former)
	for _, sides := range [...][2]*Disk{{ours, theirs}, {theirs, ours}} {
		if f, found := sides[0].predecessor(sides[1]); found {
			heard = append(heard, f)
		}
	}
	former := slices.Clone(m.Former)
	for _, f := range heard {
		if !slices.Contains(former, f) {
			former = append(former, f)
		}
	}
	m.PeerMachine, m.Former = theirs.Machine, former[max(0, len(former)-maxFormer):]
	return m
}

// Reinstate puts a replaced machine back into service, under a new random number. It
// comes as an old disk, and the machine that it takes over from is then the replaced one.
func (d *Disk) Reinstate(machine uint64) {
	d.FindOld()
	d.Machine, d.Replaced, d.Vouched, d.Clear = machine, false, false, false
}
