package accounts_test

import (
	"errors"
	"syscall"
	"testing"

	"github.com/emersion/go-sasl"

	"twinbox.dev/twinbox/internal/lab/must"
)

// Bug F14.
func TestANewRowWithAPlusIsNobodysDetailWhileTheDatabaseIsAway(t *testing.T) {
	t.Parallel()
	s := startSite(t, "postgres", true, "1h", first, person{id: 2, name: "smith@x", password: "s"})
	s.answers("smith+shop@x", 250)
	session := must.Get(authenticate(t, s.A, sasl.NewPlainClient("", "smith@x", "s")))(t)
	must.Succeed(t, session.Create("Lists", nil).Wait())
	must.Succeed(t, session.Create("jones", nil).Wait())
	s.answers("smith+Lists@x", 250)
	s.db.put(person{id: 3, name: "smith+jones@x", password: "j"})

	onlyKnownOnesPass := func() {
		t.Helper()
		s.answers("smith+jones@x", 451) // bug K115: though Smith has such a folder
		s.answers("smith+jones+Lists@x", 451)
		s.answers("smith@x", 250)
		s.answers("smith+shop@x", 250)
		s.comesToAnswer("smith+Lists@x", 250)
	}
	s.db.signal(syscall.SIGSTOP)
	onlyKnownOnesPass()
	s.db.signal(syscall.SIGCONT)
	s.db.kill()
	s.A.Kill()
	must.Succeed(t, errors.Join(s.A.Start(), s.A.WaitReady(t.Context())))
	onlyKnownOnesPass()

	s.db.start()
	s.comesToAnswer("smith+new@x", 250)
	s.comesToAnswer("nobody@x", 550)
	s.answers("smith+jones@x", 250)
	s.has("smith+jones@x", "j", 2)
}
