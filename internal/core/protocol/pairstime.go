package protocol

import "twinbox.dev/twinbox/internal/core/ledger"

// A meeting raises our pair's time (see merge.Self) to the peer's, but never past it. Whatever one side overshot by, the other
// would take up at the next meeting, and so a link that flaps would make that time run fast.

// Answered brings our hello's time up to date. It is called when the peer's has come, which may have been made later.
func (h *Hello) Answered(age ledger.Age) { h.PairsTime = age + h.Ahead }

// lagBehind returns how far the peer is surely ahead. Ages are whole seconds, so a lead of one may be next to none.
func (h *Hello) lagBehind(theirs *Hello) ledger.Age {
	return max(theirs.PairsTime, h.PairsTime+1) - (h.PairsTime + 1)
}
