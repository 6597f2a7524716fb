package router_test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
)

// Each script goes in one piece to a server and to a router, and ends the session. After a "|", the client waits for an OK and begins TLS.
func TestARouterAnswersOddInputAsAServerDoes(t *testing.T) {
	t.Parallel()
	cert, key := pairtest.Certificate(t)
	s := newSite(t, 1, pair.Options{Users: 1, Config: fmt.Sprintf("%slogin.max_failures = 100\ntls = {cert_file = %q, key_file = %q}", behind, cert, key)})
	s.route()
	s.deliver(0, "Subject: one\r\n\r\n")
	user, long, upload := pair.User(0), strings.Repeat("x", 40<<10), mailOf(200<<10)
	plain, pass := encode("\x00"+user+"\x00"+pair.Password), "USER "+user+"\nPASS "+pair.Password+"\n"
	const status = "\ny STATUS INBOX (MESSAGES)\nz LOGOUT"
	scripts := map[string][]string{
		"imap": {
			"s STARTTLS\n" + logIn + "|" + status[1:],
			"s STARTTLS|t STARTTLS\nu XPAIRTLS\n" + logIn + "\nv STARTTLS\nw XPAIRTLS" + status,
			fmt.Sprintf("a LOGIN {%d}\n%s {%d+}\n%s", len(user), user, len(pair.Password), pair.Password) + status,
			"a LOGIN {3+}\na\n x" + status,
			"a LOGIN {999999}" + status,
			"a LOGIN " + long + " x" + status,
			"a AUTHENTICATE PLAIN\n*\nb AUTHENTICATE LOGIN\n" + encode(user) + "\n*\nc AUTHENTICATE PLAIN\n" + plain + status,
			"a AUTHENTICATE PLAIN =\nb AUTHENTICATE PLAIN\n!\nc AUTHENTICATE CRAM-MD5" + status,
			logIn + "\n" + logIn + fmt.Sprintf("\nb APPEND Missing {%d+}\n%s", len(upload), strings.ReplaceAll(upload, "\r", "")) + status,
		},
		"pop3": {
			"STLS\n" + pass + "|STAT\nQUIT",
			"STLS|STLS\nXPAIRTLS\n" + pass + "XPAIRTLS\nXRECEIPT 1\nSTAT\nquit ",
			"AUTH PLAIN\n*\nAUTH PLAIN =\nPASS x\nAUTH PLAIN\n" + plain + "\nTOP 1 0\nQUIT",
			pass + "DELE 1\nQUIT now\nQUIT" + strings.Repeat(" ", 30) + "please\nRSET\nSTAT\nQUIT\nSTAT",
			"USER " + long,
			pass + "STAT\nQUIT " + long,
		},
	}
	server := map[string]string{"imap": s.home(0).IMAP, "pop3": s.home(0).POP3}
	for service, scripts := range scripts {
		for _, script := range scripts {
			play := func(c *talk) string {
				c.say("", "* OK|+OK")
				script := strings.ReplaceAll(script, "\n", "\r\n")
				if before, after, found := strings.Cut(script, "|"); found {
					c.say(strings.TrimSuffix(before, "\r\n"), "s OK|+OK")
					c, script = c.secure(), after
				}
				defer c.Close()
				fmt.Fprintf(c, "%s\r\n", script)
				return c.rest()
			}
			direct := dial(t, "127.0.0.1", server[service])
			fmt.Fprintf(direct, "PROXY TCP4 %s %[1]s 1 1\r\n", elsewhere)
			if want, got := play(direct), play(dial(t, elsewhere, s.at[service])); got != want || got == "" {
				t.Errorf("to %.200q a router says\n%.2000s\nand a server\n%.2000s", script, got, want)
			}
		}
	}
}

func TestOnlyALoadBalancerCanSayWhoTheClientIs(t *testing.T) {
	t.Parallel()
	const balancer, office, desk = "127.0.0.7", "office@example.test", "192.0.2.5"
	s := newSite(t, 1, pair.Options{Users: 1, Config: behind + "login.max_failures = 100\nimap.allow = ['0.0.0.0/0']\npop3.allow = ['0.0.0.0/0']"})
	must.Get(s.Run(t.Context(), office+":{PLAIN}secret::::::allow_nets="+desk+"\n", "account", "import", "-"))(t)
	s.route("--proxy-from", balancer)
	header := func(client string) string { return "PROXY TCP4 " + client + " 192.0.2.1 1 1\r\n" }
	through := func(client, port string) *talk {
		c := dial(t, balancer, s.at[port])
		fmt.Fprint(c, header(client))
		return c
	}
	const attempt = "a LOGIN " + office + " secret"
	must.Await(t, "a login from the desk", func() bool { return strings.HasPrefix(through(desk, "imaps").secure().say(attempt, "a "), "a OK") })
	expect(t, "without TLS", through(desk, "imap").say(attempt, "a "), "a NO [PRIVACYREQUIRED]")
	expect(t, "a second header", through("192.0.2.6", "imaps").secure().say(header(desk)+attempt, "a "), "a NO [AUTHENTICATIONFAILED]")
	expect(t, "a client's own header", dial(t, elsewhere, s.at["imap"]).say(header(desk)+attempt, "a "), "a NO [AUTHENTICATIONFAILED]")
	expect(t, "ID", dial(t, elsewhere, s.at["imap"]).say(`i ID ("x-originating-ip" "`+desk+`")`+"\r\n"+attempt, "a "), "a NO [AUTHENTICATIONFAILED]")

	s.deliver(0, mailOf(100<<10))
	// Bug KL5. The balancer's receipt is not the client's, so only a QUIT that has waited for the mail deletes it.
	download := "USER " + pair.User(0) + "\r\nPASS " + pair.Password + "\r\nRETR 1"
	through(desk, "pop3s").secure().say(download+"\r\nDELE 1\r\nQUIT", "-ERR [SYS/TEMP] No message was removed")
	patient := through(desk, "pop3s").secure()
	patient.say(download, ".\r\n")
	patient.say("DELE 1\r\nQUIT", "+OK Goodbye")
	s.deliver(0, "Subject: two\r\n\r\n")
	direct := dial(t, elsewhere, s.at["pop3s"]).secure()
	expect(t, "without a balancer", direct.say("CAPA", "PIPELINING|."), "PIPELINING")
	direct.say(download+"\r\nDELE 1\r\nQUIT", "+OK Goodbye")
}

// Bug FD7. A server of 1.2.0 can prove nothing on those ports.
func TestAServerThatProvesNothingGetsNoPassword(t *testing.T) {
	old := pairtest.Build(t, pairtest.Release1_2)
	t.Parallel()
	s := newSite(t, 1, pair.Options{Users: 1, Program: old, Config: behind + "imap.plain_from = ['127.0.0.1']\npop3.plain_from = ['127.0.0.1']"})
	s.launch()
	must.Await(t, "ManageSieve, where it proves its key", func() bool {
		imap, pop3, sieve := s.authenticate(elsewhere, "PLAIN", "\x00"+pair.User(0)+"\x00"+pair.Password)
		expect(t, "IMAP", imap, "a NO [UNAVAILABLE]")
		expect(t, "POP3", pop3, "-ERR [SYS/TEMP]")
		return strings.HasPrefix(sieve, "OK")
	})
	if metrics := s.page("/metrics"); !regexp.MustCompile(`server_failures_total{.*} [1-9]`).MatchString(metrics) {
		t.Errorf("the servers have not been tried:\n%s", metrics)
	}
}
