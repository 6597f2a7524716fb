package pop3

import (
	"strconv"
	"strings"

	"twinbox.dev/twinbox/internal/frontend/listen"
	"twinbox.dev/twinbox/internal/frontend/proxy"
)

// What a session does as a router's (see package proxy), and what it does for one.

var dialect = &proxy.Dialect{
	Service: "pop3", Harmless: "CAPA", Proxied: "XPROXIED", Greets: true,
	Authenticate: func(mechanism, response string) string { return "AUTH " + mechanism + " " + response },
	Commits: func(line string) bool {
		name, argument := splitCommand(withoutEnd(line))
		return name == "QUIT" && strings.TrimSpace(argument) == ""
	},
	Read: readReply,
}

func readReply(line string) proxy.Reply {
	status, text, _ := strings.Cut(line, " ")
	kind := map[string]proxy.Kind{"+OK": proxy.OK, "-ERR": proxy.Refusal, "+": proxy.Challenge}[status]
	if kind == proxy.Refusal && strings.HasPrefix(text, "[SYS/TEMP]") {
		kind = proxy.Later
	}
	return proxy.Reply{Kind: kind, Text: text}
}

// forward answers a login as the account's server does. After an OK, it leaves the connection to the relay.
func (s *session) forward(c proxy.Credentials) error {
	s.turn.Rest()
	onward, reply := s.srv.opts.Proxy.Login(s.ctx, dialect, s.raw, c)
	switch {
	case reply.Kind == proxy.Challenge:
		return s.refuseToken(errLoginFailed)
	case reply.Kind != proxy.OK && reply.Text == "":
		return errLoginPutOff
	case reply.Kind != proxy.OK:
		return refusal(reply.Text)
	}
	s.recognised()
	s.turn.Join("")
	if s.ok("%s", reply.Text); s.out.Flush() != nil || !s.keepOpen() {
		onward.Close()
		return errHangUp
	}
	pipelined, _ := s.in.Peek(s.in.Buffered())
	onward.Relay(s.raw, s.stream, pipelined)
	s.handedOver = true
	return errHangUp
}

func (s *session) startPairTLS() error {
	if s.ok("Begin TLS"); s.out.Flush() != nil {
		return errHangUp
	}
	s.routed, s.written = true, 0
	return s.handshake(s.srv.opts.Identity().ServerTLS())
}

// behindProxy reports whether all receipts are a proxy's, which say nothing of its client. Only a command that
// has waited for the mail can then show that this has arrived, so the client is not invited to pipeline.
func (s *session) behindProxy() bool {
	return s.proxied || !s.routed && (listen.Proxied(s.raw) || listen.PlainProxy(s.raw, s.srv.opts.PlainFrom))
}

// awaitRoutersReceipt is awaitReceipt behind a router, which sends nothing else once it has passed a QUIT on.
func (s *session) awaitRoutersReceipt() error {
	if err := s.out.Flush(); err != nil {
		return err
	}
	for {
		line, err := s.readLine()
		if err != nil {
			return err
		}
		received, err := strconv.ParseInt(strings.TrimPrefix(line, proxy.Receipt), 10, 64)
		if err != nil || received >= s.written {
			return err
		}
	}
}
