package accounts_test

import (
	"errors"
	"regexp"
	"strings"
	"testing"

	"github.com/emersion/go-sasl"

	"twinbox.dev/twinbox/internal/lab/must"
)

// Bug KN3. Bug KN4.
func TestANewPasswordInLDAPEndsTheOldOne(t *testing.T) {
	t.Parallel()
	ann := person{id: 2, name: "ann@x", password: "stolen"}
	s := startSite(t, "ldap by bind", true, "100ms", first, ann)
	thief := must.Get(authenticate(t, s.B, sasl.NewPlainClient("", ann.name, "stolen")))(t)
	ann.password = "new"
	s.db.put(ann)
	owner := must.Get(authenticate(t, s.A, sasl.NewPlainClient("", ann.name, "new")))(t)
	awaitEnd(t, thief)
	s.db.kill()
	logsIn(t, s.B, ann.name, "stolen", tryAgain)
	logsIn(t, s.A, ann.name, "new", accepted)
	must.Succeed(t, owner.Noop().Wait())
}

// Bug DA4. The directory has had a password policy once.
func TestAnotherEntrysDateKeepsNoOldPassword(t *testing.T) {
	t.Parallel()
	bob := person{id: 3, name: "bob@x", password: "stolen"}
	s := newSite(t, "ldap by bind", true, first, person{id: 2, name: "ann@x", password: "a"}, bob)
	s.db.change(changeAnn + "add: pwdChangedTime\npwdChangedTime: 20010909014640Z\n")
	s.start("100ms", s.db.settings, "")
	s.comesToAnswer(bob.name, 250)
	thief := must.Get(authenticate(t, s.B, sasl.NewPlainClient("", bob.name, "stolen")))(t)
	bob.password = "new"
	s.db.put(bob)
	awaitEnd(t, thief)
	s.db.kill()
	logsIn(t, s.B, bob.name, "stolen", tryAgain)
}

// Bug KN9.
func TestAppPasswordsWorkOnlyIfLDAPsLocksCanBeSeen(t *testing.T) {
	t.Parallel()
	s := startSite(t, "ldap by bind", true, "100ms", first)
	phone := lastWord(s.run(s.A, "account app-password add first@x phone"))
	logsIn(t, s.A, first.name, phone, accepted)
	must.Succeed(t, errors.Join(s.A.Stop(), s.B.Stop()))
	s.start("100ms", regexp.MustCompile(`disabled = .*`).ReplaceAllString(s.db.settings, ""), "")
	s.failsCheck("set ldap.disabled")
	must.Await(t, "the app password is refused", func() bool {
		got, _ := login(s.A, first.name, phone)
		return got == refused
	})
	if out, err := s.try(s.A, "account app-password add first@x laptop"); err == nil || !strings.Contains(out, "set ldap.disabled") {
		t.Errorf("one more is added: %v: %s", err, out)
	}
}

// Bug CN5.
func TestTheCheckNamesAFilterThatLetsStrangersLockAccounts(t *testing.T) {
	t.Parallel()
	s := newSite(t, "ldap by bind", true, first)
	s.start("1h", regexp.MustCompile(`disabled = .*`).ReplaceAllString(s.db.settings, `disabled = "(&(sn=other)(pwdAccountLockedTime=*))"`), "")
	if out, _ := s.try(s.A, "config check"); !strings.Contains(out, "a stranger can shut anybody out") {
		t.Errorf("config check says: %s", out)
	}
}
