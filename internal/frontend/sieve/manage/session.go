package manage

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/frontend/fairness"
	"twinbox.dev/twinbox/internal/frontend/listen"
	"twinbox.dev/twinbox/internal/frontend/maillog"
	"twinbox.dev/twinbox/internal/frontend/proxy"
)

// session is one client's connection.
type session struct {
	srv        *Server
	ctx        context.Context
	end        context.CancelFunc
	raw        net.Conn // under any TLS
	stream     net.Conn // raw, or TLS over it
	in         *bufio.Reader
	out        *bufio.Writer
	turn       fairness.Seat
	encrypted  bool
	loginBy    time.Time
	recognised func()           // ends its count among the strangers
	grant      *auth.Grant      // nil until it has logged in
	record     *maillog.Session // likewise
	over       bool
	dismissed  atomic.Bool
	// calls is the context of a command on scripts. It ends at a dismissal, which leaves the connection a moment for the BYE.
	calls     context.Context
	stopCalls context.CancelFunc

	routed     bool        // the client is a router
	keepOpen   func() bool // lets the connection outlast the session, unless that is too late
	handedOver bool        // to a router's relay
}

func (s *session) use(stream net.Conn) {
	paced := s.turn.Pace(s.ctx, stream)
	s.stream, s.in, s.out = stream, bufio.NewReaderSize(paced, maxLine), bufio.NewWriter(paced)
}

func (s *session) run() {
	defer func() {
		if s.recognised(); s.grant != nil {
			s.srv.release(s.grant.Key())
			s.record.Close()
		}
	}()
	defer s.turn.Leave()
	if s.turn.Work(s.ctx) != nil {
		return
	}
	s.use(s.raw)
	for s.answer(s.capability()); !s.over; {
		words, refusal := s.read()
		if refusal != nil {
			s.answer(*refusal)
		} else if len(words) > 0 {
			answer := s.handle(strings.ToUpper(words[0]), words[1:])
			if s.handedOver {
				return
			}
			s.answer(answer)
		}
	}
}

// dismiss ends the session from another goroutine: with a BYE, unless it is too busy to say one.
func (s *session) dismiss() {
	s.dismissed.Store(true)
	s.stopCalls()
	s.raw.SetReadDeadline(time.Now())
	time.AfterFunc(lastWordTimeout, s.end)
}

// read returns what the client says next, or else what it must be told.
func (s *session) read() ([]string, *response) {
	deadline, room := s.loginBy, maxLogin
	if s.grant != nil {
		deadline, room = time.Now().Add(idleTimeout), mailbox.MaxScriptBytes+maxLine
	}
	if s.raw.SetReadDeadline(deadline); s.dismissed.Load() { // checked after the deadline is set, which might undo dismiss's
		return nil, &loginEnded
	}
	switch words, err := readCommand(s.in, room); {
	case s.dismissed.Load():
		return nil, &loginEnded
	case err == nil:
		return words, nil
	case err == errSyntax:
		return nil, new(no("", "The command can't be read"))
	case err == errTooLarge && s.grant != nil:
		return nil, new(outcome(mailbox.ErrLargeScripts))
	case errors.Is(err, os.ErrDeadlineExceeded):
		return nil, new(bye("", "Idle for too long"))
	}
	return nil, new(bye("", "The command is too long, or has no end"))
}

func (s *session) send(line string) {
	s.raw.SetWriteDeadline(time.Now().Add(writeTimeout))
	s.out.WriteString(line + "\r\n") // Flush returns the error
}

func (s *session) answer(r response) {
	s.send(r.String())
	s.over = s.out.Flush() != nil || s.over || r.word == "BYE"
}

func (s *session) handle(verb string, args []string) response {
	switch {
	case verb == "CAPABILITY" && len(args) == 0:
		return s.capability()
	case verb == "LOGOUT" && len(args) == 0:
		s.over = true
		return ok("Bye")
	case verb == "NOOP" && len(args) == 0:
		return ok("Done")
	case verb == "NOOP" && len(args) == 1: // section 2.13
		return response{"OK", "TAG " + quote(args[0]), "Done"}
	case s.grant != nil && s.srv.opts.Auth.Confirm(*s.grant) != nil:
		return loginEnded
	case s.grant != nil:
		return s.onScripts(verb, args)
	case verb == "STARTTLS" && len(args) == 0 && s.offersTLS():
		return s.startTLS(s.srv.opts.TLS)
	case verb == proxy.PairTLS && len(args) == 0 && s.srv.opts.Identity != nil && !s.encrypted:
		s.routed = true
		return s.startTLS(s.srv.opts.Identity().ServerTLS())
	case verb == "AUTHENTICATE" && (len(args) == 1 || len(args) == 2):
		return s.authenticate(strings.ToUpper(args[0]), args[1:])
	}
	return no("", "That is no command for a client that has not logged in")
}

// capability follows section 1.7.
func (s *session) capability() response {
	opts := &s.srv.opts
	tell := func(name, value string) { s.send(quote(name) + " " + quote(value)) }
	tell("IMPLEMENTATION", "Twinbox")
	tell("SIEVE", strings.Join(opts.Extensions(), " "))
	switch {
	case s.srv.proxy != nil: // it can't know
	case opts.Relay:
		tell("MAXREDIRECTS", fmt.Sprint(opts.MaxRedirects))
	default:
		tell("MAXREDIRECTS", "0")
	}
	switch {
	case s.grant != nil:
		tell("OWNER", s.grant.Name)
	case s.private():
		tell("SASL", strings.Join(s.mechanisms(), " "))
	default:
		tell("SASL", "")
	}
	if s.offersTLS() {
		s.send(quote("STARTTLS"))
	}
	tell("VERSION", "1.0")
	return ok("Ready")
}

func (s *session) offersTLS() bool { return s.srv.opts.TLS != nil && !s.encrypted && s.grant == nil }

// private reports whether a password may be sent on this connection.
func (s *session) private() bool { return s.encrypted || listen.Sheltered(s.raw, s.srv.opts.PlainFrom) }

// startTLS drops the input that came before the handshake, or an attacker could have it run as the client's (section 2.2).
func (s *session) startTLS(config *tls.Config) response {
	s.answer(ok("Begin TLS"))
	stream, err := s.turn.Handshake(s.ctx, s.raw, config)
	s.use(stream)
	s.encrypted, s.over = true, err != nil
	return s.capability()
}
