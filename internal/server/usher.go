package server

import (
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/fleet/usher"
	"twinbox.dev/twinbox/internal/node"
)

func (s *Server) newUsher(n *node.Node) *usher.Usher {
	return &usher.Usher{Options: usher.Options{
		Seats: directory.Seats{Client: s.directory, Pair: s.config.Pair}, Machine: n.Seating, Seeks: s.config.Peer.Address == "", Log: s.log, Taken: func() {},
		News: func() (directory.SeatNews, <-chan struct{}) { return s.portion.SeatNews(s.keyring) },
	}}
}
