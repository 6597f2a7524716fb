// Package postfixtest gives tests a real Postfix.
package postfixtest

import (
	"fmt"
	"os"
	"os/user"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/front"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
)

// Need skips a test that can't run Postfix; in CI it fails the test.
func Need(t *testing.T) {
	if _, err := os.Stat(front.PostfixProgram); err == nil && os.Getuid() == 0 {
		return
	}
	const advice = "this test needs Postfix (apt-get install postfix), and to run as root"
	if os.Getenv("CI") != "" {
		t.Fatal(advice)
	}
	t.Skip(advice)
}

// Postfix ends with its test.
type Postfix struct{ *front.Postfix }

// Start runs Postfix with the lines that we ship, pointed at the pair, and with more after them.
// Just before, it calls any prepare with the queue's folder.
func Start(t *testing.T, p *pair.Pair, more string, prepare ...func(queue string)) *Postfix {
	fill := strings.NewReplacer("mail-a.example.org:24", p.A.LMTP, "mail-b.example.org:24", p.B.LMTP)
	mta := must.Get(front.StartPostfix(t.Context(), fill.Replace(Shipped(t, "postfix-main.cf")+more), prepare...))(t)
	t.Cleanup(func() {
		if log := mta.Log(); t.Failed() {
			t.Logf("Postfix's log ends:\n%s", log[max(0, len(log)-8000):])
		}
		mta.Close()
	})
	return &Postfix{mta}
}

// Sockets makes the folder in the queue that docs/postfix.md asks for.
func Sockets(t *testing.T, queue string) string {
	sockets, group := filepath.Join(queue, "twinbox"), must.Get(user.LookupGroup("postfix"))(t)
	must.Succeed(t, os.Mkdir(sockets, 0o750))
	must.Succeed(t, os.Chown(sockets, -1, must.Value(strconv.Atoi(group.Gid))))
	must.Succeed(t, os.Chmod(sockets, 0o750|os.ModeSetgid))
	return sockets
}

// Hold has Postfix keep all mail in its queue, and waits for the deliveries that were under way.
func (m *Postfix) Hold(t *testing.T) {
	must.Succeed(t, m.Reload("defer_transports = lmtp"))
	m.AwaitLogged(t, "deferred transport", 1)
	for _, active := range regexp.MustCompile(`(\w+): from=.*queue active`).FindAllStringSubmatch(m.Log(), -1) {
		m.AwaitLogged(t, active[1]+": to=<", 1)
	}
}

// Shipped returns a file of deploy/, for a test two folders below the top.
func Shipped(t *testing.T, name string) string {
	text, err := os.ReadFile(filepath.Join("../../deploy", name))
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// AwaitLogged waits until a phrase is in the log so many times.
func (m *Postfix) AwaitLogged(t *testing.T, phrase string, times int) {
	t.Helper()
	must.Eventually(t, func() error {
		if got := m.Count(phrase); got < times {
			return fmt.Errorf("%q is in Postfix's log %d times, want %d", phrase, got, times)
		}
		return nil
	})
}
