package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/lab/watch"
	"twinbox.dev/twinbox/internal/ops/manage"
	"twinbox.dev/twinbox/internal/support/client"
)

// expectFolders checks how many messages a user's folders show on both sides.
func expectFolders(t *testing.T, p *pair.Pair, user string, want map[string]uint32) {
	t.Helper()
	for _, s := range p.Servers() {
		must.Succeed(t, hasFolders(imapSession(t, s, user), want))
	}
}

func hasFolders(c *client.IMAP, want map[string]uint32) error {
	for folder, messages := range want {
		result, err := c.Do("STATUS %s (MESSAGES)", folder)
		if got := result.Folder().Messages; err != nil || got != messages {
			return fmt.Errorf("%s has %d messages, want %d (%v)", folder, got, messages, err)
		}
	}
	return nil
}

func TestAnOperatorSearchesMovesAndExpunges(t *testing.T) {
	t.Parallel()
	p, ann, bob := pairtest.Start(t, pair.Options{Users: 2, Config: "quota.default = '1MiB'"}), pair.User(0), pair.User(1)
	awaitLink(t, p)
	for _, user := range []string{ann, bob} {
		must.Succeed(t, deliver(p.A.LMTP, user, "=?utf-8?q?Your_pr=C3=AFze=1B[2J?="))
		must.Succeed(t, deliver(p.B.LMTP, user, "Lunch"))
	}
	expect(t, p.A, "quota "+ann, 0, ann+`  \d+ B, 0% of 1.0 MiB  2 of 5000000 messages`)
	expect(t, p.B, "folders --all --folder INBOX", 0, `^`+ann+`  INBOX  2 messages, 2 unseen.*\n`+bob+`  INBOX.*\n$`)
	expect(t, p.A, "mail search --all --subject PRÏZE", 0, `^(\S+  INBOX  UID \d+  M\w+  .* Your prïze\?\[2J\n){2}$`)
	var lunch manage.Message
	must.Succeed(t, json.Unmarshal(expect(t, p.A, "mail search "+ann+" --json --text lunch --since 1d --no-flag \\Seen", 0), &lunch))
	expect(t, p.A, "mail search --all --before 1d", 0, "^$")

	for line, why := range map[string]string{
		"--all --subject lunch":                        "--folder",
		"--all --folder INBOX":                         "--every-message",
		"--all --folder INBOX --subject= --since 1d":   "empty",
		"--all --folder INBOX --no-flag \\Sen":         "no flag",
		"--all --folder INBOX --no-flag Seen":          "backslash",
		"--folder INBOX --every-message":               "name one account",
		ann + " --folder Nowhere --every-message":      "no folder",
		"u0+x@example.test --folder * --every-message": "no such account",
	} {
		expect(t, p.A, "mail expunge "+line, 1, why)
	}
	expect(t, p.A, "mail expunge --all --folder * --every-message --dry-run", 0, "Would expunge 4 messages")
	expect(t, p.A, "mail move --all --folder * --subject prïze --into Nowhere", 1, "no folder")
	expectFolders(t, p, ann, map[string]uint32{"INBOX": 2})

	expect(t, p.A, "mail move --all --folder * --subject prïze --into Junk", 0, "Moved 2 messages")
	expect(t, p.B, "mail expunge "+ann+" --folder INBOX --id "+lunch.ID, 0, "Expunged 1 message")
	expect(t, p.B, "mail expunge "+bob+" --folder \\Junk --every-message", 0, "Expunged 1 message")
	expectFolders(t, p, ann, map[string]uint32{"INBOX": 0, "Junk": 1})
	expectFolders(t, p, bob, map[string]uint32{"INBOX": 1, "Junk": 0})
	must.Await(t, "the logs name the operator", func() bool {
		both := p.A.Log() + p.B.Log()
		return strings.Contains(both, `action="mail expunge" account=`+ann) && strings.Contains(both, ann+` user="the admin token" folder=INBOX id=`+lunch.ID)
	})

	p.B.Kill()
	must.Await(t, "side a is alone", func() bool { return readyz(p.A) == "ready, alone" })
	expect(t, p.A, "mail search --all", 1, "--apart")
	expect(t, p.A, "mail search --all --apart --subject lunch", 0, "^The sides are not linked, so this acts on side a only.\n"+bob+".*\n$")
	expect(t, p.A, "quota --all --json", 0, `"messages":1,"quota":1048576`)
}

