package clients

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/smtp"
	"net/textproto"
	"path/filepath"
	"syscall"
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

// Bug CN9. After an orderly close Postfix's next write succeeds, so it doesn't connect again, and refuses that sender.
func TestHAProxyPassesOnTheResetThatSaysTryAgain(t *testing.T) {
	t.Parallel()
	side, front := must.Get(net.Listen("tcp", "127.0.0.1:0"))(t), must.Get(ports.Reserve())(t)
	defer side.Close()
	go func() {
		for c, err := side.Accept(); err == nil; c, err = side.Accept() {
			go resetAtFirstRequest(c.(*net.TCPConn))
		}
	}()
	startHAProxy(t, pairtest.New(t, pair.Options{}), "bind 127.0.0.1:12345", "bind "+front,
		"mail-a.example.org:12345", side.Addr().String(), "mail-b.example.org:12345", side.Addr().String())
	var c net.Conn
	must.Eventually(t, func() (err error) {
		c, err = net.Dial("tcp", front)
		return err
	})
	defer c.Close()
	must.Get(bufio.NewReader(c).ReadString('\n'))(t)
	must.Get(io.WriteString(c, "AUTH\n"))(t)
	socket := must.Get(c.(*net.TCPConn).SyscallConn())(t)
	must.Await(t, "the reset", func() bool { // a read sees only the close that may come before it
		var err error
		must.Succeed(t, socket.Control(func(fd uintptr) { _, err = syscall.Getpeername(int(fd)) }))
		return errors.Is(err, syscall.ENOTCONN)
	})
}

// resetAtFirstRequest stands in for a side that can't check a password now.
func resetAtFirstRequest(c *net.TCPConn) {
	defer c.Close()
	io.WriteString(c, "DONE\n")
	bufio.NewReader(c).ReadString('\n')
	c.SetLinger(0)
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
