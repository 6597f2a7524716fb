package chaos

import (
	"errors"
	"strings"
	"time"

	"twinbox.dev/twinbox/internal/lab/history"
	"twinbox.dev/twinbox/internal/support/client"
)

// errUnclear is an OK that doesn't show the command's effect, as when another session removed the message first.
var errUnclear = errors.New("the reply doesn't show that it took effect")

// Session is an IMAP connection whose requests are recorded. It is for one goroutine.
// It enables QRESYNC, so that the server names by UID what has vanished.
type Session struct {
	clients *Clients
	conn    *client.IMAP
	side    history.Side
	account string
	final   bool // its Looks are the survey that ends the record

	alive history.Time  // when the server last answered
	wait  time.Duration // the longest command of the current request

	folder   string
	selected history.Time
	view     history.View // all that the session has been told about its folder
}

// Login opens a session.
func (c *Clients) Login(side history.Side, account string) (*Session, error) {
	s := &Session{clients: c, side: side, account: account, alive: c.record.Now()}
	err := s.request(history.Event{Op: history.Login}, func(*history.Event) error {
		_, err := s.timed(func() (_ client.Result, err error) {
			if s.conn, err = client.DialIMAP(c.endpoint(side, account).IMAP, timeout); err != nil {
				return client.Result{}, err
			}
			s.conn.Send("LOGIN %s %s", client.Quote(account), client.Quote(c.Password))
			return s.conn.Wait()
		})
		if err == nil {
			_, err = s.do("ENABLE QRESYNC")
		}
		return err
	})
	if err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// Visit logs in, calls use, and hangs up.
func (c *Clients) Visit(side history.Side, account string, use func(*Session) error) error {
	s, err := c.Login(side, account)
	if err != nil {
		return err
	}
	defer s.Close()
	return use(s)
}

// Close hangs up. It never sends CLOSE, which would expunge what other sessions have marked.
func (s *Session) Close() {
	if s.conn != nil {
		s.conn.Close()
	}
}

// request runs the commands that make up one event, and records it.
func (s *Session) request(e history.Event, run func(*history.Event) error) error {
	e.Side, e.Account, s.wait = s.side, s.account, 0
	if e.Start == 0 {
		e.Start = s.clients.record.Now()
	}
	alive := s.alive
	err := run(&e)
	e.End, e.Wait, e.Outcome = s.clients.record.Now(), s.wait, outcome(err)
	if e.Outcome == history.Unknown {
		e.Start = min(e.Start, alive) // the connection may have died at any time since
	}
	return s.clients.add(e, err)
}

func outcome(err error) history.Outcome {
	refusal, refused := errors.AsType[client.Refusal](err)
	switch {
	case err == nil:
		return history.OK
	case errors.Is(err, errUnclear):
		return history.Unclear
	case !refused:
		return history.Unknown
	case refusal.Kind == "BYE":
		return history.Deferred
	}
	// RFC 5530, section 3.
	switch strings.ToUpper(refusal.Fields.At(0).String()) {
	case "EXPUNGEISSUED":
		return history.Unclear
	case "UNAVAILABLE", "SERVERBUG", "CORRUPTION", "INUSE", "LIMIT", "OVERQUOTA":
		return history.Deferred
	}
	return history.Refused
}

func (s *Session) do(format string, args ...any) (client.Result, error) {
	return s.timed(func() (client.Result, error) { return s.conn.Do(format, args...) })
}

// timed runs one command, and takes in whatever the server says about the selected folder.
func (s *Session) timed(command func() (client.Result, error)) (client.Result, error) {
	start := s.clients.record.Now()
	result, err := command()
	end := s.clients.record.Now()
	s.wait = max(s.wait, time.Duration(end-start))
	if outcome(err) != history.Unknown {
		s.alive = end
	}
	for _, response := range result.Untagged {
		apply(&s.view, response)
	}
	return result, err
}
