package accounts_test

import (
	"os"
	"path/filepath"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
)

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

func TestBugQ20MailForARowThatOnlyALostSystemDiskKnewIsNamed(t *testing.T) {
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
