package main

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/client"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
)

const patience = time.Minute

func command(t *testing.T, args ...string) *exec.Cmd {
	program := pairtest.Program(t)
	ctx, cancel := context.WithTimeout(t.Context(), 2*patience)
	t.Cleanup(cancel)
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Env = append(cmd.Environ(), "GORACE=atexit_sleep_ms=0")
	return cmd
}

// succeeds runs the program, and returns what it printed.
func succeeds(t *testing.T, stdin string, args ...string) string {
	t.Helper()
	cmd := command(t, args...)
	cmd.Stdin = strings.NewReader(stdin)
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("twinbox %s: %v\n%s", args, err, out)
	}
	return string(out)
}

// refuses runs the program, which must fail and say why.
func refuses(t *testing.T, why string, args ...string) {
	t.Helper()
	if out, err := command(t, args...).CombinedOutput(); err == nil || !strings.Contains(string(out), why) {
		t.Errorf("twinbox %s: got %v, want a failure with %q\n%s", args, err, why, out)
	}
}

func deliver(address, to, subject string) error {
	c, err := client.DialLMTP(address, patience)
	if err != nil {
		return err
	}
	defer c.Close()
	return c.Deliver("s@sender.test", to, []byte("Subject: "+subject+"\r\n\r\n"))
}

// inbox returns how many messages a user's inbox holds, or -1 if it can't be opened.
func inbox(address, user, password string) int {
	c, err := client.DialIMAP(address, patience)
	if err != nil {
		return -1
	}
	defer c.Close()
	if c.Login(user, password) != nil {
		return -1
	}
	result, err := c.Do("EXAMINE INBOX")
	if err != nil {
		return -1
	}
	return int(result.Folder().Messages)
}

func TestInitWritesAGoodPair(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	succeeds(t, "", "init", "--dir", dir, "mail-a.example.org", "2001:db8::b")
	var keys [2][]byte
	for i, side := range []string{"a", "b"} {
		succeeds(t, "", "config", "check", filepath.Join(dir, side, "twinbox.toml"))
		keys[i], _ = os.ReadFile(filepath.Join(dir, side, "pair.key"))
	}
	if string(keys[0]) != string(keys[1]) {
		t.Error("the keys differ")
	}
	refuses(t, "not empty", "init", "--dir", dir, "a", "b")
	must.Succeed(t, os.WriteFile(filepath.Join(dir, "a", "passwd"), []byte("\nu@x:{ROT13}frperg\n"), 0o600))
	refuses(t, `line 2: unknown password scheme "ROT13"`, "config", "check", "--config", filepath.Join(dir, "a", "twinbox.toml"))
}

func TestRunningServersFollowAccountCommands(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, pair.Options{Users: 1})
	account := func(stdin string, args ...string) string {
		return succeeds(t, stdin, slices.Concat([]string{"account"}, args, []string{"--config", p.A.ConfigFile})...)
	}
	account("first\n", "add", "Ann@x", "--quota", "1KiB")
	account("", "add", "help@x", "--members", "ann@x")
	must.Succeed(t, deliver(p.A.LMTP, "help@x", "hello"))
	must.Await(t, "a member sees the shared mail", func() bool { return inbox(p.B.IMAP, "help@x*ann@x", "first") == 1 })
	if reply, _ := deliver(p.A.LMTP, "ann@x", strings.Repeat("x", 2000)).(client.Reply); reply.Code != 452 {
		t.Errorf("over quota: %v", reply)
	}

	account("second", "passwd", "ann@x", "--scheme", "SSHA")
	must.Await(t, "the new password works", func() bool { return inbox(p.A.IMAP, "ann@x", "second") == 0 })
	account("", "remove", "help@x")
	must.Await(t, "the removed account is unknown", func() bool {
		reply, _ := deliver(p.B.LMTP, "help@x", "hello").(client.Reply)
		return reply.Code == 550
	})
	if got, want := account("", "list", "--json"), `{"name":"u0@example.test"}`+"\n"+`{"name":"ann@x","quota":1024}`+"\n"; got != want {
		t.Errorf("listed %q, want %q", got, want)
	}
	expect(t, p.A, "export help@x "+t.TempDir(), 0, "Wrote 1 message")
	expect(t, p.A, "account list Ann@x", 0, "^ann@x  quota 1KiB\n$")
	expect(t, p.A, "account list help@x", 1, "no such account")
	must.Succeed(t, p.Stop())
}

func TestAnAddressCanNameAFolder(t *testing.T) {
	t.Parallel()
	p := patientPair(t)
	for _, address := range []string{"u0+Junk@example.test", "u0+Absent@example.test", "U0@example.test"} {
		must.Succeed(t, deliver(p.A.LMTP, address, "for "+address))
	}
	awaitCalm(t, p)
	expect(t, p.B, "inspect "+pair.User(0), 0, `INBOX +both +2 `, `Junk +both +1 `)
}
