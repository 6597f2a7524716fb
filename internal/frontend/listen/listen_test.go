package listen

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"io"
	"log/slog"
	"math/big"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/lab/must"
)

func networks(prefix string) config.Networks {
	return config.Networks{{Prefix: netip.MustParsePrefix(prefix)}}
}

func TestProxyProtocol(t *testing.T) {
	const header = "PROXY TCP4 192.0.2.7 192.0.2.1 5000 24\r\n"
	local := networks("127.0.0.1/32")
	for name, c := range map[string]struct {
		rules            config.Listener
		send, read, from string // nothing is read from a refused client
	}{
		"from a listed proxy":    {config.Listener{ProxyFrom: local, Allow: networks("192.0.2.0/24")}, header + "hi", "hi", "192.0.2.7"},
		"client is not allowed":  {config.Listener{ProxyFrom: local}, header + "hi", "", "127.0.0.1"},
		"proxy sends no header":  {config.Listener{ProxyFrom: local}, "hi", "", "127.0.0.1"},
		"others can't pretend":   {config.Listener{ProxyFrom: networks("10.0.0.0/8")}, header, header, "127.0.0.1"},
		"loopback needs no rule": {config.Listener{}, "hi", "hi", "127.0.0.1"},
	} {
		c.rules.Listen = config.Addresses{"127.0.0.1:0"}
		l := must.Value(Open(c.rules, slog.New(slog.DiscardHandler)))
		client := must.Value(net.Dial("tcp", l.Addr().String()))
		io.WriteString(client, c.send)
		client.Close()
		conn := must.Value(l.Accept())
		if got, _ := io.ReadAll(conn); string(got) != c.read || ipOf(conn.RemoteAddr()).String() != c.from {
			t.Errorf("%s: read %q from %s", name, got, conn.RemoteAddr())
		}
		conn.Close()
		l.Close()
	}
}

// arrivals is a listener whose clients come from the given addresses.
type arrivals struct {
	net.Listener
	from []string
	send string
}

type arrival struct {
	net.Conn
	from net.Addr
	sent io.Reader
}

func (a arrival) RemoteAddr() net.Addr          { return a.from }
func (a arrival) Read(p []byte) (int, error)    { return a.sent.Read(p) }
func (arrival) SetReadDeadline(time.Time) error { return nil }
func (arrival) Close() error                    { return nil }
func (*arrivals) Addr() net.Addr                { return nil }

func (a *arrivals) Accept() (net.Conn, error) {
	from := a.from[0]
	a.from = a.from[1:]
	return arrival{from: net.TCPAddrFromAddrPort(netip.MustParseAddrPort(from)), sent: strings.NewReader(a.send)}, nil
}

func TestStrangersAreTurnedAway(t *testing.T) {
	l := &listener{
		Listener: &arrivals{from: []string{"192.0.2.1:1", "[::ffff:10.0.0.1]:1", "[2001:db8::1]:1", "[::1]:1"}},
		rules:    func() config.Listener { return config.Listener{Allow: networks("10.0.0.0/8")} }, log: slog.New(slog.DiscardHandler),
	}
	for _, want := range []string{"10.0.0.1", "::1"} {
		if got := ipOf(must.Value(l.Accept()).RemoteAddr()).String(); got != want {
			t.Errorf("accepted %s, want %s", got, want)
		}
	}
}

// Bug L43.
func TestLoopbackInAProxyHeaderIsOnTheProxysMachine(t *testing.T) {
	for _, c := range []struct {
		proxy         string
		allow         config.Networks
		served, local bool
	}{
		{"127.0.0.1:1", nil, true, true},
		{"10.0.0.1:1", nil, false, false},
		{"10.0.0.1:1", networks("127.0.0.1/32"), true, false},
	} {
		l := &listener{
			Listener: &arrivals{from: []string{c.proxy}, send: "PROXY TCP4 127.0.0.1 127.0.0.1 5000 24\r\nhi"},
			rules:    func() config.Listener { return config.Listener{ProxyFrom: config.Everyone(), Allow: c.allow} }, log: slog.New(slog.DiscardHandler),
		}
		conn := must.Value(l.Accept())
		got, _ := io.ReadAll(conn)
		if (string(got) == "hi") != c.served || IsLocal(conn) != c.local || Sheltered(conn, nil) != c.local {
			t.Errorf("%+v: read %q, local %v", c, got, IsLocal(conn))
		}
	}
}

func TestCertificateIsReloaded(t *testing.T) {
	files := config.TLS{CertFile: filepath.Join(t.TempDir(), "cert"), KeyFile: filepath.Join(t.TempDir(), "key")}
	write := func(path, kind string, der []byte) {
		if err := os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	renew := func(serial int64) (writeKey func()) {
		public, key, _ := ed25519.GenerateKey(nil)
		template := &x509.Certificate{SerialNumber: big.NewInt(serial)}
		write(files.CertFile, "CERTIFICATE", must.Value(x509.CreateCertificate(nil, template, template, public, key)))
		return func() { write(files.KeyFile, "PRIVATE KEY", must.Value(x509.MarshalPKCS8PrivateKey(key))) }
	}
	log := slog.New(slog.DiscardHandler)
	if _, err := TLS(files, log); err == nil {
		t.Error("started without a certificate")
	}
	renew(1)()
	settings := must.Value(TLS(files, log)).Config
	expect := func(serial int64) {
		t.Helper()
		if got := must.Value(settings.GetCertificate(&tls.ClientHelloInfo{})).Leaf.SerialNumber.Int64(); got != serial {
			t.Errorf("serving certificate %d, want %d", got, serial)
		}
	}
	writeKey := renew(2)
	expect(1)
	writeKey()
	expect(2)
}
