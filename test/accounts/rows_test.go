package accounts_test

import (
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/fleet/fleettest"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
)

func (s site) failsCheck(words string) {
	s.t.Helper()
	out, err := s.try(s.A, "config check")
	if err == nil || !strings.Contains(out, words) || strings.Contains(out, "is good") {
		s.t.Errorf("config check should fail with %q, and says (%v):\n%s", words, err, out)
	}
}

// Bug L41.
func TestARowThatIsMadeAgainWithoutAnIDWaitsForACommand(t *testing.T) {
	t.Parallel()
	ann := person{id: 2, name: "ann@x", password: "a"}
	s := startSite(t, "postgres", false, "100ms", first, ann)
	s.answers("ann@x", 250)
	held := func(why string) {
		must.Await(t, "side a has the hold "+why, func() bool { return strings.Contains(s.run(s.A, "account list"), why) })
	}
	for _, c := range []struct {
		password, command string
		messages          int
	}{{"same person", "account accept ann@x --keep-mail", 2}, {"new owner", "account accept ann@x", 0}} {
		s.B.Kill() // it misses that the row was gone
		s.db.delete(ann.id)
		held("not-in-database")
		ann.password = c.password
		s.db.put(ann)
		held("other-password")
		must.Succeed(t, s.B.Start())
		s.awaitStatus("ann@x: is back in the database")
		s.answers("ann@x", 451)
		logsIn(t, s.A, "ann@x", c.password, tryAgain)
		logsIn(t, s.B, "ann@x", c.password, tryAgain)
		s.run(s.B, c.command)
		s.awaitCalm()
		s.has("ann@x", c.password, c.messages)
	}
}

// Bug L41.
func TestPostfixAdminsRowsHaveIDs(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"postgres", "mariadb"} {
		s := newSite(t, kind, false, first, person{id: 2, name: "ann@x", password: "a"})
		s.db.change("UPDATE mailbox SET created = '2020-01-02 03:04:05';")
		s.start("100ms", s.db.shipped, "")
		s.db.put(person{id: 2, name: "ann@x", password: "new"}) // in one transaction, so no listing lacks it
		s.awaitStatus("ann@x: has another id")
		logsIn(t, s.A, "ann@x", "new", tryAgain)

		s.answers(first.name, 250)
		s.run(s.A, "account rename first@x second@x")
		s.db.change("UPDATE mailbox SET username = 'second@x' WHERE id = 1;")
		s.awaitStatus("ann@x and 1 more: has another id")
		s.run(s.A, "account accept second@x --keep-mail")
		s.comesToAnswer("second@x", 250)
		s.has("second@x", first.password, 4)
	}
}

// Bug L40.
func TestARowWithAQuotaOfZeroHasNoLimit(t *testing.T) {
	t.Parallel()
	s := newSite(t, "postgres", false, first, person{id: 2, name: "ann@x", password: "a", quota: -1})
	s.start("100ms", s.db.settings, "quota.default = 10")
	s.answers(first.name, 250)
	s.answers("ann@x", 452)
	s.db.change("UPDATE mailbox SET quota = 0;")
	s.comesToAnswer("ann@x", 250)
}

// Bugs L40 and L41.
func TestAFleetsDirectoryKeepsNoLimitAndTheLastPassword(t *testing.T) {
	t.Parallel()
	ann := person{id: 2, name: "ann@x", password: "a", quota: -1}
	s, settings := newSite(t, "postgres", false, first, ann), filepath.Join(t.TempDir(), "database.toml")
	write(t, settings, s.db.settings)
	f := fleettest.Start(t, fleet.Options{Pairs: 1, Options: pair.Options{Config: "quota.default = 10"}})
	s.Pair = f.Pairs[0]
	run := func(line string) string { return must.Get(f.Run(t.Context(), "", strings.Fields(line)...))(t) }
	follow := "account follow --once " + settings
	run(follow)
	run("account add help@x --members first@x --quota unlimited")
	for _, side := range s.Servers() {
		must.Await(t, "help@x takes mail", func() bool { return deliver(side, "help@x") == 250 })
	}
	s.answers(first.name, 250)
	s.answers(ann.name, 452)

	s.db.delete(ann.id)
	run(follow)
	s.db.put(person{id: 2, name: "ann@x", password: "new"})
	run(follow)
	s.awaitStatus("ann@x: is back in the database")
	logsIn(t, s.A, ann.name, "new", tryAgain)
	run("account accept ann@x --keep-mail")
	run(follow)
	s.comesToAnswer(ann.name, 250)
}

