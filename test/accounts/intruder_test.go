package accounts_test

import (
	"bufio"
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/support/client"
)

// These hold real servers to SECURITY.md, from outside. A PROXY header from 127.0.0.2 or 127.0.0.3 stands for a client elsewhere.
// Only the second may carry passwords without TLS.
const (
	bareProxy, shelteredProxy = "127.0.0.2", "127.0.0.3"
	proxies                   = "proxy_from = ['127.0.0.2', '127.0.0.3']\nplain_from = ['127.0.0.3']\nallow = ['192.0.2.0/24']\n"
	allPorts                  = "log_level = 'debug'\n[imap]\n" + proxies + "[pop3]\n" + proxies + "[sieve]\n" + proxies +
		"[login]\nmax_failures = 1000\nmax_address_failures = 1000\nmax_account_failures = 1000\n"
	annsWord, bobsWord = "password-of-ann", "password-of-bob"
	annsMail           = "Subject: the-secret-subject\r\n\r\nthe-secret-body\r\n"
	intruderAccounts   = "annette@x:{PLAIN}" + annsWord + "::::::aliases=alias@x\nbob@x:{PLAIN}" + bobsWord + "\n" +
		"near@x:{PLAIN}p::::::allow_nets=192.0.2.1\noff@x:{PLAIN}p::::::nologin\nlocked@x:!{PLAIN}p\nempty@x:\n" +
		"help@x:::::::members=bob@x,near@x,off@x,locked@x,empty@x\nvault@x:::::::members=bob@x allow_nets=192.0.2.1\n"
)

// converse sends text, and returns all that is said until the server hangs up.
func converse(address, proxy, from, text string) string {
	dialer := net.Dialer{}
	if proxy != "" {
		dialer.LocalAddr = &net.TCPAddr{IP: net.ParseIP(proxy)}
	}
	if from != "" {
		text = "PROXY TCP4 " + from + " 192.0.2.200 1024 143\r\n" + text
	}
	c, err := dialer.Dial("tcp", address)
	if err != nil {
		return err.Error()
	}
	defer c.Close()
	c.SetDeadline(time.Now().Add(time.Minute))
	go io.WriteString(c, text)
	said, _ := io.ReadAll(c)
	return string(said)
}

func TestEachPortLetsInTheSamePeople(t *testing.T) {
	t.Parallel()
	s := startWithFile(t, allPorts, intruderAccounts).A
	var all sync.WaitGroup
	for _, c := range []struct {
		proxy, from, as, user, password string
		admitted                        bool
	}{
		{"", "", "", "annette@x", annsWord, true},
		{shelteredProxy, "192.0.2.9", "", "annette@x", annsWord, true},
		{bareProxy, "192.0.2.9", "", "annette@x", annsWord, false},
		{shelteredProxy, "198.51.100.9", "", "annette@x", annsWord, false},
		{shelteredProxy, "", "", "annette@x", annsWord, false},
		{"", "192.0.2.1", "", "near@x", "p", false}, // a header from somebody who is no proxy
		{shelteredProxy, "192.0.2.1", "", "near@x", "p", true},
		{shelteredProxy, "192.0.2.9", "", "near@x", "p", false},
		{shelteredProxy, "192.0.2.1", "help@x", "near@x", "p", true},
		{shelteredProxy, "192.0.2.9", "help@x", "near@x", "p", false},
		{shelteredProxy, "192.0.2.1", "vault@x", "bob@x", bobsWord, true},
		{shelteredProxy, "192.0.2.9", "vault@x", "bob@x", bobsWord, false},
		{"", "", "", "help@x*bob@x", bobsWord, true},
		{"", "", "", "annette@x*bob@x", bobsWord, false},
		{"", "", "annette@x", "bob@x", bobsWord, false},
		{"", "", "alias@x", "bob@x", bobsWord, false},
		{"", "", "annette@x", "help@x*bob@x", bobsWord, false},
		{"", "", "", "annette@x*help@x*bob@x", bobsWord, false},
		{"", "", "", "alias@x", annsWord, false},
		{"", "", "help@x", "annette@x", annsWord, false},
		{"", "", "help@x", "off@x", "p", false},
		{"", "", "help@x", "locked@x", "p", false},
		{"", "", "help@x", "empty@x", "", false},
		{"", "", "", "help@x", "", false},
	} {
		plain := base64.StdEncoding.EncodeToString([]byte(c.as + "\x00" + c.user + "\x00" + c.password))
		for _, port := range []struct{ address, text, welcome string }{
			{s.IMAP, "a AUTHENTICATE PLAIN " + plain + "\r\nb LOGOUT\r\n", "\na OK"},
			{s.POP3, "AUTH PLAIN " + plain + "\r\nQUIT\r\n", "+OK Logged in"},
			{s.Sieve, `AUTHENTICATE "PLAIN" "` + plain + "\"\r\nLOGOUT\r\n", `OK "Logged in"`},
		} {
			all.Go(func() {
				if said := converse(port.address, c.proxy, c.from, port.text); strings.Contains(said, port.welcome) != c.admitted {
					t.Errorf("%+v got %q", c, said)
				}
			})
		}
	}
	all.Wait()
}

