package main

import (
	"fmt"
	"net"
	"net/http"
	"net/textproto"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/support/client"
	"twinbox.dev/twinbox/internal/support/trust"
)

// reload gives a server a new configuration, and waits until it has logged these words once more.
func reload(t *testing.T, s *pair.Server, config, logs string) {
	t.Helper()
	before := strings.Count(s.Log(), logs)
	must.Succeed(t, s.Configure(config))
	s.Reload()
	must.Await(t, "the server logs "+logs, func() bool { return strings.Count(s.Log(), logs) > before })
}

func TestSIGHUPAppliesWhatItCanAndNamesTheRest(t *testing.T) {
	t.Parallel()
	const token = "a token that is long enough"
	p := pairtest.Start(t, pair.Options{Config: "mail_log = false"})
	session := must.Get(client.DialIMAP(p.A.IMAP, patience))(t)
	defer session.Close()
	must.Succeed(t, session.Login(pair.User(0), pair.Password))
	tokenWorks := func() bool {
		request := must.Get(http.NewRequest("GET", "http://"+p.A.Admin+"/debug/pprof/", nil))(t)
		request.Header.Set("Authorization", "Bearer "+token)
		response := must.Get(http.DefaultClient.Do(request))(t)
		response.Body.Close()
		return response.StatusCode == http.StatusOK
	}
	greetsAnMTAFromAfar := func() bool {
		conn := must.Get(net.Dial("tcp", p.A.LMTP))(t)
		defer conn.Close()
		conn.SetDeadline(time.Now().Add(patience))
		text := textproto.NewConn(conn)
		text.PrintfLine("PROXY TCP4 192.0.2.7 127.0.0.1 1000 24")
		_, _, err := text.ReadResponse(220)
		return err == nil
	}

	const proxied = "lmtp.proxy_from = ['127.0.0.1']\n"
	reload(t, p.A, proxied+"mail_log = false", "applied=lmtp.proxy_from\n")
	if tokenWorks() || greetsAnMTAFromAfar() {
		t.Fatal("a stranger was let in")
	}
	open := proxied + fmt.Sprintf("lmtp.allow = ['192.0.2.0/24']\nadmin.operators.ann = %q\n", trust.KeyOfToken(token))
	reload(t, p.A, open+"mail_log = false\nsasl.allow = ['192.0.2.1']\npeer.lease = '9s'\nimap.max_connections = 7", "keys=imap.max_connections,peer.lease\n")
	if !tokenWorks() || !greetsAnMTAFromAfar() {
		t.Error("the new operator or the new MTA was not let in")
	}
	reload(t, p.A, "colour = 1", `unknown key \"colour\"`)
	if !tokenWorks() {
		t.Error("a file with an error changed something")
	}

	must.Succeed(t, deliver(p.B.LMTP, pair.User(0), "one"))
	if strings.Contains(p.A.Log(), "service=imap") {
		t.Error("the mail log was on too early")
	}
	reload(t, p.A, "", "applied=mail_log,")
	if tokenWorks() {
		t.Error("a token still works after its operator was taken out")
	}
	must.Succeed(t, deliver(p.A.LMTP, pair.User(0), "two"))
	must.Await(t, "the mail log is on", func() bool { return strings.Contains(p.A.Log(), "service=lmtp") })
	if got := must.Get(session.Do("EXAMINE INBOX"))(t).Folder().Messages; got != 2 {
		t.Errorf("a session from before the reloads sees %d messages, want 2", got)
	}
}
