package imap

import (
	"strings"
	"sync/atomic"

	"twinbox.dev/twinbox/internal/frontend/proxy"
)

// A hop is a session's part in the way from a router (see package proxy) to a server, at either end.
type hop struct {
	session *session

	routed     bool           // in a server: the client is a router
	onward     *proxy.Session // in a router, once the login has succeeded
	handedOver atomic.Bool    // the connection is that session's
}

var dialect = &proxy.Dialect{
	Service: "imap", Tag: "r ", Harmless: "NOOP",
	Authenticate: func(mechanism, response string) string { return "AUTHENTICATE " + mechanism + " " + response },
	Read:         readReply,
}

func readReply(line string) proxy.Reply {
	tag, rest, _ := strings.Cut(line, " ")
	status, text, _ := strings.Cut(rest, " ")
	kind := proxy.Refusal
	switch {
	case tag == "+":
		kind = proxy.Challenge
	case status == "BYE":
		kind = proxy.Bye
	case tag == "*":
		kind = proxy.Chatter
	case status == "OK":
		kind = proxy.OK
	case strings.HasPrefix(text, "[UNAVAILABLE]"):
		kind = proxy.Later
	}
	return proxy.Reply{Kind: kind, Text: text}
}

// forward answers a login as the account's server does. After an OK, the session hands over.
func (h *hop) forward(c proxy.Credentials) (code string, _ error) {
	s := h.session
	var reply proxy.Reply
	s.watchingClient(func() { h.onward, reply = s.srv.opts.Proxy.Login(s.ending, dialect, s.conn.raw, c) })
	switch {
	case reply.Kind == proxy.OK:
		s.recognised()
		s.turn.Join("")
		code, _, _ = strings.Cut(strings.TrimPrefix(reply.Text, "["), "]")
		return code, nil
	case reply.Kind == proxy.Challenge:
		return "", s.refuseToken(errLoginFailed)
	case reply.Text == "":
		return "", errLoginPutOff
	}
	return "", no(reply.Text)
}

// handOver leaves the connection to the relay, unless the session has been ended meanwhile.
func (h *hop) handOver() {
	s := h.session
	if s.ending.Err() != nil || s.out.Err() != nil {
		h.onward.Close()
		return
	}
	h.handedOver.Store(true)
	h.onward.Relay(s.conn.raw, s.conn.stream, s.in.Unread())
}

func (h *hop) mayStartPairTLS() error {
	if s := h.session; s.srv.opts.Identity == nil || s.conn.encrypted() {
		return bad("Unknown command")
	}
	return nil
}

func (h *hop) startPairTLS() {
	h.routed = true
	config := h.session.srv.opts.Identity().ServerTLS()
	config.DynamicRecordSizingDisabled = true // records that grow step by step would leave the router a buffer of twice their size
	h.session.startTLS(config)
}
