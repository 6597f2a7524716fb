package clients

import (
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
)

func TestPythonImaplib(t *testing.T) {
	pairtest.Need(t, "python3", "python3")
	t.Parallel()
	p, certFile := startWithTLS(t, stayLinked)
	converged(t, p, user)
	run(t, t.TempDir(), "python3", must.Get(filepath.Abs("testdata/client.py"))(t), certFile, p.A.IMAPS, p.B.IMAP, user, pair.Password)
	expect(t, "INBOX", converged(t, p, user)["INBOX"].contents(), `written \Draft \Seen`)
}

func TestCurl(t *testing.T) {
	pairtest.Need(t, "curl", "curl")
	t.Parallel()
	p, certFile := startWithTLS(t, stayLinked)
	dir := t.TempDir()
	curl := func(args ...string) string {
		t.Helper()
		return run(t, dir, "curl", append(args, "--silent", "--show-error", "--ssl-reqd", "--cacert", certFile, "--user", user+":"+pair.Password)...)
	}
	write(t, dir, "letter", string(letter("uploaded")))
	curl("imaps://"+p.A.IMAPS+"/INBOX", "--upload-file", "letter")
	inbox := converged(t, p, user)["INBOX"]
	if got := curl("imap://" + p.B.IMAP); !strings.Contains(got, `\Sent) "/" Sent`) {
		t.Errorf("the folders are %s", got)
	}
	url := fmt.Sprintf("imap://%s/INBOX;UIDVALIDITY=%d/;UID=%d", p.B.IMAP, inbox.UIDValidity, inbox.uidOf("uploaded"))
	if got := curl(url); got != string(letter("uploaded")) {
		t.Errorf("the message is %q", got)
	}
	if got := curl(url + "/;SECTION=TEXT/;PARTIAL=6.8"); got != "uploaded" {
		t.Errorf("the part is %q", got)
	}
}

const neomuttConfig = `
set folder = "imaps://%s/" spoolfile = +INBOX imap_user = %q imap_pass = %q
set ssl_ca_certificates_file = %q header_cache = ~/cache
set imap_condstore imap_qresync delete = yes quit = yes sort = mailbox-order mark_old = no sleep_time = 0
`

// balancer gives both sides one address, as a provider would: neomutt keeps a cache for each address.
func balancer(t *testing.T, target *atomic.Pointer[pair.Server]) (address string) {
	l := must.Get(net.Listen("tcp", "127.0.0.1:0"))(t)
	t.Cleanup(func() { l.Close() })
	pipe := func(to, from net.Conn) {
		io.Copy(to, from)
		to.Close()
	}
	go func() {
		for near, err := l.Accept(); err == nil; near, err = l.Accept() {
			if far, err := net.Dial("tcp", target.Load().IMAPS); err == nil {
				go pipe(near, far)
				go pipe(far, near)
			}
		}
	}()
	return l.Addr().String()
}

// The second visit is to the other side, with the header cache of the first.
func TestNeomuttWithQResync(t *testing.T) {
	pairtest.Need(t, "neomutt", "neomutt")
	pairtest.Need(t, "script", "bsdutils")
	t.Parallel()
	p, certFile := startWithTLS(t, stayLinked)
	dir := t.TempDir()
	var target atomic.Pointer[pair.Server]
	address := balancer(t, &target)
	visit := func(s *pair.Server, keys string) (log string) {
		t.Helper()
		target.Store(s)
		write(t, dir, "neomuttrc", fmt.Sprintf(neomuttConfig, address, user, pair.Password, certFile)+"push '"+keys+"<sync-mailbox><quit>'\n")
		run(t, dir, "script", "--quiet", "--return", "--command", "neomutt -n -F neomuttrc -d 2 -l log", os.DevNull) // it needs a terminal
		return string(must.Get(os.ReadFile(filepath.Join(dir, "log0")))(t))
	}
	deliver(t, p.A, "one", "two", "three", "four")
	converged(t, p, user)
	visit(p.A, "<first-entry><flag-message><search>two<enter><delete-message>")
	inbox := converged(t, p, user)["INBOX"]
	expect(t, "INBOX", inbox.contents(), "four", `one \Flagged`, "three")

	other := login(t, p.B, user)
	other.do("SELECT INBOX")
	other.do("UID MOVE %d Trash", inbox.uidOf("three"))
	other.do(`UID STORE %d +FLAGS (\Answered)`, inbox.uidOf("four"))
	deliver(t, p.B, "five")
	log := visit(p.B, "<tag-pattern>~Q<enter><tag-prefix><delete-message><search>five<enter><display-message><exit>")
	if !strings.Contains(log, "VANISHED)") {
		t.Errorf("neomutt did not use QRESYNC:\n%s", log)
	}
	expect(t, "INBOX", converged(t, p, user)["INBOX"].contents(), `five \Seen`, `one \Flagged`)
}
