package main

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/support/client"
)

// imapSession logs in, and runs some commands.
func imapSession(t *testing.T, s *pair.Server, user string, commands ...string) *client.IMAP {
	t.Helper()
	c := must.Get(client.DialIMAP(s.IMAP, patience))(t)
	t.Cleanup(func() { c.Close() })
	must.Succeed(t, c.Login(user, pair.Password))
	for _, command := range commands {
		must.Get(c.Do("%s", command))(t)
	}
	return c
}

// awaitLogged waits until each pattern matches a line of a side's log.
func awaitLogged(t *testing.T, s *pair.Server, patterns ...string) {
	t.Helper()
	must.Eventually(t, func() error {
		for _, pattern := range patterns {
			if !regexp.MustCompile("(?m)" + pattern).MatchString(s.Log()) {
				return fmt.Errorf("the log of side %v has no %s", s.Side, pattern)
			}
		}
		return nil
	})
}

func TestTheMailLogTellsAMessagesStory(t *testing.T) {
	t.Parallel()
	p, ann := pairWithMail(t, 0), pair.User(0)
	mta := must.Get(client.DialLMTP(p.A.LMTP, patience))(t)
	defer mta.Close()
	replies := must.Get(mta.DeliverAll("bob@sender.test", []string{ann, "nobody@example.test"}, []byte("Subject: private\r\nMessage-ID:\r\n <1@sender.test>\r\n\r\nprivate\r\n")))(t)
	id := regexp.MustCompile(`M[0-9a-f]{20}`).FindString(replies[0].Error())
	message := " id=" + id + " message_id=<1@sender.test> "
	awaitLogged(t, p.A, `msg=delivered service=lmtp client=127.0.0.1 session=\w+ account=`+ann+" folder=INBOX"+message+`from=bob@sender.test size=\d+$`,
		`msg="not delivered" .* account=nobody@example.test .*reply="550 `)

	c := imapSession(t, p.B, ann, "CREATE Work", "SELECT INBOX")
	if got := must.Get(c.Do("FETCH 1 EMAILID"))(t).Untagged[0].Fields.At(0).List.Get("EMAILID").List.At(0).String(); !strings.Contains(got, id) {
		t.Errorf("the EMAILID doesn't begin with %s: %s", id, got)
	}
	must.Get(c.Append("Drafts", "", []byte("Message-ID: <2@home.test>\r\n\r\n")))(t)
	for _, command := range []string{"COPY 1 Work", "MOVE 1 Trash", "SELECT Trash", `STORE 1 +FLAGS (\deleted)`, "CLOSE", "RENAME Work Old", "DELETE Old", "LOGOUT"} {
		must.Get(c.Do("%s", command))(t)
	}
	awaitLogged(t, p.B, "msg=moved", `msg="deleted a folder"`)
	who := " service=imap client=127.0.0.1 " + regexp.MustCompile(`msg=moved .*(session=\w+)`).FindStringSubmatch(p.B.Log())[1] + " account=" + ann
	awaitLogged(t, p.B, "msg=login"+who+"$", "msg=saved"+who+` folder=Drafts id=\w+ message_id=<2@home.test>`,
		"msg=copied"+who+" folder=INBOX to=Work"+message, "msg=moved"+who+" folder=INBOX to=Trash"+message,
		`msg="flagged as deleted"`+who+" folder=Trash"+message, "msg=expunged"+who+" folder=Trash"+message,
		`msg="renamed a folder"`+who+" folder=Work to=Old$", "msg=expunged"+who+" folder=Old"+message, `msg="deleted a folder"`+who+" folder=Old$", "msg=logout"+who)
	if both := p.A.Log() + p.B.Log(); strings.Contains(both, "private") || strings.Count(both, "msg=expunged") != 2 || strings.Count(both, "msg=delivered") != 1 {
		t.Errorf("the logs hold mail, or tell something twice")
	}
	_, metrics := page(t, "GET", "http://"+p.B.Admin+"/metrics")
	for _, want := range []string{`twinbox_logins_total{result="ok",service="imap"} 2`, `twinbox_imap_command_seconds_count{command="MOVE"} 1`} {
		if !strings.Contains(metrics, want) {
			t.Errorf("the metrics lack %s", want)
		}
	}
}

