// Package console is the web page on the admin port, and its view of the whole fleet.
package console

import (
	"context"
	"embed"
	"encoding/json"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"path"
	"time"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/core/healing"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/frontend/access"
	"twinbox.dev/twinbox/internal/ops/admin"
	"twinbox.dev/twinbox/internal/support/trust"
)

//go:embed page
var page embed.FS

// The page puts mail in the document only as text. Should that ever slip, nothing
// in it could run, or reach another host.
const policy = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"

// Options says what the console has besides this pair. A lone pair has no Pairs, PairOf or Keyring.
type Options struct {
	Pairs   func(context.Context) ([]directory.Pair, error)
	PairOf  func(account string) string // "" if there is no telling
	Keyring Keyring
	Demo    admin.Client // the controls of `twinbox up`, if that has started this server
	// These are for the console of `twinbox up --hosts`, which is no pair's.
	Hosts        func() healing.Fleet
	HostControls http.Handler
}

// Keyring is how this server knows the other pairs. A directory.Keyring is one.
type Keyring interface {
	OfPair(pair string) []trust.PublicKey
	Channel(pair string) *trust.Channel
}

// Mount adds the console to a mux that serves this pair's /api/status and /api/inspect.
// It asks other pairs for their figures as this server. For anything else it speaks as the browser's token,
// without sending that, and the other pair decides.
func Mount(mux *http.ServeMux, o Options) {
	serve := func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", policy)
		w.Header().Set("X-Content-Type-Options", "nosniff")
		http.ServeFileFS(w, r, page, path.Join("page", r.PathValue("file")))
	}
	mux.HandleFunc("GET /{$}", serve)
	mux.HandleFunc("GET /page/{file}", serve)

	f := &fleet{list: o.Pairs, keyring: o.Keyring}
	handle := func(pattern string, role access.Role, h http.HandlerFunc) { mux.Handle(pattern, access.Need(role, h)) }
	handle("GET /api/fleet", access.Viewer, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		all := struct {
			survey
			Demo  bool        `json:"demo"`
			Hosts *hostsPanel `json:"hosts,omitempty"`
		}{survey: f.latest(r.Context()), Demo: o.Demo.Address != ""}
		if o.Hosts != nil {
			all.Hosts = new(panelOf(o.Hosts(), time.Now()))
		}
		_ = json.NewEncoder(w).Encode(all) // fails only if the browser has gone
	})
	if o.HostControls != nil {
		handle("/api/host-controls", access.Operator, o.HostControls.ServeHTTP)
	}
	handle("GET /pairs/{name}/api/status", access.Viewer, func(w http.ResponseWriter, r *http.Request) {
		forward(w, r, f.latest(r.Context()).server(r.PathValue("name")), "/api/status")
	})
	asBrowser := func(path string) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			pair := r.PathValue("name")
			access.Note(r.Context(), "pair", pair)
			server := f.latest(r.Context()).server(pair)
			server.Via = trust.NewChannel(trust.Ends{
				We:   func() trust.Identity { return trust.OfToken(access.Bearer(r)) },
				They: func() []trust.PublicKey { return o.Keyring.OfPair(pair) },
			})
			defer server.Via.Close()
			forward(w, r, server, path)
		}
	}
	handle("GET /pairs/{name}/api/inspect", access.Operator, asBrowser("/api/inspect"))
	if o.PairOf != nil {
		handle("GET /api/where", access.Operator, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Type", "application/json")
			_ = json.NewEncoder(w).Encode(o.PairOf(r.URL.Query().Get("account"))) // fails only if the browser has gone
		})
	}
	if o.Demo.Address != "" {
		handle("/pairs/{name}/api/demo", access.Operator, asBrowser("/api/demo"))
		handle("/api/demo", access.Operator, func(w http.ResponseWriter, r *http.Request) { forward(w, r, o.Demo, "/") })
	}
}

// Link returns the address of a server's console, unlocked.
func Link(address, token string) string {
	scheme := "https"
	if host, _, _ := net.SplitHostPort(address); config.IsLoopback(host) {
		scheme = "http"
	}
	return scheme + "://" + address + "/#token=" + url.QueryEscape(token)
}

// forward passes on a request, and of its answer only the status and the data. Another pair
// could otherwise serve a page from our address, whose script would read the operator's token.
func forward(w http.ResponseWriter, r *http.Request, to admin.Client, path string) {
	if to.Address == "" {
		http.NotFound(w, r)
		return
	}
	proxy := httputil.ReverseProxy{
		Transport: to.Via,
		Rewrite: func(p *httputil.ProxyRequest) {
			p.Out.URL, p.Out.Host = &url.URL{Host: to.Address, Path: path, RawQuery: r.URL.RawQuery}, ""
			p.Out.Header = http.Header{"Content-Type": r.Header["Content-Type"], "User-Agent": r.Header["User-Agent"]}
		},
		ModifyResponse: func(answer *http.Response) error {
			if answer.StatusCode == http.StatusUnauthorized { // the page would drop a token that is good here
				answer.StatusCode = http.StatusForbidden
			}
			answer.Header, answer.Trailer = http.Header{
				"Content-Type": {"application/json"}, "X-Content-Type-Options": {"nosniff"}, "Cache-Control": {"no-store"},
			}, nil
			if answer.StatusCode >= http.StatusBadRequest {
				answer.Header.Set("Content-Type", "text/plain; charset=utf-8")
			}
			return nil
		},
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, err error) {
			http.Error(w, err.Error(), http.StatusBadGateway)
		},
	}
	proxy.ServeHTTP(w, r)
}
