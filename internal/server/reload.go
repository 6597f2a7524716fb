package server

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"strings"

	"twinbox.dev/twinbox/internal/config"
)

// reloadable reports whether a key is read from Server.latest. All others are read from Server.config, and so take a restart.
func reloadable(key string) bool {
	_, inTable, _ := strings.Cut(key, ".")
	return slices.Contains([]string{"allow", "proxy_from", "plain_from"}, inTable) ||
		slices.Contains([]string{"log_level", "mail_log", "last_stand_in", "peer.address", "admin.peer", "tls.names", "quota.domains", "admin.hosts", "admin.operators", "admin.backups", "admin.monitors"}, key)
}

// Reload reads the configuration again. It applies what it can, and logs that and the keys that wait for a restart.
// Sessions that are open stay so. A file with an error changes nothing.
func (s *Server) Reload() error {
	s.reloading.Lock()
	defer s.reloading.Unlock()
	next, err := config.Load(s.ConfigFile)
	if err == nil && !maps.Equal(next.TLS.Names, s.latest.Load().TLS.Names) {
		err = s.certificates.SetNames(next.TLS.Names)
	}
	if err != nil {
		s.log.Error("the configuration was not reloaded, and the next start would fail", "error", err)
		return err
	}
	last := s.latest.Swap(next)
	s.domainsInDoubt.ring()
	s.moveStandIns()
	waiting := s.waiting(next)
	applied := slices.DeleteFunc(last.Changes(next), func(key string) bool { return !reloadable(key) && (key != "stand_in" || slices.Contains(waiting, key)) })
	s.log.Info("reloaded the configuration", "applied", strings.Join(applied, ","))
	if len(waiting) > 0 {
		s.log.Warn("some changes need a restart; restart one side at a time", "keys", strings.Join(waiting, ","))
	}
	return nil
}

// waiting returns the keys of a configuration that need a restart. A stand-in can be replaced without one, but not added.
func (s *Server) waiting(next *config.Config) []string {
	return slices.DeleteFunc(s.config.Changes(next), func(key string) bool {
		return reloadable(key) || key == "stand_in" && len(next.StandIn) == len(s.config.StandIn)
	})
}

func (s *Server) isStale() bool { return len(s.waiting(s.latest.Load())) > 0 }

// peerAddress is where the peer listens now: where it has registered, or else where the configuration says.
func (s *Server) peerAddress() string {
	return cmp.Or(s.registered().Link, s.latest.Load().Peer.Address)
}

// peerAdminAddress is where its admin port probably is.
func (s *Server) peerAdminAddress() string {
	return cmp.Or(s.registered().Services.Admin, s.latest.Load().AdminAddresses()[s.config.Side().Peer()])
}

// among returns a test of whether an address is in a list of the latest configuration.
func (s *Server) among(list func(*config.Config) config.Networks) func(netip.Addr) bool {
	return func(client netip.Addr) bool { return list(s.latest.Load()).Contains(client) }
}
