package replica

import (
	"context"
	"time"
)

// A delivery waits for both sides. So while a catch-up makes one late, both do less of that at once.

const lateTopic = "late"

// hearOfLateDeliveries comes before any link.
func hearOfLateDeliveries(r *Replica) {
	Topic(r, lateTopic, func(context.Context, struct{}) (none struct{}, _ error) {
		if l := r.conn.Load(); l != nil {
			l.turns.Cut()
		}
		return none, nil
	})
}

// noteDelivered follows the answer to a new message, whose body had come at some time.
func (s *state) noteDelivered(received time.Time) {
	if l := s.link; l != nil && l.turns.Answered(received) && !s.safe {
		go func() {
			_, _ = askTopic[struct{}](l.ctx, l.r.AskPeer, lateTopic, struct{}{}) // it fails only with the link
		}()
	}
}
