package imap

import (
	"context"
	"maps"
	"runtime"
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/support/sleep"
)

const (
	shuttingDown farewell = "[UNAVAILABLE] The server is shutting down"

	// fewClients are no crowd, and may all go at once.
	fewClients = 200
	// leavingPerCore is how many clients a second a machine like this one takes in with time to spare (journal/a-gradual-stop.md).
	leavingPerCore = 250
)

// Drain stops accepting, and sends all but a few clients away at a pace at which the peer can take them in, or faster if
// that would take longer than within. The others are served meanwhile. It returns early if ctx ends. Call Shutdown next.
func (srv *Server) Drain(ctx context.Context, within time.Duration) {
	sessions := srv.stopAccepting()
	if len(sessions) <= fewClients {
		return
	}
	srv.opts.Log.Info("sending clients away gradually; a second signal hurries that", "clients", len(sessions))
	leaving := sessions[fewClients:]
	perSecond := max(float64(leavingPerCore*runtime.GOMAXPROCS(0)), float64(len(leaving))/within.Seconds())
	began := time.Now()
	for i, s := range leaving {
		due := began.Add(time.Duration(float64(i) / perSecond * float64(time.Second)))
		if !sleep.For(ctx, time.Until(due)) {
			srv.opts.Log.Info("sending the other clients away at once", "clients", len(sessions)-i)
			return
		}
		s.end(shuttingDown)
	}
}

// stopAccepting returns the sessions that there are.
func (srv *Server) stopAccepting() []*session {
	srv.mu.Lock()
	defer srv.mu.Unlock()
	srv.closed = true
	for l := range srv.listeners {
		l.Close()
	}
	return slices.Collect(maps.Keys(srv.sessions))
}
