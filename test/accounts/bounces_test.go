package accounts_test

import (
	"fmt"
	"net/textproto"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
)

// Bug B16.
func TestNoMailBouncesByAQuotaThatTheDatabaseHasRaised(t *testing.T) {
	t.Parallel()
	ann := person{id: 2, name: "ann@x", password: "a", quota: 10}
	s := newSite(t, "postgres", true, first, ann)
	s.start("1h", s.db.settings, "quota.reply = 552")
	s.comesToAnswer(ann.name, 552)
	ann.quota = 1 << 20
	s.db.put(ann)
	if got := deliver(s.A, ann.name); got >= 500 {
		t.Errorf("mail that fits gets %d", got)
	}
}

// offer announces a message's size, as Postfix does, and returns the code of the last reply.
func offer(t *testing.T, address, to, subject string, lines int) (code int) {
	c := must.Get(textproto.Dial("tcp", address))(t)
	defer c.Close()
	message := "Subject: " + subject + "\r\n\r\n" + strings.Repeat("12345678\r\n", lines)
	code, _, _ = c.ReadResponse(0)
	for _, line := range []string{"LHLO mx", fmt.Sprint("MAIL FROM:<s@y> SIZE=", len(message)), "RCPT TO:<" + to + ">", "DATA", message + "."} {
		if code < 400 {
			must.Succeed(t, c.PrintfLine("%s", line))
			code, _, _ = c.ReadResponse(0)
		}
	}
	return code
}

// Bug KN2.
func TestARetryDoesNotBounceAtRcpt(t *testing.T) {
	t.Parallel()
	p := startWithFile(t, "quota = {default = '10KB', reply = 552, at_rcpt = true}", "ann@x:*\n")
	must.Await(t, "what can never fit bounces", func() bool { return offer(t, p.B.LMTP, "ann@x", "huge", 2000) == 552 })
	for _, side := range p.Servers() {
		if got := offer(t, side.LMTP, "ann@x", "scan", 600); got != 250 {
			t.Errorf("side %v answers %d", side.Side, got)
		}
	}
	must.Await(t, "another message bounces", func() bool { return offer(t, p.B.LMTP, "ann@x", "more", 600) == 552 })
}

// Bug AC8.
func TestNoMailBouncesForRoomThatAnothersRedirectsTake(t *testing.T) {
	t.Parallel()
	p := pairtest.New(t, pair.Options{})
	write(t, p.Accounts, "ann@x:{PLAIN}a\nbob@x:*\n")
	for _, side := range p.Servers() { // nothing listens at the relay's address
		must.Succeed(t, side.Configure(fmt.Sprintf("quota = {domains = {x = '10KB'}, reply = 552}\nsieve.relay = %q", p.A.IMAPS)))
	}
	pairtest.Link(t, p)
	must.Await(t, "what can never fit bounces", func() bool { return offer(t, p.A.LMTP, "bob@x", "huge", 2000) == 552 })
	converse(p.A.Sieve, "", "", "AUTHENTICATE \"PLAIN\" \"AGFubkB4AGE=\"\r\n"+`PUTSCRIPT "s" "redirect \"far@example.org\";"`+"\r\nSETACTIVE \"s\"\r\nLOGOUT\r\n")
	if ann, bob := offer(t, p.A.LMTP, "ann@x", "waits", 600), offer(t, p.A.LMTP, "bob@x", "fits later", 600); ann != 250 || bob != 452 {
		t.Errorf("got %d, and then %d", ann, bob)
	}
}
