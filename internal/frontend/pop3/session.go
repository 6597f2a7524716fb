package pop3

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"runtime/debug"
	"strings"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/frontend/fairness"
	"twinbox.dev/twinbox/internal/frontend/listen"
	"twinbox.dev/twinbox/internal/frontend/maillog"
	"twinbox.dev/twinbox/internal/mail/backend"
)

const (
	maxLine      = 16 << 10 // RFC 2449 asks for 255, but a token is longer
	outputBuffer = 16 << 10
	maxRefusals  = 100 // in a row
)

// refusal is the text of an -ERR after which the session goes on.
type refusal string

func (r refusal) Error() string { return string(r) }

// errHangUp ends a session that has nothing more to say.
var errHangUp = errors.New("the session is over")

// session is one client, run by one goroutine.
type session struct {
	srv    *Server
	raw    net.Conn // under any TLS
	stream net.Conn // raw, or TLS over it
	in     *bufio.Reader
	out    *bufio.Writer

	ctx   context.Context // of calls to the backend
	abort context.CancelFunc
	turn  fairness.Seat

	loginBy    time.Time
	recognised func() // takes it off the list of strangers
	user       string // from USER

	routed     bool        // the client is a router
	proxied    bool        // the router has said that its client is a proxy
	written    int64       // since it has said so
	keepOpen   func() bool // lets the connection outlast the session, unless that is too late
	handedOver bool        // to a router's relay

	grant    auth.Grant
	drop     *maildrop        // nil until logged in
	record   *maillog.Session // likewise
	refusals int
}

func newSession(srv *Server, c net.Conn) *session {
	s := &session{srv: srv, raw: c, loginBy: time.Now().Add(loginTimeout)}
	watched := backend.WithWatcher(srv.aborted, func(deeds []mailbox.Deed) { s.record.Did(deeds) })
	s.ctx, s.abort = context.WithCancel(backend.WithMeter(watched, func(took time.Duration) { s.turn.Worked(took) }))
	return s
}

// use drops any input that has come so far, or an attacker could have it run under TLS as the client's.
func (s *session) use(stream net.Conn) {
	s.stream, s.in, s.out = stream, bufio.NewReaderSize(s.turn.Pace(s.ctx, stream), maxLine), bufio.NewWriterSize(output{s}, outputBuffer)
}

func (s *session) serve(implicitTLS bool) {
	defer s.release()
	s.keepOpen = context.AfterFunc(s.ctx, func() { s.raw.Close() })
	defer context.AfterFunc(s.srv.ending, func() { s.raw.SetReadDeadline(time.Now()) })()
	s.raw.SetDeadline(s.loginBy)
	from := auth.Origin(s.raw.RemoteAddr())
	s.turn = s.srv.opts.Fairness.Seat(from)
	s.recognised = s.srv.strangers.Add(from, s.turn.Ticket().Owed, s.abort)
	defer s.recognised()
	if s.turn.Work(s.ctx) != nil {
		return
	}
	if !implicitTLS {
		s.use(s.raw)
	} else if s.handshake(s.srv.opts.TLS) != nil {
		return
	}
	s.ok("Twinbox is ready")
	for s.next() == nil {
	}
	if !s.handedOver && s.out.Flush() == nil {
		s.turn.Rest()
		s.closeDrop()
		listen.Close(s.ctx, s.raw, s.stream)
	}
}

// release frees the session. A bug that one client's input meets must not end the others.
func (s *session) release() {
	if cause := recover(); cause != nil {
		s.srv.opts.Log.Error("a POP3 session crashed; please report this", "account", s.grant.Name, "panic", cause, "stack", string(debug.Stack()))
	}
	s.abort()
	s.turn.Leave()
	s.closeDrop()
	s.record.Close()
}