func deliverToAnn(t *testing.T, s *pair.Server) {
	mta := must.Get(client.DialLMTP(s.LMTP, patience))(t)
	defer mta.Close()
	must.Succeed(t, mta.Deliver("someone@y", "annette@x", []byte(annsMail)))
}

// session returns the answer to each command.
func session(t *testing.T, s *pair.Server, user, password string, commands ...string) (answers []string) {
	text := fmt.Sprintf("t LOGIN %s %s\r\nt %s\r\nt LOGOUT\r\n", user, password, strings.Join(commands, "\r\nt "))
	var answer string
	for line := range strings.Lines(converse(s.IMAP, "", "", text)) {
		if answer += line; strings.HasPrefix(line, "t ") {
			answers, answer = append(answers, answer), ""
		}
	}
	if len(answers) != len(commands)+2 {
		t.Fatalf("%q got %q", commands, answers)
	}
	return answers[1 : len(commands)+1]
}

func TestAGuestWithoutRightsLearnsAndChangesNothing(t *testing.T) {
	t.Parallel()
	p := startWithFile(t, allPorts, intruderAccounts)
	deliverToAnn(t, p.A)
	session(t, p.A, "annette@x", annsWord, "CREATE Open", "SETACL Open bob@x lrswipkxtea", "CREATE Closed", "SETACL Sent bob@x li")
	session(t, p.B, "bob@x", bobsWord, "APPEND INBOX {3+}\r\nown")
	attempts := func(folder string) []string {
		commands := strings.Split(strings.ReplaceAll(`SELECT @|EXAMINE @|STATUS @ (MESSAGES)|LIST "" @ RETURN (STATUS (MESSAGES))|LIST "" @*|`+
			`GETACL @|MYRIGHTS @|LISTRIGHTS @ u|SETACL @ u lr|DELETEACL @ u|GETQUOTAROOT @|SUBSCRIBE @|CREATE @|CREATE @/Child|DELETE @|`+
			"RENAME @ Mine|RENAME @ Shared/%/Open/Mine|RENAME Shared/%/Open @|APPEND @ {1+}\r\nx|"+
			`APPEND INBOX CATENATE (URL "/@/;UID=1")|APPEND INBOX CATENATE (URL "/@/;UID=1025")|SELECT INBOX|COPY 1 @|MOVE 1 @|UNSELECT`, "@", folder), "|")
		for i := range commands {
			commands[i] = strings.ReplaceAll(commands[i], "%", "annette@x")
		}
		answers := session(t, p.B, "bob@x", bobsWord, commands...)
		for i := range answers {
			answers[i] = strings.ReplaceAll(answers[i], folder, "@")
		}
		return answers
	}
	absent := attempts("Shared/annette@x/Absent")
	for _, folder := range []string{"INBOX", "inbox", "Closed", "Open/../INBOX2"} {
		for i, answer := range attempts("Shared/annette@x/" + folder) {
			if answer != absent[i] && !strings.Contains(answer, `".."`) {
				t.Errorf("%s gets %q, and a folder that doesn't exist %q", folder, answer, absent[i])
			}
		}
	}
	if said := fmt.Sprint(absent, attempts("Shared/annette@x/Sent")[:4], session(t, p.B, "bob@x", bobsWord, "SELECT INBOX", "FETCH 1:* BODY[]")); strings.Contains(said, "secret") {
		t.Errorf("the guest got %s", said)
	}
	if got := session(t, p.A, "annette@x", annsWord, "STATUS INBOX (MESSAGES)", "STATUS Closed (MESSAGES)"); !strings.Contains(got[0], "MESSAGES 1") || !strings.Contains(got[1], "MESSAGES 0") {
		t.Errorf("the owner gets %q", got)
	}
}

