package protocol

import "twinbox.dev/twinbox/internal/core/merge"

// A Disk has three states, each with its transitions above its type: merge.Fill for its mail, Service for its machine, and Finding.

// Finding is what the witness has made of the disk since the last meeting.
//
//	any     -> Unwitnessed  a start with no witness, on a disk that has a pair
//	any     -> Vouched      a start on a disk that lacks the witness's last position
//	any     -> NoFinding    a meeting; `twinbox resume`, `admit` or `reinstate`; a start with neither a witness nor a pair
//	Vouched -> NoFinding    the directory shows the witness to be old too
type Finding uint8

// The findings.
const (
	NoFinding   Finding = iota
	Unwitnessed         // only the peer can say whether the disk is current
	Vouched             // the witness found the disk old by itself, so it can speak for the lost one
)

// stateBits is a Fill and a Finding as they are stored and sent. Earlier releases may set more than one bit of each.
type stateBits struct{ old, resumed, rebuilt, whole, vouched, unwitnessed bool }

func bitsOf(fill merge.Fill, finding Finding) stateBits {
	return stateBits{
		old: fill == merge.Old, resumed: fill == merge.Resumed, rebuilt: fill == merge.Rebuilt, whole: fill == merge.Whole,
		vouched: finding == Vouched, unwitnessed: finding == Unwitnessed,
	}
}

func (b stateBits) fill() merge.Fill {
	switch {
	case b.old:
		return merge.Old
	case b.resumed:
		return merge.Resumed
	case b.rebuilt:
		return merge.Rebuilt
	case b.whole:
		return merge.Whole
	}
	return merge.Filling
}

func (b stateBits) finding() Finding {
	switch {
	case b.vouched:
		return Vouched
	case b.unwitnessed:
		return Unwitnessed
	}
	return NoFinding
}
