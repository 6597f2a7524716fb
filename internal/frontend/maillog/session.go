package maillog

import (
	"errors"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
)

// Login writes how a login has gone. user is the name as the client gave it, and err is from auth, or any other reason to refuse.
func (l *Log) Login(c Client, user string, grant auth.Grant, err error) {
	if l == nil {
		return
	}
	event, result, account, reason := "login", "ok", grant.Name, ""
	switch {
	case errors.Is(err, auth.ErrDenied):
		event, result = "login failed", "failed" // deploy/fail2ban goes by these words
	case err != nil:
		event, result, reason = "login put off", "put_off", err.Error()
	}
	l.logins.WithLabelValues(c.Service, result).Inc()
	// Of shared*member, it is the member's password that was tried.
	if tried := l.opts.Domain.Complete(user[strings.LastIndexByte(user, '*')+1:]); err != nil && l.opts.Exists(tried) {
		account = tried
	}
	if user = grant.User(); user == account {
		user = ""
	}
	l.write(time.Now(), event, c, slog.String("account", account), slog.String("user", clip(user)), slog.String("app", grant.App()), slog.String("reason", reason))
}

// Session is a client that has an account open. A nil one records nothing.
type Session struct {
	Client
	Account string
	User    string // if that is somebody else: a member, or an operator
	Since   time.Time

	log   *Log
	owner auth.Account
	grant auth.Grant
	end   func()
}

// Acting returns a session for work that has no connection, and is not listed.
func (l *Log) Acting(c Client, account auth.Account, user string) *Session {
	if l == nil {
		return nil
	}
	if user == account.Name {
		user = ""
	}
	return &Session{Client: c, Account: account.Name, User: user, Since: time.Now(), log: l, owner: account}
}

// Open lists a session until its Close. end must make it close soon, and not wait.
func (l *Log) Open(c Client, grant auth.Grant, end func()) *Session {
	s := l.Acting(c, grant.Account, grant.User())
	if s != nil {
		s.grant, s.end = grant, end
		l.open.WithLabelValues(c.Service).Inc()
		l.mu.Lock()
		defer l.mu.Unlock()
		l.sessions[s] = struct{}{}
	}
	return s
}

// Close writes that the session has ended.
func (s *Session) Close() {
	if s == nil {
		return
	}
	s.log.open.WithLabelValues(s.Service).Dec()
	s.log.write(time.Now(), "logout", s.Client, append(s.names(), slog.Duration("after", time.Since(s.Since).Round(time.Millisecond)))...)
	s.log.mu.Lock()
	defer s.log.mu.Unlock()
	delete(s.log.sessions, s)
}

func (s *Session) names() []slog.Attr {
	return append(make([]slog.Attr, 0, 8), slog.String("account", s.Account), slog.String("user", s.User))
}

// Grant returns what the session has logged in with.
func (s *Session) Grant() auth.Grant { return s.grant }

// End tells the client to go.
func (s *Session) End() { s.end() }

// Sessions returns those that are open, oldest first.
func (l *Log) Sessions() []*Session {
	l.mu.Lock()
	all := slices.Collect(maps.Keys(l.sessions))
	l.mu.Unlock()
	slices.SortFunc(all, func(a, b *Session) int { return a.Since.Compare(b.Since) })
	return all
}
