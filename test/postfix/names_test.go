package postfix_test

import (
	"errors"
	"os"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/fleet/fleettest"
	"twinbox.dev/twinbox/internal/lab/mail"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/lab/postfixtest"
)

func TestThroughNginxAnUnknownNameIsRefusedAsAWrongPasswordIs(t *testing.T) {
	needNginx(t)
	t.Parallel()
	f := fleettest.Start(t, fleet.Options{Pairs: 1, Options: pair.Options{Users: 1,
		Config: `imap = { proxy_from = ["127.0.0.1"], plain_from = ["127.0.0.1"] }`}})
	proxy := startNginx(t, startRouter(t, f))
	refusal := func(user string) (words string) {
		must.Await(t, "the refusal of "+user, func() bool {
			c := must.Get(proxy())(t)
			defer c.Close()
			words = c.Login(user, "wrong").Error()
			if _, err := c.Do("NOOP"); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
				t.Fatalf("%s may try again on the same connection", user)
			}
			return strings.Contains(words, "AUTHENTICATIONFAILED")
		})
		return strings.ReplaceAll(words, user, "")
	}
	if known, unknown := refusal(pair.User(0)), refusal("nobody@example.test"); known != unknown {
		t.Errorf("a wrong password gets %q, and an unknown name %q", known, unknown)
	}
}

func TestPostfixFindsASideThatOnlyTheHostsFileKnows(t *testing.T) {
	postfixtest.Need(t)
	t.Parallel()
	p := pairtest.Start(t, pair.Options{Users: 1})
	mta := postfixtest.Start(t, p, "virtual_transport = lmtp:inet:localhost:"+portOf(p.A.LMTP)+"\n")
	must.Succeed(t, mta.Submit(pair.User(0), mail.NewSource(1, 1<<10).Message(0)))
	mta.AwaitLogged(t, "status=", 1)
	if mta.Count("status=sent") != 1 {
		t.Error("the message was not delivered")
	}
}

// Bug FD2. With IPv4 only, the second name is not found, and no name server is asked.
func TestMailWaitsIfASidesNameIsGone(t *testing.T) {
	postfixtest.Need(t)
	t.Parallel()
	p := pairtest.Start(t, pair.Options{Users: 1})
	mta := postfixtest.Start(t, p, "virtual_transport = lmtp:inet:"+p.A.LMTP+", [::1]:24\n")
	must.Succeed(t, p.A.Stop())
	must.Succeed(t, mta.Submit(pair.User(0), mail.NewSource(1, 1<<10).Message(0)))
	mta.AwaitLogged(t, "status=", 1)
	if mta.Count("status=deferred (unable to look up host") == 0 || mta.Count("status=bounced") > 0 {
		t.Error("the message doesn't wait")
	}
}
