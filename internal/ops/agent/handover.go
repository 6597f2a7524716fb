package agent

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/core/healing"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/ops/admin"
	"twinbox.dev/twinbox/internal/replication/standin"
	"twinbox.dev/twinbox/internal/support/trust"
)

// What one agent may ask of another.
const (
	keysWord = "keys" // a pair's, newest first
	codeWord = "code" // by which a stand-in admits it, and the ID of its key
)

const (
	callPatience = 10 * time.Second
	maxAnswer    = 16 << 10
)

var errPort = errors.New("the agent's port has failed")

// mayHave is all that stands between a host and a pair's secrets. The pair's own record, which a thief of its key could write, has no say.
func mayHave(o healing.Order, host, what string) bool {
	return what == keysWord && (o.Entrusts(host) || slices.Contains(o.Former, host)) || what == codeWord && o.LodgesAt(host)
}

// serveKeys answers other agents until ctx ends.
func (m *machine) serveKeys(ctx context.Context, port net.Listener) error {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{what}/{pair}/{host}", func(w http.ResponseWriter, r *http.Request) {
		answer, err := m.handOver(r)
		if err != nil {
			http.Error(w, err.Error(), http.StatusForbidden)
			return
		}
		_ = json.NewEncoder(w).Encode(answer) // the caller asks again
	})
	secure := m.we.ServerTLS()
	secure.ClientAuth = tls.RequireAnyClientCert
	web := &http.Server{Handler: mux, ReadTimeout: callPatience, WriteTimeout: callPatience, MaxHeaderBytes: maxAnswer, ErrorLog: slog.NewLogLogger(slog.DiscardHandler, 0)}
	web.SetKeepAlivesEnabled(false)
	defer context.AfterFunc(ctx, func() { web.Close() })()
	return fmt.Errorf("%w: %w", errPort, web.Serve(tls.NewListener(port, secure)))
}

// handOver reads the directory afresh, but only for a caller whom its copy knows.
func (m *machine) handOver(r *http.Request) ([]string, error) {
	ctx, what, pair, caller := r.Context(), r.PathValue("what"), r.PathValue("pair"), directory.Holder{Name: r.PathValue("host")}
	errStranger := errors.New("the caller has not proved that it is that host")
	if !isHostable(pair) || !config.IsHostName(caller.Name) || !trust.Proves(r.TLS.PeerCertificates, directory.KeyOfBadge(m.notices.Badge(caller))) {
		return nil, errStranger
	}
	order, badge, err := directory.Post{Client: m.post.Client, Host: caller.Name}.Warrant(ctx, pair)
	switch {
	case err != nil:
		return nil, err
	case !trust.Proves(r.TLS.PeerCertificates, directory.KeyOfBadge(badge)):
		return nil, errStranger
	case !mayHave(order, caller.Name, what) || !slices.Contains(order.Hosts[:], m.host.Name):
		m.Log.Warn("refused a host a pair's secret", "pair", pair, "host", caller.Name)
		return nil, fmt.Errorf("the order for %s does not allow that", pair)
	}
	keys, err := m.state.Home(pair).keys()
	if err != nil {
		return nil, fmt.Errorf("%s has no key of %s", m.host.Name, pair)
	}
	if what == codeWord { // a side that has both keys tells the stand-in of the new one
		return []string{string(standin.CodeOf(keys[len(keys)-1])), keyID(keys[len(keys)-1])}, nil
	}
	m.Log.Info("handed over a pair's key", "pair", pair, "to", caller.Name)
	return keys, nil
}

// fetch asks another host's agent for one of a pair's secrets.
func (m *machine) fetch(ctx context.Context, view directory.View, from, what, pair string) (answer []string, err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("asking %s for the pair's %s: %w", from, what, err)
		}
	}()
	ctx, cancel := context.WithTimeout(ctx, callPatience)
	defer cancel()
	they := directory.KeyOfBadge(m.notices.Badge(directory.Holder{Name: from}))
	via := trust.NewChannel(trust.Ends{We: func() trust.Identity { return m.we }, They: func() []trust.PublicKey { return []trust.PublicKey{they} }})
	defer via.Close()
	body, err := admin.Client{Address: view.Hosts[from].Report.Address, Via: via}.Open(ctx, http.MethodGet, "/"+what+"/"+pair+"/"+m.host.Name, nil)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	if err := json.NewDecoder(io.LimitReader(body, maxAnswer)).Decode(&answer); err != nil {
		return nil, err
	}
	if len(answer) < 1 || len(answer) > 2 || slices.ContainsFunc(answer, func(secret string) bool { return len(secret) < config.MinSecret }) {
		return nil, errors.New("its answer is malformed")
	}
	return answer, nil
}
