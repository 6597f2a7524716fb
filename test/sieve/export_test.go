package sieve

import (
	"os/exec"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/lab/sink"
)

// Bug LM11.
func TestAnExportIsNotWholeWhileMailWaitsForTheRelay(t *testing.T) {
	sc, dir := start(t, stayLinked), t.TempDir()
	var open atomic.Bool
	sc.relay.Answer(func(stage string, _ sink.Mail) string {
		if stage == sink.Recipient && !open.Load() {
			return "450 Not now"
		}
		return ""
	})
	sc.install(sc.A, "forward", `redirect "boss@example.net";`)
	sc.deliver(sc.B, "hello")
	sc.awaitSafe()
	for range 2 {
		out, err := exec.Command(pairtest.Program(t), "export", "--all", dir, "--config", sc.A.ConfigFile).CombinedOutput()
		if err == nil || !strings.Contains(string(out), "1 message waiting for the relay") {
			t.Fatalf("got %v\n%s", err, out)
		}
	}
	open.Store(true)
	sc.wantSent("hello>boss@example.net")
	sc.awaitSafe()
	sc.twinbox("export", "--all", dir)
}

// Bug BK8.
func TestTheScriptsOfAnAccountWithNoMailAreRestored(t *testing.T) {
	sc, backups := start(t, stayLinked), t.TempDir()
	c := sc.editor(sc.A)
	must.Get(c.Do("PUTSCRIPT", "rules", "keep;"))(t)
	sc.awaitSafe()
	sc.twinbox("backup", backups)
	must.Get(c.Do("DELETESCRIPT", "rules"))(t)
	sc.awaitSafe()
	sc.twinbox("restore", "account", backups, user)
	sc.wantScripts(sc.B, "rules")
}

// Bug K171.
func TestARestoreThatLeavesOutAScriptFails(t *testing.T) {
	sc, backups := start(t, stayLinked), t.TempDir()
	c := sc.editor(sc.A)
	must.Get(c.Do("PUTSCRIPT", "rules", "keep;"))(t)
	sc.awaitSafe()
	sc.twinbox("backup", backups)
	must.Get(c.Do("DELETESCRIPT", "rules"))(t)
	for i := range mailbox.MaxScripts {
		must.Get(c.Do("PUTSCRIPT", strconv.Itoa(i), "keep;"))(t)
	}
	sc.awaitSafe()
	out, err := exec.Command(pairtest.Program(t), "restore", "account", backups, user, "--config", sc.A.ConfigFile).CombinedOutput()
	if err == nil || !strings.Contains(string(out), "could not restore 1 Sieve script") {
		t.Errorf("got %v\n%s", err, out)
	}
}
