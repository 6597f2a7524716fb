package server

import (
	"encoding/json"
	"net/http"

	"twinbox.dev/twinbox/internal/frontend/access"
)

// The admin port of a fleet's server has a directory.Recollection at these. The second needs an operator, as it takes an account's name.
const (
	RecallPath        = "/api/recall"
	RecallAccountPath = "/api/recall-account"
)

func (s *Server) serveRecall(mux *http.ServeMux) {
	recall := func(account func(*http.Request) string) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Type", "application/json")
			_ = json.NewEncoder(w).Encode(s.portion.Recall(s.keyring, account(r))) // fails only if the caller has gone
		}
	}
	mux.Handle("GET "+RecallPath, access.Need(access.Viewer, recall(func(*http.Request) string { return "" })))
	mux.Handle("GET "+RecallAccountPath, access.Need(access.Operator, recall(func(r *http.Request) string { return r.FormValue("account") })))
}
