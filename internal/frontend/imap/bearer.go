package imap

import (
	"cmp"
	"context"
	"errors"
	"net"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/frontend/imap/command"
	"twinbox.dev/twinbox/internal/frontend/proxy"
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
	if s.srv.opts.Proxy != nil {
		return s.hop.forward(proxy.Credentials{Mechanism: c.Mechanism, Response: response})
	}
	name, token := auth.ParseBearer(c.Mechanism, response)
	grant, err := s.awaitGrant(func() (auth.Grant, error) {
		return s.tokens().LoginWithToken(s.ending, s.conn.raw.RemoteAddr(), name, token)
	})
	if referral := proxy.Referral(grant, err); s.hop.routed && name == "" && referral != "" {
		return "", no("[UNAVAILABLE] " + referral)
	}
	code, refusal := s.enter(name, grant, err) // first, so that a client can't keep its failure out of the log by hanging up
	if errors.Is(err, auth.ErrDenied) {
		return "", s.refuseToken(refusal)
	}
	return code, refusal
}

// refuseToken sends the challenge that comes before a refusal (RFC 7628, section 3.2.2).
func (s *session) refuseToken(refusal error) error {
	_, err := s.challenge(auth.BearerRefusal, "")
	return cmp.Or(err, refusal)
}