func TestLogsFilesAndOpenPagesGiveNothingAway(t *testing.T) {
	t.Parallel()
	p := startWithFile(t, allPorts, intruderAccounts+"annette-broken@x:{NOSUCH}x::::::userdb_quota_rule=?\n")
	deliverToAnn(t, p.A)
	session(t, p.A, "annette@x", annsWord, "SELECT INBOX", "FETCH 1 BODY[]", "SEARCH TEXT the-secret-body", "MOVE 1 Trash", "BAD "+annsWord)
	// A password typed as the name, and one sent too early.
	converse(p.A.IMAP, "", "", "t LOGIN "+annsWord+" annette@x\r\nt LOGOUT\r\n")
	converse(p.A.POP3, bareProxy, "192.0.2.9", "USER annette@x\r\nPASS "+annsWord+"\r\nQUIT\r\n")
	key := strings.TrimSpace(string(must.Get(os.ReadFile(filepath.Join(filepath.Dir(p.Accounts), "pair.key")))(t)))

	for _, s := range p.Servers() {
		for _, path := range []string{"/", "/metrics", "/readyz", "/api/status?history", "/api/fleet", "/pairs/x/api/status", "/api/sessions", "/api/loss",
			"/healthz/../api/sessions", "/page/..%2f..%2fapi/sessions", "//api/sessions", "/debug/pprof/goroutine?debug=2"} {
			c := must.Get(net.Dial("tcp", s.Admin))(t)
			fmt.Fprintf(c, "GET %s HTTP/1.0\r\n\r\n", path)
			page := must.Get(http.ReadResponse(bufio.NewReader(c), nil))(t)
			if text := string(must.Value(io.ReadAll(page.Body))); strings.Contains(text, "annette") || strings.Contains(text, "goroutine 1 ") {
				t.Errorf("without a token, %s shows %s", path, text)
			}
			c.Close()
		}
		if c, err := tls.Dial("tcp", s.Peer, &tls.Config{InsecureSkipVerify: true, MaxVersion: tls.VersionTLS12}); err == nil {
			c.Close()
			t.Error("the link takes TLS 1.2")
		}
	}
	must.Succeed(t, p.Stop())
	for _, s := range p.Servers() {
		for _, secret := range []string{annsWord, key, "the-secret"} {
			if strings.Contains(s.Log(), secret) {
				t.Errorf("the log has %q:\n%s", secret, s.Log())
			}
		}
		must.Succeed(t, filepath.WalkDir(s.Data, func(path string, entry fs.DirEntry, err error) error {
			if info, _ := entry.Info(); err == nil && path != s.Data && info.Mode()&0o077 != 0 {
				t.Errorf("%s has the mode %v", path, info.Mode())
			}
			return err
		}))
	}
}
