package replica

import "twinbox.dev/twinbox/internal/core/protocol"

// The engine's part in a retirement, which package machines runs.

// RefuseClients has new calls and deliveries turned away, or taken again. The link goes on, and so do the peer's clients.
func (r Inside) RefuseClients(refuse bool) { r.setState(func(s *state) { s.leaving = refuse }) }

// RetireDisk stores that this machine has retired, and hands the lease back.
func (r Inside) RetireDisk() error {
	_, err := r.updateDisk(protocol.RetireDisk)
	if l := r.conn.Load(); l != nil && err == nil {
		l.leave(protocol.ErrReplaced)
	}
	return err
}

// turnsAway reports whether a retirement leaves no room for a call. What has begun must end.
func (c *call) turnsAway(need protocol.Need) bool {
	return c.r.state.Load().leaving && !c.committed && !c.ungated && need != protocol.ToLearn
}
