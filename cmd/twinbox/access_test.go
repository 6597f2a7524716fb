package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/lab/watch"
	"twinbox.dev/twinbox/internal/ops/status"
	"twinbox.dev/twinbox/internal/support/client"
	"twinbox.dev/twinbox/internal/support/trust"
)

func printed(t *testing.T, s *pair.Server, line string) string {
	t.Helper()
	return strings.TrimSpace(string(expect(t, s, line, 0)))
}

func fileOf(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "file")
	must.Succeed(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

// viaProxy lets a test come from another machine.
const viaProxy = "admin.proxy_from = ['127.0.0.2']\nadmin.allow = ['192.0.2.0/24']\n"

// fromAfar makes a request from 192.0.2.7 to a server that has viaProxy. It checks the certificate as Prometheus would.
func fromAfar(t *testing.T, s *pair.Server, checks *tls.Config, request, token string) (code int, text string) {
	t.Helper()
	transport := &http.Transport{TLSClientConfig: checks, DisableKeepAlives: true, DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		conn, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}).DialContext(ctx, "tcp", s.Admin)
		if err == nil {
			io.WriteString(conn, "PROXY TCP4 192.0.2.7 192.0.2.1 5000 7080\r\n")
		}
		return conn, err
	}}
	method, url, _ := strings.Cut(request, " ")
	return answerTo(t, &http.Client{Transport: transport}, must.Get(http.NewRequest(method, url, nil))(t), token)
}

func trusting(pem []byte, name string) *tls.Config {
	c := &tls.Config{RootCAs: x509.NewCertPool(), ServerName: name}
	c.RootCAs.AppendCertsFromPEM(pem)
	return c
}

func TestWhatAnotherMachineGetsFromTheAdminPort(t *testing.T) {
	t.Parallel()
	certFile, keyFile := pairtest.Certificate(t)
	const own = "a token that Prometheus has for the whole fleet"
	p := pairtest.Start(t, pair.Options{Config: viaProxy + fmt.Sprintf("tls = {cert_file = %q, key_file = %q}\nadmin.monitors.prometheus = %q",
		certFile, keyFile, strings.TrimSpace(succeeds(t, "", "config", "public-key", fileOf(t, own))))})
	admin, monitor := printed(t, p.A, "config token"), printed(t, p.A, "config token --monitor")
	pinned := trusting(expect(t, p.B, "config certificate", 0), trust.ServerName)
	browser := trusting(must.Get(os.ReadFile(certFile))(t), "")
	inspect := "/api/inspect?account=" + pair.User(0)
	must.Succeed(t, watch.AwaitSafe(t.Context(), p.A.Admin)) // a side that is still meeting its peer isn't ready
	for _, c := range []struct {
		tls            *tls.Config
		request, token string
		want           int
	}{
		{nil, "GET http://balancer.example/healthz", "", http.StatusOK},
		{nil, "GET http://balancer.example/readyz", "", http.StatusOK},
		{nil, "GET http://192.0.2.1/metrics", monitor, http.StatusForbidden},
		{nil, "GET http://192.0.2.1/", "", http.StatusForbidden},
		{nil, "GET http://192.0.2.1" + inspect, admin, http.StatusForbidden},
		{pinned, "GET https://mail-a.example/metrics", "", http.StatusUnauthorized},
		{pinned, "GET https://mail-a.example/api/status", "a guess", http.StatusUnauthorized},
		{pinned, "GET https://mail-a.example/api/fleet", "", http.StatusUnauthorized},
		{pinned, "GET https://mail-a.example/metrics", monitor, http.StatusOK},
		{pinned, "GET https://mail-a.example/metrics", own, http.StatusOK},
		{pinned, "GET https://mail-a.example/api/status", own, http.StatusOK},
		{pinned, "GET https://mail-a.example" + inspect, monitor, http.StatusForbidden},
		{pinned, "GET https://mail-a.example" + inspect, own, http.StatusForbidden},
		{pinned, "GET https://mail-a.example/debug/pprof/heap", monitor, http.StatusForbidden},
		{pinned, "POST https://mail-a.example/api/verify", monitor, http.StatusForbidden},
		{pinned, "POST https://mail-a.example/api/side", monitor, http.StatusForbidden},
		{pinned, "POST https://mail-a.example/transfer/1/backup", monitor, http.StatusForbidden},
		{browser, "GET https://127.0.0.1/", "", http.StatusOK},
		{browser, "GET https://127.0.0.1" + inspect, admin, http.StatusOK},
	} {
		if code, text := fromAfar(t, p.A, c.tls, c.request, c.token); code != c.want {
			t.Errorf("%s with the token %q: %d, want %d: %.200s", c.request, c.token, code, c.want, text)
		}
	}
}

func TestAPageUnderAnotherNameGetsNothing(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, pair.Options{Config: "admin.hosts = ['mail-a.example']"})
	token := printed(t, p.A, "config token")
	for host, want := range map[string]int{
		"localhost:7080": http.StatusOK, "[::1]:7080": http.StatusOK, "Mail-A.example.:7080": http.StatusOK, must.Get(os.Hostname())(t): http.StatusOK,
		"evil.example:7080": http.StatusMisdirectedRequest, "localhost.evil.example": http.StatusMisdirectedRequest, trust.ServerName: http.StatusMisdirectedRequest,
	} {
		for _, path := range []string{"/", "/metrics", "/api/status", "/api/inspect?account=" + pair.User(0)} {
			request := must.Get(http.NewRequest("GET", "http://"+p.A.Admin+path, nil))(t)
			request.Host = host
			if code, _ := answerTo(t, http.DefaultClient, request, token); code != want {
				t.Errorf("%s as %s: %d, want %d", path, host, code, want)
			}
		}
	}
}

