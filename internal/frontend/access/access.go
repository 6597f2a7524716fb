// Package access guards the admin port: TLS, who is calling, what they may do, and the audit log.
// SECURITY.md says what that is to achieve.
package access

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"os"
	"slices"
	"strings"
	"time"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/frontend/listen"
	"twinbox.dev/twinbox/internal/support/trust"
)

// A Role may do all that those before it may.
type Role int

const (
	Stranger Role = iota // health checks, and the console's empty page
	Viewer               // figures: whoever is on this machine, and the servers of the fleet
	Monitor              // also the names of accounts in a status
	Backup               // a copy of all mail and accounts
	Operator             // mail, profiles, and whatever changes something
)

// A Caller is who has made a request.
type Caller struct {
	Role Role
	Name string // for the audit log; empty if it has proved nothing
	// Server says that it has the key of the pair named Pair. A lone pair's name is empty.
	Server bool
	Pair   string
}

// Options describes a gate.
type Options struct {
	Config *config.Config
	Latest func() *config.Config // for the hosts, operators and monitors, if those can change
	Keys   *KeyFiles
	TLS    *tls.Config                         // the certificate that mail clients see, or nil
	Fleet  func(pair string) []trust.PublicKey // nil for a lone pair
	Log    *slog.Logger
}

// A Gate stands before the handlers of one port.
type Gate struct {
	Options
	hosts []string
	audit *auditLog
}

// NewGate returns a gate for the server that a configuration describes.
func NewGate(o Options) *Gate {
	if o.Latest == nil {
		o.Latest = func() *config.Config { return o.Config }
	}
	own, _ := os.Hostname()
	hosts := []string{"localhost", own}
	for _, address := range o.Config.Admin.Listen {
		listening, _, _ := net.SplitHostPort(address)
		hosts = append(hosts, listening)
	}
	return &Gate{Options: o, hosts: hosts, audit: newAuditLog(o.Log)}
}

// Serve answers TLS and plain HTTP on one listener, until ctx ends or the listener fails.
func (g *Gate) Serve(ctx context.Context, l net.Listener, h http.Handler) error {
	server := &http.Server{
		Handler:           http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { g.admit(w, r, h) }),
		ConnContext:       func(ctx context.Context, c net.Conn) context.Context { return context.WithValue(ctx, connKey{}, c) },
		ReadHeaderTimeout: 10 * time.Second, IdleTimeout: time.Minute, MaxHeaderBytes: 64 << 10,
	}
	defer server.Close()
	defer context.AfterFunc(ctx, func() { server.Close() })()
	return server.Serve(listener{l, &tls.Config{GetConfigForClient: g.tlsFor}})
}

// tlsFor gives browsers and monitors the certificate that mail clients get, as they can check that one.
func (g *Gate) tlsFor(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	if hello.ServerName != trust.ServerName && g.TLS != nil {
		return g.TLS, nil
	}
	c := g.Keys.Keys().Server.ServerTLS()
	if hello.ServerName == trust.ServerName { // a browser would bother its user with this
		c.ClientAuth = tls.RequestClientCert
	}
	return c, nil
}

func (g *Gate) admit(w http.ResponseWriter, r *http.Request, next http.Handler) {
	c := r.Context().Value(connKey{}).(*conn)
	secure, local := c.state(), listen.IsLocal(c.Conn)
	from, _ := netip.ParseAddrPort(r.RemoteAddr)
	v := &visit{audit: g.audit, from: from.Addr().Unmap()}
	switch {
	case r.URL.Path == "/healthz" || r.URL.Path == "/readyz":
		// Many load balancers can do no TLS, and send any Host. These two pages say only "yes" or "no".
	case secure == nil && !local:
		http.Error(w, "from another machine this port needs https://; if this request had a token, that has crossed in clear text, so replace it", http.StatusForbidden)
		return
	case !g.goesBy(r.Host, secure):
		http.Error(w, "this server doesn't go by the name in the Host header; if it should, add that to admin.hosts", http.StatusMisdirectedRequest)
		return
	default:
		v.caller = g.identify(r, secure)
		if local {
			v.caller.Role = max(v.caller.Role, Viewer)
		}
	}
	next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), visitKey{}, v)))
}

