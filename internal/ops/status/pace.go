package status

import (
	"time"

	"twinbox.dev/twinbox/internal/replication/replica"
)

// pace is whether the peer lags. Users are moved on its word, so it changes only when every sample of a whole lease says so,
// which is as long as a silent peer is given too. A new link begins with a peer that doesn't lag.
type pace struct {
	link     int64 // which one this is about
	lagging  bool
	contrary time.Time // since when the samples have said otherwise; zero if the last didn't
}

// observe takes a sample. worstLag is the longest that a change took to cross since the last.
func (p *pace) observe(now time.Time, s replica.Status, worstLag time.Duration) {
	if !s.Linked || s.Links != p.link {
		*p = pace{link: s.Links}
	}
	late := s.Linked && !s.KeepsUp
	if p.lagging {
		late = late || worstLag >= s.Wait // a slow disk owes nothing between two messages, and is still slow
	}
	switch {
	case late == p.lagging:
		p.contrary = time.Time{}
	case p.contrary.IsZero():
		p.contrary = now
	case now.Sub(p.contrary) >= s.Lease:
		p.lagging, p.contrary = late, time.Time{}
	}
}

func (p *pace) lags(s replica.Status) bool { return p.lagging && s.Linked && s.Links == p.link }
