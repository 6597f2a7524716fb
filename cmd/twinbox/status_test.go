package main

import (
	"bytes"
	"crypto/rand"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"regexp"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/admin"
	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/inspect"
	"twinbox.dev/twinbox/internal/lab/client"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/status"
)

// expect runs a command on a server's configuration, and checks its exit code and what it prints.
func expect(t *testing.T, s *pair.Server, line string, code int, patterns ...string) []byte {
	t.Helper()
	cmd := command(t, append(strings.Fields(line), "--config", s.ConfigFile)...)
	out, _ := cmd.CombinedOutput()
	if got := cmd.ProcessState.ExitCode(); got != code {
		t.Errorf("%s: exit code %d, want %d\n%s", line, got, code, out)
	}
	for _, pattern := range patterns {
		if !regexp.MustCompile(pattern).Match(out) {
			t.Errorf("%s: found no %q in\n%s", line, pattern, out)
		}
	}
	return out
}

func awaitStatus(t *testing.T, s *pair.Server, what string, holds func(status.Pair) bool) {
	t.Helper()
	must.Await(t, what, func() bool {
		p, err := admin.Client{Address: s.Admin}.Status(t.Context())
		return err == nil && holds(p)
	})
}

func awaitCalm(t *testing.T, p *pair.Pair) {
	t.Helper()
	awaitStatus(t, p.A, "the pair has caught up", func(p status.Pair) bool {
		return p.Health == status.OK && p.Sides[0].Backlog.Accounts+p.Sides[1].Backlog.Accounts == 0
	})
}

// patientPair has a lease that a busy machine doesn't break.
func patientPair(t *testing.T) *pair.Pair {
	p := pairtest.Start(t, pair.Options{Config: `peer.lease = "4s"`})
	awaitCalm(t, p)
	return p
}

func TestStatusFollowsAnOutage(t *testing.T) {
	t.Parallel()
	p := patientPair(t)
	expect(t, p.B, "status", 0, "^OK: linked", `link +linked for \S+ +linked for`, `disk only +no mail +no mail`)

	p.Wire.Cut()
	for i := range 3 {
		must.Succeed(t, deliver(p.A.LMTP, pair.User(0), fmt.Sprint(i)))
	}
	awaitStatus(t, p.A, "the mail has aged", func(p status.Pair) bool { return p.Sides[0].Backlog.Oldest >= 1 })
	expect(t, p.A, "status", 1, "^WARNING: apart", `disk only +3 messages, \d+ B, for up to \d+s +\?`, "set admin.peer")
	expect(t, p.A, "status --json", 1, `"state":"apart"`, `"oldest_account":"u0@`)
	if _, open := page(t, "GET", "http://"+p.A.Admin+"/api/status"); strings.Contains(open, "u0@") {
		t.Errorf("an account is named without the token: %s", open)
	}
	if _, text := page(t, "GET", "http://"+p.A.Admin+"/metrics"); !strings.Contains(text, "\ntwinbox_backlog_messages 3\n") ||
		!strings.Contains(text, "\ntwinbox_ack_seconds_count 3\n") {
		t.Errorf("the metrics miss the three messages:\n%s", text)
	}

	must.Succeed(t, p.B.Stop())
	expect(t, p.B, "status", 2, "^CRITICAL: side b is down")
	must.Succeed(t, p.B.Configure(fmt.Sprintf("admin.peer = %q", p.A.Admin)))
	must.Succeed(t, p.B.Start())
	awaitStatus(t, p.B, "b sees a without a link", func(p status.Pair) bool { return p.Sides[0].Backlog.Messages == 3 })

	p.Wire.Heal()
	awaitCalm(t, p)
	_, text := page(t, "GET", "http://"+p.A.Admin+"/metrics")
	if !strings.Contains(text, `twinbox_lag_seconds_bucket{le="0.5"} 0`) || strings.Contains(text, "twinbox_lag_seconds_count 0") {
		t.Errorf("the lag doesn't show the outage:\n%s", text)
	}
	expect(t, &pair.Server{ConfigFile: "absent"}, "status", 3, "^UNKNOWN")
	expect(t, &pair.Server{ConfigFile: "absent"}, "status --json", 3, `^{"health":3,.*absent`)
}

// The names are read from the document that promises them.
func TestStatusKeepsItsJSONNames(t *testing.T) {
	t.Parallel()
	side := status.Side{Error: "rare", Backlog: status.Backlog{Account: "rare"}}
	text := must.Get(json.Marshal(status.Pair{CatchUp: &status.CatchUp{ETA: 1}, Sides: [2]status.Side{side, side}}))(t)
	var pair map[string]any
	must.Succeed(t, json.Unmarshal(text, &pair))
	sides, _ := pair["sides"].([]any)
	if len(sides) != 2 {
		t.Fatalf("there are no two sides in %s", text)
	}
	a := sides[0].(map[string]any)
	document := string(must.Get(os.ReadFile("../../docs/monitoring.md"))(t))
	for row, object := range map[string]any{"the pair": pair, "a side": a, "`backlog`": a["backlog"], "`catch_up`": pair["catch_up"]} {
		line := regexp.MustCompile(`\n\| ` + row + ` \| (.+)`).FindStringSubmatch(document)
		if line == nil {
			t.Fatalf("the document has no row for %s", row)
		}
		have, _ := object.(map[string]any)
		for _, name := range regexp.MustCompile("`(\\w+)`(?: \\(.*?\\))?").FindAllStringSubmatch(line[1], -1) {
			if _, found := have[name[1]]; !found {
				t.Errorf("%s has lost the name %q", row, name[1])
			}
		}
	}
}

