package pop3

import (
	"cmp"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"slices"
	"strings"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/frontend/listen"
	"twinbox.dev/twinbox/internal/frontend/maillog"
	"twinbox.dev/twinbox/internal/frontend/proxy"
)

func (s *session) encrypted() bool {
	_, ok := s.stream.(*tls.Conn)
	return ok
}

func (s *session) offersTLS() bool { return s.drop == nil && s.srv.opts.TLS != nil && !s.encrypted() }

// private reports whether a password may be sent on this connection.
func (s *session) private() bool {
	return s.encrypted() || listen.Sheltered(s.raw, s.srv.opts.PlainFrom)
}

// capabilities is CAPA (RFC 2449).
func (s *session) capabilities() {
	s.ok("Capabilities follow")
	s.out.WriteString("TOP\r\nUIDL\r\nRESP-CODES\r\nAUTH-RESP-CODE\r\n")
	if !s.behindProxy() {
		s.out.WriteString("PIPELINING\r\n")
	}
	if s.offersTLS() {
		s.out.WriteString("STLS\r\n")
	}
	if s.private() {
		s.out.WriteString("USER\r\nSASL " + strings.Join(s.mechanisms(true), " ") + "\r\n")
	}
	s.out.WriteString(".\r\n")
}

func (s *session) executeAnonymous(name, argument string) error {
	user := s.user
	s.user = "" // PASS must come straight after USER
	switch {
	case name == "QUIT":
		s.ok("Goodbye")
		return errHangUp
	case name == "STLS":
		return s.startTLS()
	case name == proxy.PairTLS && s.srv.opts.Identity != nil && !s.encrypted():
		return s.startPairTLS()
	case name == dialect.Proxied && s.routed:
		s.proxied = true
		s.ok("Noted")
		return nil
	case name != "USER" && name != "PASS" && name != "AUTH":
		return refusal("Log in first")
	case !s.private():
		return refusal("[AUTH] Passwords are accepted only over TLS")
	case name == "AUTH":
		return s.authenticate(argument)
	case name == "USER":
		s.user = argument
		s.ok("Now the password")
		return nil
	case user == "":
		return refusal("Give USER first")
	}
	return s.login(user, "", argument)
}

// startTLS is STLS (RFC 2595, section 4).
func (s *session) startTLS() error {
	if !s.offersTLS() {
		return refusal("TLS is already on, or the server has no certificate")
	}
	if s.ok("Begin TLS"); s.out.Flush() != nil {
		return errHangUp
	}
	return s.handshake(s.srv.opts.TLS)
}

func (s *session) handshake(config *tls.Config) error {
	secured, err := s.turn.Handshake(s.ctx, s.raw, config)
	if s.use(secured); err != nil {
		return errHangUp
	}
	return nil
}

// mechanisms returns those that are taken, or of those the ones to list.
func (s *session) mechanisms(listed bool) []string {
	if p := s.srv.opts.Proxy; p == nil && s.srv.opts.Auth.TakesTokens() || p != nil && (p.OffersTokens || !listed) {
		return []string{"PLAIN", "OAUTHBEARER", "XOAUTH2"}
	}
	return []string{"PLAIN"}
}

// authenticate is AUTH (RFC 5034), with PLAIN (RFC 4616) or a token (RFC 7628).
func (s *session) authenticate(argument string) (err error) {
	mechanism, response, given := strings.Cut(argument, " ")
	if mechanism = strings.ToUpper(mechanism); !slices.Contains(s.mechanisms(false), mechanism) {
		return refusal("Unknown mechanism; CAPA lists them")
	}
	if !given {
		if response, err = s.challenge(""); err != nil {
			return err
		}
	}
	decoded, err := base64.StdEncoding.DecodeString(response)
	if err != nil {
		return refusal("Cancelled, or not base64")
	}
	if mechanism != "PLAIN" && s.srv.opts.Proxy != nil {
		return s.forward(proxy.Credentials{Mechanism: mechanism, Response: string(decoded)})
	}
	if mechanism != "PLAIN" {
		return s.loginWithToken(auth.ParseBearer(mechanism, string(decoded)))
	}
	p, ok := auth.ParsePlain(string(decoded))
	if !ok {
		return refusal(auth.PlainRefusal)
	}
	return s.login(p.Name, p.Identity, p.Password)
}

func (s *session) challenge(text string) (response string, _ error) {
	s.out.WriteString("+ " + base64.StdEncoding.EncodeToString([]byte(text)) + "\r\n")
	return s.readLine()
}

func (s *session) loginWithToken(name, token string) error {
	s.turn.Rest()
	grant, err := s.srv.opts.Auth.LoginWithToken(s.ctx, s.raw.RemoteAddr(), name, token)
	if referral := proxy.Referral(grant, err); s.routed && name == "" && referral != "" {
		return refusal("[SYS/TEMP] " + referral)
	}
	refused := s.enter(name, grant, err) // first, so that a client can't keep its failure out of the log by hanging up
	if errors.Is(err, auth.ErrDenied) {
		return s.refuseToken(refused)
	}
	return refused
}

// refuseToken sends the challenge that comes before a refusal (RFC 7628, section 3.2.2).
func (s *session) refuseToken(refused error) error {
	_, err := s.challenge(auth.BearerRefusal)
	return cmp.Or(err, refused)
}

func (s *session) login(user, authzid, password string) error {
	if s.srv.opts.Proxy != nil {
		return s.forward(proxy.Password(user, authzid, password))
	}
	s.turn.Rest()
	grant, err := s.srv.opts.Auth.Login(auth.WithTicket(s.ctx, s.turn.Ticket()), s.raw.RemoteAddr(), user, authzid, password)
	return s.enter(user, grant, err)
}

var errCrowded = errors.New("the account or the server has too many connections")

const (
	errInUse       = refusal("[IN-USE] Too many connections; try again later")
	errLoginFailed = refusal("[AUTH] Authentication failed")
	errLoginPutOff = refusal("[SYS/TEMP] The password can't be checked now; try again")
)

// enter answers a login, for the name that the client gave.
func (s *session) enter(user string, grant auth.Grant, err error) error {
	var leave func()
	if err == nil {
		err = s.srv.opts.Fairness.AwaitLogin(s.ctx, grant.Key())
	}
	if err == nil {
		if leave = s.srv.admit(grant.Key()); leave == nil {
			err = errCrowded
		}
	}
	client := maillog.NewClient("pop3", s.raw.RemoteAddr())
	s.srv.opts.MailLog.Login(client, user, grant, err)
	switch {
	case errors.Is(err, auth.ErrDenied):
		return errLoginFailed
	case err == errCrowded:
		return errInUse
	case err != nil:
		return errLoginPutOff
	}
	s.grant, s.record = grant, s.srv.opts.MailLog.Open(client, grant, s.abort)
	s.recognised()
	if err := s.openDrop(leave); err != nil {
		return err
	}
	s.ok("Logged in")
	return nil
}
