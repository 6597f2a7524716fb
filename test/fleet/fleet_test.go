// Package fleet_test runs several pairs of real processes with a directory.
package fleet_test

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/fleet/fleettest"
	"twinbox.dev/twinbox/internal/lab/mail"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/watch"
	"twinbox.dev/twinbox/internal/support/client"
)

// delivers returns an error unless a new message gets this reply.
func delivers(s *pair.Server, to string, want int) error {
	c, err := client.DialLMTP(s.LMTP, time.Minute)
	if err != nil {
		return err
	}
	defer c.Close()
	replies, err := c.DeliverAll(mail.Sender, []string{to}, fmt.Appendf(nil, "Subject: %v\r\n\r\n", time.Now()))
	if err == nil && replies[0].Code != want {
		return fmt.Errorf("mail for %s got %w, want %d", to, replies[0], want)
	}
	return err
}

// holds returns an error unless a login works, and its inbox has so many messages.
func holds(s *pair.Server, user, password string, want uint32) error {
	c, err := client.DialIMAP(s.IMAP, time.Minute)
	if err != nil {
		return err
	}
	defer c.Close()
	if err := c.Login(user, password); err != nil {
		return err
	}
	opened, err := c.Do("EXAMINE INBOX")
	if got := opened.Folder().Messages; err == nil && got != want {
		return fmt.Errorf("%s has %d messages, want %d", user, got, want)
	}
	return err
}

func restart(t *testing.T, s *pair.Server) {
	t.Helper()
	s.Kill()
	must.Succeed(t, s.Start())
	must.Succeed(t, s.WaitReady(t.Context()))
}

func TestOnlyAdministrationWaitsForTheDirectory(t *testing.T) {
	t.Parallel()
	f := fleettest.Start(t, fleet.Options{Pairs: 2, Options: pair.Options{Users: 1}})
	p, ours, theirs := f.Pairs[0], pair.User(0), pair.User(1)
	twinbox := func(input string, args ...string) string {
		t.Helper()
		out, err := f.Run(t.Context(), input, args...)
		must.Succeed(t, err)
		return out
	}
	const team, nobody = "team@example.test", "nobody@example.test"
	twinbox("", "account", "add", team, "--members", theirs, "--pair", fleet.PairName(0))
	twinbox("new\n", "account", "passwd", theirs, "--scheme", "PLAIN")
	if list := twinbox("", "account", "list"); !strings.Contains(list, theirs+"  on "+fleet.PairName(1)) || strings.Count(list, "\n") != 3 {
		t.Errorf("the accounts are listed as\n%s", list)
	}
	if _, err := f.Run(t.Context(), "", "pair", "remove", fleet.PairName(1)); err == nil {
		t.Error("a pair with accounts was removed")
	}
	for _, s := range p.Servers() {
		must.Eventually(t, func() error { return delivers(s, nobody, 550) })
		must.Eventually(t, func() error { return holds(s, team+"*"+theirs, "new", 0) })
	}
	must.Succeed(t, errors.Join(delivers(p.A, ours, 250), delivers(p.A, theirs, 451)))

	f.StopDirectory()
	must.Succeed(t, p.Stop())
	restart(t, p.A) // with neither its peer nor the directory
	must.Succeed(t, errors.Join(delivers(p.A, ours, 250), delivers(p.A, theirs, 451), delivers(p.A, nobody, 451)))
	must.Eventually(t, func() error { return holds(p.A, ours, pair.Password, 2) })
	must.Succeed(t, holds(p.A, team+"*"+theirs, "new", 0))

	must.Succeed(t, os.Remove(p.B.Witness+".share"))
	restart(t, p.B)
	must.Succeed(t, errors.Join(delivers(p.B, ours, 451), delivers(p.B, nobody, 451)))
	must.Succeed(t, f.StartDirectory())
	must.Eventually(t, func() error { return holds(p.B, ours, pair.Password, 2) })
}

// TestTheDirectoryFindsOutARolledBackMachine rolls back a side with its witness, while its peer is down.
func TestTheDirectoryFindsOutARolledBackMachine(t *testing.T) {
	for name, late := range map[string]bool{"at the start": false, "when it is back": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := fleettest.Start(t, fleet.Options{Pairs: 1, Options: pair.Options{Users: 1, Config: `peer.lease = "500ms"`}})
			p, user := f.Pairs[0], pair.User(0)
			must.Succeed(t, delivers(p.A, user, 250))
			must.Succeed(t, p.A.Stop())
			must.Succeed(t, p.A.Snapshot("old"))
			witness, err := os.ReadFile(p.A.Witness)
			must.Succeed(t, err)

			restart(t, p.A)
			must.Succeed(t, delivers(p.A, user, 250))
			must.Eventually(t, func() error { return errors.Join(holds(p.B, user, pair.Password, 2), delivers(p.A, "no@one", 550)) })
			must.Succeed(t, watch.AwaitSafe(t.Context(), p.A.Admin)) // b may have read the body from a
			must.Succeed(t, p.Stop())
			must.Succeed(t, errors.Join(p.A.Restore("old"), os.WriteFile(p.A.Witness, witness, 0o600)))

			if late {
				f.StopDirectory()
				restart(t, p.A)
				must.Succeed(t, f.StartDirectory())
				must.Eventually(t, func() error {
					if p.A.Running() {
						return errors.New("the old disk is still being served")
					}
					return nil
				})
			}
			restart(t, p.A)
			if err := holds(p.A, user, pair.Password, 1); err == nil || !strings.Contains(err.Error(), "UNAVAILABLE") {
				t.Fatalf("the old disk answered with %v, want UNAVAILABLE", err)
			}
			restart(t, p.B)
			must.Eventually(t, func() error { return holds(p.A, user, pair.Password, 2) })

			// Once rebuilt, bodies too, it counts as current, and may serve alone.
			must.Succeed(t, watch.AwaitSafe(t.Context(), p.A.Admin))
			must.Succeed(t, p.Stop())
			restart(t, p.A)
			must.Eventually(t, func() error { return holds(p.A, user, pair.Password, 2) })
		})
	}
}
