package fleet_test

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/fleet/fleettest"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/support/client"
	"twinbox.dev/twinbox/internal/support/trust"
)

func TestCommandsOnAServerDoWhatTheyCanWithoutTheDirectory(t *testing.T) {
	t.Parallel()
	token, tokenFile := rand.Text(), filepath.Join(t.TempDir(), "token")
	must.Succeed(t, os.WriteFile(tokenFile, []byte(token), 0o600))
	f := fleettest.Start(t, fleet.Options{Pairs: 2, Options: pair.Options{Users: 1, Config: fmt.Sprintf("admin.operators.alice = %q", trust.KeyOfToken(token))}})
	ann, bob, steady, restarted := pair.User(0), pair.User(1), f.Pairs[0].A, f.Pairs[1].A
	says := func(s *pair.Server, line string, fails bool, phrases ...string) error {
		out, err := s.Command(t.Context(), strings.Fields(strings.Replace(line, "TOKEN", "--token-file "+tokenFile, 1))...)
		for _, phrase := range phrases {
			if !strings.Contains(string(out), phrase) || (err != nil) != fails {
				return fmt.Errorf("%s ends with %v, and should say %q:\n%s", line, err, phrase, out)
			}
		}
		return nil
	}
	must.Eventually(t, func() error { return says(steady, "status --fleet TOKEN", false, "OK: 2 of 2 pairs") })
	must.Eventually(t, func() error { return delivers(steady, bob, 451) }) // it has heard all that the directory has
	session := must.Get(client.DialIMAP(f.Pairs[1].B.IMAP, time.Minute))(t)
	defer session.Close()
	must.Succeed(t, session.Login(bob, pair.Password))

	f.StopDirectory()
	restart(t, restarted)
	var commands sync.WaitGroup // each waits for the directory first
	expect := func(s *pair.Server, line string, fails bool, phrases ...string) {
		commands.Go(func() {
			if err := says(s, line, fails, phrases...); err != nil {
				t.Error(err)
			}
		})
	}
	expect(steady, "status --fleet TOKEN", true, "The directory doesn't answer", "of 2 pairs linked")
	expect(steady, "quota "+ann, false, ann+"  0 B")
	expect(steady, "quota "+bob, true, "only the directory knows")
	expect(steady, "quota --all TOKEN", false, ann+"  0 B", bob+"  0 B")
	expect(steady, "sessions end TOKEN "+bob, false, "Ended 1 session")
	expect(steady, "account lock "+ann, true, "don't count on the lock", "sessions end")
	expect(restarted, "quota "+bob, false, bob+"  0 B")
	expect(restarted, "quota --all", true, bob+"  0 B", "only pair "+fleet.PairName(1)+" was asked")
	expect(restarted, "status --fleet", true, "UNKNOWN", "only pair "+fleet.PairName(1))
	commands.Wait()
}

// Bug K125.
func TestAPairLocksAnAccountWhileTheDirectoryIsAway(t *testing.T) {
	t.Parallel()
	f := fleettest.Start(t, fleet.Options{Pairs: 2, Options: pair.Options{Users: 2}})
	p, ann, bob := f.Pairs[0], pair.User(0), pair.User(1)
	logIn := func(s *pair.Server, user string) error {
		c := must.Get(client.DialIMAP(s.IMAP, time.Minute))(t)
		defer c.Close()
		return c.Login(user, pair.Password)
	}
	wantLocked := func(when string) {
		for _, s := range p.Servers() {
			must.Eventually(t, func() error { return logIn(s, bob) })
			if err := logIn(s, ann); err == nil || !strings.Contains(err.Error(), "AUTHENTICATIONFAILED") {
				t.Errorf("%s, side %v answers %v", when, s.Side, err)
			}
		}
	}
	for _, s := range p.Servers() {
		must.Eventually(t, func() error { return logIn(s, ann) })
	}
	f.StopDirectory()
	if out, err := p.A.Command(t.Context(), "account", "lock", ann); err == nil {
		t.Errorf("the command takes its job for done: %s", out)
	}
	restart(t, p.B)
	wantLocked("without the directory")

	must.Succeed(t, f.StartDirectory())
	must.Get(f.Run(t.Context(), "", "account", "set", ann, "--quota", "1GiB"))(t)
	wantLocked("after another change")

	// Bug AV4.
	move := f.Command(t.Context(), "account", "move", ann, fleet.PairName(1))
	must.Succeed(t, move.Start())
	must.Await(t, "the move to wait for the lock", func() bool {
		return regexp.MustCompile(`a move is waiting.*locked only here`).MatchString(p.A.Log() + p.B.Log())
	})

	must.Get(f.Run(t.Context(), "", "account", "lock", ann))(t)
	must.Succeed(t, move.Wait())
	must.Get(f.Run(t.Context(), "", "account", "move", ann, fleet.PairName(0)))(t)
	wantLocked("by the directory")
	must.Get(f.Run(t.Context(), "", "account", "unlock", ann))(t)
	for _, s := range p.Servers() {
		must.Eventually(t, func() error { return logIn(s, ann) })
	}
}
