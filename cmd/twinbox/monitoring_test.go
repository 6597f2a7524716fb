package main

import (
	"encoding/base64"
	"encoding/json"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/support/client"
)

func TestPrometheusAcceptsTheMetricsAndAlerts(t *testing.T) {
	t.Parallel()
	pairtest.Need(t, "promtool", "prometheus")
	const rules = "../../deploy/alerts.yml"
	_, metrics := page(t, "GET", "http://"+pairWithMail(t, 1).A.Admin+"/metrics")
	for _, args := range [][]string{{"check", "metrics"}, {"check", "rules", rules}, {"test", "rules", "testdata/alerts_test.yml"}} {
		cmd := exec.Command("promtool", args...)
		cmd.Stdin = strings.NewReader(metrics)
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Errorf("promtool %s: %v\n%s", args, err, out)
		}
	}
	text := append(must.Get(os.ReadFile(rules))(t), must.Get(os.ReadFile(dashboard))(t)...)
	for _, name := range regexp.MustCompile(`twinbox_\w+`).FindAllString(string(text), -1) {
		if !regexp.MustCompile(`\n` + name + `[ {]`).MatchString(metrics) {
			t.Errorf("an alert needs %s, which the server doesn't have", name)
		}
	}
}

func TestLogsHoldNoPasswordsOrMail(t *testing.T) {
	t.Parallel()
	p := pairtest.New(t, pair.Options{Config: "log_level = \"debug\"\nlog_format = \"json\"\nmax_message_size = \"4KiB\""})
	// Everything secret has this in it. So have a typo in the account file, and a password typed as the name.
	const secret = "hush"
	accounts := "ann@x:{PLAIN}hush-password\nfull@x:{PLAIN}hush::::::userdb_quota_rule=*:bytes=1\n"
	must.Succeed(t, os.WriteFile(p.Accounts, []byte(accounts), 0o600))
	must.Succeed(t, p.Start(t.Context()))
	awaitLink(t, p)
	must.Succeed(t, deliver(p.A.LMTP, "ann@x", "hush subject\r\n\r\nhush body"))
	if deliver(p.A.LMTP, "full@x", "hush") == nil || deliver(p.B.LMTP, "ann@x", strings.Repeat(secret, 2000)) == nil {
		t.Error("took mail that is too large")
	}
	plain := base64.StdEncoding.EncodeToString([]byte("\x00ann@x\x00hush-wrong"))
	for _, commands := range [][]string{
		{"LOGIN ann@x hush-wrong"}, {"AUTHENTICATE PLAIN " + plain}, {"LOGIN hush-password ann@x"}, {"LOGIN ann@x hush-password extra"},
		{"LOGIN ann@x hush-password", "APPEND INBOX {4+}\r\nhush", "SELECT INBOX", "SEARCH TEXT hush", "FETCH 1:* BODY[]", "HUSH hush"},
	} {
		c, err := client.DialIMAP(p.B.IMAP, patience)
		must.Succeed(t, err)
		for _, line := range commands {
			c.Do("%s", line) // many are refused, on purpose
		}
		c.Close()
	}
	expect(t, p.A, "inspect --folder INBOX ann@x", 0, "hush subject")
	must.Succeed(t, os.WriteFile(p.Accounts, []byte(accounts+"bob@x;{PLAIN}hush\n"), 0o600))
	must.Await(t, "the typo is logged", func() bool {
		deliver(p.A.LMTP, "bob@x", secret)
		return strings.Contains(p.A.Log(), "line 3")
	})
	must.Succeed(t, p.Stop())

	c, err := config.Load(p.A.ConfigFile)
	must.Succeed(t, err)
	keys, _ := c.Peer.Keys()
	tokens, _ := c.AdminTokens()
	for line := range strings.Lines(p.A.Log() + p.B.Log()) {
		for _, s := range []string{secret, plain, keys[0], tokens[0]} {
			if strings.Contains(strings.ToLower(line), strings.ToLower(s)) {
				t.Errorf("%q is in the log: %s", s, line)
			}
		}
		if !json.Valid([]byte(line)) {
			t.Errorf("not JSON: %s", line)
		}
	}
}
