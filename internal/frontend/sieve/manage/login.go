package manage

import (
	"context"
	"encoding/base64"
	"errors"
	"slices"
	"strings"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/frontend/maillog"
	"twinbox.dev/twinbox/internal/frontend/proxy"
)

func (s *session) mechanisms() []string {
	if s.srv.proxy != nil || s.srv.opts.Auth.TakesTokens() {
		return []string{"PLAIN", "LOGIN", "OAUTHBEARER", "XOAUTH2"}
	}
	return []string{"PLAIN", "LOGIN"}
}

// authenticate follows section 2.1.
func (s *session) authenticate(mechanism string, initial []string) response {
	switch {
	case !s.private():
		return no("ENCRYPT-NEEDED", "Use STARTTLS first")
	case !slices.Contains(s.mechanisms(), mechanism):
		return no("", "Unknown mechanism")
	}
	prompts := []string{""}
	if mechanism == "LOGIN" {
		prompts = []string{"Username:", "Password:"}
	}
	said := make([]string, len(prompts))
	for i, prompt := range prompts {
		var refusal *response
		if said[i], refusal = s.challenge(prompt, initial); refusal != nil {
			return *refusal
		}
		initial = nil
	}
	if mechanism == "LOGIN" {
		mechanism, said[0] = "PLAIN", "\x00"+said[0]+"\x00"+said[1]
	}

	s.turn.Rest()
	if s.srv.proxy != nil {
		return s.forward(proxy.Credentials{Mechanism: mechanism, Response: said[0]})
	}
	ctx, cancel := context.WithDeadline(s.ctx, s.loginBy)
	defer cancel()
	accounts, remote := s.srv.opts.Auth, s.raw.RemoteAddr()
	if mechanism == "PLAIN" { // RFC 4616
		if p, ok := auth.ParsePlain(said[0]); ok {
			grant, err := accounts.Login(auth.WithTicket(ctx, s.turn.Ticket()), remote, p.Name, p.Identity, p.Password)
			return s.enter(p.Name, grant, err)
		}
		return no("", auth.PlainRefusal)
	}
	name, token := auth.ParseBearer(mechanism, said[0])
	grant, err := accounts.LoginWithToken(ctx, remote, name, token)
	if referral := proxy.Referral(grant, err); s.routed && name == "" && referral != "" {
		return no("TRYLATER", referral)
	}
	answer := s.enter(name, grant, err)
	if errors.Is(err, auth.ErrDenied) { // RFC 7628, section 3.2.2
		if _, refusal := s.challenge(auth.BearerRefusal, nil); refusal != nil {
			return *refusal
		}
	}
	return answer
}

// challenge returns the client's response, unless it has given it already.
func (s *session) challenge(prompt string, words []string) (_ string, refusal *response) {
	if len(words) == 0 {
		s.send(quote(base64.StdEncoding.EncodeToString([]byte(prompt))))
		s.out.Flush() // the read fails too
		if words, refusal = s.read(); refusal != nil {
			return "", refusal
		}
	}
	decoded, err := base64.StdEncoding.DecodeString(strings.Join(words, " "))
	if err != nil { // as for "*", by which a client gives up
		return "", new(no("", "Authentication was cancelled, or the response is not base64"))
	}
	return string(decoded), nil
}

var (
	loggedIn    = ok("Logged in")
	loginFailed = no("", "Authentication failed")
	loginPutOff = no("TRYLATER", "The password can't be checked now; try again")
	loginEnded  = bye("", "The account has changed, or the operator has ended this session; log in again")
)

var tokenChallenge = quote(base64.StdEncoding.EncodeToString([]byte(auth.BearerRefusal)))

var errCrowded = errors.New("too many connections")

func (s *session) enter(user string, grant auth.Grant, err error) response {
	if err == nil {
		err = s.srv.opts.Fairness.AwaitLogin(s.ctx, grant.Key())
	}
	if err == nil && !s.srv.admit(grant.Key()) {
		err = errCrowded
	}
	client := maillog.NewClient("sieve", s.raw.RemoteAddr())
	s.srv.opts.MailLog.Login(client, user, grant, err)
	switch {
	case errors.Is(err, auth.ErrDenied):
		return loginFailed
	case err == errCrowded:
		return no("TRYLATER", "Too many connections")
	case err != nil:
		return loginPutOff
	}
	s.grant, s.record = &grant, s.srv.opts.MailLog.Open(client, grant, s.dismiss)
	s.recognised()
	s.turn.Join(grant.Key())
	return loggedIn
}
