package replica

import "time"

// Contact says what a side can know of its peer.
type Contact struct {
	Links  int64 // as in Status
	Linked bool
	Leased bool // the peer has just been heard, and won't serve without this side yet
	Alone  bool // the peer has said goodbye, or been silent for a lease while this side was running
	Back   bool // this side has just been down or paused
	// Doubtful says that the peer has stopped answering, though it was not alone a lease ago, or this side is.
	Doubtful bool
}

// Contact costs far less than Status, and notices a pause by itself.
func (r *Replica) Contact() Contact {
	now := r.leaseTime()
	leased, standing := r.side.Leased(now), r.side.Standing(now)
	s := r.state.Load()
	// A link is counted a moment after it has come up. Its lease must not pass for the last one's.
	uncounted := s.link == nil && standing.Link != 0
	// A side whose disk may not serve never becomes alone, but still takes deliveries.
	waited := !s.mayServe && time.Since(s.since) >= r.timing.Lease && !r.side.Listening(now)
	return Contact{Links: s.links, Linked: s.link != nil || uncounted, Leased: leased && s.link != nil, Alone: standing.Alone || waited,
		Back: r.side.Back(now), Doubtful: r.side.Doubtful(now)}
}
