package route

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/support/sleep"
)

func (r *Router) handler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /auth", r.answerNginx)
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if why := r.unready(); why != "" {
			http.Error(w, "not ready: "+why, http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ready")
	})
	mux.Handle("GET /metrics", promhttp.HandlerFor(r.metrics, promhttp.HandlerOpts{}))
	return mux
}

func (r *Router) unready() (why string) {
	switch {
	case r.stopping.Load():
		return "stopping"
	case !r.health.loaded():
		return "waiting for a first copy of the directory"
	}
	return ""
}

// A protocol is one that nginx passes on. Its refusals have the codes that a server's own would (RFC 5530 and 3206).
type protocol struct {
	address             func(directory.Side) string
	denied, unavailable string
}

var protocols = map[string]protocol{
	"imap": {func(s directory.Side) string { return s.IMAP }, "[AUTHENTICATIONFAILED]", "[UNAVAILABLE]"},
	"pop3": {func(s directory.Side) string { return s.POP3 }, "[AUTH]", "[SYS/TEMP]"},
}

// answerNginx speaks the protocol of ngx_mail_auth_http_module. It only names a
// server: nginx then logs in there, so no password is checked or kept here.
func (r *Router) answerNginx(w http.ResponseWriter, request *http.Request) {
	h := w.Header()
	p, known := protocols[request.Header.Get("Auth-Protocol")]
	if !known {
		h.Set("Auth-Status", "Twinbox serves only IMAP and POP3")
		return
	}
	user := request.Header.Get("Auth-User")
	if plain, err := url.PathUnescape(user); err == nil {
		user = plain
	}
	var ip, port string
	side, err := r.sideForLogin(user)
	if err == nil {
		ip, port, err = resolve(request.Context(), p.address(side))
	}
	switch {
	case err == nil:
		h.Set("Auth-Status", "OK")
		h.Set("Auth-Server", ip)
		h.Set("Auth-Port", port)
	case errors.Is(err, auth.ErrUnknown):
		// All as after a server's own refusal, or a client could tell who exists. With Auth-Wait, nginx would let it try again.
		r.log.Info("login failed", "service", request.Header.Get("Auth-Protocol"), "client", request.Header.Get("Client-IP"), "session", "router")
		sleep.For(request.Context(), auth.FailureDelay)
		h.Set("Auth-Status", p.denied+" Authentication failed")
	default:
		h.Set("Auth-Status", p.unavailable+" The mailbox can't be reached now; try again later")
	}
}

// resolve is for nginx, which takes no names.
func resolve(ctx context.Context, address string) (ip, port string, err error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return "", "", err
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	ips, err := net.DefaultResolver.LookupHost(ctx, host)
	if err != nil {
		return "", "", err
	}
	return ips[0], port, nil
}
