package clients

import (
	"errors"
	"fmt"
	"net/smtp"
	"net/textproto"
	"path/filepath"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/lab/ports"
	"twinbox.dev/twinbox/internal/lab/postfixtest"
)

func TestSendingGoesOnBehindHAProxyWhileEitherSideIsDown(t *testing.T) {
	postfixtest.Need(t)
	t.Parallel()
	for down, name := range []string{"a", "b"} {
		t.Run(name, func(t *testing.T) { sendWithout(t, down) })
	}
}

func sendWithout(t *testing.T, down int) {
	t.Parallel()
	p := pairtest.New(t, pair.Options{})
	var fill []string
	for _, s := range p.Servers() {
		address := must.Get(ports.Reserve())(t)
		must.Succeed(t, s.Configure(fmt.Sprintf("sasl.listen = %q", address)))
		fill = append(fill, fmt.Sprintf("mail-%v.example.org:12345", s.Side), address)
	}
	pairtest.Link(t, p)
	mta := postfixtest.Start(t, p, postfixtest.Shipped(t, "postfix-submission.cf")+"smtpd_tls_auth_only = no\n", func(queue string) {
		socket := filepath.Join(postfixtest.Sockets(t, queue), "auth")
		startHAProxy(t, p, append(fill, "bind 127.0.0.1:12345", "bind "+socket+" group postfix mode 660")...)
		must.Await(t, "HAProxy listens", func() bool { return len(must.Value(filepath.Glob(socket))) > 0 })
	})
	logsIn := func() error {
		c, err := smtp.Dial(mta.SMTP)
		if err != nil {
			return err
		}
		defer c.Close()
		err = c.Auth(smtp.PlainAuth("", user, pair.Password, "127.0.0.1"))
		if reply, refused := errors.AsType[*textproto.Error](err); refused && reply.Code != 454 {
			t.Errorf("a right password got %v", err)
		}
		return err
	}
	must.Eventually(t, logsIn)
	p.Servers()[down].Kill()
	must.Eventually(t, logsIn)
}
