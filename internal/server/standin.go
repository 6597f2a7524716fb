package server

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/replication/lodging"
	"twinbox.dev/twinbox/internal/replication/replica"
	"twinbox.dev/twinbox/internal/replication/standin"
)

func (s *Server) pairKeys() []string { return s.keys.Keys().Link }

// connectStandIns doesn't wait for them. Close them after the node, whose last answers may need them.
func (s *Server) connectStandIns() (places node.StandIns, limits replica.Limits, closeAll func()) {
	places.FolderBudget = int64(s.config.StandInFolderSize)
	var clients []*standin.Client
	for _, address := range s.config.StandIn {
		c := standin.NewClient(standin.ClientOptions{Address: address, Keys: s.pairKeys, Log: s.log})
		clients, places.Machines = append(clients, c), append(places.Machines, lodging.Place{Name: address, NameNow: c.Address, Moved: c.Moved, Keeper: standin.Seal(c, s.pairKeys)})
	}
	all := clients
	if len(clients) > 0 {
		c := standin.NewClient(standin.ClientOptions{Address: s.config.LastStandIn, Keys: s.pairKeys, Log: s.log})
		all, places.Last = append(all, c), lodging.Place{NameNow: c.Address, Moved: c.Moved, Keeper: standin.Seal(c, s.pairKeys)}
	}
	limits, registrars := s.limits()
	s.standIns.Store(&standInClients{all, registrars})
	s.moveStandIns()
	return places, limits, func() {
		for _, c := range slices.Concat(all, registrars) {
			c.Close()
		}
	}
}

// standInClients has one for each of stand_in, in each list. The keepers end with the last stand-in's, and a fleet has no registrars.
type standInClients struct{ keepers, registrars []*standin.Client }

// moveStandIns follows the latest configuration. To the lodger that is as if a stand-in had been replaced by an empty one.
func (s *Server) moveStandIns() {
	latest := s.latest.Load()
	clients := s.standIns.Load()
	if clients == nil || len(clients.keepers) == 0 {
		return
	}
	var present []string
	for _, c := range clients.keepers[:len(clients.keepers)-1] {
		present = append(present, c.Address())
	}
	addresses := append(standInsInPlaceOf(present, latest.StandIn), latest.LastStandIn)
	for i, c := range slices.Backward(clients.keepers) { // so the one that is left is read all the time
		c.Move(addresses[i])
	}
	for i, c := range clients.registrars {
		c.Move(addresses[i])
	}
}

// standInsInPlaceOf returns an address for each present one, or "" for one that has only been taken out. Any other change of their number waits for a restart.
func standInsInPlaceOf(present, latest []string) []string {
	if len(latest) == len(present) {
		return slices.Clone(latest)
	}
	next := slices.Clone(present)
	if !slices.ContainsFunc(latest, func(address string) bool { return !slices.Contains(present, address) }) {
		for i, address := range present {
			if !slices.Contains(latest, address) {
				next[i] = ""
			}
		}
	}
	return next
}

// lodgeAccountCommands has such a command end only once the peer has it, or the stand-ins have had their time.
func (s *Server) lodgeAccountCommands(n *node.Node) {
	if tellPeer := s.syncAccounts; tellPeer != nil {
		s.syncAccounts = func(ctx context.Context) error {
			defer n.StandIn().LodgeMemos()
			return tellPeer(ctx)
		}
	}
}

const standInCheckPatience = 3 * time.Second

// checkStandIns gives only notes, as a server starts and serves without them.
func (s *Server) checkStandIns(ctx context.Context) []string {
	ctx, cancel := context.WithTimeout(ctx, standInCheckPatience)
	defer cancel()
	peer, _, _ := net.SplitHostPort(s.config.Peer.Address)
	notes := make([]string, len(s.config.StandIn))
	var asking sync.WaitGroup
	for i, address := range s.config.StandIn {
		asking.Go(func() {
			c := standin.NewClient(standin.ClientOptions{Address: address, Keys: s.pairKeys})
			defer c.Close()
			notes[i] = fmt.Sprintf("the stand-in %s admits this pair", address)
			if _, err := c.List(ctx); err != nil {
				notes[i] = fmt.Sprintf("the stand-in %s can't be used: %v", address, err)
			}
			if host, _, _ := net.SplitHostPort(address); host == peer || config.IsLoopback(host) {
				notes[i] += "; it is on one of the sides' machines, and would be lost with that"
			}
		})
	}
	asking.Wait()
	return notes
}
