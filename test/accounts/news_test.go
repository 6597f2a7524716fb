package accounts_test

import (
	"bufio"
	"encoding/base64"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/fleet/fleettest"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/lab/wire"
	"twinbox.dev/twinbox/internal/support/client"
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
	must.Succeed(t, s.B.Configure(fmt.Sprintf("accounts = %q\ndatabase = %q\npeer.lease = '4s'", copyOf(s.B), settings)))
	must.Succeed(t, s.B.Start())
	must.Await(t, "side b serves from its copy", func() bool { return deliver(s.B, "ann@x") == 250 })

	s.db.delete(2)
	s.db.put(person{id: 3, name: "ann@x", password: "new"})
	must.Await(t, "side b defers the name", func() bool { return deliver(s.B, "ann@x") == 451 })
	logsIn(t, s.B, "ann@x", "a", tryAgain)
	s.answers(first.name, 250)
}

// Bug AC15.
func TestASlowDirectoryIsNotTakenForOneThatIsAway(t *testing.T) {
	t.Parallel()
	f := fleettest.Start(t, fleet.Options{Pairs: 1})
	b := f.Pairs[0].B
	must.Get(f.Run(t.Context(), "a\n", "account", "add", "ann@x", "--scheme", "PLAIN"))(t)
	logsIn(t, b, "ann@x", "a", accepted)
	must.Await(t, "the copy is on disk", func() bool {
		kept, _ := os.ReadFile(b.Witness + ".share")
		return strings.Contains(string(kept), "ann@x")
	})
	must.Succeed(t, b.Stop())
	must.Get(f.Run(t.Context(), "", "account", "lock", "ann@x"))(t)

	etcd := strings.TrimPrefix(f.Endpoint, "http://")
	slow := must.Get(wire.New(etcd, etcd))(t)
	t.Cleanup(slow.Close)
	slow.SetDelay(600 * time.Millisecond)
	must.Succeed(t, b.Configure(strings.Replace(f.Config(0), etcd, slow.Address(wire.A), 1)))
	must.Succeed(t, b.Start())
	must.Await(t, "the login is refused", func() bool {
		got, _ := login(b, "ann@x", "a")
		if got == accepted {
			t.Fatal("the locked user logs in")
		}
		return got == refused
	})
}

// Bug RE2. Bug RE4.
func TestSessionsOnASideThatWasPausedWaitForTheNews(t *testing.T) {
	t.Parallel()
	s := site{Pair: pairtest.New(t, pair.Options{}), t: t}
	var crowd strings.Builder
	for i := range 5000 {
		fmt.Fprintf(&crowd, "%d@big:*\n", i)
	}
	s.startForRules("first@x:*\nann@x:{PLAIN}a\nowner@x:{PLAIN}a\nguest@x:{PLAIN}a\n"+crowd.String(), "")
	s.awaitCalm()
	open := func(user string, commands ...string) *client.IMAP {
		c := must.Get(client.DialIMAP(s.B.IMAP, patience))(t)
		t.Cleanup(func() { c.Close() })
		must.Succeed(t, c.Login(user, "a"))
		for _, command := range commands {
			must.Get(c.Do("%s", command))(t)
		}
		return c
	}
	const team = "STATUS Shared/owner@x/Team (MESSAGES)"
	open("owner@x", "CREATE Team", "SETACL Team guest@x lr")
	sessions := map[string]*client.IMAP{"SELECT INBOX": open("ann@x"), team: open("guest@x", team)}
	bystander := open("guest@x")

	s.B.Pause()
	must.Await(t, "side a has lost the link", func() bool { return strings.Contains(s.A.Log(), `msg="no link to the peer"`) })
	for _, command := range []string{"set *@big --quota 1GiB", "lock ann@x", "remove owner@x"} {
		s.run(s.A, "account "+command)
	}
	s.Wire.SetRate(50_000)
	var clients sync.WaitGroup
	for command, c := range sessions {
		clients.Go(func() {
			if _, err := c.Do("%s", command); err == nil {
				t.Errorf("%s succeeds", command)
			}
		})
	}
	s.B.Resume()
	clients.Wait()
	s.Wire.SetRate(0)
	must.Get(bystander.Do("SELECT INBOX"))(t)
}

// Bug CN7.
func TestTheLaterListingCountsAfterARestartInAnOutage(t *testing.T) {
	t.Parallel()
	s := startSite(t, "postgres", true, "100ms", first, person{id: 2, name: "ann@x", password: "stolen"})
	logsIn(t, s.B, "ann@x", "stolen", accepted)
	must.Succeed(t, s.B.Stop())
	s.db.put(person{id: 2, name: "ann@x", password: "new"})
	logsIn(t, s.A, "ann@x", "new", accepted)
	s.db.kill()
	must.Succeed(t, s.A.Stop())
	must.Succeed(t, s.Start(t.Context()))
	must.Await(t, "side b puts the old password off, and serves others", func() bool {
		others, _ := login(s.B, first.name, first.password)
		got, _ := login(s.B, "ann@x", "stolen")
		return others == accepted && got == tryAgain
	})
}
