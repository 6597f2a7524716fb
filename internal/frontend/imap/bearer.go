package imap

import (
	"context"
	"errors"
	"net"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/frontend/imap/command"
)

// tokenAuthenticator is an Authenticator that may take OAuth tokens too, as auth.Accounts does.
type tokenAuthenticator interface {
	TakesTokens() bool
	LoginWithToken(ctx context.Context, remote net.Addr, name, token string) (auth.Grant, error)
}

// tokens returns nil if none are taken.
func (s *session) tokens() tokenAuthenticator {
	if a, ok := s.srv.opts.Auth.(tokenAuthenticator); ok && a.TakesTokens() {
		return a
	}
	return nil
}

// loginWithToken is OAUTHBEARER (RFC 7628) and its forerunner, XOAUTH2.
func (s *session) loginWithToken(c command.Authenticate) (code string, err error) {
	response, err := s.challenge("", c.Initial)
	if err != nil {
		return "", err
	}
	name, token := auth.ParseBearer(c.Mechanism, response)
	grant, err := s.awaitGrant(func() (auth.Grant, error) {
		return s.tokens().LoginWithToken(s.ending, s.conn.raw.RemoteAddr(), name, token)
	})
	code, refusal := s.enter(name, grant, err) // first, so that a client can't keep its failure out of the log by hanging up
	if errors.Is(err, auth.ErrDenied) {
		if _, err := s.challenge(auth.BearerRefusal, ""); err != nil {
			return "", err
		}
	}
	return code, refusal
}
