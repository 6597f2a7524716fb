package auth

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
)

type onlyRecord Record

func (r onlyRecord) Find(string) (Record, error) { return Record(r), nil }

func TestAppPasswordsCostNoSlowHash(t *testing.T) {
	r := Record{Account: Account{Name: "ann@x"}, Password: must.Value(Hash("SHA256-CRYPT", "own"))}
	var typed, stored string
	for i := range maxApps {
		typed, stored = NewAppPassword()
		must.Succeed(t, Settings{Rules: ChangeApp(fmt.Sprint(i), stored)}.Apply(&r, nil))
	}
	if (Settings{Rules: ChangeApp("more", stored)}).Apply(&r, nil) == nil {
		t.Error("there is no limit")
	}
	a := New(onlyRecord(r)).For(IMAP)
	must.Get(a.Login(t.Context(), nil, r.Name, "", typed))(t)
	_, err := a.Login(t.Context(), nil, r.Name, "", "guess")
	if err != ErrDenied || a.Hashes() != 1 {
		t.Errorf("a guess got %v, after %d slow hashes in all", err, a.Hashes())
	}
}

func TestRulesThatCannotBeReadLetNobodyIn(t *testing.T) {
	for _, field := range []string{"deny", "deny=pop", "deny=imap,", "app_passwords=a", "app_passwords={PLAIN}b", "app_passwords=a={SHA256}short",
		"app_passwords=a={PLAIN}b,a={PLAIN}c", "app_passwords=a=" + must.Value(Hash("SHA256-CRYPT", "slow"))} {
		r, _, err := ParseLine("ann@x:{PLAIN}a::::::" + field)
		if err == nil || !r.Disabled {
			t.Errorf("%s gives %v, and %+v", field, err, r)
		}
	}
}

// Bug G51.
func TestALineWithAMistakeTakesRules(t *testing.T) {
	changes := RuleChanges{lockKey: "on", appPart + "a": ""}
	for before, after := range map[string]string{
		"fail":          "lock fail",
		"deny":          "lock deny=",
		"deny=pop,imap": "lock deny=imap deny=pop",
		"app_passwords=b=?,a={PLAIN}a,c={PLAIN}c": "lock app_passwords=c={PLAIN}c app_passwords=b=?",
		"app_passwords=a={PLAIN}a,a={PLAIN}b":     "lock",
	} {
		const head = "ann@x:{PLAIN}a::::::"
		got := WithRules(head+before, changes)
		if got != head+after+"\n" {
			t.Errorf("%s becomes %q", before, got)
		}
	}
	if WithRules("", changes) != "" {
		t.Error("a line has come from nothing")
	}
}

// Bugs K291 and PV4.
func TestASpoiltHashLetsNoAppPasswordIn(t *testing.T) {
	salted, argon := must.Value(Hash("SSHA", "own")), must.Value(Hash("ARGON2ID", "own"))
	for password, opens := range map[string]bool{
		salted: true, "": true, "*": true, "{PLAIN}!own": true,
		"!" + salted:                          false,
		strings.Replace(salted, "}", "}!", 1): false,
		strings.Replace(salted, "}", "}*", 1): false,
		strings.Replace(argon, "}", "}!", 1):  false,
		strings.Replace(must.Value(Hash("BLF-CRYPT", "own")), "}", "}*LK*", 1): false,
		must.Value(Hash("SHA512-CRYPT", "own")):                                true,
		must.Value(Hash("SHA512-CRYPT", "own")) + "-LOCKED":                    false,
		must.Value(Hash("SHA256-CRYPT", "own")) + "!":                          false,
		salted + "-LOCKED": false,
	} {
		r := Record{Account: Account{Name: "ann@x"}}
		typed, stored := NewAppPassword()
		must.Succeed(t, errors.Join(r.SetPassword(password), Settings{Rules: ChangeApp("phone", stored)}.Apply(&r, nil)))
		if _, err := New(onlyRecord(r)).For(IMAP).Login(t.Context(), nil, r.Name, "", typed); (err == nil) != opens {
			t.Errorf("beside %q, an app password gets %v", password, err)
		}
		if _, err := New(onlyRecord(r)).For(IMAP).Login(t.Context(), nil, r.Name, "", "own"); err == nil && !opens {
			t.Errorf("%q takes the password", password)
		}
	}
}
