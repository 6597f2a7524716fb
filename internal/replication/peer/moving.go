package peer

import "time"

// leastData is more bytes than a keepalive or a report has.
const leastData = 256

func (s *socket) noteHeard(bytes int) {
	now := s.now()
	if s.heardAt.Store(now); bytes >= leastData {
		s.burstAt.Store(now)
	}
}

// MovesBacklog reports whether the peer's backlog has lately come, or ours is on its way to a peer that has lately been heard.
// On a narrow link either leaves gaps that are too long for Queued.
func (l *Link) MovesBacklog(lately time.Duration) bool {
	for i, s := range l.streams {
		socket, paced := s.conn.socket, i == longStream || i == backlogStream || i >= firstBulkStream
		if at := socket.burstAt.Load(); paced && at != 0 && time.Duration(socket.now()-at) < lately {
			return true
		}
	}
	return l.Quiet() < lately && l.Flying(Awaited)+l.Flying(Facts)+l.Flying(Bodies) > 0
}
