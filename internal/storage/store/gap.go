package store

// Gap says how much a recovery may have left out. Each includes those before it.
type Gap uint8

const (
	// NoGap means that every record was saved, or that there has been no recovery.
	NoGap Gap = iota
	// GapConfirmed means that records may be missing or out of date, but only such as the peer had confirmed. A sound peer makes up for it.
	GapConfirmed
	// GapUnconfirmed means that the outbox was damaged too, so changes that only this side had may be missing. No peer makes up for it.
	GapUnconfirmed
)

// The gap is the value of meta.RecoveringKey. An earlier release left that empty, and did not know.
func (g Gap) value() []byte { return []byte{byte(g)} }

func gapOf(value []byte) Gap {
	if len(value) == 0 {
		return GapConfirmed
	}
	return Gap(value[0])
}

// LeftOut returns the gap of the recovery that is under way. It is the same at every start for as long as
// the store is Recovering, and NoGap from then on: whoever must remember it for longer does so before the sides meet.
func (s *Store) LeftOut() Gap {
	if !s.Recovering() {
		return NoGap
	}
	return s.gap
}

func (g Gap) String() string {
	switch g {
	case NoGap:
		return "nothing"
	case GapConfirmed:
		return "perhaps records that the peer had"
	}
	return "perhaps changes that only this side had"
}
