package volume

import "time"

// State is a volume's while the server runs:
//
//	Active   <-> Unwritable
//	Retiring  -> Retired
//	Active, Unwritable, Retiring <-> Missing -> Dead
//
// A dead volume that is mounted again is emptied, and then begins anew.
type State string

// The states.
const (
	Active   State = "active"   // it takes new mail
	Retiring State = "retiring" // its bodies are moving to the others
	Retired  State = "retired"  // they have, and it may be unmounted

	Unwritable State = "unwritable" // it can be read, and seems to have room, but is read-only, or out of inodes or quota

	// Missing is for one that is unmounted, emptied or swapped, has failed, or hangs. It may only be away:
	// its mail keeps its UIDs and is read from the peer, and nothing is written in its place.
	Missing State = "missing"
	// Dead is for one that has been given up. The peer sends its mail again, to the others.
	Dead State = "dead"
)

// InUse reports whether its files count.
func (s State) InUse() bool { return s != Missing && s != Dead }

// Grace is how long a volume may be missing, unless the configuration says otherwise. A reboot or a swap of cables takes less.
const Grace = 15 * time.Minute

// An Absence is all that the fate of a missing volume rests on.
type Absence struct {
	For, Grace time.Duration // of the server's running time, as a clock may jump
	Peer       Peer
	// Elsewhere is whether another volume can take its mail.
	Elsewhere bool
	// Data is whether it is the data folder's own, without which a start is refused.
	Data bool
}

// Peer is how the peer stands.
type Peer struct {
	// Current is whether it is linked, and both sides have all of each other's records.
	Current bool
	// Unfilled is whether its disk has been old or empty, and has not had all our bodies since.
	Unfilled bool
	// LacksVolume is whether one of its own is missing, or has yet to be refilled. It may be the one with the same mail.
	LacksVolume bool
}

// MayLack reports whether a volume of ours may have the only copy of some mail that the peer once had, or should have.
func (p Peer) MayLack() bool { return p.Unfilled || p.LacksVolume }

// A Fate is what becomes of a missing volume for now.
type Fate int

// The fates.
const (
	AwaitsVolume   Fate = iota // it may be back in a moment
	AwaitsOperator             // its mail has nowhere to go
	AwaitsPeer                 // its mail would be hidden and renumbered, and it may have the only copy
	HasOnlyCopy                // the peer may lack its mail: only an operator can say that this is lost
	Dies
)

// Fate is the one rule by which a volume is given up without an operator.
func (a Absence) Fate() Fate {
	switch {
	case a.For < a.Grace:
		return AwaitsVolume
	case a.Data || !a.Elsewhere:
		return AwaitsOperator
	case !a.Peer.Current:
		return AwaitsPeer
	case a.Peer.MayLack():
		return HasOnlyCopy
	}
	return Dies
}
