package router_test

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/accounts/oidc/oidctest"
	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
)

// authenticate returns what each protocol answers in the end.
func (s *site) authenticate(from, mechanism, response string) (imap, pop3, sieve string) {
	s.t.Helper()
	c := dial(s.t, from, s.at["imap"])
	c.say("s STARTTLS", "s OK")
	if imap = c.secure().say("a AUTHENTICATE "+mechanism+" "+encode(response), "a |+"); imap[0] == '+' {
		imap = "challenge, " + c.say("AQ==", "a ")
	}
	c.Close()
	c = dial(s.t, from, s.at["pop3"])
	c.say("", "+OK")
	c.say("STLS", "+OK")
	if pop3 = c.secure().say("AUTH "+mechanism+" "+encode(response), "+|-"); strings.HasPrefix(pop3, "+ ") {
		pop3 = "challenge, " + c.say("AQ==", "+|-")
	}
	c.Close()
	c = dial(s.t, from, s.at["sieve"])
	defer c.Close()
	c.say("", "OK")
	return imap, pop3, c.say(fmt.Sprintf("AUTHENTICATE %q %q", mechanism, encode(response)), "OK|NO")
}

func TestEveryLoginThatAServerTakesPassesARouter(t *testing.T) {
	t.Parallel()
	idp, masters := oidctest.Start(t), filepath.Join(t.TempDir(), "masters")
	must.Succeed(t, os.WriteFile(masters, []byte("boss:{PLAIN}key\n"), 0o600))
	s := newSite(t, 2, pair.Options{Users: 1, Config: fmt.Sprintf("%slogin.masters = %q\nlogin.max_failures = 100\n%s", behind, masters, idp.Config())})
	ann, bob, team, office := pair.User(0), pair.User(1), "team@example.test", "office@example.test"
	must.Get(s.Run(t.Context(), office+":{PLAIN}secret::::::allow_nets="+elsewhere+"\n", "account", "import", "-"))(t)
	must.Get(s.Run(t.Context(), "", "account", "add", team, "--members", ann, "--pair", fleet.PairName(1)))(t)
	s.route("--oauth")
	s.deliver(1, "Subject: bob's\r\n\r\n")
	bearer := func(owner string) string {
		return "\x01auth=Bearer " + idp.Token(idp.Key.Load(), oidctest.Claims{"email": owner}) + "\x01\x01"
	}

	logins := [][2]string{
		{"PLAIN", "\x00" + bob + "\x00" + pair.Password},
		{"PLAIN", team + "\x00" + ann + "\x00" + pair.Password},
		{"PLAIN", "\x00" + team + "*" + ann + "\x00" + pair.Password},
		{"PLAIN", bob + "\x00boss\x00key"},
		{"PLAIN", "\x00" + office + "\x00secret"},
		{"XOAUTH2", "user=" + bob + bearer(bob)},
		{"OAUTHBEARER", "n,a=" + team + "," + bearer(ann)},
	}
	for range 3 { // a token with no name is first shown to any pair
		logins = append(logins, [2]string{"OAUTHBEARER", "n,," + bearer(ann)}, [2]string{"OAUTHBEARER", "n,," + bearer(bob)})
	}
	for _, login := range logins {
		imap, pop3, sieve := s.authenticate(elsewhere, login[0], login[1])
		what := fmt.Sprintf("%.60q", login)
		if expect(t, what, imap, "a OK [CAPABILITY "); !strings.Contains(imap, "APPENDLIMIT=") {
			t.Errorf("%s: these are not the server's capabilities: %s", what, imap)
		}
		expect(t, what, pop3, "+OK")
		expect(t, what, sieve, "OK")
	}

	// The identity decides whose mail is shown, and what follows a login is not lost.
	hasty := dial(t, elsewhere, s.at["imaps"]).secure()
	expect(t, "a master", hasty.say("a AUTHENTICATE PLAIN "+encode(bob+"\x00boss\x00key")+"\r\nb STATUS INBOX (MESSAGES)\r\nc LOGOUT", "* STATUS"), `* STATUS INBOX (MESSAGES 1)`)
	if rest := string(must.Get(io.ReadAll(hasty.in))(t)); !strings.Contains(rest, "c OK") {
		t.Errorf("it ends with %q", rest)
	}

	refusals := func(from, mechanism, response string) string {
		imap, pop3, sieve := s.authenticate(from, mechanism, response)
		return strings.Join([]string{imap, pop3, sieve}, "\n")
	}
	wrong := refusals(elsewhere, "PLAIN", "\x00"+bob+"\x00wrong")
	expect(t, "a wrong password", wrong, "a NO [AUTHENTICATIONFAILED]")
	expect(t, "an unknown name", refusals(elsewhere, "PLAIN", "\x00nobody@example.test\x00wrong"), wrong)
	expect(t, "from outside allow_nets", refusals("127.0.0.1", "PLAIN", "\x00"+office+"\x00secret"), wrong)
	wrong = refusals(elsewhere, "XOAUTH2", "user="+bob+bearer(ann))
	expect(t, "another's token", wrong, "challenge, a NO [AUTHENTICATIONFAILED]")
	expect(t, "a token for an unknown name", refusals(elsewhere, "XOAUTH2", "user=nobody@example.test"+bearer(ann)), wrong)

	// Nor does an outage tell who exists.
	for _, p := range s.Pairs {
		p.A.Kill()
		p.B.Kill()
	}
	must.Await(t, "the router to notice", func() bool { return !strings.Contains(s.page("/metrics"), `side="a"} 1`) })
	for _, name := range []string{bob, "nobody@example.test"} {
		expect(t, name, dial(t, elsewhere, s.at["imap"]).say("a LOGIN "+name+" wrong", "a "), "a NO [UNAVAILABLE]")
	}
}

// It would otherwise take every client for the router, which an account's allow_nets may well include.
func TestAServerThatDoesNotBelieveTheRouterGetsOnlyItsOwnMachinesClients(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, pair.Options{Users: 1, Config: "pop3 = {}\nsieve = {}"})
	s.route()
	login := "\x00" + pair.User(0) + "\x00" + pair.Password
	expect(t, "its own", fmt.Sprintln(s.authenticate("127.0.0.1", "PLAIN", login))[:4], "a OK")
	imap, pop3, sieve := s.authenticate(elsewhere, "PLAIN", login)
	expect(t, "IMAP", imap, "a NO [UNAVAILABLE]")
	expect(t, "POP3", pop3, "-ERR [SYS/TEMP]")
	expect(t, "ManageSieve", sieve, "NO (TRYLATER)")
}

func TestServersOfTheLastReleaseWorkBehindARouter(t *testing.T) {
	old := pairtest.LastRelease(t)
	t.Parallel()
	s := newSite(t, 1, pair.Options{Users: 1, Program: old, Config: behind})
	s.route()
	s.deliver(0, "Subject: one\r\n\r\n")
	imap, pop3, sieve := s.authenticate(elsewhere, "PLAIN", "\x00"+pair.User(0)+"\x00"+pair.Password)
	expect(t, "IMAP", imap, "a OK")
	expect(t, "POP3", pop3, "+OK")
	expect(t, "ManageSieve", sieve, "OK")
	c := dial(t, elsewhere, s.at["pop3"])
	c.say("USER "+pair.User(0)+"\r\nPASS "+pair.Password+"\r\nRETR 1\r\nDELE 1\r\nQUIT", "Subject: one")
	c.say("", "+OK Goodbye")
}
