package replica

import (
	"runtime"
	"time"

	"twinbox.dev/twinbox/internal/core/protocol"
)

// When a side comes back, thousands of clients may each ask for an account that has yet to join. If all those joins began at once, each would
// take as long as all together, and so would every delivery. So they begin in order, just enough at a time. See journal/the-line-for-joins.md.

const (
	leastPlaces, placesPerCore = 256, 8
	// Joins may be slow for a narrow link or a disk, which a line doesn't help. So places lapse, and it never takes longer than this for each client.
	timePerClient = 500 * time.Microsecond
)

func (l *link) openLine() {
	places := max(leastPlaces, placesPerCore*runtime.GOMAXPROCS(0))
	l.line.Open(places+int(l.roundTrip/timePerClient), leastPlaces*timePerClient+l.roundTrip)
}

// lining is a call's part in that.
type lining struct {
	waited bool   // it does so only once
	leave  func() // set while it has a place that no join has yet
}

// mustWait comes first in each step that may admit the call. It gives the place to the join that the step is to begin.
func (w *lining) mustWait(a *account, s *state, p *protocol.Call) bool {
	l, leave := s.link, w.leave
	if w.leave = nil; l == nil || s.current || !p.BeginsJoin(a.rounds) {
		if leave != nil {
			leave()
		}
		return false
	}
	if leave == nil && !w.waited {
		if leave = l.line.Try(); leave == nil {
			return true
		}
	}
	if leave != nil {
		l.whenJoined(a, leave)
	}
	return false
}

func (w *lining) wait(c *call, l *link) error {
	w.waited, w.leave = true, l.line.Await(c.ctx.Done(), l.ctx.Done())
	return c.ctx.Err()
}

// whenJoined calls done once the account's join is over, it is set aside or the link has ended. Call it in a step.
func (l *link) whenJoined(a *account, done func()) {
	a.waiters = append(a.waiters, &waiter{func() bool { return a.rounds.Settled() || a.rounds.Aside() || a.rounds.Link() != l.id }, done})
}
