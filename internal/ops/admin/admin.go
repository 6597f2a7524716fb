// Package admin serves a server's HTTP port for operators and monitors, and has its client.
//
// Figures are open to whoever may connect. Names of accounts, mail, profiles, and anything
// that changes state need the token.
package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/pprof"

	"twinbox.dev/twinbox/internal/frontend/auth"
	"twinbox.dev/twinbox/internal/ops/status"
	"twinbox.dev/twinbox/internal/server/node"
)

// Options is what the admin port shows.
type Options struct {
	Node     *node.Node
	Monitor  *status.Monitor
	Accounts *auth.Accounts
	Token    string
	Peer     string // where the peer's admin port probably is, for when there is no link
	Pair     string // its name, in a fleet
	Log      *slog.Logger
}

type server struct{ Options }

// Handler returns the admin port's pages, and starts answering the peer's.
func Handler(o Options) http.Handler {
	s := &server{Options: o}
	o.Node.AnswerWith(s.answerPeer)

	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", s.readyz)
	mux.Handle("GET /metrics", o.Monitor.Metrics())
	mux.Handle("GET /api/status", answer(s.status))
	mux.Handle("GET /api/inspect", Guard(o.Token, answer(s.inspect)))
	mux.Handle("POST /api/verify", Guard(o.Token, answer(s.verify)))
	mux.Handle("POST /api/resume", Guard(o.Token, answer(s.resume)))
	mux.Handle("POST /api/declare-gone", Guard(o.Token, answer(s.declareGone)))
	mux.Handle("POST /api/reinstate", Guard(o.Token, answer(s.reinstate)))
	mux.Handle("POST /api/side", Guard(o.Token, answer(s.answerOverHTTP)))
	for path, profile := range map[string]http.HandlerFunc{"": pprof.Index, "profile": pprof.Profile, "trace": pprof.Trace} {
		mux.Handle("GET /debug/pprof/"+path, Guard(o.Token, profile))
	}
	return mux
}

// A side without its peer is ready: that is what the pair is for.
func (s *server) readyz(w http.ResponseWriter, _ *http.Request) {
	switch side := s.Monitor.Side(false); {
	case side.Replaced:
		http.Error(w, "not ready: this machine has been replaced", http.StatusServiceUnavailable)
	case !side.Serves():
		http.Error(w, "not ready: waiting for the peer, or catching up with it", http.StatusServiceUnavailable)
	case side.Linked:
		fmt.Fprintln(w, "ready, linked")
	default:
		fmt.Fprintln(w, "ready, alone")
	}
}

// refusal is an error with its HTTP status.
type refusal struct {
	code int
	error
}

// answer serves a result as JSON, or an error as text.
func answer[T any](work func(context.Context, *http.Request) (T, error)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Cache-Control", "no-store")
		result, err := work(r.Context(), r)
		if err != nil {
			why := refusal{code: http.StatusServiceUnavailable}
			errors.As(err, &why)
			http.Error(w, err.Error(), why.code)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(result) // fails only if the caller has gone
	})
}
