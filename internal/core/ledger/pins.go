package ledger

import "twinbox.dev/twinbox/internal/core/codec"

// A rebuild pins all the deliveries that an account has; see package merge's pinned.go. To rewrite each would cost more than
// the rest of the rebuild. So the head counts those occasions, and a message that was written before one is pinned as it is read.

// Pins is that count.
type Pins struct {
	Deliveries uint32 // how often all deliveries have been pinned
	All        uint32 // the last of those times at which all other messages were too
}

// Code implements codec.Record.
func (p *Pins) Code(c *codec.Coder) {
	codec.Int(c, 1, &p.Deliveries)
	codec.Int(c, 2, &p.All)
}

func (p Pins) apply(m *Message) {
	m.Pinned = m.Pinned || m.pinnings < p.All || m.Delivered && m.pinnings < p.Deliveries
}

// PinDeliveries pins every delivery that the account has now, or its tombstone, and if othersToo every other message.
func (l *Ledger) PinDeliveries(othersToo bool) {
	l.flushMessages()
	l.Pins.Deliveries++
	if othersToo {
		l.Pins.All = l.Pins.Deliveries
	}
	l.dropCaches()
}
