package merge

// Fill says how much of the pair's mail a disk is known to have. Package protocol makes the transitions:
//
//	any            -> Old      its witness, the directory or a recovery finds that, or an operator restores, admits or reinstates it
//	any            -> Filling  a meeting finds it old or empty, or resumed beside a peer that is neither; it takes a new birth
//	Old, Filling   -> Resumed  `twinbox resume`
//	Rebuilt        -> Whole    a meeting finds the peer's disk old or empty
//	any but Old    -> Rebuilt  the rebuild ends, or two empty folders form a pair
type Fill uint8

// The states.
const (
	Filling Fill = iota // it is empty, or its rebuild has begun
	Old                 // it has no birth yet, as the peer hasn't heard of that
	Resumed             // the operator says that the peer is gone, and to serve what there is
	Whole               // it has every account, and only the peer's rebuild is left
	Rebuilt             // every account that had records on either side has been dealt with
)

// Unfilled reports whether the disk needs its peer for some account, for all that it knows.
func (f Fill) Unfilled() bool { return f == Filling || f == Old }

func (f Fill) String() string { return [...]string{"filling", "old", "resumed", "whole", "rebuilt"}[f] }
