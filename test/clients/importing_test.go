package clients

import (
	"errors"
	"os"
	"regexp"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
)

// Bug J14.
func TestTheSourcesNewMailKeepsItsUIDThoughMachinesAreLostBetweenRuns(t *testing.T) {
	t.Parallel()
	source, p := dovecot(t, ""), operated(t, "")
	deliver(t, source, "1")
	importFrom(t, source, p, "--more")
	for i, lost := range []*pair.Server{p.A, p.B} {
		awaitSafe(t, p)
		lost.Kill()
		must.Succeed(t, errors.Join(lost.Wipe(), os.RemoveAll(lost.Witness), lost.Start()))
		converged(t, p, user)
		awaitSafe(t, p)
		deliver(t, source, []string{"2", "3"}[i])
		importFrom(t, source, p, "--more")
	}
	inbox := converged(t, p, user)["INBOX"]
	if inbox.uidOf("2") != 2 || inbox.uidOf("3") != 3 {
		t.Errorf("the source has UIDs 1 to 3, and INBOX is %v", inbox)
	}

	importFrom(t, source, p)
	p.A.Kill()
	login(t, p.B, user).do("SELECT INBOX")
}

func TestAnAccountThatGetsMailIsServedAloneThoughMoreRunsWereToCome(t *testing.T) {
	t.Parallel()
	source, p := dovecot(t, ""), operated(t, "")
	deliver(t, source, "1")
	importFrom(t, source, p, "--more")
	deliver(t, p.A, "2")
	converged(t, p, user)
	importFrom(t, source, p, "--more")
	awaitSafe(t, p)
	p.A.Kill()
	login(t, p.B, user).do("SELECT INBOX")
}

// Bug B30.
func TestStatusNamesAnAccountThatAnImportHasLeftUnserved(t *testing.T) {
	t.Parallel()
	source, p := dovecot(t, ""), operated(t, "")
	deliver(t, source, "1")
	awaitNamed := func(want bool) {
		t.Helper()
		must.Await(t, "the status", func() bool {
			out, _ := twinbox(t, p.B, "", "status")
			return regexp.MustCompile("an import has not ended.*"+user).MatchString(out) == want
		})
	}
	importFrom(t, source, p, "--more")
	p.A.Kill()
	awaitNamed(true)
	must.Succeed(t, errors.Join(p.B.Stop(), p.B.Start()))
	awaitNamed(true)

	must.Succeed(t, p.A.Start())
	converged(t, p, user)
	awaitSafe(t, p)
	importFrom(t, source, p)
	p.A.Kill()
	login(t, p.B, user).do("SELECT INBOX")
	awaitNamed(false)
}
