package roster

import (
	"errors"
	"os"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/replication/replica"
)

func setRules(t *testing.T, r *Roster, name string, changes auth.RuleChanges) {
	t.Helper()
	must.Get(r.files.Set([]string{name}, auth.Settings{Rules: changes}, false))(t)
}

// Bug AC18. Bug RE5.
func TestALockThatCannotBeWrittenCountsAllTheSame(t *testing.T) {
	t.Parallel()
	const whole = "bob:{PLAIN}b\nann:{PLAIN}a\n"
	for _, broken := range []string{"", "bob:{PLAIN}b\n"} {
		sides := twoRosters(t, whole)
		meet(t, sides, 0)
		r := sides[1]
		r.contact = func() replica.Contact { return replica.Contact{Alone: true} }
		must.Succeed(t, os.WriteFile(r.files.Accounts, []byte(broken), 0o600))
		setRules(t, sides[0], "ann", auth.ChangeLock(true))
		if err := r.compare(t.Context()); broken == "" && err == nil {
			t.Error("the command isn't told that it has not been carried out")
		}
		if line, err := r.Current("ann"); err == nil && !line.Disabled {
			t.Errorf("with the file %q her sessions go on", broken)
		}
		must.Succeed(t, os.WriteFile(r.files.Accounts, []byte(whole), 0o600))
		r.review()
		if login := r.awaitNews("ann", forLogin); !errors.Is(login, auth.ErrBusy) {
			t.Errorf("after the file %q her login gets %v", broken, login)
		}
		must.Succeed(t, errors.Join(r.awaitNews("ann", forMail), r.awaitNews("bob", forLogin)))
		meet(t, sides, 0)
		if line := must.Get(r.Current("ann"))(t); !line.Rules.Lock || line.Disabled {
			t.Errorf("after the file %q she has %q", broken, line.Line())
		}
	}
}

// Bug AC10.
func TestOldCommandsUndoNoLaterEditOnANewMachine(t *testing.T) {
	t.Parallel()
	const edited = "ann:*::::::lock deny=pop3\nbob:*\n"
	sides := twoRosters(t, edited)
	old := sides[0]
	_, app := auth.NewAppPassword()
	for _, changes := range []auth.RuleChanges{auth.ChangeLock(false), must.Value(auth.ChangeSwitches(0, auth.POP3)), auth.ChangeApp("phone", app)} {
		setRules(t, old, "ann", changes)
	}
	setRules(t, old, "bob", auth.ChangeLock(true))
	must.Succeed(t, auth.Replace(old.files.Accounts, edited, nil))
	meet(t, sides, 1)
	if got := string(must.Get(os.ReadFile(sides[1].files.Accounts))(t)); got != edited {
		t.Errorf("the new machine has %q", got)
	}
}

// Bug Q7.
func TestANameThatBothSidesAddedWithTwoPasswordsTakesNoLogin(t *testing.T) {
	t.Parallel()
	for first := range 2 {
		sides := twoRosters(t, "")
		meet(t, sides, 0)
		for side, r := range sides {
			for name, password := range map[string]string{"one": "same", "two": "ab"[side:]} {
				stored := must.Get(auth.HashAlike("SSHA", password, []byte("key"), name))(t)
				must.Succeed(t, apart(r).Add(auth.Record{Account: auth.Account{Name: name}, Password: stored}, password))
			}
		}
		meet(t, sides, first)
		for _, r := range sides {
			one, two, troubles := must.Get(r.Current("one"))(t), must.Get(r.Current("two"))(t), r.Troubles()
			if !auth.Matches(one.Password, "one", "same") || !two.Locked || !served(r, "two") || len(troubles) != 1 || !strings.HasPrefix(troubles[0].String(), "two: was added") {
				t.Errorf("got %q, %q and %v", one.Line(), two.Line(), troubles)
			}
		}
		must.Succeed(t, sides[0].files.SetPassword("two", "{PLAIN}new"))
		meet(t, sides, first)
		if two := must.Get(sides[1].Current("two"))(t); two.Password != "{PLAIN}new" || len(sides[1].Troubles()) > 0 {
			t.Errorf("after a new password: %q, %v", two.Line(), sides[1].Troubles())
		}
	}
}

// Bug SB2. Bug SB4.
func TestOnlyTheHashesOfTwoAddsTellOfTwoPeople(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		added         [2]string
		by110, locked bool
	}{{added: [2]string{"a", "a"}}, {added: [2]string{"a", "b"}, by110: true}, {added: [2]string{"a", "b"}, locked: true}} {
		for first := range 2 {
			sides := twoRosters(t, "")
			meet(t, sides, 0)
			for side, r := range sides {
				must.Succeed(t, apart(r).Add(auth.Record{Account: auth.Account{Name: "ann"}, Password: "{PLAIN}" + c.added[side]}, ""))
				if path := r.files.historyPath(); c.by110 {
					text := string(must.Get(os.ReadFile(path))(t))
					must.Succeed(t, auth.Replace(path, strings.ReplaceAll(text, "first_hash", "unknown"), nil))
				}
			}
			must.Succeed(t, sides[0].files.SetPassword("ann", "{PLAIN}new"))
			meet(t, sides, first)
			for side, r := range sides {
				if ann := must.Get(r.Current("ann"))(t); ann.Locked != c.locked {
					t.Errorf("%+v: side %d has %q", c, side, ann.Line())
				}
			}
		}
	}
}

// Bug LF1.
func TestTwoAddsThatEndWithOnePasswordAreOnePerson(t *testing.T) {
	t.Parallel()
	for first := range 2 {
		sides := twoRosters(t, "")
		meet(t, sides, 0)
		for side, password := range []string{"{PLAIN}welcome", "{PLAIN}new"} {
			must.Succeed(t, apart(sides[side]).Add(auth.Record{Account: auth.Account{Name: "ann"}, Password: password}, ""))
		}
		must.Succeed(t, sides[0].files.SetPasswordAlike("ann", must.Value(auth.Hash("SSHA", "new")), "{PLAIN}new"))
		meet(t, sides, first)
		for side, r := range sides {
			if ann := must.Get(r.Current("ann"))(t); !auth.Matches(ann.Password, "ann", "new") {
				t.Errorf("side %d has %q", side, ann.Line())
			}
		}
	}
}
