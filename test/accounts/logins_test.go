// Package accounts_test logs in to real servers, whose accounts are in real databases.
package accounts_test

import (
	"bufio"
	"encoding/base64"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/emersion/go-imap/v2/imapclient"
	"github.com/emersion/go-sasl"

	"twinbox.dev/twinbox/internal/accounts/oidc/oidctest"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/lab/wire"
	"twinbox.dev/twinbox/internal/support/client"
)

const patience = 30 * time.Second

func init() { os.Setenv("GORACE", "atexit_sleep_ms=0") } // or each command takes a second to exit

func write(t *testing.T, path, text string) {
	t.Helper()
	must.Succeed(t, os.WriteFile(path+".new", []byte(text), 0o600))
	must.Succeed(t, os.Rename(path+".new", path))
}

func startWithFile(t *testing.T, config, accounts string) *pair.Pair {
	p := pairtest.New(t, pair.Options{Config: config})
	write(t, p.Accounts, accounts)
	pairtest.Link(t, p)
	return p
}

// authenticate returns a session of a client that isn't ours.
func authenticate(t *testing.T, s *pair.Server, mechanism sasl.Client) (*imapclient.Client, error) {
	c, err := imapclient.DialInsecure(s.IMAP, nil)
	if err != nil {
		return nil, err
	}
	t.Cleanup(func() { c.Close() })
	return c, c.Authenticate(mechanism)
}

// outcome is "OK", or a refusal's response code.
func outcome(err error) string {
	if err == nil {
		return "OK"
	}
	for _, code := range []string{"AUTHENTICATIONFAILED", "UNAVAILABLE"} {
		if strings.Contains(err.Error(), code) {
			return code
		}
	}
	return err.Error()
}

const (
	accepted = "OK"
	refused  = "AUTHENTICATIONFAILED"
	tryAgain = "UNAVAILABLE"
)

// login returns the outcome, and the number of messages in the inbox.
func login(s *pair.Server, user, password string) (string, int) {
	c, err := client.DialIMAP(s.IMAP, patience)
	if err != nil {
		return outcome(err), 0
	}
	defer c.Close()
	if err := c.Login(user, password); err != nil {
		return outcome(err), 0
	}
	r, err := c.Do("SELECT INBOX")
	if err != nil {
		return outcome(err), 0
	}
	return accepted, int(r.Folder().Messages)
}

func logsIn(t *testing.T, s *pair.Server, user, password, want string) {
	t.Helper()
	if got, _ := login(s, user, password); got != want {
		t.Errorf("side %v answers %s to %s with %q, want %s", s.Side, got, user, password, want)
	}
}

func awaitEnd(t *testing.T, c *imapclient.Client) {
	t.Helper()
	must.Await(t, "the session ends", func() bool { return c.Noop().Wait() != nil })
}

func TestMasterUsers(t *testing.T) {
	t.Parallel()
	masters := filepath.Join(t.TempDir(), "masters")
	write(t, masters, "admin:{PLAIN}master\nfar:{PLAIN}master::::::allow_nets=192.0.2.1\n")
	p := startWithFile(t, fmt.Sprintf("login.masters = %q", masters), "ann@x:{PLAIN}a\nbob@x:{PLAIN}b\noff@x:{PLAIN}o::::::nologin\n")

	var all sync.WaitGroup
	for _, c := range [][3]string{
		{"ann@x*admin", "master", accepted}, {"off@x*admin", "master", accepted}, {"ann@x", "a", accepted},
		{"ann@x*admin", "a", refused}, {"ann@x", "master", refused}, {"admin", "master", refused},
		{"ann@x*far", "master", refused}, {"ann@x*bob@x", "b", refused}, {"nobody@x*admin", "master", refused},
	} {
		all.Go(func() { logsIn(t, p.A, c[0], c[1], c[2]) })
	}
	all.Wait()
	session := must.Get(authenticate(t, p.B, sasl.NewPlainClient("bob@x", "admin", "master")))(t)
	if log := p.B.Log(); !strings.Contains(log, `action="master login" account=bob@x by=admin`) {
		t.Errorf("the login was not audited:\n%s", log)
	}
	write(t, masters, "other:{PLAIN}master\n")
	awaitEnd(t, session)
}

// bearer goes on after a refusal, as RFC 7628 has clients do.
type bearer struct{ sasl.Client }

