package route

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strings"

	"twinbox.dev/twinbox/internal/frontend/auth"
)

func (r *Router) handler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /auth", r.answerNginx)
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if !r.health.loaded() {
			http.Error(w, "not ready: waiting for a first copy of the directory", http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ready")
	})
	return mux
}

// answerNginx speaks the protocol of ngx_mail_auth_http_module. It only names a
// server: nginx then logs in there, so no password is checked or kept here.
func (r *Router) answerNginx(w http.ResponseWriter, request *http.Request) {
	host, port, err := r.imapServer(request.Context(), request.Header)
	switch h := w.Header(); {
	case err == nil:
		h.Set("Auth-Status", "OK")
		h.Set("Auth-Server", host)
		h.Set("Auth-Port", port)
	case errors.Is(err, auth.ErrUnknown): // the words, and about the wait, of a server's own refusal (RFC 5530)
		h.Set("Auth-Status", "[AUTHENTICATIONFAILED] Authentication failed")
		h.Set("Auth-Wait", "1")
	default:
		h.Set("Auth-Status", "[UNAVAILABLE] The mailbox can't be reached now; try again later")
	}
}

func (r *Router) imapServer(ctx context.Context, h http.Header) (ip, port string, err error) {
	if h.Get("Auth-Protocol") != "imap" {
		return "", "", auth.ErrBusy
	}
	user := h.Get("Auth-User")
	if plain, err := url.PathUnescape(user); err == nil {
		user = plain
	}
	account, _, _ := strings.Cut(user, "*") // of shared*member, the mailbox decides
	sides, well, err := r.sides(auth.Canonical(account))
	if err != nil {
		return "", "", err
	}
	if !well {
		return "", "", auth.ErrBusy
	}
	host, port, err := net.SplitHostPort(sides[0].IMAP)
	if err != nil {
		return "", "", err
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	ips, err := net.DefaultResolver.LookupHost(ctx, host) // nginx takes no names
	if err != nil {
		return "", "", err
	}
	return ips[0], port, nil
}
