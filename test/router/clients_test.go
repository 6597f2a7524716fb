package router_test

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/lab/postfixtest"
)

func mailOf(size int) string {
	var text strings.Builder
	for text.WriteString("Subject: numbers\r\n\r\n"); text.Len() < size; {
		fmt.Fprintf(&text, "%070d\r\n", text.Len())
	}
	return text.String()
}

func TestRealClientsWorkThroughARouter(t *testing.T) {
	for program, debian := range map[string]string{"mbsync": "isync", "mpop": "mpop", "curl": "curl"} {
		pairtest.Need(t, program, debian)
	}
	t.Parallel()
	s := newSite(t, 1, pair.Options{Users: 1, Config: behind})
	s.route()
	user, message, dir := pair.User(0), mailOf(3<<20), t.TempDir()
	run := func(program string, args ...string) string {
		t.Helper()
		out, err := exec.CommandContext(t.Context(), program, args...).CombinedOutput()
		if err != nil {
			t.Fatalf("%s: %v\n%.2000s", program, err, out)
		}
		return string(out)
	}
	write := func(name, text string) string {
		must.Succeed(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
		return filepath.Join(dir, name)
	}
	port := func(flag string) string { _, port, _ := net.SplitHostPort(s.at[flag]); return port }
	curl := func(args ...string) string {
		return run("curl", append(args, "-sS", "--ssl-reqd", "--cacert", s.cert, "--user", user+":"+pair.Password)...)
	}
	holdsIt := func(pattern string) {
		t.Helper()
		files := must.Get(filepath.Glob(filepath.Join(dir, pattern)))(t)
		_, body, _ := strings.Cut(strings.ReplaceAll(message, "\r", ""), "\n\n")
		if len(files) != 1 || !strings.HasSuffix(string(must.Get(os.ReadFile(files[0]))(t)), body) {
			t.Errorf("%s lacks the message: %v", pattern, files)
		}
	}

	curl("imaps://"+s.at["imaps"]+"/INBOX", "--upload-file", write("mail", message))
	if curl("pop3s://"+s.at["pop3s"]+"/1") != message {
		t.Error("curl has read something else by POP3")
	}
	run("mbsync", "--all", "--config", write("mbsyncrc", fmt.Sprintf("IMAPStore far\nHost localhost\nPort %s\nUser %s\nPass %s\nSSLType STARTTLS\nCertificateFile %s\n\n"+
		"MaildirStore near\nInbox %s/synced\n\nChannel all\nFar :far:\nNear :near:\nCreate Near\nSyncState *\n", port("imap"), user, pair.Password, s.cert, dir)))
	holdsIt("synced/*/*")
	for _, sub := range []string{"cur", "new", "tmp"} {
		must.Succeed(t, os.MkdirAll(filepath.Join(dir, "popped", sub), 0o700))
	}
	run("mpop", "--host=localhost", "--port="+port("pop3"), "--user="+user, "--passwordeval=echo "+pair.Password, "--tls=on", "--tls-trust-file="+s.cert,
		"--pipelining=on", "--keep=off", "--delivery=maildir,"+dir+"/popped", "--uidls-file="+dir+"/uidls")
	holdsIt("popped/*/*")
	expect(t, "after mpop", curl("imap://"+s.at["imap"]+"/", "--request", "STATUS INBOX (MESSAGES)"), "* STATUS INBOX (MESSAGES 0)")
}

// The router's machine has the whole message, and the server's whole answer to RETR has left it, long before the client does.
func TestPOP3DeletesNothingThatHasOnlyReachedTheRouter(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, pair.Options{Users: 1, Config: behind})
	s.route()
	s.deliver(0, mailOf(500<<10))
	all := "USER " + pair.User(0) + "\r\nPASS " + pair.Password + "\r\nRETR 1\r\nDELE 1\r\nQUIT"
	left := func() string {
		return dial(t, elsewhere, s.at["imap"]).say("a LOGIN "+pair.User(0)+" "+pair.Password+"\r\nb STATUS INBOX (MESSAGES)\r\nc LOGOUT", "* STATUS")
	}
	stuck := dial(t, elsewhere, s.at["pop3"])
	must.Succeed(t, stuck.Conn.(*net.TCPConn).SetReadBuffer(4<<10))
	stuck.say(all, "Subject:")
	for range 20 { // time for the server to get it wrong
		expect(t, "while the mail is on its way", left(), "* STATUS INBOX (MESSAGES 1)")
	}
	stuck.Close()
	must.Await(t, "the session to end", func() bool { return strings.Contains(s.page("/metrics"), `twinbox_route_sessions{service="pop3"} 0`) })
	expect(t, "after the break", left(), "* STATUS INBOX (MESSAGES 1)")

	dial(t, elsewhere, s.at["pop3"]).say(all, "+OK Goodbye")
	expect(t, "after a whole session", left(), "* STATUS INBOX (MESSAGES 0)")
}

func TestPostfixRefusesMailForAFullAccountOfAFleet(t *testing.T) {
	postfixtest.Need(t)
	t.Parallel()
	s := newSite(t, 1, pair.Options{Users: 1, Config: behind})
	must.Get(s.Run(t.Context(), "secret\n", "account", "add", "small@example.test", "--quota", "100KiB"))(t)
	s.route()
	shipped := strings.NewReplacer("127.0.0.1:7090", s.router.Socketmap, "127.0.0.1:7092", s.at["quota"]).Replace(postfixtest.Shipped(t, "postfix-fleet.cf"))
	check := regexp.MustCompile(`check_policy_service .*`).FindString(shipped)
	mta := postfixtest.Start(t, s.Pairs[0], fmt.Sprintf("%s\nsmtpd_recipient_restrictions = %s\nsmtpd_end_of_data_restrictions = %[2]s\n", shipped, check))
	large := []byte(mailOf(200 << 10))
	must.Await(t, "a refusal", func() bool { return strings.Contains(fmt.Sprint(mta.Submit("small@example.test", large)), ".2.2 ") })
	must.Succeed(t, mta.Submit(pair.User(0), large))
	must.Succeed(t, mta.Submit("small@example.test", []byte(mailOf(1000))))
	mta.AwaitLogged(t, "status=sent", 2)
}

func TestARouterTellsPostfixWhoIsFull(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, pair.Options{Users: 1, Config: behind})
	must.Get(s.Run(t.Context(), "secret\n", "account", "add", "small@example.test", "--quota", "100KiB"))(t)
	s.route()
	postfix := dial(t, "127.0.0.1", s.at["quota"])
	ask := func(recipient string, size int) string {
		fmt.Fprintf(postfix, "request=smtpd_access_policy\nrecipient=%s\nsize=%d\n\n", recipient, size)
		return postfix.say("", "action=")
	}
	must.Await(t, "a refusal", func() bool { return strings.Contains(ask("small+lists@example.test", 1<<20), ".2.2 ") })
	for _, recipient := range []string{pair.User(0), "nobody@example.test", "friend@elsewhere.test"} {
		expect(t, recipient, ask(recipient, 1<<20), "action=DUNNO")
	}
	expect(t, "a small message", ask("small@example.test", 1000), "action=DUNNO")
	s.Pairs[0].A.Kill()
	s.Pairs[0].B.Kill()
	expect(t, "with its pair away", ask("small@example.test", 1<<20), "action=DUNNO")
}
