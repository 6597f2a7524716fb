package server

import (
	"twinbox.dev/twinbox/internal/core/seating"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/fleet/usher"
	"twinbox.dev/twinbox/internal/node"
)

func (s *Server) newUsher(n *node.Node) *usher.Usher {
	findPeer := func() {
		m := n.Seating.Member()
		s.peersSeat.Store(&m.Held.Seats[m.Side.Peer()])
		s.recordTaken.ring()
	}
	findPeer()
	return &usher.Usher{Options: usher.Options{
		Seats: directory.Seats{Client: s.directory, Pair: s.config.Pair}, Machine: n.Seating, Seeks: s.config.Peer.Address == "", Taken: findPeer, Log: s.log,
		News: func() (directory.SeatNews, <-chan struct{}) { return s.portion.SeatNews(s.keyring) },
	}}
}

// registered returns the addresses that the other side has put in the pair's record, if any.
func (s *Server) registered() (seat seating.Seat) {
	if known := s.peersSeat.Load(); known != nil {
		seat = *known
	}
	return seat
}
