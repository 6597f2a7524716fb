package userdb

import (
	"context"
	"crypto/tls"
	"net"
	"net/http/httptest"
	"testing"

	"github.com/go-ldap/ldap/v3"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/lab/must"
)

// Bug X11. Only the race detector can fail this.
func TestAQuestionMayEndJustAsTLSBegins(t *testing.T) {
	web := httptest.NewTLSServer(nil) // for its certificate
	web.Close()
	l := must.Get(net.Listen("tcp", "127.0.0.1:0"))(t)
	defer l.Close()
	d := &ldapDriver{LDAP: config.LDAP{StartTLS: true}, url: "ldap://" + l.Addr().String(), tls: &tls.Config{InsecureSkipVerify: true}}
	for range 300 {
		ctx, cancel := context.WithCancel(t.Context())
		done := make(chan struct{})
		go func() {
			defer close(done)
			_ = d.talk(ctx, func(*ldap.Conn) error { <-ctx.Done(); return nil })
		}()
		c := must.Get(l.Accept())(t)
		must.Get(c.Read(make([]byte, 100)))(t)
		must.Get(c.Write([]byte("\x30\x0c\x02\x01\x01\x78\x07\x0a\x01\x00\x04\x00\x04\x00")))(t) // success
		must.Succeed(t, tls.Server(c, web.TLS).Handshake())
		cancel()
		<-done
		c.Close()
	}
}
