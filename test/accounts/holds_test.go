package accounts_test

import (
	"errors"
	"os"
	"strings"
	"sync"
	"testing"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/accounts/roster"
	"twinbox.dev/twinbox/internal/lab/must"
)

// awaitOfEitherSide is awaitStatus for what only one side reports.
func (s site) awaitOfEitherSide(words string) {
	s.t.Helper()
	must.Await(s.t, "status says "+words, func() bool {
		out, _ := s.try(s.A, "status") // a warning is no success
		return strings.Contains(out, words)
	})
}

// Bug Q17.
func TestAHoldOutlastsAnOldFileAndARestartWhileTheDatabaseIsDown(t *testing.T) {
	t.Parallel()
	s := startSite(t, "postgres", true, "100ms", first, person{id: 2, name: "ann@x", password: "a"})
	s.answers("ann@x", 250)
	old := string(must.Get(os.ReadFile(copyOf(s.B)))(t))
	s.db.delete(2)
	s.db.put(person{id: 3, name: "ann@x", password: "new"})
	for _, side := range s.Servers() { // each lists for itself
		must.Await(t, "the side has kept the hold", func() bool {
			holds, _ := os.ReadFile(side.Witness + ".holds")
			return strings.Contains(string(holds), "other-id")
		})
	}
	s.db.kill()
	s.B.Kill()
	write(t, copyOf(s.B), old)
	must.Succeed(t, errors.Join(s.B.Start(), s.B.WaitReady(t.Context())))
	s.awaitOfEitherSide("was on hold")
	s.answers("ann@x", 451)
	s.answers(first.name, 250)

	s.db.start()
	s.awaitOfEitherSide("side b: ann@x: has another id")
	s.run(s.B, "account accept ann@x")
	s.awaitCalm()
	s.has("ann@x", "new", 0)
}

// Bug Q51. The cut nearly always comes between the command's two steps.
func TestAnAcceptThatIsCutOffSaysHowFarItGotAndCanBeRepeated(t *testing.T) {
	t.Parallel()
	s := startSite(t, "postgres", true, "100ms", first, person{id: 2, name: "ann@x", password: "old"})
	s.answers("ann@x", 250)
	s.db.delete(2)
	s.db.put(person{id: 3, name: "ann@x", password: "new"})
	s.awaitStatus("twinbox account accept")

	var out string
	var err error
	var command sync.WaitGroup
	command.Go(func() { out, err = s.try(s.A, "account accept ann@x") })
	must.Await(t, "the last owner's removal", func() bool {
		return len(must.Get(roster.Files{Accounts: copyOf(s.A)}.Removed())(t)) > 0
	})
	s.Wire.Cut()
	command.Wait()
	s.Wire.Heal()
	if err != nil {
		if !strings.Contains(out, "is removed, but") {
			t.Errorf("the command hides the removal:\n%s", out)
		}
		must.Eventually(t, func() error {
			_, err := s.try(s.A, "account accept ann@x")
			return err
		})
	}
	s.awaitCalm()
	s.has("ann@x", "new", 0)
}

// Bug F14. The database lists the address, but it gets no account until a command says whose it is.
func TestAnAddressThatWaitsForACommandIsNotTakenForADetail(t *testing.T) {
	t.Parallel()
	ann := person{id: 2, name: "ann@x", password: "a"}
	s := startSite(t, "postgres", true, "100ms", first, ann)
	ann.name, ann.alias = "first+last@x", "first+sales@x"
	s.db.put(ann)
	s.awaitStatus("has the id of an account with another name")
	s.answers(ann.name, 451)
	s.answers(ann.alias, 451)
	s.answers("first+Lists@x", 250)
}

// Bug L41.
func TestWithoutIDsANewPasswordMayBeANewOwners(t *testing.T) {
	t.Parallel()
	s := newSite(t, "postgres", false, first, person{id: 2, name: "ann@x", password: "a"})
	s.start("100ms", strings.TrimPrefix(s.db.settings, neverReused), "")
	s.failsCheck("names_never_reused")
	s.answers("ann@x", 250)
	s.db.put(person{id: 2, name: "ann@x", password: "new"})
	s.awaitStatus("twinbox account accept")
	logsIn(t, s.B, "ann@x", "new", tryAgain)
	s.run(s.A, "account accept ann@x --keep-mail")
	s.awaitCalm()
	s.has("ann@x", "new", 2)
}

