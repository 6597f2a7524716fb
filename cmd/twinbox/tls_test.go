package main

import (
	"bufio"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/lab/ports"
)

// A proxy on loopback must not lend its right to log in without TLS to the clients that it names.
func TestLoginBehindAProxy(t *testing.T) {
	t.Parallel()
	certFile, keyFile := pairtest.Certificate(t)
	trusting := &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "127.0.0.1"}
	trusting.RootCAs.AppendCertsFromPEM(must.Get(os.ReadFile(certFile))(t))
	secure, err := ports.Reserve()
	must.Succeed(t, err)
	p := pairtest.New(t, pair.Options{})
	must.Succeed(t, p.A.Configure(fmt.Sprintf("tls = {cert_file = %q, key_file = %q}\nimap = {listen_tls = %q, proxy_from = ['127.0.0.1']}", certFile, keyFile, secure)))
	// An open port says nothing: a server that is starting tries its ports, and closes them again.
	start := func() {
		must.Succeed(t, p.A.Start())
		must.Await(t, "it serves", func() bool {
			answer, err := http.Get("http://" + p.A.Admin + "/healthz")
			return err == nil && answer.Body.Close() == nil
		})
	}
	start()

	dial := func(address, header string) net.Conn {
		conn, err := net.Dial("tcp", address)
		must.Succeed(t, err)
		t.Cleanup(func() { conn.Close() })
		conn.SetDeadline(time.Now().Add(patience))
		io.WriteString(conn, header)
		return conn
	}
	login := func(conn net.Conn) string {
		fmt.Fprintf(conn, "x LOGIN %s %s\r\n", pair.User(0), pair.Password)
		lines := bufio.NewScanner(conn)
		for lines.Scan() && !strings.HasPrefix(lines.Text(), "x ") {
		}
		return lines.Text()
	}
	const header = "PROXY TCP4 192.0.2.7 192.0.2.1 5000 143\r\n"
	if got := login(dial(p.A.IMAP, header)); !strings.HasPrefix(got, "x NO") {
		t.Errorf("without TLS: %q", got)
	}
	if got := login(tls.Client(dial(secure, header), trusting)); !strings.HasPrefix(got, "x OK") {
		t.Errorf("with TLS: %q", got)
	}
	dial(p.A.IMAP, "") // a header that never comes must not spoil the stop
	must.Succeed(t, p.A.Stop())

	must.Succeed(t, p.A.Configure("imap = {proxy_from = ['127.0.0.1'], plain_from = ['127.0.0.1']}"))
	start()
	if got := login(dial(p.A.IMAP, header)); !strings.HasPrefix(got, "x OK") {
		t.Errorf("from a proxy in plain_from: %q", got)
	}
}
