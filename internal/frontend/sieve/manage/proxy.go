package manage

import (
	"crypto/tls"
	"fmt"
	"strings"

	"twinbox.dev/twinbox/internal/frontend/fairness"
	"twinbox.dev/twinbox/internal/frontend/proxy"
	"twinbox.dev/twinbox/internal/frontend/sieve"
)

var dialect = &proxy.Dialect{
	Service: "sieve", Harmless: "NOOP", Greets: true, GreetsAgain: true,
	Authenticate: func(mechanism, response string) string {
		return fmt.Sprintf("AUTHENTICATE %q {%d+}\r\n%s", mechanism, len(response), response)
	},
	Read: readReply,
}

func readReply(line string) proxy.Reply {
	status, text, _ := strings.Cut(line, " ")
	kind := map[string]proxy.Kind{"OK": proxy.OK, "NO": proxy.Refusal, "BYE": proxy.Bye, tokenChallenge: proxy.Challenge}[status]
	if kind == proxy.Refusal && strings.HasPrefix(text, "(TRYLATER)") {
		kind = proxy.Later
	}
	return proxy.Reply{Kind: kind, Text: text}
}

// NewProxy returns a router's server (see package proxy), which is not listening yet. secure may be nil.
// Before the login it can't know which extensions a server has, and lists all.
func NewProxy(p *proxy.Proxy, pool *fairness.Pool, secure *tls.Config) *Server {
	everything := sieve.Site{Relay: true, SpamField: "any"}
	srv := NewServer(Options{Site: everything, Fairness: pool, TLS: secure, Strangers: maxSessions})
	srv.proxy = p
	return srv
}

// forward takes a login to the account's server. If that accepts it, the connection is left to the relay.
func (s *session) forward(c proxy.Credentials) response {
	onward, reply := s.srv.proxy.Login(s.ctx, dialect, s.raw, c)
	switch reply.Kind {
	case proxy.Later:
		return loginPutOff
	case proxy.Refusal, proxy.Challenge:
		return loginFailed
	}
	s.recognised()
	s.turn.Join("")
	if s.answer(loggedIn); s.over || !s.keepOpen() {
		onward.Close()
		return bye("", "Closed")
	}
	pipelined, _ := s.in.Peek(s.in.Buffered())
	onward.Relay(s.raw, s.stream, pipelined)
	s.handedOver = true
	return response{}
}
