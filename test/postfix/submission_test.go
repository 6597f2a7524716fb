package postfix_test

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"net"
	"net/textproto"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/accounts/oidc/oidctest"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/lab/ports"
	"twinbox.dev/twinbox/internal/lab/postfixtest"
	"twinbox.dev/twinbox/internal/support/client"
)

func submission(t *testing.T) string {
	return postfixtest.Shipped(t, "postfix-submission.cf") + `
smtpd_tls_auth_only = no
smtpd_relay_restrictions = permit_sasl_authenticated, reject_unauth_destination
smtpd_authorized_xclient_hosts = 127.0.0.1
default_transport = lmtp:inet:127.0.0.1:1
`
}

// startSubmission sets up side a and Postfix as docs/postfix.md says, but without TLS. more is for both sides.
func startSubmission(t *testing.T, more string) (*pair.Pair, *postfixtest.Postfix) {
	postfixtest.Need(t)
	t.Parallel()
	p := pairtest.New(t, pair.Options{Users: 4, Config: more})
	mta := postfixtest.Start(t, p, submission(t), func(queue string) {
		sockets := postfixtest.Sockets(t, queue)
		must.Succeed(t, p.A.Configure(fmt.Sprintf("%s\nsasl.listen = 'unix:%s/auth'\nquota.listen = 'unix:%[2]s/quota'", more, sockets)))
		pairtest.Link(t, p)
	})
	return p, mta
}

// sender is a client of Postfix.
type sender struct{ *textproto.Conn }

// dial connects as if from an address.
func dial(t *testing.T, m *postfixtest.Postfix, from string) sender {
	conn := must.Get(net.Dial("tcp", m.SMTP))(t)
	t.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(2 * time.Minute))
	s := sender{textproto.NewConn(conn)}
	s.ReadResponse(0)
	s.expect(t, "XCLIENT ADDR="+from, "220", "EHLO client.test", "250")
	return s
}

func (s sender) say(line string) string {
	s.PrintfLine("%s", line)
	code, text, err := s.ReadResponse(0)
	return fmt.Sprint(code, " ", text, " ", err)
}

// expect takes lines, each followed by how its answer begins.
func (s sender) expect(t *testing.T, dialogue ...string) {
	t.Helper()
	for ; len(dialogue) > 0; dialogue = dialogue[2:] {
		if got := s.say(dialogue[0]); !strings.HasPrefix(got, dialogue[1]) {
			t.Fatalf("%.60q got %q, want %s", dialogue[0], got, dialogue[1])
		}
	}
}

func encode(text string) string { return base64.StdEncoding.EncodeToString([]byte(text)) }

func plain(user, password string) string { return encode("\x00" + user + "\x00" + password) }

func TestSendersLogInThroughPostfix(t *testing.T) {
	p, mta := startSubmission(t, "")
	ann, relay := pair.User(0), "RCPT TO:<friend@elsewhere.test>"
	dial(t, mta, "192.0.2.1").expect(t, "MAIL FROM:<"+ann+">", "250", relay, "554")
	dial(t, mta, "192.0.2.1").expect(t,
		"AUTH PLAIN "+plain(ann, "wrong"), "535",
		"AUTH PLAIN "+plain("nobody@example.test", pair.Password), "535",
		"AUTH PLAIN "+encode(pair.User(1)+"\x00"+ann+"\x00"+pair.Password), "535",
		"AUTH LOGIN", "334", "*", "501",
		"AUTH PLAIN "+plain(strings.ToUpper(ann), pair.Password), "235",
		"MAIL FROM:<"+ann+">", "250", relay, "250")
	mta.AwaitLogged(t, "sasl_username="+ann, 1)
	dial(t, mta, "192.0.2.2").expect(t, "AUTH PLAIN", "334", plain(ann, pair.Password), "235")
	dial(t, mta, "192.0.2.1").expect(t, "AUTH LOGIN", "334 "+encode("Username:"), encode(ann), "334", encode(pair.Password), "235")

	// A killed server leaves its sockets behind.
	p.A.Kill()
	must.Succeed(t, p.A.Start())
	must.Succeed(t, p.A.WaitReady(t.Context()))
	must.Eventually(t, func() error { // each smtpd finds out once that its connection has gone
		if got := dial(t, mta, "192.0.2.1").say("AUTH PLAIN " + plain(ann, pair.Password)); strings.HasPrefix(got, "535") {
			t.Fatalf("a restart made a right password wrong: %s", got)
		} else if !strings.HasPrefix(got, "235") {
			return fmt.Errorf("got %s", got)
		}
		return nil
	})
}

func TestPostfixObeysLoginRules(t *testing.T) {
	ann := pair.User(0)
	bare, domain, _ := strings.Cut(ann, "@")
	p, mta := startSubmission(t, fmt.Sprintf("login.default_domain = %q", domain))
	account := func(args ...string) string {
		command := exec.Command(pairtest.Program(t), append(append([]string{"account"}, args...), "--config", p.A.ConfigFile)...)
		return strings.TrimSpace(string(must.Get(command.Output())(t)))
	}
	gets := func(password, code string) {
		t.Helper()
		must.Await(t, "AUTH gets "+code, func() bool {
			return strings.HasPrefix(dial(t, mta, "192.0.2.1").say("AUTH PLAIN "+plain(bare, password)), code)
		})
	}
	phone := account("app-password", "add", ann, "phone")
	account("set", ann, "--deny", "imap,pop3,sieve")
	dial(t, mta, "192.0.2.1").expect(t, "AUTH PLAIN "+plain(bare, phone), "235", "MAIL FROM:<"+ann+">", "250", "RCPT TO:<friend@elsewhere.test>", "250")
	mta.AwaitLogged(t, "sasl_username="+ann, 1)
	account("app-password", "revoke", ann, "phone")
	gets(phone, "535")
	account("set", ann, "--deny", "smtp")
	gets(pair.Password, "535")
	account("set", ann, "--allow", "smtp")
	gets(pair.Password, "235")
	account("lock", ann)
	gets(pair.Password, "535")
}

