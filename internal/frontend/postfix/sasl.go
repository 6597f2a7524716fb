package postfix

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"net"
	"net/netip"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/frontend/listen"
	"twinbox.dev/twinbox/internal/frontend/maillog"
	"twinbox.dev/twinbox/internal/support/trust"
)

// loginPatience is short of the 10 s after which Postfix stops listening for the answer.
const loginPatience = 8 * time.Second

// SASL speaks the client side's part of Dovecot's authentication protocol, version 1, as
// Postfix and Exim use it: lines of fields between tabs, and one login at a time.
type SASL struct {
	// Login is as in auth.Accounts, whose throttle goes by the address of the MTA's client.
	Login func(ctx context.Context, remote net.Addr, user, authzid, password string) (auth.Grant, error)
	// LoginWithToken is nil if no OAuth tokens are taken.
	LoginWithToken func(ctx context.Context, remote net.Addr, name, token string) (auth.Grant, error)
	// Identity is what a fleet's router has this server prove: see Relay. It is nil in a router.
	Identity func() trust.Identity
	// Shut may be nil. While it reports true, the server hangs up as one that is down would, so that a proxy turns to the other side.
	Shut func() bool
	Log  *maillog.Log

	connections atomic.Uint32
}

// Serve answers until ctx ends, or the listener fails.
func (s *SASL) Serve(ctx context.Context, l net.Listener) error { return serve(ctx, l, s.converse) }

// exchange is one login.
type exchange struct {
	id, mechanism string
	client        net.Addr
	responses     []string // decoded
	garbled       bool
	refused       bool // the client has been told that its token is bad, and must answer that
}

// prompts has, for each mechanism, the challenge before each of the client's responses.
var prompts = map[string][]string{"PLAIN": {""}, "LOGIN": {"Username:", "Password:"}, "OAUTHBEARER": {""}, "XOAUTH2": {""}}

func (e *exchange) hasToken() bool { return e.mechanism == "OAUTHBEARER" || e.mechanism == "XOAUTH2" }

func (s *SASL) shut() bool { return s.Shut != nil && s.Shut() }

func (s *SASL) converse(ctx context.Context, c lines) {
	if s.shut() {
		return
	}
	mechanisms := "MECH\tPLAIN\tplaintext\nMECH\tLOGIN\tplaintext"
	if s.LoginWithToken != nil {
		mechanisms += "\nMECH\tOAUTHBEARER\tplaintext\nMECH\tXOAUTH2\tplaintext"
	}
	// Postfix takes a socket whose SPID comes before any MECH for the wrong one of Dovecot's.
	c.send("VERSION\t1\t2\n%s\nSPID\t%d\nCUID\t%d\nCOOKIE\t%x\nDONE", mechanisms, os.Getpid(), s.connections.Add(1), rand.Text()[:16])
	var open *exchange // an MTA doesn't say when its client cancels, so a new one replaces it
	var secured bool
	for line, ok := c.read(true); ok && !s.shut(); line, ok = c.read(open == nil) {
		switch fields := strings.Split(line, "\t"); {
		case fields[0] == "VERSION" && len(fields) > 1 && fields[1] == "1", fields[0] == "CPID", fields[0] == "CANCEL":
		case line == pairTLS && s.Identity != nil && !secured:
			c.send(pairTLS)
			c, secured = newLines(c.stopping, tls.Server(c.conn, s.Identity().ServerTLS())), true
		case fields[0] == "AUTH" && len(fields) > 2 && isID(fields[1]):
			open = s.advance(ctx, c, begin(fields[1], fields[2], fields[3:], c.conn.RemoteAddr()))
		case fields[0] == "CONT" && len(fields) > 2 && open != nil && fields[1] == open.id:
			open.hear(fields[2])
			open = s.advance(ctx, c, open)
		default:
			return
		}
	}
}

func isID(field string) bool {
	_, err := strconv.ParseUint(field, 10, 32)
	return err == nil
}

func begin(id, mechanism string, parameters []string, mta net.Addr) *exchange {
	e := &exchange{id: id, mechanism: strings.ToUpper(mechanism), client: mta}
	for _, parameter := range parameters {
		switch key, value, _ := strings.Cut(parameter, "="); key {
		case "rip":
			if ip, err := netip.ParseAddr(value); err == nil {
				e.client = net.TCPAddrFromAddrPort(netip.AddrPortFrom(ip.Unmap(), 0))
			}
		case "resp":
			if value != "" { // Exim sends an empty one for none
				e.hear(value)
			}
			return e // it is the last, so a tab in the sender's text can't forge another address
		}
	}
	return e
}

func (e *exchange) hear(response string) {
	if response == "=" { // RFC 4954, section 4
		response = ""
	}
	decoded, err := base64.StdEncoding.DecodeString(response)
	e.responses, e.garbled = append(e.responses, string(decoded)), err != nil
}

// advance sends the next challenge or the verdict. It returns the exchange if that is still open.
func (s *SASL) advance(ctx context.Context, c lines, e *exchange) *exchange {
	switch challenges := prompts[e.mechanism]; {
	case challenges == nil, e.hasToken() && s.LoginWithToken == nil:
		c.send("FAIL\t%s\treason=Unknown mechanism", e.id)
	case e.refused:
		c.send("FAIL\t%s", e.id)
	case e.garbled:
		c.send("FAIL\t%s\treason=The response is not base64", e.id)
	case len(e.responses) < len(challenges):
		c.send("CONT\t%s\t%s", e.id, base64.StdEncoding.EncodeToString([]byte(challenges[len(e.responses)])))
		return e
	default:
		if s.judge(ctx, c, e); e.refused {
			return e
		}
	}
	return nil
}

func (s *SASL) judge(ctx context.Context, c lines, e *exchange) {
	ctx, cancel := context.WithTimeout(ctx, loginPatience)
	defer cancel()
	plain, readable := auth.ParsePlain(e.responses[0])
	if e.mechanism == "LOGIN" {
		plain, readable = auth.Plain{Name: e.responses[0], Password: e.responses[1]}, true
	}
	var (
		name  string
		grant auth.Grant
		err   error
	)
	switch {
	case e.hasToken():
		var token string
		name, token = auth.ParseBearer(e.mechanism, e.responses[0])
		grant, err = s.LoginWithToken(ctx, e.client, name, token)
	case readable:
		name = plain.Name
		grant, err = s.Login(ctx, e.client, name, plain.Identity, plain.Password)
	default:
		c.send("FAIL\t%s\treason=%s", e.id, auth.PlainRefusal)
		return
	}
	s.Log.Login(maillog.NewClient("smtp", e.client), name, grant, err)
	switch {
	case err == nil:
		c.send("OK\t%s\tuser=%s", e.id, escape.Replace(grant.Name))
	case errors.Is(err, auth.ErrDenied) && e.hasToken():
		e.refused = true
		c.send("CONT\t%s\t%s", e.id, base64.StdEncoding.EncodeToString([]byte(auth.BearerRefusal)))
	case errors.Is(err, auth.ErrDenied):
		c.send("FAIL\t%s", e.id)
	default:
		// The sender must get a 454, or its program asks for another password. The protocol has a word
		// for that, but Postfix 3.7 answers every FAIL with 535. After a reset it connects again.
		// After an orderly close its next write would succeed, and that sender would get a 454 too.
		listen.Reset(c.conn)
	}
}

var (
	escape   = strings.NewReplacer("\x01", "\x011", "\t", "\x01t", "\r", "\x01r", "\n", "\x01n")
	unescape = strings.NewReplacer("\x011", "\x01", "\x01t", "\t", "\x01r", "\r", "\x01n", "\n")
)
