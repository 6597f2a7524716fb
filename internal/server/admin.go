package server

import (
	"context"
	"net/http"

	"twinbox.dev/twinbox/internal/fleet/transfer"
	"twinbox.dev/twinbox/internal/ops/admin"
	"twinbox.dev/twinbox/internal/ops/backup"
	"twinbox.dev/twinbox/internal/ops/console"
	"twinbox.dev/twinbox/internal/ops/status"
	"twinbox.dev/twinbox/internal/server/node"
)

// watch runs the monitor until stop is called.
func (s *Server) watch(n *node.Node) (stop func()) {
	s.monitor = status.NewMonitor(n, s.version)
	ctx, cancel := context.WithCancel(context.Background())
	go s.monitor.Run(ctx)
	return cancel
}

func (s *Server) adminHandler(n *node.Node) http.Handler {
	calls := new(transfer.Mux)
	transfer.ServeMail(calls, n.Replica, s.accounts)
	backup.Serve(calls, n)
	if s.mover != nil {
		s.mover.Serve(calls)
	}
	mux := http.NewServeMux()
	mux.Handle(transfer.Prefix, admin.Guard(s.token, calls))
	mux.Handle("/", s.needShare(admin.Handler(admin.Options{
		Node: n, Monitor: s.monitor, Accounts: s.accounts, Token: s.token, Log: s.log,
		Peer: s.config.AdminAddresses()[s.config.Side().Peer()], Pair: s.config.Pair,
	})))
	page := console.Options{Demo: s.Demo}
	if s.directory != nil {
		page.Pairs = s.directory.Pairs
	}
	console.Mount(mux, page)
	return mux
}
