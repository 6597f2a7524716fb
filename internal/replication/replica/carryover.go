package replica

import (
	"sync/atomic"
	"time"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/support/memory"
	"twinbox.dev/twinbox/internal/support/sleep"
	"twinbox.dev/twinbox/internal/support/waits"
)

const (
	carriedRoom = 64 << 20 // the entries of some 600,000 messages
	// carriedLingers is far longer than the peer takes to find that the pair is current, and for its last such frame to cross.
	carriedLingers = 5 * time.Minute
)

// peersOffer is the peer's word on which frames it has kept.
type peersOffer struct {
	due   atomic.Bool // we have some too, so a long frame waits for it: a link's first window may be all that it carries
	heard waits.Bell
}

func (l *link) hearCarried(offer []byte) error {
	defer l.carried.heard.Ring()
	defer l.carried.due.Store(false)
	return l.r.carried.Hear(l.id, offer)
}

// spell comes before a long frame is packed.
func (l *link) spell(frame []byte) []byte {
	if heard := l.carried.heard.Listen(); l.carried.due.Load() {
		_ = await(l.ctx, heard) // then the frame goes nowhere
	}
	return l.r.carried.Spell(l.id, frame)
}

// carryOver has the long frames of a catch-up kept until that is over. Only those that are packed are, so a wide link pays nothing.
// It comes before the link's first frame.
func (l *link) carryOver() {
	shelf := &l.r.carried
	offer := shelf.Begin(l.id, memory.Fit(carriedRoom))
	if len(offer) > 0 {
		l.carried.due.Store(true)
	}
	l.workers.Go(func() {
		_, _ = l.Calls.Call(l.ctx, append([]byte{callCarried}, offer...)) // it fails only with the link
		if await(l.ctx, l.current) != nil {
			return
		}
		shelf.Stop(l.id)
		if sleep.For(l.ctx, carriedLingers) {
			shelf.Clear(l.id)
		}
	})
}

// ownerOf returns the account that a frame is about.
func ownerOf(frame []byte) string {
	var m protocol.Addressed
	_ = codec.Decode(frame[min(positionSize, len(frame)):], &m) // its reader reports that
	return m.Account
}