// goesBy keeps out a web page whose owner has pointed its name at us (DNS rebinding).
func (g *Gate) goesBy(host string, secure *tls.ConnectionState) bool {
	if name, _, err := net.SplitHostPort(host); err == nil {
		host = name
	}
	host = strings.Trim(host, "[].")
	_, notIP := netip.ParseAddr(host)
	switch {
	case host == "", notIP == nil, secure != nil && secure.ServerName == trust.ServerName:
		return true
	case slices.ContainsFunc(slices.Concat(g.hosts, g.Latest().Admin.Hosts), func(ours string) bool { return strings.EqualFold(ours, host) }):
		return true
	case g.TLS == nil:
		return false
	}
	shown, err := g.TLS.GetCertificate(&tls.ClientHelloInfo{ServerName: host})
	return err == nil && shown.Leaf.VerifyHostname(host) == nil
}

// identify goes by the client's certificate. A browser or a script has none, and sends its token instead.
func (g *Gate) identify(r *http.Request, secure *tls.ConnectionState) Caller {
	if secure != nil && len(secure.PeerCertificates) > 0 {
		chain := secure.PeerCertificates
		if server, ok := g.server(chain); ok {
			return server
		}
		return g.holder(func(keys ...trust.PublicKey) bool { return trust.Proves(chain, keys...) })
	}
	if token := Bearer(r); token != "" {
		key := trust.KeyOfToken(token)
		return g.holder(func(keys ...trust.PublicKey) bool { return slices.Contains(keys, key) })
	}
	return Caller{}
}

// Bearer returns the token that a request bears (RFC 6750, section 2.1), or "".
func Bearer(r *http.Request) string {
	if token, ok := strings.CutPrefix(r.Header.Get("Authorization"), "Bearer "); ok {
		return token
	}
	return ""
}

func (g *Gate) server(chain []*x509.Certificate) (Caller, bool) {
	c := Caller{Role: Viewer, Name: "the peer", Server: true, Pair: trust.ClaimedPair(chain)}
	if c.Pair == g.Config.Pair {
		return c, trust.Proves(chain, g.Keys.Keys().Server.Keys...)
	}
	c.Name = "pair " + c.Pair
	return c, g.Fleet != nil && trust.Proves(chain, g.Fleet(c.Pair)...)
}

// holder returns whose token the caller has.
func (g *Gate) holder(has func(...trust.PublicKey) bool) Caller {
	admin := g.Latest().Admin
	listed := [...]map[string]trust.PublicKey{Monitor: admin.Monitors, Backup: admin.Backups, Operator: admin.Operators}
	for role, keys := range slices.Backward(listed[:]) {
		for name, key := range keys {
			if has(key) {
				return Caller{Role: Role(role), Name: name}
			}
		}
	}
	switch keys := g.Keys.Keys(); {
	case has(keys.admin...):
		return Caller{Role: Operator, Name: "the admin token"}
	case has(keys.backup...):
		return Caller{Role: Backup, Name: "the backup token"}
	case has(keys.monitor...):
		return Caller{Role: Monitor, Name: "the monitor token"}
	}
	return Caller{}
}

// CallerOf returns who has made the request that a context belongs to.
func CallerOf(ctx context.Context) Caller { return visitOf(ctx).caller }

// Need refuses callers below a role. What needs more than a Monitor goes into the audit log.
func Need(role Role, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		v := visitOf(r.Context())
		if role > Monitor {
			audited := v.watch(w, r)
			defer audited.report(http.StatusOK)
			w = audited
		}
		switch c := v.caller; {
		case c.Role >= role:
			next.ServeHTTP(w, r)
		case c.Name != "":
			http.Error(w, c.Name+" may not do that here: it needs an operator's token; see SECURITY.md", http.StatusForbidden)
		default:
			w.Header().Set("WWW-Authenticate", "Bearer")
			http.Error(w, "the admin token is missing or wrong, or is another pair's; see `twinbox config token`, and SECURITY.md", http.StatusUnauthorized)
		}
	})
}

// NeedServer admits the servers of the pairs that accept names, and operators.
func NeedServer(accept func(pair string) bool, next http.Handler) http.Handler {
	others := Need(Operator, next)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if c := CallerOf(r.Context()); c.Server && accept(c.Pair) {
			next.ServeHTTP(w, r)
		} else {
			others.ServeHTTP(w, r)
		}
	})
}