func TestAnOperatorEndsSessionsOnBothSides(t *testing.T) {
	t.Parallel()
	p, ann, bob := pairtest.Start(t, pair.Options{Users: 2}), pair.User(0), pair.User(1)
	awaitLink(t, p)
	anns, bobs := []*client.IMAP{imapSession(t, p.A, ann), imapSession(t, p.B, ann, "SELECT INBOX")}, imapSession(t, p.B, bob)
	expect(t, p.A, "sessions", 0, ann+"  side a  imap  from 127.0.0.1", ann+"  side b", bob+"  side b")
	expect(t, p.A, "sessions end", 1, "name an account")
	expect(t, p.A, "sessions end --client 127.0.0.1 --dry-run", 0, "Would end 3 sessions")
	expect(t, p.A, "sessions end --json "+ann, 0, `^(\{"side":"[ab]","service":"imap",.*\n){2}$`)
	for _, c := range anns {
		if _, err := c.Do("NOOP"); err == nil {
			t.Error("a session goes on")
		}
	}
	must.Get(bobs.Do("NOOP"))(t)
}

func TestAnOperatorChangesQuotaAndMembers(t *testing.T) {
	t.Parallel()
	p, ann, bob := pairtest.New(t, pair.Options{Users: 2}), pair.User(0), pair.User(1)
	const help = "help@example.test"
	text := string(must.Get(os.ReadFile(p.Accounts))(t)) + help + ":::::/home/help::userdb_quota_rule=*:storage=1G userdb_x=y\n"
	var files []string
	for _, s := range p.Servers() { // a file for each side
		files = append(files, filepath.Join(s.Dir, "passwd"))
		must.Succeed(t, os.WriteFile(files[s.Side], []byte(text), 0o600))
		must.Succeed(t, s.Configure(fmt.Sprintf("accounts = %q", files[s.Side])))
	}
	must.Succeed(t, p.Start(t.Context()))
	awaitLink(t, p)

	expect(t, p.A, "account set "+help+" --quota 1 --dry-run --json", 0, `"quota":1\b`)
	expect(t, p.A, "account set "+help+" --add-member nobody@example.test", 1, "no such account")
	expect(t, p.A, "account set "+help+" --add-member "+ann+","+bob, 0, "quota 1GiB  shared by "+ann+", "+bob)
	member := imapSession(t, p.B, help+"*"+bob)
	must.Succeed(t, deliver(p.B.LMTP, help, "fits"))
	expect(t, p.A, "account set "+help+" --remove-member "+bob+" --messages 1", 0)
	expect(t, p.A, "account set "+help+" --remove-member "+bob, 1, "no member")
	if _, err := member.Do("NOOP"); err == nil || inbox(p.B.IMAP, help+"*"+ann, pair.Password) != 1 || deliver(p.B.LMTP, help, "doesn't") == nil {
		t.Error("side b hasn't followed")
	}
	if got := string(must.Get(os.ReadFile(files[1]))(t)); !strings.Contains(got, ":/home/help::") || !strings.Contains(got, " userdb_x=y\n") {
		t.Errorf("the rest of the line has gone:\n%s", got)
	}

	// While apart, a later quota must not bring an old password back.
	p.Wire.Cut()
	succeeds(t, "new\n", "account", "passwd", ann, "--scheme", "PLAIN", "--config", p.A.ConfigFile)
	expect(t, p.B, "account set "+ann+" --quota 2GiB", 0, "next linked")
	p.Wire.Heal()
	for _, file := range files {
		must.Await(t, "each side has both changes", func() bool {
			return strings.Contains(string(must.Get(os.ReadFile(file))(t)), ann+":{PLAIN}new::::::userdb_quota_rule=*:bytes=2147483648")
		})
	}
}