func (bearer) Next([]byte) ([]byte, error) { return []byte{1}, nil }

func TestTokensOfAnOpenIDProvider(t *testing.T) {
	t.Parallel()
	idp := oidctest.Start(t)
	const others = "bob@x:{PLAIN}b\nkim@x:{PLAIN}k\noff@x:{PLAIN}o::::::nologin\nhelp@x:::::::members=ann@x\n"
	p := startWithFile(t, idp.Config()+"login.max_failures = 100", "ann@x:\n"+others)
	try := func(s *pair.Server, why, user, token, want string) *imapclient.Client {
		c, err := authenticate(t, s, bearer{sasl.NewOAuthBearerClient(&sasl.OAuthBearerOptions{Username: user, Token: token})})
		if outcome(err) != want {
			t.Errorf("%s: got %v, want %s", why, err, want)
		}
		return c
	}
	key := idp.Key.Load()
	good := idp.Token(key, nil)
	session := try(p.A, "a good token", "ann@x", good, accepted)
	try(p.A, "a nonce beside a scope", "", idp.Token(key, oidctest.Claims{"typ": "Bearer", "nonce": "n"}), accepted)
	try(p.A, "no name", "", good, accepted)
	try(p.A, "a shared mailbox", "help@x", good, accepted)

	var all sync.WaitGroup
	all.Go(func() { try(p.A, "another's account", "bob@x", good, refused) })
	for why, token := range map[string]string{
		"expired":          idp.Token(key, oidctest.Claims{"exp": time.Now().Add(-time.Minute).Unix()}),
		"another audience": idp.Token(key, oidctest.Claims{"aud": "wiki"}),
		"another issuer":   idp.Token(key, oidctest.Claims{"iss": "https://example.org"}),
		"another scope":    idp.Token(key, oidctest.Claims{"scope": "openid email"}),
		"unverified":       idp.Token(key, oidctest.Claims{"email_verified": false}),
		"disabled":         idp.Token(key, oidctest.Claims{"email": "off@x"}),
		"unknown":          idp.Token(key, oidctest.Claims{"email": "nobody@x"}),
		"a lookalike":      idp.Token(key, oidctest.Claims{"email": "\u212aim@x"}), // the Kelvin sign, whose lower case is k
		"an ID token":      idp.Token(key, oidctest.Claims{"typ": "ID"}),
		"one of Cognito's": idp.Token(key, oidctest.Claims{"token_use": "id"}),
		"one with no kind": idp.Token(key, oidctest.Claims{"at_hash": "x"}),
		"forged":           idp.Token(oidctest.NewKey(), nil),
		"unsigned":         base64.RawURLEncoding.EncodeToString([]byte(`{"alg":"none"}`)) + "." + strings.Split(good, ".")[1] + ".",
		"opaque":           "abc",
	} {
		all.Go(func() { try(p.A, why, "", token, refused) })
	}
	all.Wait()

	for _, mechanism := range []string{"XOAUTH2", "OAUTHBEARER"} {
		t.Run("curl "+mechanism, func(t *testing.T) {
			pairtest.Need(t, "curl", "curl")
			out, err := exec.Command("curl", "-sS", "--login-options", "AUTH="+mechanism, "--user", "ann@x", "--oauth2-bearer", good, "imap://"+p.A.IMAP).CombinedOutput()
			if err != nil || !strings.Contains(string(out), "INBOX") {
				t.Errorf("%v: %s", err, out)
			}
		})
	}

	idp.Key.Store(oidctest.NewKey())
	rotated := idp.Token(idp.Key.Load(), nil)
	try(p.A, "a new key", "", rotated, accepted)
	try(p.A, "a withdrawn key", "", good, refused)
	idp.Close()
	try(p.A, "the provider is away", "", rotated, accepted)
	try(p.B, "the provider is away, and was never asked", "", rotated, tryAgain)

	write(t, p.Accounts, "ann@x:::::::nologin\n"+others)
	awaitEnd(t, session)
}