// readLine sends what has been written first, unless the client has sent another command already.
func (s *session) readLine() (string, error) {
	if waiting, _ := s.in.Peek(s.in.Buffered()); bytes.IndexByte(waiting, '\n') < 0 {
		if d := s.drop; d != nil && d.unawaited { // asked before the mail's last line leaves
			d.unawaited = s.hasInput()
		}
		if s.out.Flush() != nil {
			return "", errHangUp
		}
	}
	if s.drop != nil {
		s.raw.SetReadDeadline(time.Now().Add(s.srv.opts.IdleTimeout))
	}
	if s.srv.ending.Err() != nil { // checked after the deadline is set, or that might undo the shutdown's
		return "", errHangUp
	}
	line, err := s.in.ReadSlice('\n')
	if err == bufio.ErrBufferFull {
		s.refuse("The line is too long")
	}
	if err != nil || s.turn.Work(s.ctx) != nil {
		return "", errHangUp
	}
	if d := s.drop; d != nil && d.inFlight && s.out.Buffered() == 0 && !s.routed { // asked now, as the client may leave without our later answers
		d.inFlight = !listen.HasReceipt(s.raw)
	}
	return withoutEnd(string(line)), nil
}

// hasInput reports whether the client has sent more: to the kernel, or to any buffer on the way here.
func (s *session) hasInput() bool {
	s.raw.SetReadDeadline(time.Now())
	_, err := s.in.Peek(1)
	s.raw.SetReadDeadline(time.Time{})
	return err == nil || listen.HasInput(s.raw)
}

func withoutEnd(line string) string { return strings.TrimSuffix(strings.TrimSuffix(line, "\n"), "\r") }

func splitCommand(line string) (name, argument string) {
	name, argument, _ = strings.Cut(line, " ")
	return strings.ToUpper(name), argument
}

// awaitReceipt returns once the client's machine has all that has been written.
func (s *session) awaitReceipt() error {
	if s.routed {
		return s.awaitRoutersReceipt()
	}
	if err := s.out.Flush(); err != nil {
		return err
	}
	s.turn.BeginIO()
	return listen.AwaitReceipt(s.ctx, s.raw, writeTimeout)
}

// next reads one command and answers it. After an error the session is over.
func (s *session) next() error {
	line, err := s.readLine()
	if err != nil {
		return err
	}
	name, argument := splitCommand(line)
	switch {
	case name == "CAPA":
		s.capabilities()
	case s.drop == nil:
		err = s.executeAnonymous(name, argument)
	default:
		if err := s.srv.opts.Auth.Confirm(s.grant); errors.Is(err, auth.ErrDenied) {
			s.refuse("[AUTH] The account or its password has changed; log in again")
			return errHangUp
		} else if err != nil {
			s.refuse("[SYS/TEMP] The account can't be checked now; connect again")
			return errHangUp
		}
		err = s.execute(name, strings.Fields(argument))
	}
	if text, refused := errors.AsType[refusal](err); refused {
		s.refuse(string(text))
		if s.refusals++; s.refusals < maxRefusals {
			return nil
		}
	} else if err != nil && err != errHangUp {
		s.refuse(s.explain(name, err))
	}
	s.refusals = 0
	return err
}

// explain returns the text for a failure of the store, with the code that makes a client try again later (RFC 3206).
func (s *session) explain(command string, err error) string {
	for _, known := range []error{backend.ErrUnavailable, backend.ErrMoved, backend.ErrStopped, backend.ErrDiskFull, mailbox.ErrGone} {
		if errors.Is(err, known) {
			return "[SYS/TEMP] " + known.Error()
		}
	}
	if s.ctx.Err() == nil {
		s.srv.opts.Log.Error("a POP3 command failed", "account", s.grant.Name, "command", command, "error", err)
	}
	return "[SYS/TEMP] The server could not do that now; its log says why"
}

func (s *session) ok(format string, args ...any) { fmt.Fprintf(s.out, "+OK "+format+"\r\n", args...) }

func (s *session) refuse(text string) { s.out.WriteString("-ERR " + text + "\r\n") }

// output is the way to the client.
type output struct{ *session }

func (s output) Write(p []byte) (int, error) {
	if s.drop != nil {
		s.raw.SetWriteDeadline(time.Now().Add(writeTimeout))
	}
	s.turn.BeginIO()
	n, err := s.stream.Write(p)
	if s.written += int64(n); err != nil {
		s.abort()
		return n, err
	}
	return n, s.turn.Work(s.ctx)
}
