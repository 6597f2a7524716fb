package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/frontend/access"
	"twinbox.dev/twinbox/internal/frontend/maillog"
)

// SessionFilter chooses the sessions that match all of its fields that are set.
type SessionFilter struct {
	Account string // its name, or that of a member who has a shared one open
	Session string
	Client  string
}

func (f SessionFilter) takes(s *maillog.Session) bool {
	return slices.Contains([]string{"", s.Account, s.User}, auth.Canonical(f.Account)) &&
		slices.Contains([]string{"", s.Session}, f.Session) && slices.Contains([]string{"", s.Address}, f.Client)
}

// Session is a client that is logged in to a side.
type Session struct {
	Side string `json:"side"`
	maillog.Client
	Account string    `json:"account"`
	User    string    `json:"user,omitempty"`
	Since   time.Time `json:"since"`
}

// Sessions is what a pair has answered.
type Sessions struct {
	Found    []Session `json:"found"`
	Problems []string  `json:"problems,omitempty"` // of a side that hasn't
}

// ownSessions lists this side's, and ends them if it is to.
func (s *server) ownSessions(f SessionFilter, end bool) (found []Session) {
	side := s.Node.Disk().Side.String()
	for _, open := range s.MailLog.Sessions() {
		if f.takes(open) {
			if found = append(found, Session{side, open.Client, open.Account, open.User, open.Since}); end {
				open.End()
			}
		}
	}
	return found
}

// sessions lists them for a GET, and ends them for a DELETE.
func (s *server) sessions(ctx context.Context, r *http.Request) (all Sessions, _ error) {
	query := r.URL.Query()
	q := question{Verb: sessionsVerb, Sessions: SessionFilter{query.Get("account"), query.Get("session"), query.Get("client")}}
	if r.Method == http.MethodDelete {
		access.Describe(ctx, "sessions end")
		if q.Verb = endSessionsVerb; q.Sessions == (SessionFilter{}) {
			return all, refusal{http.StatusBadRequest, errors.New("say whose sessions to end")}
		}
	}
	ctx, cancel := context.WithTimeout(ctx, inspectPatience)
	defer cancel()
	sides, errs := askBoth[[]Session](ctx, s, q)
	for i, err := range errs {
		if all.Found = append(all.Found, sides[i]...); err != nil {
			all.Problems = append(all.Problems, fmt.Sprintf("side %v: %v", mailbox.Side(i), err))
		}
	}
	return all, nil
}

// Sessions returns those of both sides. With end, their clients are told to go.
func (c Client) Sessions(ctx context.Context, f SessionFilter, end bool) (all Sessions, err error) {
	method, query := http.MethodGet, url.Values{"account": {f.Account}, "session": {f.Session}, "client": {f.Client}}
	if end {
		method = http.MethodDelete
	}
	return all, c.call(ctx, method, "/api/sessions?"+query.Encode(), nil, &all)
}
