package agent_test

import (
	"fmt"
	"strings"
	"sync"
	"syscall"
	"testing"

	"twinbox.dev/twinbox/internal/core/healing"
	"twinbox.dev/twinbox/internal/lab/must"
)

// Bugs US1 and K309.
func TestTheOffSiteCopyFollowsAPairAndIsNotForgotten(t *testing.T) {
	s := found(t, 4)
	token := s.write("backup-token", strings.Repeat("secret", 8))
	s.do("fleet", "settings", s.write("settings", fmt.Sprintf("%sbackups.vault = %q\n", s.do("fleet", "settings"), strings.TrimSpace(s.do("config", "public-key", token)))))
	s.addPair("p1")
	router := s.keys.Path("router.pem")
	backup := []string{"backup", "--admin", "p1", "--token-file", token, "--directory-cert", router, "--directory-key", router}
	cmd := s.command(append(backup, "--follow", s.path("vault"), "--every", "200ms")...)
	must.Succeed(t, cmd.Start())
	stop := sync.OnceFunc(func() {
		_ = cmd.Process.Signal(syscall.SIGTERM) // it may have ended
		_ = cmd.Wait()
	})
	defer stop()
	awaitRow := func(word string) {
		t.Helper()
		must.Eventually(t, func() error {
			out := s.tell("status", "--pair", "p1")
			_, row, _ := strings.Cut(out, "\noff-site copy")
			if row, _, _ = strings.Cut(row, "\n"); strings.Count(row, word) != 2 {
				return fmt.Errorf("not %q on both sides:\n%s", word, out)
			}
			return nil
		})
	}
	moveBoth := func() {
		a, b := s.sidesOf("p1")
		s.do("side", "move", "p1", "a")
		s.do("side", "move", "p1", "b")
		for _, former := range []*host{a, b} {
			s.awaitCopy(former, "p1", func(c healing.Copy) bool { return c.State == healing.None })
		}
	}
	awaitRow("behind")
	s.do("fleet", "rotate-keys", "--pause", "0s")
	moveBoth()
	awaitRow("behind")

	stop()
	moveBoth()
	awaitRow("none yet")
	s.refuses("not in the off-site copy", "status", "--pair", "p1")
	s.do(append(backup, "--unfollow")...)
	s.do("fleet", "settings", s.write("settings", "keep_deleted = '3d'\n"+s.do("fleet", "settings")))
	s.do("fleet", "restart")
	s.awaitOK("p1")
}
