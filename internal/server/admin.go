package server

import (
	"net/http"

	"twinbox.dev/twinbox/internal/admin"
	"twinbox.dev/twinbox/internal/backup"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/transfer"
)

func (s *Server) adminHandler(n *node.Node) http.Handler {
	calls := new(transfer.Mux)
	transfer.ServeMail(calls, n.Replica, s.accounts)
	backup.Serve(calls, n)
	if s.mover != nil {
		s.mover.Serve(calls)
	}
	mux := http.NewServeMux()
	mux.Handle(transfer.Prefix, admin.Guard(s.token, calls))
	mux.Handle("/", s.needShare(admin.Handler(n)))
	return mux
}
