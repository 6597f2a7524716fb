package main

import (
	"context"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/ops/admin"
	"twinbox.dev/twinbox/internal/ops/status"
	"twinbox.dev/twinbox/internal/support/client"
)

const patience = time.Minute

func command(t *testing.T, args ...string) *exec.Cmd {
	program := pairtest.Program(t)
	ctx, cancel := context.WithTimeout(t.Context(), 2*patience)
	t.Cleanup(cancel)
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Env = append(cmd.Environ(), "GORACE=atexit_sleep_ms=0", pair.NoDiskWarning)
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
