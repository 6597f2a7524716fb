package main

import (
	"bufio"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/listen"
)

// certificate writes a file that holds a certificate and its key, and returns a client's settings for it.
func certificate(t *testing.T) (path string, trusting *tls.Config) {
	donor := httptest.NewTLSServer(nil)
	donor.Close()
	key, err := x509.MarshalPKCS8PrivateKey(donor.TLS.Certificates[0].PrivateKey)
	must.Succeed(t, err)
	path = filepath.Join(t.TempDir(), "server.pem")
	must.Succeed(t, os.WriteFile(path, append(
		pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: donor.Certificate().Raw}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...), 0o600))
	roots := x509.NewCertPool()
	roots.AddCert(donor.Certificate())
	return path, &tls.Config{RootCAs: roots, ServerName: "127.0.0.1"}
}

// A proxy on loopback must not lend its right to log in without TLS to the clients that it names.
func TestLoginBehindAProxy(t *testing.T) {
	t.Parallel()
	file, trusting := certificate(t)
	secure, err := listen.Reserve(0)
	must.Succeed(t, err)
	p := pairtest.New(t, pair.Options{})
	must.Succeed(t, p.A.Configure(fmt.Sprintf("tls = {cert_file = %q, key_file = %[1]q}\nimap = {listen_tls = %q, proxy_from = ['127.0.0.1']}", file, secure)))
	must.Succeed(t, p.A.Start())
	must.Await(t, "it listens", func() bool { return listening([]string{secure}) })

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
	must.Succeed(t, p.A.Start())
	must.Await(t, "it listens", func() bool { return listening([]string{p.A.IMAP}) })
	if got := login(dial(p.A.IMAP, header)); !strings.HasPrefix(got, "x OK") {
		t.Errorf("from a proxy in plain_from: %q", got)
	}
}
