package replica

import "twinbox.dev/twinbox/internal/core/protocol"

// heedAbandonment takes the goodbye that comes on every stream. The side that said it first closes the link, once it has the answer.
func (l *link) heedAbandonment() {
	select {
	case <-l.Abandoned():
	case <-l.Done():
	}
	select {
	case <-l.Abandoned():
	default:
		return
	}
	isAnswer := l.abandoned.Load()
	_, why := l.r.side.Hear(l.id, l.r.now(), &protocol.Signal{Kind: protocol.Goodbye, Redial: true})
	if isAnswer {
		l.CloseAfter(l.r.timing.Glance()) // if the two crossed, ours may have yet to leave
	} else {
		l.leave(why)
	}
}
