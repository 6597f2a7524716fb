package postfix_test

import (
	"fmt"
	"net"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/accounts/oidc/oidctest"
	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/fleet/fleettest"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/ports"
	"twinbox.dev/twinbox/internal/lab/postfixtest"
)

func TestSendersOfAWholeFleetLogInThroughTheRouter(t *testing.T) {
	postfixtest.Need(t)
	t.Parallel()
	idp := oidctest.Start(t)
	f := fleettest.Start(t, fleet.Options{Pairs: 2, Options: pair.Options{Users: 1}})
	ann, bob, office, team := pair.User(0), pair.User(1), "office@example.test", "team@example.test"
	twinbox := func(input string, args ...string) { must.Get(f.Run(t.Context(), input, args...))(t) }
	twinbox(office+":{PLAIN}secret::::::allow_nets=192.0.2.9\n", "account", "import", "-")
	twinbox("", "account", "add", team, "--members", ann, "--pair", fleet.PairName(1))
	var saslPorts [2][]string
	for i, p := range f.Pairs {
		for _, s := range p.Servers() {
			address := must.Get(ports.Reserve())(t)
			_, port, _ := net.SplitHostPort(address)
			saslPorts[i] = append(saslPorts[i], port)
			must.Succeed(t, s.Configure(fmt.Sprintf("%s\nsasl.listen = %q\nlogin.default_domain = 'example.test'\n%s", f.Config(i), address, idp.Config())))
		}
		must.Succeed(t, p.Stop())
		must.Succeed(t, p.Start(t.Context()))
	}
	enter := func(i int, ports ...string) error {
		return f.Enter(t.Context(), fleet.PairName(i), f.Pairs[i], "--replace", "--sasl", strings.Join(ports, ","))
	}
	mta := postfixtest.Start(t, f.Pairs[0], submission(t), func(queue string) {
		startRouter(t, f, "--sasl", "unix:"+postfixtest.Sockets(t, queue)+"/auth", "--sasl-oauth", "--default-domain", "example.test")
	})
	// A sender may be told to try again, but the first verdict must be the right one.
	gets := func(want, from, command string) {
		t.Helper()
		var got string
		must.Await(t, "there is a verdict", func() bool {
			s := dial(t, mta, from)
			defer s.Close()
			got = s.say("AUTH " + command)[:3]
			return got != "454" || want == "454"
		})
		if got != want {
			t.Fatalf("got %s, want %s", got, want)
		}
	}
	const home = "192.0.2.1"
	as := func(user string) string { return "PLAIN " + plain(user, pair.Password) }

	gets("454", home, as(ann)) // the directory has no port
	if enter(0, "smtp") == nil {
		t.Error("a word was taken for a port")
	}
	for i := range f.Pairs {
		must.Succeed(t, enter(i, saslPorts[i]...))
	}
	gets("235", home, as("u1"))
	gets("235", home, as(strings.ToUpper(ann)))
	gets("235", home, as(bob))
	gets("235", home, as(team+"*"+ann))
	gets("235", home, "PLAIN "+encode(team+"\x00"+ann+"\x00"+pair.Password))
	gets("535", home, "PLAIN "+plain(bob, "wrong"))
	gets("535", home, as("nobody@example.test"))
	gets("535", home, "PLAIN "+plain(office, "secret"))
	gets("235", "192.0.2.9", "PLAIN "+plain(office, "secret"))
	token := idp.Token(idp.Key.Load(), oidctest.Claims{"email": bob})
	gets("235", home, "OAUTHBEARER "+encode("n,a="+bob+",\x01auth=Bearer "+token+"\x01\x01"))
	gets("334", home, "XOAUTH2 "+encode("user="+ann+"\x01auth=Bearer "+token+"\x01\x01"))

	twinbox("", "account", "move", ann, fleet.PairName(1))
	must.Succeed(t, f.Pairs[0].Stop())
	gets("235", home, as(ann))
	p := f.Pairs[1]
	for _, s := range p.Servers() {
		s.Pause()
		gets("235", home, as(ann))
		s.Resume()
	}
	f.StopDirectory()
	p.A.Kill()
	gets("235", home, as(ann))
	gets("235", home, as(bob))
	p.B.Kill()
	gets("454", home, as(ann))
}