// An impostor listens, with TLS under a key of its own or without, and keeps all that it is told.
type impostor struct {
	address string
	mu      sync.Mutex
	calls   int
	heard   strings.Builder
}

func newImpostor(t *testing.T, withTLS bool) *impostor {
	l := must.Get(net.Listen("tcp", "127.0.0.1:0"))(t)
	t.Cleanup(func() { l.Close() })
	i := &impostor{address: l.Addr().String()}
	if withTLS {
		l = tls.NewListener(l, &tls.Config{Certificates: []tls.Certificate{trust.OfPair("", "another pair's key").Certificate}})
	}
	go func() {
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
			i.mu.Lock()
			i.calls++
			conn.SetDeadline(time.Now().Add(patience))
			first := make([]byte, 1<<16)
			n, _ := conn.Read(first)
			i.heard.Write(first[:n])
			conn.Close()
			i.mu.Unlock()
		}
	}()
	return i
}

func TestAnImpostorIsToldNothing(t *testing.T) {
	t.Parallel()
	for _, withTLS := range []bool{false, true} {
		i, p := newImpostor(t, withTLS), pairtest.New(t, pair.Options{})
		must.Succeed(t, p.A.Configure(fmt.Sprintf("admin.peer = %q", i.address)))
		must.Succeed(t, p.B.Configure(fmt.Sprintf("admin.listen = %q\nadmin.peer = %[1]q", i.address)))
		must.Succeed(t, p.A.Start())
		awaitStatus(t, p.A, "a stranger has made a ask its peer", func(status.Pair) bool { return true })
		i.mu.Lock()
		if i.calls == 0 {
			t.Error("a didn't call its peer's admin port")
		}
		i.mu.Unlock()
		expect(t, p.B, "status", 2, "side b is down")
		expect(t, p.B, "inspect "+pair.User(0), 1)
		expect(t, p.B, "backup "+t.TempDir(), 1)
		expect(t, p.B, "export "+pair.User(0)+" "+t.TempDir(), 1)
		token := printed(t, p.A, "config token")
		i.mu.Lock()
		if heard := i.heard.String(); strings.Contains(heard, token) || strings.Contains(heard, "HTTP/1") {
			t.Errorf("the impostor heard %q", heard)
		}
		i.mu.Unlock()
	}
}

func TestTheAuditLogSaysWhoDidWhat(t *testing.T) {
	t.Parallel()
	alice, backups := fileOf(t, "the token that only Alice has"), t.TempDir()
	p := pairtest.New(t, pair.Options{})
	for i, s := range p.Servers() {
		must.Succeed(t, s.Configure(fmt.Sprintf("log_level = 'error'\npeer.lease = '4s'\nadmin.peer = %q\nadmin.operators.alice = %q",
			p.Servers()[1-i].Admin, strings.TrimSpace(succeeds(t, "", "config", "public-key", alice)))))
	}
	must.Succeed(t, p.Start(t.Context()))
	user := pair.User(0)
	must.Succeed(t, deliver(p.A.LMTP, user, "wanted"))
	awaitCalm(t, p)

	// Alice's machine has the configuration, but not the pair's key.
	certificate := fileOf(t, printed(t, p.A, "config certificate"))
	text := string(must.Get(os.ReadFile(p.A.ConfigFile))(t))
	hers := &pair.Server{ConfigFile: fileOf(t, strings.Replace(text, "pair.key", "absent", 1))}
	expect(t, hers, "status", 0, "^OK")
	expect(t, hers, "backup --token-file "+alice+" "+backups, 1, "--certificate")
	asAlice := " --token-file " + alice + " --certificate " + certificate
	expect(t, hers, "backup "+backups+asAlice, 0)
	expect(t, hers, "export "+user+" "+t.TempDir()+asAlice, 0)
	expect(t, p.A, "inspect --folder INBOX "+user, 0)
	emptyInbox(t, p.A, user)
	awaitCalm(t, p)
	expect(t, hers, "restore account "+backups+" "+user+asAlice, 0, "1 message restored")
	expect(t, p.A, "verify --token-file "+fileOf(t, printed(t, p.A, "config token --monitor")), 1, "may not")

	log := p.A.Log() + p.B.Log()
	for _, line := range []string{
		`action=backup who=alice from=127.0.0.1 agent="twinbox, run by \S+@`,
		`action=export account=` + user + ` who=alice`,
		`action=inspect account=` + user + ` folder=INBOX who="the admin token"`,
		`action=restore account=` + user + ` folder=INBOX messages=1 who=alice`,
		`action=verify who="the monitor token" .* status=403`,
	} {
		if !regexp.MustCompile("msg=audit " + line).MatchString(log) {
			t.Errorf("the logs lack %s", line)
		}
	}
}

func emptyInbox(t *testing.T, s *pair.Server, user string) {
	c := must.Get(client.DialIMAP(s.IMAP, patience))(t)
	defer c.Close()
	must.Succeed(t, c.Login(user, pair.Password))
	for _, line := range []string{"SELECT INBOX", `STORE 1:* +FLAGS (\Deleted)`, "EXPUNGE"} {
		must.Get(c.Do("%s", line))(t)
	}
}
