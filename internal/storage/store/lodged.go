package store

// NoteLodged tells the witness whether a stand-in has every change that was acknowledged without the peer.
// An answer that makes that false must wait for the ticket.
func (s *Store) NoteLodged(all bool) Ticket {
	s.diskMu.Lock()
	defer s.diskMu.Unlock()
	if s.own.lodged != all {
		s.own.lodged, s.own.lodgedAt = all, s.journal.Ticket()
		if s.own.open.Load() {
			s.Probe()
		}
	}
	return s.own.lodgedAt
}