func TestSendersLogInThroughPostfixWithTokens(t *testing.T) {
	idp, ann := oidctest.Start(t), pair.User(0)
	_, mta := startSubmission(t, idp.Config())
	token := idp.Token(idp.Key.Load(), oidctest.Claims{"email": ann, "groups": strings.Repeat("large ", 500)})
	dial(t, mta, "192.0.2.1").expect(t,
		"AUTH OAUTHBEARER "+encode("n,a="+ann+",\x01auth=Bearer wrong\x01\x01"), "334", encode("\x01"), "535",
		"AUTH XOAUTH2 "+encode("user="+ann+"\x01auth=Bearer wrong\x01\x01"), "334", "", "535",
		"AUTH XOAUTH2", "334", encode("user="+ann+"\x01auth=Bearer "+token+"\x01\x01"), "235")
	dial(t, mta, "192.0.2.1").expect(t, "AUTH OAUTHBEARER", "334", encode("n,,\x01auth=Bearer "+token+"\x01\x01"), "235",
		"MAIL FROM:<"+ann+">", "250", "RCPT TO:<friend@elsewhere.test>", "250")
	mta.AwaitLogged(t, "sasl_username="+ann, 1)
}

func TestGuessingThroughPostfixIsThrottled(t *testing.T) {
	_, mta := startSubmission(t, "")
	ann := pair.User(0)
	var all []sender
	for range 30 {
		all = append(all, dial(t, mta, "198.51.100.7"))
	}
	answers := make(chan string, len(all))
	for i, s := range all {
		go func() { answers <- s.say("AUTH PLAIN " + plain(ann, fmt.Sprint("guess", i)))[:3] }()
	}
	dial(t, mta, "192.0.2.1").expect(t, "AUTH PLAIN "+plain(ann, pair.Password), "235")
	count := map[string]int{}
	for range all {
		count[<-answers]++
	}
	// The throttle lets five through, and then one a second. The rest are told to try again.
	if count["454"] == 0 || count["535"]+count["454"] != len(all) {
		t.Errorf("the guessers got %v", count)
	}
}

func TestPostfixRefusesMailForAFullAccount(t *testing.T) {
	p, mta := startSubmission(t, "quota.default = '10KB'\nquota.reply = 552")
	full, empty := "RCPT TO:<"+pair.User(0)+">", "RCPT TO:<"+pair.User(1)+">"
	text := "Subject: large\r\n\r\n" + strings.Repeat(strings.Repeat("x", 78)+"\r\n", 80)
	dial(t, mta, "192.0.2.1").expect(t, "MAIL FROM:<x@elsewhere.test> SIZE=6500", "250", full, "250", "DATA", "354", text+".", "250")
	mta.AwaitLogged(t, "status=sent", 1)

	announced := func() string {
		s := dial(t, mta, "192.0.2.1")
		defer s.Close()
		s.expect(t, "MAIL FROM:<x@elsewhere.test> SIZE=6500", "250", empty, "250")
		return s.say(full)[:9]
	}
	must.Await(t, "mail for the full account bounces", func() bool { return announced() == "552 5.2.2" })
	dial(t, mta, "192.0.2.1").expect(t, "MAIL FROM:<x@elsewhere.test>", "250", full, "250", "DATA", "354", text+".", "552 5.2.2")

	p.B.Kill()
	must.Await(t, "a side that is alone only defers it", func() bool { return announced() == "452 4.2.2" })
}

func TestLMTPRefusesAtRcpt(t *testing.T) {
	t.Parallel()
	p := pairtest.New(t, pair.Options{Users: 2})
	socket, second := filepath.Join(t.TempDir(), "s"), must.Get(ports.Reserve())(t)
	must.Succeed(t, p.A.Configure(fmt.Sprintf("quota = {default = '1KB', at_rcpt = true}\nlmtp.listen = [%q, %q, 'unix:%s']", p.A.LMTP, second, socket)))
	pairtest.Link(t, p)
	lmtp := must.Get(client.DialLMTP(second, time.Minute))(t)
	defer lmtp.Close()
	must.Succeed(t, lmtp.Deliver("x@elsewhere.test", pair.User(0), append(bytes.Repeat([]byte("x"), 900), "\r\n"...)))

	for _, at := range [][2]string{{"unix", socket}, {"tcp", p.A.LMTP}} {
		s := sender{must.Get(textproto.Dial(at[0], at[1]))(t)}
		defer s.Close()
		s.ReadResponse(220)
		s.expect(t, "LHLO mx.test", "250", "MAIL FROM:<>", "250", "RCPT TO:<"+pair.User(0)+">", "452 4.2.2", "RCPT TO:<"+pair.User(1)+">", "250",
			"RSET", "250", "MAIL FROM:<> SIZE=2000", "250", "RCPT TO:<"+pair.User(1)+">", "452 4.2.2")
	}
}

// Bug PR16.
func TestAFrozenSideDoesNotHoldUpIncomingMail(t *testing.T) {
	p, mta := startSubmission(t, "")
	s := dial(t, mta, "192.0.2.1")
	p.A.Pause()
	defer p.A.Resume()
	began := time.Now()
	s.expect(t, "MAIL FROM:<x@elsewhere.test>", "250", "RCPT TO:<"+pair.User(0)+">", "250", "DATA", "354", "Subject: x\r\n\r\n.", "250")
	if took := time.Since(began); took > 30*time.Second {
		t.Errorf("the sender waited %v", took)
	}
}
