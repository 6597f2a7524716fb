package replica

// A flood is mail that one account takes faster than the link carries it. Each look on the peer must wait for all that has been
// answered. So a flood is slowed, and if it has too many connections for that to help, deferred. A peer whose disk is
// slow still reads what we send, so that causes neither.

// usualConnections is more than an MTA opens for one destination. So few deliveries at a time are only slowed: an account
// also falls behind when the queue is other accounts' mail.
const usualConnections = 32

// defersFlood reports whether the account's next delivery would only lengthen a queue for the link that is long already.
func (a *account) defersFlood() bool {
	l := a.r.state.Load().link
	swamped := a.flooded.Load() && l != nil && l.Swamped()
	return swamped && a.arriving.Load() > usualConnections
}
