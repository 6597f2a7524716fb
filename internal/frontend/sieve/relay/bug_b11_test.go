// Every message was handed over with SMTPUTF8. Postfix then bounced one with UTF-8 in its header, if the next server lacked that.

package relay

import (
	"context"
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/sink"
	"twinbox.dev/twinbox/internal/mail/backend"
)

func TestBugB11OnlyAnAddressAsksForSMTPUTF8(t *testing.T) {
	relay := must.Get(sink.Start())(t)
	defer relay.Close()
	c := &connection{opts: &Options{Address: relay.Addr().String(), Hostname: "here"}, aborted: context.Background()}
	defer c.quit()
	must.Succeed(t, c.open(t.Context()))
	for i, test := range []struct{ from, to, want string }{
		{"ann@here.test", "bob@far.test", "BODY=8BITMIME"},
		{"", "bob@far.test", "BODY=8BITMIME"},
		{"100%s@here.test", "bob@far.test", "BODY=8BITMIME"},
		{"åsa@here.test", "bob@far.test", "BODY=8BITMIME SMTPUTF8"},
		{"ann@here.test", "bob@färöer.test", "BODY=8BITMIME SMTPUTF8"},
	} {
		must.Succeed(t, c.send(&backend.Post{Post: mailbox.Post{From: test.from, To: test.to, Text: "Subject: Grüße\r\n\r\n"}}))
		if got := relay.Mail()[i]; got.From != test.from || got.Parameters != test.want {
			t.Errorf("mail from %q to %q came from %q with %q, want %q", test.from, test.to, got.From, got.Parameters, test.want)
		}
	}
	if c.send(&backend.Post{Post: mailbox.Post{From: "ann\r\nRSET", To: "bob@far.test"}}) == nil {
		t.Error("a sender with a line break was sent")
	}
}