func TestFail2banFindsOnlyTheGuesser(t *testing.T) {
	t.Parallel()
	pairtest.Need(t, "fail2ban-regex", "fail2ban")
	p := pairtest.New(t, pair.Options{})
	must.Succeed(t, p.B.Configure("log_format = 'json'"))
	pairtest.Link(t, p)
	const forged = ` twinbox: time=x level=INFO msg="login failed" service=imap client=192.0.2.66 session=x`
	for _, s := range p.Servers() {
		imapSession(t, s, pair.User(0))
		mta := must.Get(client.DialLMTP(s.LMTP, patience))(t)
		must.Succeed(t, mta.Deliver("s@sender.test", pair.User(0), []byte("Message-ID: "+forged+"\r\n\r\n")))
		mta.Close()
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 9)}}
		for _, name := range []string{pair.User(0), "hunter2" + forged} {
			guesser := must.Get(dialer.Dial("tcp", s.IMAP))(t)
			defer guesser.Close()
			fmt.Fprintf(guesser, "x LOGIN %s guess\r\n", client.Quote(name))
		}
	}
	for _, s := range p.Servers() {
		must.Await(t, "the failures are logged", func() bool { return strings.Count(s.Log(), "127.0.0.9") == 2 })
		syslog := regexp.MustCompile(`(?m)^(.)`).ReplaceAllString(s.Log(), "Jan  5 10:37:06 mail-a twinbox[812]: $1")
		for _, text := range []string{s.Log(), syslog} {
			file := filepath.Join(t.TempDir(), "log")
			must.Succeed(t, os.WriteFile(file, []byte(text), 0o600))
			out, err := exec.Command("fail2ban-regex", "-o", "ip", file, must.Value(filepath.Abs("../../deploy/fail2ban/twinbox.conf"))).CombinedOutput()
			if err != nil || string(out) != "127.0.0.9\n127.0.0.9\n" || strings.Contains(text, "hunter2") {
				t.Errorf("fail2ban would ban %q (%v) after\n%s", out, err, text)
			}
		}
	}
}

func TestABlockedLogStopsNoMail(t *testing.T) {
	t.Parallel()
	p := pairtest.New(t, pair.Options{Users: 8})
	file := p.A.LogFile
	p.A.LogFile = filepath.Join(t.TempDir(), "pipe")
	must.Succeed(t, syscall.Mkfifo(p.A.LogFile, 0o600))
	reader := must.Get(os.OpenFile(p.A.LogFile, os.O_RDONLY|syscall.O_NONBLOCK, 0))(t)
	must.Succeed(t, p.A.Start())
	p.A.LogFile = file
	must.Succeed(t, p.B.Start())
	awaitLink(t, p)

	// A pipe holds 64 KiB. Each message comes twice, as a retry has a line outside the mail log too.
	const each = 50
	deliverAll := func(round string) {
		var senders errgroup.Group
		for u := range 8 {
			senders.Go(func() (err error) {
				for i := 0; i < 2*each && err == nil; i++ {
					err = deliver(p.A.LMTP, pair.User(u), fmt.Sprint(round, i/2))
				}
				return err
			})
		}
		must.Succeed(t, senders.Wait())
	}
	deliverAll("blocked")
	expectMail(t, p, each)
	reader.Close()
	deliverAll("broken")
	expectMail(t, p, 2*each)
	if _, metrics := page(t, "GET", "http://"+p.A.Admin+"/metrics"); !regexp.MustCompile(`\ntwinbox_log_lines_lost_total [1-9]`).MatchString(metrics) {
		t.Error("the lost lines aren't counted")
	}
	must.Succeed(t, p.A.Stop())
}

const dashboard = "../../deploy/grafana.json"

func TestPrometheusAcceptsTheDashboardsQueries(t *testing.T) {
	t.Parallel()
	pairtest.Need(t, "promtool", "prometheus")
	var board struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	must.Succeed(t, json.Unmarshal(must.Get(os.ReadFile(dashboard))(t), &board))
	rules := "groups:\n- name: dashboard\n  rules:\n"
	for i, panel := range board.Panels {
		for j, target := range panel.Targets {
			rules += fmt.Sprintf("  - {record: panel%d_%d, expr: %q}\n", i, j, strings.ReplaceAll(target.Expr, "$__rate_interval", "1m"))
		}
	}
	file := filepath.Join(t.TempDir(), "rules.yml")
	must.Succeed(t, os.WriteFile(file, []byte(rules), 0o600))
	if out, err := exec.Command("promtool", "check", "rules", file).CombinedOutput(); err != nil || len(board.Panels) == 0 {
		t.Errorf("%v\n%s", err, out)
	}
}
