// Package console is the web page on the admin port, and its view of the whole fleet.
package console

import (
	"context"
	"embed"
	"encoding/json"
	"net/http"
	"net/http/httputil"
	"net/url"
	"path"

	"twinbox.dev/twinbox/internal/fleet/directory"
)

//go:embed page
var page embed.FS

// The page puts mail in the document only as text. Should that ever slip, nothing
// in it could run, or reach another host.
const policy = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"

// Options says what the console has besides this pair.
type Options struct {
	Pairs func(context.Context) ([]directory.Pair, error) // nil for a lone pair
	Demo  string                                          // the address of the controls of `twinbox up`
}

// Mount adds the console to a mux that serves this pair's /api/status and /api/inspect.
// It holds no token: it passes the browser's on, to whoever has the mail or the controls.
func Mount(mux *http.ServeMux, o Options) {
	serve := func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", policy)
		w.Header().Set("X-Content-Type-Options", "nosniff")
		http.ServeFileFS(w, r, page, path.Join("page", r.PathValue("file")))
	}
	mux.HandleFunc("GET /{$}", serve)
	mux.HandleFunc("GET /page/{file}", serve)

	f := &fleet{list: o.Pairs}
	mux.HandleFunc("GET /api/fleet", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(struct { // fails only if the browser has gone
			survey
			Demo bool `json:"demo"`
		}{f.latest(r.Context()), o.Demo != ""})
	})
	for _, api := range []string{"/api/status", "/api/inspect"} {
		mux.HandleFunc("GET /pairs/{name}"+api, func(w http.ResponseWriter, r *http.Request) {
			forward(w, r, f.latest(r.Context()).address(r.PathValue("name")), api)
		})
	}
	mux.HandleFunc("/api/demo", func(w http.ResponseWriter, r *http.Request) { forward(w, r, o.Demo, "/") })
}

// Link returns the address of a server's console, unlocked.
func Link(address, token string) string {
	return "http://" + address + "/#token=" + url.QueryEscape(token)
}

func forward(w http.ResponseWriter, r *http.Request, address, path string) {
	if address == "" {
		http.NotFound(w, r)
		return
	}
	proxy := httputil.ReverseProxy{
		Rewrite: func(p *httputil.ProxyRequest) {
			p.Out.URL, p.Out.Host = &url.URL{Scheme: "http", Host: address, Path: path, RawQuery: r.URL.RawQuery}, ""
		},
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, err error) {
			http.Error(w, err.Error(), http.StatusBadGateway)
		},
	}
	proxy.ServeHTTP(w, r)
}
