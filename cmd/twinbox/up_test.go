package main

import (
	"bufio"
	"io"
	"net"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
)

// up starts `twinbox up`, and returns the IMAP and LMTP addresses that it prints.
func up(t *testing.T, args ...string) (cmd *exec.Cmd, imap, lmtp []string) {
	cmd = command(t, append([]string{"up", "--port", "0"}, args...)...)
	// The test's context ends before its cleanups run. If that killed the command, its servers would still be writing as their folders were removed.
	cmd.Cancel, cmd.WaitDelay = func() error { return cmd.Process.Signal(os.Interrupt) }, patience
	out, err := cmd.StdoutPipe()
	must.Succeed(t, err)
	cmd.Stderr = cmd.Stdout
	must.Succeed(t, cmd.Start())
	addresses := regexp.MustCompile(`IMAP (\S+) +LMTP (\S+)`)
	var printed strings.Builder
	for lines := bufio.NewScanner(io.TeeReader(out, &printed)); lines.Scan(); {
		if m := addresses.FindStringSubmatch(lines.Text()); m != nil {
			imap, lmtp = append(imap, m[1]), append(lmtp, m[2])
		}
		if strings.Contains(lines.Text(), "Ctrl-C") {
			return cmd, imap, lmtp
		}
	}
	t.Fatalf("twinbox up ended (%v):\n%s", cmd.Wait(), &printed)
	return nil, nil, nil
}

func listening(addresses []string) bool {
	for _, address := range addresses {
		if conn, err := net.Dial("tcp", address); err == nil {
			conn.Close()
			return true
		}
	}
	return false
}

func TestUp(t *testing.T) {
	t.Parallel()
	const user, password, welcome = "u0@example.test", "secret", 3
	dir := t.TempDir()
	first, imap, lmtp := up(t, "--dir", dir)
	must.Succeed(t, deliver(lmtp[1], user, "mine"))
	refuses(t, "in use", "up", "--dir", dir, "--port", "0")
	must.Succeed(t, first.Process.Signal(os.Interrupt))
	must.Succeed(t, first.Wait())
	if listening(imap) {
		t.Error("a server outlived Ctrl-C")
	}

	second, imap, _ := up(t, "--dir", dir, "--pairs", "2")
	for i, want := range []int{welcome + 1, welcome + 1, welcome, welcome} {
		if got := inbox(imap[i], []string{user, "u3@example.test"}[i/2], password); got != want {
			t.Errorf("server %d has %d messages, want %d", i, got, want)
		}
	}
	must.Succeed(t, second.Process.Kill())
	second.Wait()
	for _, side := range []string{"1/a", "1/b", "2/a", "2/b"} {
		must.Await(t, "the servers have followed their parent", func() bool {
			log, _ := os.ReadFile(dir + "/pair" + side + "/log")
			return strings.Count(string(log), "msg=serving") == strings.Count(string(log), "msg=stopped")
		})
	}
}
