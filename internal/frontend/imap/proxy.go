package imap

import (
	"strings"

	"twinbox.dev/twinbox/internal/frontend/proxy"
)

// What a session does as a router's (see package proxy), and what it does for one.

var dialect = &proxy.Dialect{
	Service: "imap", Tag: "r ", Harmless: "NOOP", StartTLS: "STARTTLS",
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
func (s *session) forward(c proxy.Credentials) (code string, _ error) {
	var reply proxy.Reply
	s.watchingClient(func() { s.onward, reply = s.srv.opts.Proxy.Login(s.ending, dialect, s.conn.raw, c) })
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
func (s *session) handOver() {
	if s.ending.Err() != nil || s.out.Err() != nil {
		s.onward.Close()
		return
	}
	s.handedOver.Store(true)
	s.onward.Relay(s.conn.raw, s.conn.stream, s.in.Unread())
}

func (s *session) mayStartPairTLS() error {
	if s.srv.opts.Identity == nil || s.conn.encrypted() {
		return bad("Unknown command")
	}
	return nil
}

func (s *session) startPairTLS() {
	s.routed = true
	s.startTLS(s.srv.opts.Identity().ServerTLS())
}
