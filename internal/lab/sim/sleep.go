package sim

import (
	"twinbox.dev/twinbox/internal/core/protocol"
)

// A server's calls sleep until they are woken. The simulator's look again and again,
// which shows whether one could have gone on while the server's would still be asleep.

// sleep is a call's wait, as a server would spend it.
type sleep struct {
	call  *protocol.Call // nil unless it waits to be admitted
	until protocol.Moment
}

// wake ends the sleep of the calls on an account, or on all if that is nil, for which due holds.
func (s *server) wake(acc *account, due func(*protocol.Call) bool) {
	for _, r := range s.waiting {
		if (acc == nil || r.acc == acc) && due(r.sleep.call) {
			r.sleep = sleep{}
		}
	}
}

func (s *server) stirred() { s.wake(nil, func(*protocol.Call) bool { return true }) }

func (s *server) heardOf(acc *account) { s.wake(acc, func(c *protocol.Call) bool { return c == nil }) }

func (s *server) stepped(acc *account, a *protocol.Account) {
	s.wake(acc, func(c *protocol.Call) bool {
		if c == nil {
			return false
		}
		// Asking may fix what the command has to wait for. A copy keeps this check from changing what a seed does.
		asking := *c
		asking.Command = new(*c.Command)
		return a.Wakes(&asking)
	})
}

// goesOn is for a call that need wait no longer. The patience with the peer follows the round trip, so its time may have been a little off.
func (r *request) goesOn(slept sleep) {
	if late := slept.until - r.moment(); late > leaseLength/2 {
		r.w.fail(Overslept, "%s on %v, by %v", r.acc.name, r.side, late)
	}
	r.sleep = sleep{}
}
