// Package admin serves a server's HTTP port for operators and monitors.
package admin

import (
	"fmt"
	"net/http"
	"net/http/pprof"

	"twinbox.dev/twinbox/internal/node"
)

// Handler returns the admin port's pages.
func Handler(n *node.Node) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	// A side without its peer is ready: that is what the pair is for.
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		switch status := n.Status(); {
		case !status.Ready:
			http.Error(w, "not ready: waiting for the peer, or catching up with it", http.StatusServiceUnavailable)
		case status.Linked:
			fmt.Fprintln(w, "ready, linked")
		default:
			fmt.Fprintln(w, "ready, alone")
		}
	})
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/symbol", pprof.Symbol)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	return mux
}
