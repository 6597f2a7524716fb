package clients

import (
	"fmt"
	"net"
	"net/textproto"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
)

// popper is mpop, with one record of what it has downloaded for whichever server it is sent to.
type popper struct {
	t             *testing.T
	dir, certFile string
}

// startPOP3 starts a pair that serves POP3, and whose sides know each other's admin ports.
func startPOP3(t *testing.T) (*pair.Pair, popper) {
	pairtest.Need(t, "mpop", "mpop")
	p := pairtest.New(t, pair.Options{})
	certFile, keyFile := pairtest.Certificate(t)
	for i, s := range p.Servers() {
		must.Succeed(t, s.Configure(fmt.Sprintf("admin.peer = %q\n[pop3]\nlisten = %q\nlisten_tls = %q\n[tls]\ncert_file = %q\nkey_file = %q\n",
			p.Servers()[1-i].Admin, s.POP3, s.POP3S, certFile, keyFile)))
	}
	must.Succeed(t, p.Start(t.Context()))
	converged(t, p, user)
	m := popper{t, t.TempDir(), certFile}
	for _, sub := range []string{"new", "cur", "tmp"} {
		must.Succeed(t, os.Mkdir(filepath.Join(m.dir, sub), 0o700))
	}
	return p, m
}

// gets polls an address, leaving the mail there unless the options say otherwise, and checks what is new.
func (m popper) gets(address, options string, want ...string) {
	m.t.Helper()
	_, port, _ := net.SplitHostPort(address)
	run(m.t, m.dir, "mpop", append([]string{"--host=localhost", "--port=" + port, "--user=" + user, "--passwordeval=echo " + pair.Password, "--auth=user", "--keep=on",
		"--tls-trust-file=" + m.certFile, "--uidls-file=" + m.dir + "/uidls", "--delivery=maildir," + m.dir}, strings.Fields(options)...)...)
	var got []string
	for _, path := range must.Get(filepath.Glob(m.dir + "/new/*"))(m.t) {
		got = append(got, subjectOf(must.Get(os.ReadFile(path))(m.t)))
		must.Succeed(m.t, os.Remove(path))
	}
	slices.Sort(got)
	expect(m.t, "the download", got, want...)
}

const (
	withSTLS    = "--tls=on --auth=plain"
	implicitTLS = "--tls=on --tls-starttls=off"
)

func TestMpopDownloadsNothingTwiceThroughFailoverPromotionAndRescue(t *testing.T) {
	t.Parallel()
	p, m := startPOP3(t)
	deliver(t, p.A, "1", "2", "3")
	m.gets(p.A.POP3, withSTLS, "1", "2", "3")

	awaitSafe(t, p)
	p.A.Kill()
	deliver(t, p.B, "4")
	m.gets(p.B.POP3S, implicitTLS, "4")
	must.Succeed(t, p.A.Start())
	must.Succeed(t, p.A.WaitReady(t.Context()))
	m.gets(p.A.POP3, withSTLS)

	// Both sides serve the folder while apart. One takes a message out of Junk, where the other deletes it.
	s := login(t, p.A, user)
	s.do("SELECT INBOX")
	s.do("MOVE 1 Junk")
	converged(t, p, user)
	pairtest.Part(t, p)
	s.do("SELECT Junk")
	s.do("MOVE 1 INBOX")
	deliver(t, p.A, "5a")
	deliver(t, p.B, "5b")
	other := login(t, p.B, user)
	other.do("SELECT Junk")
	other.do(`STORE 1 +FLAGS (\Deleted)`)
	other.do("CLOSE")
	other.do("SELECT INBOX")
	m.gets(p.A.POP3, withSTLS, "5a")
	apart := must.Get(survey(p.A, user))(t)["INBOX"]
	open := popLogin(t, p.A.POP3)
	p.Wire.Heal()
	if joined := converged(t, p, user)["INBOX"]; joined.uidOf("5a") < apart.UIDNext || joined.uidOf("1") < apart.UIDNext {
		t.Fatalf("nothing was promoted or rescued: %v became %v", apart, joined)
	}
	m.gets(p.B.POP3S, implicitTLS, "5b")
	m.gets(p.A.POP3, withSTLS)

	// A session from before the promotion still reaches its message.
	popDo(t, open, "RETR 5")
	expect(t, "the old session's last message", []string{subjectOf(must.Get(open.ReadDotBytes())(t))}, "5a")
	popDo(t, open, "DELE 5")
	popDo(t, open, "QUIT")
	expect(t, "INBOX", converged(t, p, user)["INBOX"].contents(), `1 \Seen`, `2 \Seen`, `3 \Seen`, `4 \Seen`, `5b \Seen`)

	deliver(t, p.A, "6")
	m.gets(p.B.POP3S, implicitTLS+" --keep=off", "6")
	expect(t, "INBOX", converged(t, p, user)["INBOX"].contents())
	must.Await(t, "the mail log", func() bool { return strings.Contains(p.B.Log(), "service=pop3") })
}

