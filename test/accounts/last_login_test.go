package accounts_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
)

func TestAPairRemembersLastLogins(t *testing.T) {
	t.Parallel()
	const accounts = "ann@x:{PLAIN}a::::::deny=sieve\nbob@x:{PLAIN}b\nfirst@x:*\n"
	s, masters := site{Pair: pairtest.New(t, pair.Options{}), t: t}, filepath.Join(t.TempDir(), "masters")
	write(t, masters, "boss:{PLAIN}m\n")
	sides := s.startForRules(accounts, fmt.Sprintf("login.masters = %q", masters))
	ask := func(side *pair.Server, flags string) (out string) {
		t.Helper()
		must.Eventually(t, func() (err error) {
			out, err = s.try(side, "account last-login "+flags)
			return err
		})
		return out
	}
	began := time.Now().Truncate(time.Second)
	comesToOpen(t, sides[mailbox.Home("").Peer():][:1], "imap pop3 smtp", "a", "ann")
	comesToAdmit(t, sides, true, "m", "bob*boss")
	comesToAdmit(t, sides, false, "wrong", "bob")
	var ann struct{ Last, IMAP, POP3, Sieve, SMTP time.Time }
	must.Succeed(t, json.Unmarshal([]byte(ask(s.B, "--json Ann@x")), &ann))
	for _, at := range []time.Time{ann.Last, ann.IMAP, ann.POP3, ann.SMTP} {
		if at.Before(began) || at.After(time.Now()) || !ann.Sieve.IsZero() {
			t.Errorf("got %+v", ann)
		}
	}

	earlier := filepath.Join(t.TempDir(), "earlier")
	for _, bad := range []string{"first@x", "first@x yesterday", "first@x 1000000000000", "first@x 1 ftp"} {
		write(t, earlier, "bob@x 1\n"+bad)
		out, err := s.try(s.A, "account last-login --import "+earlier)
		if err == nil || !strings.Contains(out, "line 2") {
			t.Errorf("%s: %v: %s", bad, err, out)
		}
	}
	write(t, earlier, "ann@x\t1\nFirst@x\t1000000000\tpop3\n")
	want := ask(s.A, "--import "+earlier)
	if strings.Contains(want, "1970") || !strings.HasSuffix(want, "\nbob@x  never\nfirst@x  2001-09-09T01:46:40Z  pop3 2001-09-09T01:46:40Z\n") {
		t.Fatalf("got\n%s", want)
	}

	must.Succeed(t, s.Stop())
	pairtest.Link(t, s.Pair)
	if got := ask(s.A, ""); got != want {
		t.Errorf("after a restart:\n%s", got)
	}
	// The command asks this side for all accounts, and the other only while it is down.
	asked := sides[mailbox.Home("")]
	asked.Kill()
	must.Succeed(t, errors.Join(asked.Wipe(), os.RemoveAll(asked.Witness+".logins"), asked.Start()))
	if got := ask(asked, ""); !strings.HasPrefix(got, want[:strings.Index(want, "first@x")]) {
		t.Errorf("after a rebuild:\n%s", got)
	}

	s.awaitCalm()
	pairtest.Part(t, s.Pair)
	comesToAdmit(t, []*pair.Server{sides[mailbox.Home("bob@x").Peer()]}, true, "b", "bob")
	if out, err := s.try(s.A, "account last-login bob@x"); err == nil || !strings.Contains(out, "may have had later logins") {
		t.Errorf("while the sides are apart: %v: %s", err, out)
	}
	s.Wire.Heal()
	if got := ask(s.A, "bob@x"); !strings.Contains(got, "smtp") {
		t.Errorf("after a partition: %s", got)
	}
}

// Bug RJ4.
func TestLastLoginsOutlastBothMachinesInTurn(t *testing.T) {
	t.Parallel()
	s, earlier := site{Pair: pairtest.New(t, pair.Options{}), t: t}, filepath.Join(t.TempDir(), "earlier")
	sides := s.startForRules("first@x:*\n", "")
	ask := func(side *pair.Server, flags string) (out string) {
		must.Eventually(t, func() (err error) {
			out, err = s.try(side, "account last-login "+flags)
			return err
		})
		return out
	}
	write(t, earlier, "first@x\t1000000000\tpop3\n")
	ask(s.B, "--import "+earlier)
	want := ask(s.A, "--import "+earlier)
	asked := mailbox.Home("")
	for _, side := range []*pair.Server{sides[asked.Peer()], sides[asked]} {
		side.Kill()
		must.Succeed(t, errors.Join(side.Wipe(), os.RemoveAll(side.Witness+".logins"), side.Start()))
		s.awaitCalm()
	}
	if got := ask(s.A, ""); got != want || !strings.Contains(got, "2001") {
		t.Errorf("got\n%swant\n%s", got, want)
	}
}

func TestLastLoginsMoveWithAnAccount(t *testing.T) {
	t.Parallel()
	sides, account := startFleetForRules(t, "ann@x:{PLAIN}a::::::pair=p0000\nbob@x:{PLAIN}a::::::pair=p0001\n")
	comesToAdmit(t, []*pair.Server{sides[0][mailbox.Home("ann@x").Peer()]}, true, "a", "ann") // the other side drives the move
	account("move ann@x p0001")
	token := filepath.Join(t.TempDir(), "token")
	write(t, token, fleetToken)
	must.Eventually(t, func() error {
		out, err := site{t: t}.try(sides[0][0], "account last-login *@x --token-file "+token)
		if err == nil && !regexp.MustCompile(`^ann@x  \S+  imap \S+  pop3 \S+  sieve \S+  smtp \S+\nbob@x  never\n$`).MatchString(out) {
			t.Fatalf("got\n%s", out)
		}
		return err
	})
}
