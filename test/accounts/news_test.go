package accounts_test

import (
	"bufio"
	"encoding/base64"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
)

// Bug AC4.
func TestASideThatWasPausedLetsNoLockedUserIn(t *testing.T) {
	t.Parallel()
	s := site{Pair: pairtest.New(t, pair.Options{}), t: t}
	s.startForRules("first@x:*\nann@x:{PLAIN}a\n", "")
	s.awaitCalm()
	var answers []*bufio.Reader
	var send []func()
	for range 8 {
		c := greetsPostfix(t, s.B.POP3S)
		answers = append(answers, bufio.NewReader(c))
		send = append(send, func() {
			fmt.Fprintf(c, "AUTH\t1\tPLAIN\tservice=smtp\tresp=%s\n", base64.StdEncoding.EncodeToString([]byte("\x00ann\x00a")))
		})
	}
	s.B.Pause()
	must.Await(t, "side a has lost the link", func() bool { return strings.Contains(s.A.Log(), `msg="no link to the peer"`) })
	s.run(s.A, "account lock ann@x")
	for _, login := range send {
		login()
	}
	s.B.Resume()
	for _, from := range answers {
		if answer, _ := from.ReadString('\n'); strings.HasPrefix(answer, "OK") { // to hang up means "try again"
			t.Errorf("a login that waited out the pause gets %q", answer)
		}
	}
}

// Bug AC14.
func TestASideWithoutTheDatabaseObeysItsPeersHold(t *testing.T) {
	t.Parallel()
	s := startSite(t, "postgres", true, "100ms", first, person{id: 2, name: "ann@x", password: "a"})
	s.answers("ann@x", 250)
	settings := filepath.Join(t.TempDir(), "database.toml")
	write(t, settings, strings.ReplaceAll(s.db.settings, "FROM mailbox", "FROM nowhere"))
	must.Succeed(t, s.B.Stop())
	must.Succeed(t, s.B.Configure(fmt.Sprintf("accounts = %q\ndatabase = %q\npeer.lease = '500ms'", copyOf(s.B), settings)))
	must.Succeed(t, s.B.Start())
	must.Await(t, "side b serves from its copy", func() bool { return deliver(s.B, "ann@x") == 250 })

	s.db.delete(2)
	s.db.put(person{id: 3, name: "ann@x", password: "new"})
	must.Await(t, "side b defers the name", func() bool { return deliver(s.B, "ann@x") == 451 })
	logsIn(t, s.B, "ann@x", "a", tryAgain)
	s.answers(first.name, 250)
}
