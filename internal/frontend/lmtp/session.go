package lmtp

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"time"

	"twinbox.dev/twinbox/internal/frontend/maillog"
)

// maxMisuse is how many bad commands in a row end a session.
const maxMisuse = 100

// session is one connection's state.
type session struct {
	*wire
	server  *Server
	client  maillog.Client
	greeted bool
	tx      *transaction // nil between transactions
	unread  *command     // the command that broke off a chunked message
	misuse  int
	over    bool
}

func newSession(server *Server, conn net.Conn) *session {
	return &session{server: server, client: maillog.NewClient("lmtp", conn.RemoteAddr()), wire: newWire(server.stopping, conn, server.opts.IdleTimeout)}
}

func (s *session) run() {
	s.send(reply("220 " + s.server.opts.Hostname + " Twinbox LMTP ready"))
	for {
		cmd, ok := s.next()
		if !ok {
			break
		}
		s.handle(cmd)
	}
	switch {
	case s.over:
	case s.stopping.Err() != nil:
		s.send(replyStopping)
	case errors.Is(s.err, os.ErrDeadlineExceeded):
		s.send(replyTimeout)
	}
	s.flush()
	s.conn.Close()
}

// next returns the client's next command, or false if the session is at its end.
func (s *session) next() (command, bool) {
	if cmd := s.unread; cmd != nil {
		s.unread = nil
		return *cmd, true
	}
	for !s.over && s.stopping.Err() == nil {
		cmd, err := s.readCommand()
		if err != errLineTooLong {
			return cmd, err == nil
		}
		s.answer(replyLineTooLong)
	}
	return command{}, false
}

func (s *session) answer(r reply) {
	s.send(r)
	if !r.isMisuse() {
		s.misuse = 0
	} else if s.misuse++; s.misuse == maxMisuse {
		s.send(replyTooManyErrors)
		s.over = true
	}
}

func (s *session) handle(cmd command) {
	switch cmd.verb {
	case "LHLO":
		s.answer(s.hello(cmd.args))
	case "MAIL":
		s.answer(s.mail(cmd.args))
	case "RCPT":
		s.answer(s.rcpt(cmd.args))
	case "DATA":
		s.data(cmd.args)
	case "BDAT":
		s.bdat(cmd.args)
	case "STARTTLS":
		s.startTLS(cmd.args)
	case "RSET":
		s.tx = nil
		s.answer(replyOK)
	case "NOOP":
		s.answer(replyOK)
	case "VRFY":
		s.answer(replyVerify)
	case "HELP":
		s.answer(replyHelp)
	case "QUIT":
		s.answer(replyBye)
		s.over = true
	case "HELO", "EHLO": // RFC 2033, section 4.1
		s.answer(replyNotSMTP)
	default:
		s.answer(replyUnknownCommand)
	}
}

// hello leaves out DSN: an MTA that saw it would expect us to send the notices of success.
func (s *session) hello(domain string) reply {
	if domain == "" {
		return replyNeedDomain
	}
	s.greeted, s.tx = true, nil
	s.send(reply("250-" + s.server.opts.Hostname))
	for _, extension := range []reply{"PIPELINING", "ENHANCEDSTATUSCODES", "8BITMIME", "CHUNKING", "BINARYMIME", "SMTPUTF8"} {
		s.send("250-" + extension)
	}
	if s.offersTLS() {
		s.send("250-STARTTLS")
	}
	return reply(fmt.Sprintf("250 SIZE %d", s.server.opts.MaxMessageSize))
}

func (s *session) offersTLS() bool {
	_, active := s.conn.(*tls.Conn)
	return s.server.opts.TLS != nil && !active
}

func (s *session) startTLS(args string) {
	switch {
	case !s.offersTLS():
		s.answer(replyNoTLS)
		return
	case args != "":
		s.answer(replyNoArguments)
		return
	}
	s.answer(replyStartTLS)
	s.flush()
	// Nothing said in the clear counts any more (RFC 3207, section 4.2). That
	// includes commands that an attacker has slipped in behind this one.
	s.in.Reset(s.wire)
	s.greeted, s.tx = false, nil
	secure := tls.Server(s.conn, s.server.opts.TLS)
	secure.SetDeadline(time.Now().Add(s.timeout))
	s.conn = secure
	if err := secure.HandshakeContext(s.stopping); err != nil {
		s.server.opts.Log.Info("TLS handshake failed", "client", s.conn.RemoteAddr(), "error", err)
		s.over = true
	}
}
