package postfix_test

import (
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/textproto"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/fleet/fleettest"
	"twinbox.dev/twinbox/internal/lab/front"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/lab/ports"
	"twinbox.dev/twinbox/internal/lab/postfixtest"
	"twinbox.dev/twinbox/internal/lab/watch"
	"twinbox.dev/twinbox/internal/support/client"
)

var anyCertificate = &tls.Config{InsecureSkipVerify: true}

// uidls logs in by POP3 over TLS, and lists the mail.
func uidls(address, user, password string) (string, error) {
	conn, err := tls.Dial("tcp", address, anyCertificate)
	if err != nil {
		return "", err
	}
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(time.Minute))
	c := textproto.NewConn(conn)
	for _, command := range []string{"", "USER " + user, "PASS " + password, "UIDL"} {
		if command != "" {
			c.PrintfLine("%s", command)
		}
		if line, err := c.ReadLine(); !strings.HasPrefix(line, "+OK") {
			return "", fmt.Errorf("%s %v", line, err)
		}
	}
	list, err := c.ReadDotBytes()
	return string(list), err
}

// edit logs in by ManageSieve with STARTTLS, sends a command, and returns the answer's lines.
func edit(address, user, password, verb string, arguments ...string) (string, error) {
	c, err := client.DialSieve(address, time.Minute, anyCertificate)
	if err != nil {
		return "", err
	}
	defer c.Close()
	if err := c.Login("", user, password); err != nil {
		return "", err
	}
	lines, err := c.Do(verb, arguments...)
	return fmt.Sprint(lines), err
}

func TestBareNamesLogInThroughARouter(t *testing.T) {
	needNginx(t)
	t.Parallel()
	_, domain, _ := strings.Cut(pair.User(0), "@")
	config := fmt.Sprintf("login.default_domain = %q\nsieve.proxy_from = ['127.0.0.1']\npop3 = {proxy_from = ['127.0.0.1'], plain_from = ['127.0.0.1']}", domain)
	f := fleettest.Start(t, fleet.Options{Pairs: 2, Options: pair.Options{Users: 1, Config: config}})
	sieve := must.Get(ports.Reserve())(t)
	cert, key := pairtest.Certificate(t)
	router := startRouter(t, f, "--default-domain", domain, "--sieve", sieve, "--sieve-cert", cert, "--sieve-key", key)
	nginx := must.Get(front.StartNginx(t.Context(), t.TempDir(), postfixtest.Shipped(t, "nginx-fleet.conf"), router))(t)
	review(t, "nginx", nginx.Close)
	for u := range 2 {
		bare, _, _ := strings.Cut(pair.User(u), "@")
		must.Eventually(t, func() error {
			_, noMail := uidls(nginx.Addresses["995"], bare, pair.Password)
			_, noScripts := edit(sieve, bare, pair.Password, "LISTSCRIPTS")
			return errors.Join(noMail, noScripts)
		})
	}
}

