package postfix_test

import (
	"encoding/base64"
	"testing"

	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/fleet/fleettest"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/support/client"
)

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
