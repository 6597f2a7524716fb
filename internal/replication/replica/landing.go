package replica

import (
	"time"

	"twinbox.dev/twinbox/internal/core/protocol"
)

// New mail's fact often comes while its body is being written here. Taken at once, it would list the body as lacking, and crossing
// that off would cost the delivery another step, sync and message. So the fact waits a moment. See journal/a-cheaper-delivery.md.

// landing returns nil, unless a client waits for one of the messages and a body of that is being written. The channel is closed after that write.
func (l *link) landing(messages []*protocol.Message) <-chan struct{} {
	for _, m := range messages {
		if !m.Urgent {
			continue
		}
		landed := l.carrier.Landing(m.Bodies(true))
		if landed != nil {
			return landed
		}
	}
	return nil
}

// awaitLanding waits a glance at most, so that a slow volume holds up no account.
func (l *link) awaitLanding(messages []*protocol.Message) {
	landed := l.landing(messages)
	if landed == nil {
		return
	}
	patience := time.NewTimer(l.r.timing.Glance())
	defer patience.Stop()
	for ; landed != nil; landed = l.landing(messages) {
		select {
		case <-landed:
		case <-patience.C:
			return
		}
	}
}