// Bug Q17.
func TestAPairWithOnlyItsFirstAccountFileGivesNobodyAnEarlierOwnersMail(t *testing.T) {
	t.Parallel()
	loseAllButTheFirstAccountFile(t, func(s site) { s.comesToAnswer("ann@x", 250) })
}

// Bug Q17.
func TestTheStoreTellsOfALaterOwnerWhoHasHadNoMail(t *testing.T) {
	t.Parallel()
	loseAllButTheFirstAccountFile(t, site.awaitListing) // which gives that owner a record
}

// Bug Q17. Only side a's store knows Ann's id, as after a restore of its backup.
func TestTheStoreTellsBothSidesWhoseAnAccountWas(t *testing.T) {
	t.Parallel()
	s := startSite(t, "postgres", true, "100ms", first)
	for _, side := range s.Servers() {
		must.Succeed(t, auth.Edit(copyOf(side), func(e *auth.Editor) error { e.Put("ann@x:*"); return nil }))
	}
	s.comesToAnswer("ann@x", 250)
	s.db.put(person{id: 2, name: "ann@x", password: "a"})
	s.awaitListing() // which takes Ann over

	stopWithFirstAccountFile(t, s)
	must.Succeed(t, os.RemoveAll(s.B.Data))
	s.db.delete(2)
	s.db.put(person{id: 3, name: "ann@x", password: "new"})
	must.Succeed(t, s.Start(t.Context()))
	for _, side := range s.Servers() {
		must.Await(t, "the hold", func() bool {
			return strings.Contains(string(must.Get(os.ReadFile(copyOf(side)))(t)), string(auth.OtherID))
		})
		// The file is written before the server reads it. Until then the account has no password.
		if got, _ := login(side, "ann@x", "new"); got != refused && got != tryAgain {
			t.Errorf("side %v answers %s to the new owner", side.Side, got)
		}
		logsIn(t, side, "ann@x", "new", tryAgain)
	}
	s.run(s.A, "account accept --keep-mail ann@x")
	s.comesToAnswer("ann@x", 250)
}

// awaitListing returns once each side has begun a listing, and ended it: the second name needs the next one.
func (s site) awaitListing() {
	s.t.Helper()
	for id, name := range []string{"bob@x", "cy@x"} {
		s.db.put(person{id: 10 + id, name: name, password: "b"})
		s.comesToAnswer(name, 250)
	}
}

func stopWithFirstAccountFile(t *testing.T, s site) {
	must.Succeed(t, s.Stop())
	for _, side := range s.Servers() {
		for _, path := range (roster.Files{Accounts: copyOf(side), Memory: side.Witness}).Paths() {
			must.Succeed(t, os.RemoveAll(path))
		}
		must.Succeed(t, os.RemoveAll(side.Witness+".listed"))
		write(t, copyOf(side), "first@x:*\nann@x:*\n")
	}
}

func loseAllButTheFirstAccountFile(t *testing.T, asNewOwner func(site)) {
	s := startSite(t, "postgres", false, "100ms", first, person{id: 2, name: "ann@x", password: "a"})
	s.answers("ann@x", 250)
	s.db.delete(2)
	s.awaitStatus("no longer in the database")
	s.db.put(person{id: 3, name: "ann@x", password: "new"})
	s.awaitStatus("twinbox account accept")
	s.run(s.A, "account accept ann@x")
	asNewOwner(s)

	stopWithFirstAccountFile(t, s)
	must.Succeed(t, s.Start(t.Context()))
	s.awaitStatus("ann@x: is back in the database")
	logsIn(t, s.B, "ann@x", "new", tryAgain)
	s.has(first.name, first.password, 0)
}

// Bug AH1.
func TestALegalHoldAndAListingsHoldOutlastARestartTogether(t *testing.T) {
	t.Parallel()
	s := startSite(t, "postgres", true, "100ms", first, person{id: 2, name: "ann@x", password: "a"})
	s.answers(first.name, 250)
	s.db.delete(2)
	s.awaitStatus("no longer in the database")
	s.run(s.A, "account set first@x --legal-hold")
	must.Succeed(t, s.Stop())
	must.Succeed(t, s.Start(t.Context()))
	s.comesToAnswer(first.name, 250)
	s.answers("ann@x", 451)
}