func TestStatusEstimatesACatchUp(t *testing.T) {
	t.Parallel()
	const users = 100
	p := pairtest.Start(t, pair.Options{Users: users, Config: `peer.lease = "10s"`})
	awaitCalm(t, p)
	p.Wire.Cut()
	for i := range users {
		noise := make([]byte, 48<<10)
		rand.Read(noise)
		must.Succeed(t, deliver(p.A.LMTP, pair.User(i), "noise\r\n\r\n"+base64.StdEncoding.EncodeToString(noise)))
	}
	p.Wire.SetRate(512 << 10)
	p.Wire.Heal()
	awaitStatus(t, p.B, "b tells how long a's backlog will take", func(p status.Pair) bool {
		return p.State == status.CatchingUp && p.CatchUp.Done > 0 && p.CatchUp.ETA > 0 && p.Sides[0].Backlog.Messages > 0
	})
	p.Wire.SetRate(0)
	awaitCalm(t, p)
}

func TestInspectChangesNothingAndExplainsPromotions(t *testing.T) {
	t.Parallel()
	p, user := patientPair(t), pair.User(0)
	look := func(s *pair.Server) (found inspect.Pair) {
		must.Succeed(t, json.Unmarshal(expect(t, s, "inspect --json --folder INBOX "+user, 0), &found))
		return found
	}
	breakAndDeliver := func(subject string) {
		p.Wire.Cut()
		for _, s := range p.Servers() {
			must.Succeed(t, deliver(s.LMTP, user, subject+s.Side.String()))
		}
	}

	// Had looking counted as serving, both sides would have served the folder.
	breakAndDeliver("first ")
	inbox(p.A.IMAP, user, pair.Password)
	expect(t, p.A, "inspect "+user, 0, `INBOX +a +1 .* served alone`)
	before := look(p.B)
	expect(t, p.B, "inspect "+user, 0, `INBOX +b +0 .* 1 more not numbered yet`)
	if after := look(p.B); !reflect.DeepEqual(before, after) {
		t.Errorf("looking changed\n%v to\n%v", before, after)
	}
	p.Wire.Heal()
	awaitCalm(t, p)
	expect(t, p.B, "inspect "+user, 0, `INBOX +both +2 `, "No promotions")

	breakAndDeliver("\x1b[31m ")
	inbox(p.A.IMAP, user, pair.Password)
	inbox(p.B.IMAP, user, pair.Password)
	shown := [2]inspect.Message{look(p.A).Sides[0].Messages[2], look(p.B).Sides[1].Messages[2]}
	p.Wire.Heal()
	awaitCalm(t, p)
	for _, m := range look(p.A).Sides[0].Messages[2:] {
		old := shown[0]
		if m.ID != old.ID {
			old = shown[1]
		}
		out := expect(t, p.B, "inspect --folder INBOX "+user, 0, fmt.Sprintf(`INBOX +%d +UID %d +both sides served`, old.UID, m.UID))
		if bytes.ContainsRune(out, '\x1b') {
			t.Errorf("a subject reaches the terminal raw: %q", out)
		}
	}
	expect(t, p.A, "inspect --folder Inbox "+user, 0, "both sides served")
	expect(t, p.A, "inspect --folder Absent "+user, 1, `no folder "Absent"`)
	expect(t, p.A, "inspect nobody@example.test", 1, "no account")
}

func TestResumeAsksFirst(t *testing.T) {
	t.Parallel()
	p := pairWithMail(t, 1)
	expect(t, p.A, "resume --yes", 0, "needs no override")
	must.Succeed(t, p.A.Snapshot("old"))
	must.Succeed(t, deliver(p.A.LMTP, pair.User(0), "lost with b"))
	must.Succeed(t, p.Stop())
	must.Succeed(t, p.A.Restore("old"))
	must.Succeed(t, p.A.Start())
	must.Succeed(t, p.A.WaitReady(t.Context()))

	expect(t, p.A, "resume", 1, "gone for good", "stays missing", "nothing was changed")
	expect(t, p.A, "status", 2, "^CRITICAL: side a answers no IMAP.*twinbox resume")
	succeeds(t, "yes\n", "resume", "--config", p.A.ConfigFile)
	if got := inbox(p.A.IMAP, pair.User(0), pair.Password); got != 1 || readyz(p.A) != "ready, alone" {
		t.Errorf("after the override: %d messages, and %s", got, readyz(p.A))
	}
}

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
	text, err := os.ReadFile(rules)
	must.Succeed(t, err)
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
	key, _ := c.Peer.Key()
	token, _ := c.AdminToken()
	for line := range strings.Lines(p.A.Log() + p.B.Log()) {
		for _, s := range []string{secret, plain, string(key), token} {
			if strings.Contains(strings.ToLower(line), strings.ToLower(s)) {
				t.Errorf("%q is in the log: %s", s, line)
			}
		}
		if !json.Valid([]byte(line)) {
			t.Errorf("not JSON: %s", line)
		}
	}
}

func TestANewerDiskFormatIsRefused(t *testing.T) {
	t.Parallel()
	p := pairWithMail(t, 1)
	must.Succeed(t, p.A.Stop())
	path := filepath.Join(p.A.Data, "label")
	label, err := os.ReadFile(path)
	must.Succeed(t, err)
	must.Succeed(t, os.WriteFile(path, []byte("twinbox format 999 and who knows what\n"), 0o600))
	refuses(t, "run a newer release", "serve", "--config", p.A.ConfigFile)
	must.Succeed(t, os.WriteFile(path, label, 0o600))
	must.Succeed(t, p.A.Start())
	awaitLink(t, p)
	expectMail(t, p, 1)
}
