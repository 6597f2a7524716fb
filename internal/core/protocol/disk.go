package protocol

import (
	"errors"
	"math"
	"slices"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

// ErrOtherPair means that two disks must not be merged.
var ErrOtherPair = errors.New("the data folders belong to different pairs")

// Disk is what a data folder knows of itself and its peer. It is the first
// thing that each side sends on a link.
type Disk struct {
	Side mailbox.Side
	Pair uint64     // 0 until it has met its peer
	Base uint32     // the pair's first UIDVALIDITY
	Age  ledger.Age // not coded: the store keeps it apart, and the peer has no use for it
	merge.Births
	// Highest is the highest UIDVALIDITY that this side has known, of any account. It is not
	// coded: it is for when the disk is lost, so the witnesses keep it.
	Highest uint32

	// Epochs has an item for each start, with how far the disk got in it. Numbers
	// alone prove nothing: a restored disk counts upwards too.
	Epochs []ledger.Position
	// The peer's epochs, and how far we know it to have got in the last.
	PeerEpochs []uint64
	PeerSeq    uint64

	// Unwitnessed: the witness was missing at this start, so only the peer can vouch for the disk.
	Unwitnessed bool
}

// Witness is kept outside the data folder, so that it isn't rolled back with it.
type Witness struct {
	Pair uint64
	ledger.Position
	Highest uint32
}

// Code implements codec.Record.
func (w *Witness) Code(c *codec.Coder) {
	codec.Int(c, 1, &w.Pair)
	codec.Nested(c, 2, &w.Position)
	codec.Int(c, 3, &w.Highest)
}

// Code implements codec.Record.
func (d *Disk) Code(c *codec.Coder) {
	codec.Int(c, 1, &d.Side)
	codec.Int(c, 2, &d.Pair)
	codec.Int(c, 3, &d.Base)
	codec.Int(c, 4, &d.Latest)
	codec.Int(c, 5, &d.Birth)
	codec.Int(c, 6, &d.PeerBirth)
	codec.Bool(c, 7, &d.Old)
	codec.Bool(c, 8, &d.Rebuilt)
	codec.Bool(c, 9, &d.Resumed)
	codec.Bool(c, 10, &d.Unwitnessed)
	codec.Bool(c, 11, &d.Whole)
	codec.List(c, 12, &d.Epochs)
	codec.Ints(c, 13, &d.PeerEpochs)
	codec.Int(c, 14, &d.PeerSeq)
}

// Clone returns a copy that shares nothing that changes.
func (d Disk) Clone() Disk {
	d.Epochs = slices.Clone(d.Epochs)
	return d
}

// Position returns the present epoch and how far it has got. Each sync advances it.
func (d *Disk) Position() *ledger.Position { return &d.Epochs[len(d.Epochs)-1] }

// PeerPosition returns how far the peer is known to have got; the zero value if it has never been met.
func (d *Disk) PeerPosition() (p ledger.Position) {
	if n := len(d.PeerEpochs); n > 0 {
		p = ledger.Position{Epoch: d.PeerEpochs[n-1], Seq: d.PeerSeq}
	}
	return p
}

// Witness returns what the witness should say once the disk is durable.
func (d *Disk) Witness() Witness { return Witness{d.Pair, *d.Position(), max(d.Highest, d.Base)} }

func (d *Disk) has(p ledger.Position) bool {
	return slices.ContainsFunc(d.Epochs, func(e ledger.Position) bool { return e.Epoch == p.Epoch && e.Seq >= p.Seq })
}

// Start opens an epoch with a random id. w is nil if there is no witness. The result
// must be durable before the witness is written again, so that a crash can't hide the finding.
func (d *Disk) Start(epoch uint64, w *Witness) error {
	switch {
	case w == nil:
		d.Unwitnessed = d.Pair != 0
	case w.Pair != 0 && d.Pair != 0 && w.Pair != d.Pair && !d.has(w.Position):
		return ErrOtherPair
	case !d.has(w.Position):
		d.FindOld()
	}
	if w != nil {
		d.Highest = w.Highest
	}
	d.Epochs = append(d.Epochs, ledger.Position{Epoch: epoch})
	return nil
}

// FindOld notes that the disk lacks something that it once held.
func (d *Disk) FindOld() { d.Old, d.Rebuilt, d.Whole, d.Resumed = true, false, false, false }

func (d *Disk) whole() bool { return d.Whole || d.Rebuilt }

// MayServe reports whether the disk is known to be current. If not, IMAP waits for the peer.
func (d *Disk) MayServe() bool { return d.Pair != 0 && !d.Old && !d.Unwitnessed }

// Resume is the operator's word that the peer is gone for good. now is in Unix seconds.
// An empty disk gets its pair from the witness, if that is left.
func (d *Disk) Resume(w *Witness, now uint32) {
	if d.Pair == 0 {
		d.Old, d.Pair, d.Base = true, d.Position().Epoch, now
		if w != nil && w.Pair != 0 {
			d.Pair = w.Pair
		}
	}
	if d.Old {
		d.Birth = max(d.Birth, d.PeerBirth) + 1
	}
	if d.Resumed = d.Old || !d.whole(); d.Resumed {
		d.Base = max(d.Base, d.Highest) // a wrong clock or an import may have put that far beyond now
	}
	d.Old, d.Unwitnessed = false, false
}

// outdated reports whether the disk lacks something that its peer knows it to have had.
func (d *Disk) outdated(peer *Disk) bool {
	if len(peer.PeerEpochs) > 0 && !d.has(peer.PeerPosition()) {
		return true
	}
	return d.Old || d.Pair == 0 || peer.PeerBirth > d.Birth
}

// Hello is a side's first word on a link.
type Hello struct {
	Disk
	Now   uint32 // in Unix seconds, or the disk's Highest if that is later: new UIDVALIDITYs start from it
	Full  bool   // it has no room for new mail
	Slow  bool   // its disk has been, of late; see loose.go
	Past  Past
	Dirty int64 // about how many accounts it has changes for
}

// Hello returns the disk's part of a hello. now is in Unix seconds.
func (d Disk) Hello(now uint32) Hello { return Hello{Disk: d.Clone(), Now: max(now, d.Highest)} }

// Code implements codec.Record.
func (h *Hello) Code(c *codec.Coder) {
	codec.Nested(c, 1, &h.Disk)
	codec.Int(c, 2, &h.Now)
	codec.Bool(c, 3, &h.Full)
	codec.Bool(c, 4, &h.Slow)
	codec.Int(c, 5, &h.Past)
	codec.Int(c, 6, &h.Dirty)
}

// Meet returns our disk as it must be stored before anything else crosses the link.
// Both sides work out the same from the same two hellos.
func Meet(ours, theirs Hello) (Disk, error) {
	d, p := ours.Clone(), theirs.Clone()
	switch {
	case len(p.Epochs) == 0:
		return d, codec.ErrMalformed
	case d.Pair == 0 && p.Pair == 0:
		d.Pair, d.Base = d.Position().Epoch^p.Position().Epoch|1, max(ours.Now, theirs.Now)
		d.Births = merge.Births{Rebuilt: true}
	case d.Pair != 0 && p.Pair != 0 && d.Pair != p.Pair:
		return d, ErrOtherPair
	default:
		d.meet(&p, ours, theirs)
	}
	d.Unwitnessed, d.PeerSeq, d.PeerEpochs = false, p.Position().Seq, nil
	for _, e := range p.Epochs {
		d.PeerEpochs = append(d.PeerEpochs, e.Epoch)
	}
	return d, nil
}

// meet updates d and p, which are copies of ours and theirs.
func (d *Disk) meet(p *Disk, ours, theirs Hello) {
	weOld, theyOld := ours.outdated(&theirs.Disk), theirs.outdated(&ours.Disk)
	// An override gives way to a sound peer that comes back after all.
	weOld, theyOld = weOld || ours.Resumed && !theyOld && !theirs.Resumed, theyOld || theirs.Resumed && !weOld && !ours.Resumed
	birth := max(ours.Birth, ours.PeerBirth, theirs.Birth, theirs.PeerBirth) + 1
	if weOld {
		d.reborn(birth, &theirs.Disk)
	}
	if theyOld {
		p.reborn(birth, &ours.Disk)
	}
	d.Whole = ours.whole() && !weOld
	d.Rebuilt = d.Rebuilt && !weOld && d.PeerBirth == p.Birth
	if weOld || d.PeerBirth != p.Birth {
		d.Latest = d.Age
	}
	d.Pair, d.PeerBirth = max(d.Pair, p.Pair), p.Birth
	if (weOld || theyOld) && (weOld || !ours.whole()) && (theyOld || !theirs.whole()) {
		// An account that neither disk remembers must take new UIDVALIDITYs too.
		d.Base = max(ours.Base, theirs.Base, ours.Now, theirs.Now) + merge.ValidityJump
	} else if weOld {
		d.Base = theirs.Base
	} else if !theyOld {
		d.Base = max(ours.Base, theirs.Base) // they differ if both were overridden
	}
}

// reborn takes the epochs of the lost disk into our history, as dealt with. Otherwise a
// peer that is later restored from a backup would find them missing, and call us old.
func (d *Disk) reborn(birth uint32, peer *Disk) {
	present := *d.Position()
	var epochs []ledger.Position
	for _, id := range peer.PeerEpochs {
		if id != present.Epoch {
			epochs = append(epochs, ledger.Position{Epoch: id, Seq: math.MaxUint64})
		}
	}
	for _, e := range d.Epochs {
		if e == present || !slices.Contains(peer.PeerEpochs, e.Epoch) {
			epochs = append(epochs, e)
		}
	}
	d.Birth, d.Old, d.Resumed, d.Epochs = birth, false, false, epochs
}
