package peer

import "time"

// Queued reports whether the answer to a signal that left so long ago may be waiting in the network's queue, going by what has just come.
// Backlog and the reports of it flow only while both ends hear each other. Other traffic counts if no signal has got past it.
func (l *Link) Queued(asked, just time.Duration) bool {
	for i, s := range l.streams {
		paced := i == longStream || i == backlogStream || i >= firstBulkStream
		if paced && s.conn.socket.sinceHeard() < just {
			return true
		}
	}
	return l.Quiet() < just && l.Control.conn.socket.sinceHeard() >= asked
}