// Bug X9. With login_by_bind a server goes by the last password that it saw "when LDAP doesn't answer within 2 s". But those 2 s
// include the wait for one of its own eight places for questions, which every login with an unknown name takes too. So
// whoever has an old password sends a few hundred such logins first, and gets in while the LDAP server is up and would refuse him.
func TestAStrangerCanNotMakeAnOldPasswordWork(t *testing.T) {
	for name, addresses := range map[string]int{"control": 0, "crowded": 8} {
		t.Run(name, func(t *testing.T) {
			s := site{Pair: pairtest.New(t, pair.Options{}), t: t}
			s.db = kinds["ldap by bind"](t, s.A.IMAPS, true)
			s.db.put(first)
			network := must.Get(wire.New(s.A.IMAPS, s.A.IMAPS))(t) // the LDAP server is 10 ms away
			defer network.Close()
			network.SetDelay(10 * time.Millisecond)
			settings := filepath.Join(t.TempDir(), "database.toml")
			write(t, settings, strings.Replace(s.db.settings, s.A.IMAPS, network.Address(wire.A), 1))
			for _, side := range s.Servers() {
				write(t, copyOf(side), "")
				must.Succeed(t, side.Configure(fmt.Sprintf("accounts = %q\ndatabase = %q\npeer.lease = '30s'", copyOf(side), settings)))
			}
			must.Succeed(t, s.Start(t.Context()))
			s.awaitCalm()

			logsIn(t, s.A, first.name, first.password, accepted)
			s.db.put(person{id: first.id, name: first.name, password: "changed"})

			var crowd []net.Conn
			for i := range addresses * 90 { // within login.max_address_failures
				from := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, byte(2+i%addresses))}}
				c := must.Get(from.Dial("tcp", s.A.IMAP))(t)
				defer c.Close()
				must.Get(bufio.NewReader(c).ReadString('\n'))(t)
				crowd = append(crowd, c)
			}
			for i, c := range crowd {
				fmt.Fprintf(c, "a LOGIN nobody%d@x guess\r\n", i)
				time.Sleep(2 * time.Millisecond)
			}
			if got, _ := login(s.A, first.name, first.password); got == accepted {
				t.Errorf("the old password opens the mailbox; the server has found LDAP to be away: %v", strings.Contains(s.A.Log(), "is away"))
			}
		})
	}
}

// Bug X9. A stranger can have the user who lists the accounts locked, by wrong passwords. LDAP is not away for that.
func TestAnLDAPServerThatRefusesOnlyTheListerStillRefusesAnOldPassword(t *testing.T) {
	t.Parallel()
	ann := person{id: 2, name: "ann@x", password: "ann"}
	s := startSite(t, "ldap by bind", true, "1h", first, ann)
	logsIn(t, s.A, first.name, first.password, accepted)
	logsIn(t, s.A, ann.name, ann.password, accepted)
	s.db.put(person{id: first.id, name: first.name, password: "changed"})
	must.Succeed(t, s.db.try("dn: cn=twinbox,dc=example,dc=org\nchangetype: modify\nreplace: userPassword\nuserPassword: other\n",
		"ldapmodify", "-x", "-H", "ldap://"+s.A.IMAPS, "-D", "cn=root,dc=example,dc=org", "-w", "root"))

	must.Await(t, "a remembered password counts", func() bool {
		got, _ := login(s.A, ann.name, ann.password)
		return got == accepted && strings.Contains(s.A.Log(), "is away")
	})
	if got, _ := login(s.A, first.name, first.password); got == accepted {
		t.Error("the old password opens the mailbox")
	}
}

// Bug X9. A server that has outgrown a limit on searches fails the probe too, and still checks passwords.
func TestAnLDAPServerThatRefusesOnlySearchesStillRefusesAnOldPassword(t *testing.T) {
	t.Parallel()
	ann := person{id: 2, name: "ann@x", password: "ann"}
	s := startSite(t, "ldap by bind", true, "1h", first, ann)
	logsIn(t, s.A, first.name, first.password, accepted)
	logsIn(t, s.A, ann.name, ann.password, accepted)
	s.db.put(person{id: first.id, name: first.name, password: "changed"})
	s.db.kill()
	write(t, s.db.path("slapd.conf"), string(must.Get(os.ReadFile(s.db.path("slapd.conf")))(t))+"limits users size.unchecked=1\n")
	s.db.start()

	must.Await(t, "the probe has met the limit", func() bool {
		return deliver(s.A, "nobody@x") == 451 && strings.Contains(s.A.Log(), "is away")
	})
	if got, _ := login(s.A, first.name, first.password); got == accepted {
		t.Error("the old password opens the mailbox")
	}
	logsIn(t, s.A, ann.name, ann.password, accepted)
}
