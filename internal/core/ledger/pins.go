package ledger

import (
	"slices"

	"twinbox.dev/twinbox/internal/core/codec"
)

// A rebuild pins deliveries that an account has; see package merge's pinned.go. To rewrite each would cost more than
// the rest of the rebuild. So the head counts those occasions, and a message that was written before one is pinned as it is read.

// maxCutoffs bounds Pins.Cutoffs.
const maxCutoffs = 16

// Pins is that count.
type Pins struct {
	Deliveries uint32 // how often deliveries have been pinned
	All        uint32 // the last of those times at which all other messages were too
	// Cutoffs has, for each of the last few of those times, the age before which a delivery was left out. Earlier times left out none.
	Cutoffs []Age
	At      Age // the last time
}

// Code implements codec.Record.
func (p *Pins) Code(c *codec.Coder) {
	codec.Int(c, 1, &p.Deliveries)
	codec.Int(c, 2, &p.All)
	codec.Ints(c, 3, &p.Cutoffs)
	codec.Int(c, 4, &p.At)
}

func (p *Pins) apply(m *Message) {
	if m.Pinned || m.pinnings >= p.Deliveries {
		return
	}
	missed := int(p.Deliveries - m.pinnings)
	recent := missed > len(p.Cutoffs) || m.Seen >= m.Prior+slices.Min(p.Cutoffs[len(p.Cutoffs)-missed:])
	m.Pinned = m.pinnings < p.All || m.Delivered && recent
}

// PinDeliveries pins each delivery from the age cutoff on that the account has now, or its tombstone. A cutoff of 0 leaves out none.
// If othersToo, it pins every message.
func (l *Ledger) PinDeliveries(cutoff, now Age, othersToo bool) {
	l.flushMessages()
	p := &l.Pins
	p.Deliveries, p.At = p.Deliveries+1, now
	if othersToo {
		p.All = p.Deliveries
	}
	if cutoff == 0 || othersToo {
		p.Cutoffs = nil
	} else {
		p.Cutoffs = slices.Concat(p.Cutoffs[max(0, len(p.Cutoffs)+1-maxCutoffs):], []Age{cutoff})
	}
	l.dropCaches()
}
