package accounts_test

import (
	"bufio"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
)

// greetsPostfix is HAProxy's check. It returns the connection, or nil if the server has hung up.
func greetsPostfix(t *testing.T, address string) net.Conn {
	c := must.Get(net.Dial("tcp", address))(t)
	t.Cleanup(func() { c.Close() })
	c.SetDeadline(time.Now().Add(5 * time.Minute))
	for lines := bufio.NewScanner(c); lines.Scan(); {
		if lines.Text() == "DONE" {
			return c
		}
	}
	return nil
}

// Bug G50.
func TestANewMachineChecksNoSenderUntilItHasHeardItsPeer(t *testing.T) {
	t.Parallel()
	const accounts = "first@x:*\nann@x:{PLAIN}a\nbob@x:{PLAIN}a\n"
	s := site{Pair: pairtest.New(t, pair.Options{}), t: t}
	sides := s.startForRules(accounts, "")
	s.run(s.A, "account lock ann@x")
	s.comesToAnswer("nobody@x", 550) // so each side has heard the other's accounts
	s.awaitCalm()
	s.Wire.Cut()

	s.B.Kill()
	must.Succeed(t, s.B.Wipe())
	must.Succeed(t, s.B.Start())
	bob := base64.StdEncoding.EncodeToString([]byte("\x00bob\x00a"))
	must.Await(t, "a side that has lost only its disk lets users send", func() bool { return saslAdmits(s.B.POP3S, bob) })

	s.replaceB(accounts)
	must.Succeed(t, s.B.WaitReady(t.Context()))
	if greetsPostfix(t, s.B.POP3S) != nil {
		t.Error("a machine that knows nothing of the lock offers to check senders")
	}
	s.Wire.Heal()
	comesToAdmit(t, sides, true, "a", "bob")
	comesToAdmit(t, sides, false, "a", "ann")
}

// Bug G50.
func TestAReplacedMachineChecksNoSender(t *testing.T) {
	t.Parallel()
	s := site{Pair: startWithFile(t, "", "first@x:*\n"), t: t}
	s.awaitCalm()
	s.B.Kill()
	address := pairtest.New(t, pair.Options{}).B.POP3S
	old := pairtest.CloneB(t, s.Pair, fmt.Sprintf("sasl.listen = %q", address))
	s.replaceB("")
	s.awaitCalm()

	must.Succeed(t, s.A.Stop())
	must.Succeed(t, old.Start())
	must.Succeed(t, old.WaitReady(t.Context()))
	earlier := greetsPostfix(t, address)
	if earlier == nil {
		t.Fatal("a side that only knows that its peer is down lets nobody send")
	}
	must.Succeed(t, s.A.Start())
	must.Await(t, "it fails HAProxy's check", func() bool {
		c := greetsPostfix(t, address)
		if c != nil {
			c.Close()
		}
		return c == nil
	})
	plain := base64.StdEncoding.EncodeToString([]byte("\x00" + pair.User(0) + "\x00" + pair.Password))
	fmt.Fprintf(earlier, "AUTH\t1\tPLAIN\tservice=smtp\tresp=%s\nBYE\n", plain)
	answer, _ := io.ReadAll(earlier) // a hang-up may be a reset
	if len(answer) > 0 {
		t.Errorf("a connection from before gets %q", answer)
	}
}

// Bug G51.
func TestRulesReachALineThatHasAMistake(t *testing.T) {
	t.Parallel()
	const accounts = "first@x:*\nann@x:{PLAIN}a::::::app_passwords=phone={PLAIN}p deny=pop3\nbob@x:{PLAIN}a::::::deny=pop3\n"
	s := site{Pair: pairtest.New(t, pair.Options{}), t: t}
	sides := s.startForRules(accounts, "")
	s.awaitCalm()
	write(t, copyOf(s.B), strings.ReplaceAll(accounts, "pop3", "pop3,seive"))
	for _, line := range []string{"app-password revoke ann@x phone", "set ann@x --deny smtp", "lock bob@x"} {
		s.run(s.A, "account "+line)
	}
	must.Await(t, "side b has heard all three", func() bool {
		history, _ := os.ReadFile(copyOf(s.B) + ".history")
		return strings.Contains(string(history), "deny/smtp=") && strings.Contains(string(history), "lock=")
	})
	comesToOpen(t, sides[1:], "", "a", "ann")

	write(t, copyOf(s.B), strings.ReplaceAll(string(must.Value(os.ReadFile(copyOf(s.B)))), "seive", "sieve"))
	comesToOpen(t, sides[1:], "imap", "a", "ann")
	comesToOpen(t, sides, "", "p", "ann")
	comesToOpen(t, sides, "", "a", "bob")
}