func popLogin(t *testing.T, address string) *textproto.Conn {
	c := must.Get(textproto.Dial("tcp", address))(t)
	t.Cleanup(func() { c.Close() })
	must.Get(c.ReadLine())(t)
	popDo(t, c, "USER "+user)
	popDo(t, c, "PASS "+pair.Password)
	return c
}

func popDo(t *testing.T, c *textproto.Conn, command string) {
	t.Helper()
	must.Succeed(t, c.PrintfLine("%s", command))
	if line := must.Get(c.ReadLine())(t); !strings.HasPrefix(line, "+OK") {
		t.Fatalf("%s: %s", command, line)
	}
}

// dovecotPOP3 is dovecot, with POP3 too.
func dovecotPOP3(t *testing.T, config string) *pair.Server {
	pairtest.Need(t, "/usr/lib/dovecot/pop3", "dovecot-pop3d")
	s := pairtest.New(t, pair.Options{Dovecot: true}).A
	_, port, _ := net.SplitHostPort(s.POP3)
	must.Succeed(t, s.Configure("mail_plugins =\nprotocols = imap lmtp pop3\nservice pop3-login {\nchroot =\ninet_listener pop3 {\nport = "+port+"\n}\n}\n"+config))
	must.Succeed(t, s.Start())
	must.Succeed(t, s.WaitReady(t.Context()))
	return s
}

func TestMpopDownloadsNothingAgainAfterAnImportARestoreOrAnExport(t *testing.T) {
	t.Parallel()
	p, m := startPOP3(t)
	old, backups := dovecotPOP3(t, ""), t.TempDir()
	deliver(t, old, "1", "2")
	m.gets(old.POP3, "", "1", "2")
	deliver(t, old, "3")
	importFrom(t, old, p)
	deliver(t, p.A, "4")
	m.gets(p.B.POP3, withSTLS, "3", "4")

	must.Get(twinbox(t, p.A, "", "backup", backups))(t)
	s := login(t, p.A, user)
	s.do("SELECT INBOX")
	s.do(`STORE 1,4 +FLAGS (\Deleted)`)
	s.do("EXPUNGE")
	says(t, must.Get(twinbox(t, p.A, "", "restore", "account", backups, user))(t), "2 messages restored")
	m.gets(p.B.POP3, withSTLS)

	deliver(t, p.A, "5")
	back := dovecotPOP3(t, "mail_location = maildir:~/Maildir\n")
	home := homeOf(t, back)
	must.Succeed(t, os.RemoveAll(home+"/Maildir"))
	must.Get(twinbox(t, p.A, "", "export", user, home+"/Maildir"))(t)
	run(t, home, "chown", "-R", "--reference", home, "Maildir")
	m.gets(back.POP3, "", "5")
}
