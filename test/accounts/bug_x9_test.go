// With login_by_bind a server goes by the last password that it saw "when LDAP doesn't answer within 2 s". But those 2 s
// include the wait for one of its own eight places for questions, which every login with an unknown name takes too. So
// whoever has an old password sends a few hundred such logins first, and gets in while the LDAP server is up and would refuse him.

package accounts_test

import (
	"bufio"
	"fmt"
	"net"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/isolate"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/lab/wire"
)

func TestBugX9AStrangerCanNotMakeAnOldPasswordWork(t *testing.T) {
	if isolate.KnownBug(t) {
		return
	}
	for name, addresses := range map[string]int{"control": 0, "crowded": 8} {
		t.Run(name, func(t *testing.T) {
			s := site{Pair: pairtest.New(t, pair.Options{}), t: t}
			s.db = kinds["ldap by bind"](t, s.A.IMAPS, true)
			s.db.put(first)
			network := must.Get(wire.New(s.A.IMAPS, s.A.IMAPS))(t) // the LDAP server is 10 ms away
			defer network.Close()
			network.SetDelay(10 * time.Millisecond)
			settings := filepath.Join(t.TempDir(), "database.toml")
			write(t, settings, strings.Replace(s.db.settings, s.A.IMAPS, network.Address(wire.A), 1))
			for _, side := range s.Servers() {
				write(t, copyOf(side), "")
				must.Succeed(t, side.Configure(fmt.Sprintf("accounts = %q\ndatabase = %q\npeer.lease = '30s'", copyOf(side), settings)))
			}
			must.Succeed(t, s.Start(t.Context()))
			s.awaitCalm()

			logsIn(t, s.A, first.name, first.password, accepted)
			s.db.put(person{id: first.id, name: first.name, password: "changed"})

			var crowd []net.Conn
			for i := range addresses * 90 { // within login.max_address_failures
				from := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, byte(2+i%addresses))}}
				c := must.Get(from.Dial("tcp", s.A.IMAP))(t)
				defer c.Close()
				must.Get(bufio.NewReader(c).ReadString('\n'))(t)
				crowd = append(crowd, c)
			}
			for i, c := range crowd {
				fmt.Fprintf(c, "a LOGIN nobody%d@x guess\r\n", i)
				time.Sleep(2 * time.Millisecond)
			}
			if got, _ := login(s.A, first.name, first.password); got == accepted {
				t.Errorf("the old password opens the mailbox; the server has found LDAP to be away: %v", strings.Contains(s.A.Log(), "is away"))
			}
		})
	}
}