// Bug L44.
func TestConfigCheckFailsForRowsThatTheServerRefuses(t *testing.T) {
	t.Parallel()
	s := startSite(t, "postgres", true, "1h", first, person{id: 2, name: "ann@x", password: "a"})
	s.A.Kill() // so that its copy stays as it is
	const insert = "DELETE FROM mailbox WHERE id = 3; INSERT INTO mailbox (id, quota, domain, active, username, password) VALUES (3, 0, 'x', true, "
	for values, want := range map[string]string{
		"'Ann@x', '{PLAIN}p'":                       "ann@x: shares its name or id",
		"'b b@x', '{PLAIN}p'":                       "left out",
		"'bob@x', '{ROT13}p'":                       "bob@x: can't log in",
		"'bob@x', '{SSHA}p'":                        "damaged",
		"'bob@x', '{SHA512-CRYPT}$y$j9T$salt$hash'": "no known scheme",
	} {
		s.db.change(insert + values + ");")
		s.failsCheck(want)
	}
	s.db.change("DELETE FROM mailbox WHERE id = 3;")
	s.run(s.A, "config check")
	s.db.change("UPDATE mailbox SET id = 4 WHERE id = 2;")
	s.failsCheck("ann@x: has another id")
	s.db.delete(4)
	s.failsCheck("ann@x: no longer in the database")
}

// Bug L45.
func TestPostgreSQLsSecondHostServesWhileTheFirstIsSilent(t *testing.T) {
	t.Parallel()
	silent := must.Get(net.Listen("tcp", "127.0.0.1:0"))(t)
	defer silent.Close()
	s := newSite(t, "postgres", false, first)
	s.start("100ms", strings.Replace(s.db.settings, "password@", "password@"+silent.Addr().String()+",", 1), "")
	s.answers(first.name, 250)
	s.comesToAnswer("nobody@x", 550)
}

// forgetRow has only side b see a row and take its mail. The row then goes, and side b loses all but its data folder.
func forgetRow(t *testing.T, ids bool, ann person) site {
	s := startSite(t, "postgres", ids, "100ms", first)
	s.A.Kill()
	s.db.put(ann)
	must.Await(t, "side b takes mail for the new row", func() bool { return deliver(s.B, ann.name) == 250 })
	s.B.Kill()
	s.db.delete(ann.id)
	for _, pattern := range []string{s.B.Witness + "*", copyOf(s.B) + "*"} {
		for _, path := range must.Value(filepath.Glob(pattern)) {
			must.Succeed(t, os.RemoveAll(path))
		}
	}
	write(t, copyOf(s.B), "")
	must.Succeed(t, s.Start(t.Context()))
	s.awaitOfEitherSide(ann.name + ": has mail that no account has")
	return s
}

// Bug Q20.
func TestMailForARowThatOnlyALostSystemDiskKnewIsNamed(t *testing.T) {
	t.Parallel()
	ann := person{id: 2, name: "ann@x", password: "a"}
	s := forgetRow(t, true, ann)
	s.db.put(ann)
	s.run(s.A, "account restore ann@x")
	s.awaitCalm()
	s.has(ann.name, "a", 1)
}

// Bug Q20.
func TestMailThatNoAccountHasGoesToNoLaterRowOfItsName(t *testing.T) {
	t.Parallel()
	s := forgetRow(t, false, person{id: 2, name: "ann@x", password: "a"})
	s.db.put(person{id: 3, name: "ann@x", password: "new"})
	s.awaitStatus("twinbox account accept")
	s.answers("ann@x", 451)
	s.run(s.A, "account accept ann@x")
	s.comesToAnswer("ann@x", 250)
	s.has("ann@x", "new", 2)
}
