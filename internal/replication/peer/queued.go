package peer

import "time"

// Queued reports whether the answer to a signal that left so long ago may be waiting in the network's queue, going by what has just come.
// Either the peer reports that what we sent before is arriving, or its own traffic is, and no signal has got past that.
func (l *Link) Queued(asked, just time.Duration) bool {
	return l.streams[paceStream].conn.socket.sinceHeard() < just || l.Quiet() < just && l.Control.conn.socket.sinceHeard() >= asked
}
