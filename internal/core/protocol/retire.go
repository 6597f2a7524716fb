package protocol

import (
	"errors"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/merge"
)

// A machine that is lost with its witness may have shown numbers that its peer never heard of, so the numbers jump. One that
// retires gives its word that it has not, and never serves again. So its successor is as harmless as a new disk beside
// a clear witness, and no two machines ever share an identity. See journal/retirement.md.
//
//	the old machine stores Retired  ->  it visits, and the peer stores PeerRetired  ->  the next meeting uses that up
//
// A crash between any two costs a jump at worst. The word is only the witness's Clear, which nothing can set once it is Replaced.

// Why a machine can't retire.
var (
	ErrNotClear   = errors.New("this side may have shown UIDs that its peer has not stored")
	ErrOwesPeer   = errors.New("this side has acknowledged changes that its peer may lack")
	ErrNeverAPair = errors.New("this machine has no witness of a pair")
)

// Retirement is a disk's part of that.
type Retirement struct {
	Retired     bool // this machine has; its witness says so too, so that no other data folder serves in its name
	PeerRetired bool // the peer's machine has, since the last meeting
}

// Code implements codec.Record.
func (r *Retirement) Code(c *codec.Coder) {
	codec.Bool(c, 1, &r.Retired)
	codec.Bool(c, 2, &r.PeerRetired)
}

// RetireDisk takes a running machine out of service for good.
func RetireDisk(d *Disk) error {
	if !d.Clear || !d.MayClear() {
		return ErrNotClear
	}
	d.Service, d.Retirement.Retired = Replaced, true
	return nil
}

// RetireWitness is RetireDisk for a stopped machine whose disk has died. It takes effect at the next start.
// What that disk had lodged beside the witness can cross only on a link, so there must be none.
func RetireWitness(w *Witness) error {
	switch {
	case w == nil || w.Pair == 0:
		return ErrNeverAPair
	case w.Own.Epoch != 0 || w.Apart || w.Missed.Any():
		return ErrOwesPeer
	case !w.Clear:
		return ErrNotClear
	}
	w.Retired = true
	return nil
}

// start is part of Disk.Start.
func (r *Retirement) start(w *Witness, service Service) Service {
	if r.Retired = r.Retired || w.Retired; r.Retired {
		return Replaced
	}
	return service
}

// TakeRetirement notes a visitor's word, if that is the peer's own and is news. It reports whether the host has changed.
func TakeRetirement(host, visitor *Disk) bool {
	seen := visitor.Witness()
	gives := visitor.Retirement.Retired && visitor.Clear && seen.Pair == host.Pair
	// A snapshot of the peer's knows nothing of what the original has shown since. And the word is about what this side had then.
	present := visitor.Machine == host.PeerMachine && (seen.Epochs.has(host.peerLastSeen()) || visitor.has(host.peerLastSeen()))
	hasAll := host.sound() && host.accountsFor(seen.Peer) && seen.PeerBirth <= host.Birth
	if !gives || !present || !hasAll || host.Retirement.PeerRetired {
		return false
	}
	host.Retirement.PeerRetired, host.Arrears.Open = true, false
	return true
}

// excuses reports whether a meeting need not jump for a newcomer, which must itself have shown nothing: it is an
// empty folder or a restored backup, on a machine whose witness has known no other.
func (r Retirement) excuses(newcomer *Disk) bool {
	restored := newcomer.Finding == Unwitnessed && newcomer.Fill == merge.Old && newcomer.Used.Epoch == 0 && !newcomer.Relapsed
	unadmitted := newcomer.Service == InService || newcomer.Service == StandingBy // which it does if it was started too early
	return r.PeerRetired && unadmitted && (restored || newcomer.Pair == 0 && newcomer.Finding != Vouched)
}
