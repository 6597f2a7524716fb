package sieve

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
)

func (sc scene) account(arguments ...string) string {
	sc.Helper()
	out, err := exec.Command(pairtest.Program(sc), append(append([]string{"account"}, arguments...), "--config", sc.A.ConfigFile)...).CombinedOutput()
	if err != nil {
		sc.Fatalf("%v: %v: %s", arguments, err, out)
	}
	return string(out)
}

// Bug K194.
func TestALockStopsTheUsersForwardsAndNamesWhatElseGivesMailAway(t *testing.T) {
	before := writeFile(t, t.TempDir(), "before.sieve", `require "copy"; if header :is "subject" "locked" { redirect :copy "archive@example.net"; }`)
	sc := start(t, fmt.Sprintf("before = [%q]\n%s", before, stayLinked))
	sc.install(sc.A, "main", `redirect "thief@example.net";`)
	sc.imap("SETACL INBOX u1@example.test lr")
	sc.account("app-password", "add", user, "laptop")

	if said := sc.account("lock", user); !strings.Contains(said, "u1@example.test") || !strings.Contains(said, "laptop") {
		t.Errorf("the command names no guest, or no app password: %q", said)
	}
	sc.deliver(sc.B, "locked")
	sc.account("lock", user, "--keep-forwards")
	sc.deliver(sc.B, "kept")
	sc.account("unlock", user)
	sc.account("lock", "*@example.test")
	sc.deliver(sc.B, "domain")
	sc.account("unlock", "*@example.test")
	sc.deliver(sc.B, "unlocked")

	sc.wantSent("kept>thief@example.net", "locked>archive@example.net", "unlocked>thief@example.net")
	sc.wantMail("INBOX/domain INBOX/locked")
}

// Bug K317.
func TestAccountsThatForwardToEachOtherSendAMessageOnOnce(t *testing.T) {
	sc := start(t, stayLinked)
	var team []string
	for i := range 5 {
		team = append(team, fmt.Sprintf("u%d@example.test", i))
	}
	for _, member := range team {
		script := "keep;"
		for _, other := range team {
			if other != member {
				script += fmt.Sprintf("redirect %q;", other)
			}
		}
		editor := sc.editorFor(sc.A, member)
		must.Get(editor.Do("PUTSCRIPT", "main", script))(t)
		must.Get(editor.Do("SETACTIVE", "main"))(t)
	}
	sc.deliver(sc.A, "hello")
	once := len(team) * (len(team) - 1)
	for i := range once {
		must.Await(t, "the next redirect", func() bool { return len(sc.relay.Mail()) > i })
		m := sc.relay.Mail()[i]
		must.Succeed(t, sc.try(sc.Servers()[i%2], m.To, []byte(strings.ReplaceAll(m.Text, "\n", "\r\n"))))
	}
	for _, s := range sc.Servers() {
		sc.awaitQueue(s, 0)
	}
	if sent := len(sc.relay.Mail()); sent != once {
		t.Errorf("one message made %d redirects, want %d", sent, once)
	}
}
