package sieve

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
)

// An MTA has some twenty connections for all accounts, so one account's deliveries must not queue on them.
func TestASlowScriptDefersItsOwnMailAndHoldsOneConnection(t *testing.T) {
	t.Parallel()
	sc := newScene(t, "[sieve]\n"+stayLinked)
	sc.install(sc.A, "slow", strings.Repeat(`if body :raw :regex "(a|b)*a(a|b){100}c" { stop; }`, 100))
	const connections = 20
	answers := make(chan error, connections)
	for i := range connections {
		go func() {
			answers <- sc.try(sc.A, user, fmt.Appendf(letter(fmt.Sprint(i)), "%s\r\n", strings.Repeat("ab", 4000)))
		}()
	}
	taken := 0
	for range connections {
		if err := <-answers; err == nil {
			taken++
		} else if !strings.Contains(err.Error(), "451 4.2.1") {
			t.Error(err)
		}
	}
	if taken == 0 || taken > connections/4 { // one, unless some came only after it
		t.Errorf("%d of the deliveries ran the script to its end", taken)
	}
	sc.deliver(sc.A, "alone")
	if all := must.Get(sc.contents(sc.B))(t); strings.Count(all, "INBOX/") != taken+1 {
		t.Errorf("after %d deliveries the account has %s", taken+1, all)
	}
}

func TestIdleSessionsEndWithTheirAccount(t *testing.T) {
	t.Parallel()
	sc := newScene(t, "[sieve]\n[pop3]\n"+stayLinked)
	logIn := func(address, command string) io.Reader {
		conn := must.Get(net.Dial("tcp", address))(t)
		t.Cleanup(func() { conn.Close() })
		conn.SetDeadline(time.Now().Add(patience))
		fmt.Fprint(conn, command)
		in := bufio.NewReader(conn)
		for !strings.Contains(must.Get(in.ReadString('\n'))(t), "Logged in") {
		}
		return in
	}
	var idlers []io.Reader
	for _, s := range sc.Servers() {
		idlers = append(idlers, logIn(s.POP3, "USER "+user+"\r\nPASS "+pair.Password+"\r\n"),
			logIn(s.Sieve, `AUTHENTICATE "PLAIN" `+encoded("\x00"+user+"\x00"+pair.Password)+"\r\n"))
	}
	other := sc.editorFor(sc.A, pair.User(1))
	sc.twinbox("account", "remove", user)
	for _, in := range idlers {
		must.Get(io.ReadAll(in))(t)
	}
	must.Get(other.Do("LISTSCRIPTS"))(t)
}

// Editors offer shared folders as targets. A folder of the user's own with that name would hide the shared one for good.
func TestAScriptCreatesNoFolderInAnothersName(t *testing.T) {
	sc := start(t, "[sharing]\npublic = \"u2@example.test\"\n"+stayLinked)
	sc.install(sc.A, "main", `fileinto :create "Shared/u1@example.test/Team"; fileinto :create "Public/News"; fileinto :create "Shared/Holiday";`)
	sc.deliver(sc.B, "hello")
	sc.wantMail("INBOX/hello Shared/Holiday/hello")
}