// Both sides take mail, and an operator keeps moving and expunging some of it, while each side in turn is killed.
func TestCommandsUnderLoadAndCrashesTakeOnlyWhatTheyName(t *testing.T) {
	t.Parallel()
	const users = 4
	p := pairtest.New(t, pair.Options{Users: users})
	for i, s := range p.Servers() {
		must.Succeed(t, s.Configure(fmt.Sprintf("admin.peer = %q\npeer.lease = '500ms'\nautoexpunge.Trash = '1s'", p.Servers()[1-i].Admin)))
	}
	must.Succeed(t, p.Start(t.Context()))
	awaitLink(t, p)
	commands := []string{"mail move --all --folder INBOX --subject kind-sent --into Sent", "mail move --all --folder INBOX --subject kind-trash --into Trash",
		"mail expunge --all --folder * --subject kind-drop"}
	load, stop := context.WithCancel(t.Context())
	defer stop()
	var work sync.WaitGroup
	var rounds [users]atomic.Uint32 // each is one message of every kind
	var commandsDone atomic.Int64
	for u := range users {
		work.Go(func() {
			for try := u; load.Err() == nil; rounds[u].Add(1) {
				for _, kind := range []string{"keep", "sent", "trash", "drop"} {
					for try++; deliver(p.Servers()[try%2].LMTP, pair.User(u), fmt.Sprint("kind-", kind, rounds[u].Load())) != nil && t.Context().Err() == nil; try++ {
					}
				}
			}
		})
	}
	for _, line := range commands {
		work.Go(func() {
			for load.Err() == nil {
				if command(t, append(strings.Fields(line), "--apart", "--config", p.A.ConfigFile)...).Run() == nil {
					commandsDone.Add(1)
				}
			}
		})
	}
	awaitProgress := func() {
		delivered, done := rounds[0].Load(), commandsDone.Load()
		must.Await(t, "mail flows, and commands end", func() bool { return rounds[0].Load() > delivered+20 && commandsDone.Load() > done+3 })
	}
	for _, s := range p.Servers() {
		awaitProgress()
		s.Kill()
		awaitProgress()
		must.Succeed(t, s.Start())
		awaitLink(t, p)
	}
	stop()
	work.Wait()
	awaitCalm(t, p)
	for _, line := range commands {
		whileLinked(t, p.B, line)
	}
	for u := range users {
		for _, s := range p.Servers() {
			c, n := imapSession(t, s, pair.User(u)), rounds[u].Load()
			must.Eventually(t, func() error { return hasFolders(c, map[string]uint32{"INBOX": n, "Sent": n, "Trash": 0}) })
		}
		if out := whileLinked(t, p.A, "mail search "+pair.User(u)+" --folder INBOX"); !regexp.MustCompile(`^(.* kind-keep\d+\n)+$`).Match(out) {
			t.Errorf("the INBOX of %s has\n%s", pair.User(u), out)
		}
	}
	t.Logf("%d rounds for one user, and %d commands", rounds[0].Load(), commandsDone.Load())
}

// whileLinked runs a command that must succeed. A busy machine can break a short lease, so it is repeated if it says that the sides are apart.
func whileLinked(t *testing.T, s *pair.Server, line string) (out []byte) {
	t.Helper()
	must.Eventually(t, func() (err error) {
		out, err = command(t, append(strings.Fields(line), "--config", s.ConfigFile)...).CombinedOutput()
		if regexp.MustCompile(`sides are (not linked|apart)`).Match(out) {
			return fmt.Errorf("%s: %s", line, out)
		}
		if err != nil {
			t.Errorf("%s: %v\n%s", line, err, out)
		}
		return nil
	})
	return out
}

func TestAnOperatorsSearchUsesTheIndexButBeginsNoneForAllAccounts(t *testing.T) {
	t.Parallel()
	p, ann, bob := pairtest.Start(t, pair.Options{Users: 2}), pair.User(0), pair.User(1)
	awaitLink(t, p)
	for _, user := range []string{ann, bob} {
		must.Succeed(t, deliver(p.A.LMTP, user, "Dinner"))
		must.Succeed(t, deliver(p.A.LMTP, user, "Luncheon"))
	}
	expect(t, p.A, "mail search --all --text unche", 0, `^(.* Luncheon\n){2}$`)
	expect(t, p.A, "mail search "+ann+" --text unche", 0, `^.* Luncheon\n$`)
	must.Succeed(t, watch.AwaitIndexed(t.Context(), p.A.Admin))
	before := must.Get(watch.MetricsOf(t.Context(), p.A.Admin))(t).RuledOut // the search that began the index may have used it already
	expect(t, p.A, "mail search --all --text unche", 0, `^(.* Luncheon\n){2}$`)
	expect(t, p.A, "mail search "+ann+" --subject inner", 0, `^.* Dinner\n$`)
	if n := must.Get(watch.MetricsOf(t.Context(), p.A.Admin))(t).RuledOut - before; n != 2 {
		t.Errorf("the index ruled out %d messages; want one of Ann's for each search", n)
	}
}
