package fleet_test

import (
	"errors"
	"regexp"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/fleet/fleettest"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/support/client"
)

func TestARemovedAccountIsRestoredErasedAndSucceeded(t *testing.T) {
	t.Parallel()
	f := fleettest.Start(t, fleet.Options{Pairs: 2, Options: pair.Options{Users: 1}})
	p, other, user := f.Pairs[0], f.Pairs[1], pair.User(0)
	const team, far = "team@example.test", "far@example.test"
	twinbox := func(input, line string) string {
		t.Helper()
		return must.Get(f.Run(t.Context(), input, strings.Fields(line)...))(t)
	}
	open := func(s *pair.Server, user, password string) (c *client.IMAP, validity uint32) {
		t.Helper()
		must.Eventually(t, func() error {
			c = must.Get(client.DialIMAP(s.IMAP, time.Minute))(t)
			t.Cleanup(func() { c.Close() })
			return c.Login(user, password)
		})
		return c, must.Get(c.Do("SELECT INBOX"))(t).Folder().UIDValidity
	}
	endedBy := func(input, line, password string) {
		t.Helper()
		a, _ := open(p.A, user, password)
		b, _ := open(p.B, user, password)
		shared, _ := open(other.B, team+"*"+user, password)
		twinbox(input, line)
		for _, c := range []*client.IMAP{a, b, shared} {
			must.Await(t, line+" ends the sessions", func() bool { _, err := c.Do("NOOP"); return err != nil })
		}
	}
	twinbox(far+":{PLAIN}p::::::allow_nets=192.0.2.0/24 pair="+fleet.PairName(0)+"\n", "account import -")
	twinbox("", "account add "+team+" --members "+user+","+far+" --pair "+fleet.PairName(1))
	must.Succeed(t, delivers(p.A, user, 250))
	_, first := open(p.A, user, pair.Password)

	endedBy("old\n", "account passwd --scheme PLAIN "+user, pair.Password)
	endedBy("", "account remove "+user, "old")
	must.Eventually(t, func() error { return delivers(p.B, user, 550) })
	twinbox("", "account restore "+user)
	must.Eventually(t, func() error { return errors.Join(holds(p.B, user, "old", 1), holds(other.A, team+"*"+user, "old", 0)) })

	twinbox("", "account remove "+user)
	twinbox("new\n", "account add --scheme PLAIN "+user)
	if _, validity := open(p.B, user, "new"); validity <= first {
		t.Errorf("the new owner has UIDVALIDITY %d after %d", validity, first)
	}
	must.Succeed(t, errors.Join(delivers(p.A, user, 250), delivers(p.B, user, 250)))
	twinbox("", "account move "+user+" "+fleet.PairName(1))
	must.Succeed(t, holds(other.A, user, "new", 2))
	if holds(other.A, team+"*"+user, "new", 0) == nil || holds(other.A, team+"*"+far, "p", 0) == nil || holds(p.A, far, "p", 0) == nil {
		t.Error("a login got in by an earlier owner's membership, or against allow_nets")
	}

	twinbox("", "pair drain "+fleet.PairName(0))
	if out, err := f.Run(t.Context(), "", "pair", "remove", fleet.PairName(0)); err == nil {
		t.Errorf("a pair was removed with mail that could be restored: %s", out)
	}
	export := func() (string, error) {
		return f.Run(t.Context(), "", "export", "--config", p.A.ConfigFile, "--key", user, user, t.TempDir())
	}
	if out := must.Get(export())(t); !strings.Contains(out, "Wrote 1 message") {
		t.Errorf("exporting the old owner's mail: %s", out)
	}
	twinbox("", "account erase "+user)
	if out, err := export(); err == nil {
		t.Errorf("exporting erased mail: %s", out)
	}
	for _, action := range []string{`"account restore"`, "erase"} {
		if !regexp.MustCompile(`msg=audit action=` + action + ` account=` + user + `.* by="twinbox, run by`).MatchString(p.A.Log() + p.B.Log()) {
			t.Errorf("the audit log doesn't say who ran %s", action)
		}
	}
	must.Succeed(t, holds(other.B, user, "new", 2))
	twinbox("", "pair remove "+fleet.PairName(0))
}