func TestPOP3AndManageSieveFollowAnAccount(t *testing.T) {
	needNginx(t)
	t.Parallel()
	const behindProxies = `{proxy_from = ["127.0.0.1"], plain_from = ["127.0.0.1"]}`
	f := fleettest.Start(t, fleet.Options{Pairs: 2, Options: pair.Options{Users: 4, Config: "sieve.proxy_from = ['127.0.0.1']\npop3 = " + behindProxies}})
	sieve := must.Get(ports.Reserve())(t)
	cert, key := pairtest.Certificate(t)
	router := startRouter(t, f, "--sieve", sieve, "--sieve-cert", cert, "--sieve-key", key)
	nginx := must.Get(front.StartNginx(t.Context(), t.TempDir(), postfixtest.Shipped(t, "nginx-fleet.conf"), router))(t)
	review(t, "nginx", nginx.Close)
	pop3 := nginx.Addresses["995"]

	// Every account, on either pair, stores its own script, of nearly the largest size.
	scriptOf := func(user string) string { return "# " + user + strings.Repeat("\r\n# more", 100_000) + "\r\nkeep;" }
	var editors errgroup.Group
	for u := range 8 {
		editors.Go(func() error {
			_, err := edit(sieve, pair.User(u), pair.Password, "PUTSCRIPT", "main", scriptOf(pair.User(u)))
			return err
		})
	}
	must.Succeed(t, editors.Wait())
	user, own := pair.User(5), f.Pairs[1]
	home := own.Servers()[mailbox.Home(user)]
	mta := must.Get(client.DialLMTP(home.LMTP, time.Minute))(t)
	defer mta.Close()
	must.Succeed(t, mta.Deliver("ann@example.org", user, []byte("Subject: one\r\n\r\n")))
	listed := must.Get(uidls(pop3, user, pair.Password))(t)
	if strings.Count(listed, "\n") != 1 {
		t.Fatalf("POP3 lists %q", listed)
	}

	for _, who := range []string{user, "nobody@example.test"} {
		if _, err := uidls(pop3, who, "wrong"); !strings.HasPrefix(fmt.Sprint(err), "-ERR [AUTH] Authentication failed") {
			t.Errorf("POP3 for %s with a wrong password: %v", who, err)
		}
		if _, err := edit(sieve, who, "wrong", "NOOP"); err != client.SieveRefusal("NO Authentication failed") {
			t.Errorf("ManageSieve for %s with a wrong password: %v", who, err)
		}
	}

	// A client that sends everything at once, by the other mechanism, from an address of its own.
	hasty := must.Get((&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 9)}}).Dial("tcp", sieve))(t)
	defer hasty.Close()
	hasty.SetDeadline(time.Now().Add(time.Minute))
	encode := base64.StdEncoding.EncodeToString
	fmt.Fprintf(hasty, "AUTHENTICATE \"LOGIN\"\r\n%q\r\n%q\r\nLISTSCRIPTS\r\nLOGOUT\r\n", encode([]byte(user)), encode([]byte(pair.Password)))
	if said := string(must.Get(io.ReadAll(hasty))(t)); !strings.HasSuffix(said, "\"main\"\r\nOK \"Done\"\r\nOK \"Bye\"\r\n") {
		t.Errorf("the router said:\n%s", said)
	}
	must.Await(t, "the client's address in the log", func() bool { return strings.Contains(home.Log(), "service=sieve client=127.0.0.9") })

	// Until the router has noticed a change, a client may be told to try later, but nothing else.
	unchanged := func() {
		t.Helper()
		must.Eventually(t, func() error {
			list, popErr := uidls(pop3, user, pair.Password)
			script, err := edit(sieve, user, pair.Password, "GETSCRIPT", "main")
			switch {
			case strings.Contains(fmt.Sprint(popErr, err), "Authentication failed"):
				t.Fatal(popErr, err)
			case popErr != nil || err != nil:
				return fmt.Errorf("%v, %v", popErr, err)
			case list != listed || script != "[["+scriptOf(user)+"]]":
				t.Fatalf("the UIDLs were %q and are %q; the script begins %.40q", listed, list, script)
			}
			return nil
		})
	}
	unchanged()
	must.Succeed(t, watch.AwaitSafe(t.Context(), home.Admin))
	home.Kill()
	unchanged()
	must.Succeed(t, home.Start())
	must.Get(f.Run(t.Context(), "", "account", "move", user, fleet.PairName(0)))(t)
	unchanged()
}

// Bug B20, which is a limit. nginx drops the authorization identity, and tells neither the router nor the server that there was one.
func TestThroughNginxOnlyTheLoginNameChoosesASharedMailbox(t *testing.T) {
	needNginx(t)
	const shared = "help@example.test"
	member := pair.User(0)
	f := fleettest.Start(t, fleet.Options{Pairs: 1, Options: pair.Options{Users: 1,
		Config: `imap = { proxy_from = ["127.0.0.1"], plain_from = ["127.0.0.1"] }`}})
	must.Get(f.Run(t.Context(), shared+":::::::pair="+fleet.PairName(0)+" members="+member+"\n", "account", "import", "-"))(t)
	proxy := startNginx(t, startRouter(t, f))
	enter := func(login func(*client.IMAP) error) (*client.IMAP, error) {
		c := must.Get(proxy())(t)
		t.Cleanup(func() { c.Close() })
		return c, login(c)
	}

	var c *client.IMAP
	must.Eventually(t, func() (err error) {
		c, err = enter(func(c *client.IMAP) error { return c.Login(shared+"*"+member, pair.Password) })
		return err
	})
	must.Get(c.Do("CREATE Tickets"))(t)

	own := must.Get(enter(func(c *client.IMAP) error { return c.Login(member, pair.Password) }))(t)
	must.Get(own.Do("CREATE Private"))(t)

	c, err := enter(func(c *client.IMAP) error {
		_, err := c.Do("AUTHENTICATE PLAIN %s", base64.StdEncoding.EncodeToString([]byte(shared+"\x00"+member+"\x00"+pair.Password)))
		return err
	})
	must.Succeed(t, err)
	must.Get(c.Do("EXAMINE Private"))(t)
	if _, err := c.Do("EXAMINE Tickets"); err == nil {
		t.Error("the member's own mailbox has a folder of the shared one")
	}
}
