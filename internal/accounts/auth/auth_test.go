package auth

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/fakeclock"
)

func write(t testing.TB, path, text string) {
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
}

// open returns the accounts of a file that was last changed long ago.
func open(t testing.TB, text string) (*Accounts, string) {
	path := filepath.Join(t.TempDir(), "passwd")
	write(t, path, text)
	if err := os.Chtimes(path, time.Time{}, time.Now().Add(-time.Hour)); err != nil {
		t.Fatal(err)
	}
	f, err := OpenFile(path, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	return New(f), path
}

func remove(path, name string) error {
	return Edit(path, func(e *Editor) error {
		e.Delete(name)
		return nil
	})
}

func TestDovecotsHashes(t *testing.T) {
	// From `doveadm pw -s SCHEME`.
	made := map[string]string{
		"{ARGON2ID}$argon2id$v=19$m=65536,t=3,p=1$OfRCxRwn4+7BNYY7ZWX5Ew$2ZlfGr2mpT5vXMjuGPZzJXO/yvX0rJedCAIIkvzD3fo":              "sécret",
		"{BLF-CRYPT}$2y$05$5vgYGs0l7K/UASmf/iwnfus892AATnFrejbstCNtJvthk033WgmES":                                                  "sécret",
		"{BLF-CRYPT}$2y$05$XYP6q4ORpUNLweWOENfAAe6aizNdMmVzPDBz7.e8Xh9xYVt8vVXD6":                                                  strings.Repeat("x", 80),
		"{SHA512-CRYPT}$6$aszhCFJGImi.GGmu$XQJDsyKwh3PR66fFtH7nqo1MeOTtP4leAZGtD4Z00JYJyuxpx6Oeys4c5pFNOxTLbx7a8NPkp62izcicjHfYF.": "sécret",
		"{SHA256-CRYPT}$5$eyjO8P1t.VkEhsRx$WjFD2JCl7JIoAhmCwlSzq0yzjBkUBZY0gzqDkTcc5A/":                                            "sécret",
		"{MD5-CRYPT}$1$acEM7tHc$KcLEk01MODwdo4w7KlWpt/":                                                                            "sécret",
		"$2y$05$y1rZ3dkkZb0eiFSHh0JeRuE3taNU8RcY2LZrGCsbAtwdhR66Aeb7S":                                                             "sécret",
		"{SSHA}UGKZ7Vu200dwiADQ/K8nbM0oqisj93Aj":                                                                                   "sécret",
		"{SSHA256}7t1QPrPiLyoT+I5IjJO8brOm0oPThwh6QolLecRP+vX1Ub6X":                                                                "sécret",
		"{plain}sécret": "sécret",
	}
	for _, scheme := range []string{"argon2id", "SHA256-CRYPT", "SSHA"} {
		stored, err := Hash(scheme, "ours")
		if err != nil {
			t.Fatal(err)
		}
		made[stored] = "ours"
	}
	v := newVerifier()
	for stored, password := range made {
		if err := v.verify(t.Context(), new(attempt), claimOf(stored, "ann@x", password)); err != nil {
			t.Errorf("%s: %v", stored, err)
		}
		if err := v.verify(t.Context(), new(attempt), claimOf(stored, "ann@x", "wrong")); err != ErrDenied {
			t.Errorf("%s with a wrong password: %v", stored, err)
		}
	}
}

const staff = `# comment

Ann@x:{PLAIN}a:1000:1000::/home/ann::userdb_quota_rule=*:storage=2M
bob@x:{PLAIN}b::::::userdb_mail=maildir:~/M userdb_quota_rule=*:messages=5:storage=10
bob@x:{PLAIN}second
c+d@x:{PLAIN}
off@x:{PLAIN}o::::::nologin
help@x:::::::members=ann@x,Off@x userdb_quota_rule=*:bytes=77`

func TestLogin(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		accounts, _ := open(t, staff)
		for _, c := range []struct {
			user, authzid, password string
			want                    Account
		}{
			{"ANN@x", "", "a", Account{Name: "ann@x", Quota: 2 << 20}},
			{"bob@x", "Bob@x", "b", Account{Name: "bob@x", Quota: 10 << 10, MessageQuota: 5}},
			{"ann@x", "help@x", "a", Account{Name: "help@x", Quota: 77}},
			{"help@x*ann@x", "", "a", Account{Name: "help@x", Quota: 77}},
			{user: "ann@x", password: "b"},
			{user: "bob@x", password: "second"},
			{user: "help@x*bob@x", password: "b"},
			{user: "help@x*ann@x", password: "b"},
			{user: "help@x*off@x", password: "o"},
			{user: "ann@x", authzid: "bob@x", password: "a"},
			{user: "help@x", password: "a"},
			{user: "c+d@x"},
			{user: "nobody@x", password: "a"},
		} {
			got, err := accounts.Login(t.Context(), nil, c.user, c.authzid, c.password)
			if got.Account != c.want || (err == ErrDenied) != (c.want == Account{}) {
				t.Errorf("%+v: got %v, %v", c, got, err)
			}
		}
	})
}

func TestHashingIsBounded(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		v := newVerifier()
		v.free = 32 << 20
		const needs64MiB = "{ARGON2ID}$argon2id$v=19$m=65536,t=3,p=1$c2FsdHNhbHQ$a2V5a2V5"
		if err := v.verify(t.Context(), new(attempt), claimOf(needs64MiB, "u", "p")); err != ErrBusy {
			t.Errorf("with too little memory left: %v", err)
		}
		if err := v.verify(t.Context(), new(attempt), claimOf("{PLAIN}p", "u", "p")); err != nil {
			t.Errorf("a cheap check: %v", err)
		}
	})
}

func TestLookup(t *testing.T) {
	accounts, _ := open(t, staff)
	for address, want := range map[string]string{
		"ANN@X": "ann@x ", "ann+Lists/Go+1@x": "ann@x Lists/Go+1", "c+d@x": "c+d@x ", "help@x": "help@x ", "c@x": " ", "# comment": " ",
	} {
		if a, detail, err := accounts.Lookup(address); a.Name+" "+detail != want || (err == ErrUnknown) != (want == " ") {
			t.Errorf("%s: got %v, %q, %v", address, a, detail, err)
		}
	}
}

func TestBadLinesAreNamed(t *testing.T) {
	for _, line := range []string{"u@x:{ROT13}frperg", "u@x:secret", "u@x:{SSHA}!", "u@x", "u x:{PLAIN}p", "u@x:{PLAIN}p::::::userdb_quota_rule=*:storage=lots"} {
		_, path := open(t, "ok@x:{PLAIN}p\n"+line)
		if err := Check(path); err == nil || !strings.Contains(err.Error(), "line 2: ") {
			t.Errorf("%s: %v", line, err)
		}
	}
}

func TestABadLineStopsOnlyItsOwnLogin(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		accounts, _ := open(t, "otp@x:{OTP}p\nnonsense\nquota@x:{PLAIN}p::::::userdb_quota_rule=*:storage=lots key=quota@x*1\n"+
			"key@x:{PLAIN}p::::::key=key@x*one\nok@x:{PLAIN}p\n")
		for name, want := range map[string]struct {
			key          string
			mail, logins error
		}{
			"ok@x": {"ok@x", nil, nil}, "otp@x": {"otp@x", nil, ErrDenied}, "quota@x": {"quota@x*1", nil, ErrDenied},
			"key@x": {"", ErrBusy, ErrBusy}, "nobody@x": {"", ErrUnknown, ErrDenied},
		} {
			account, _, mail := accounts.Lookup(name)
			_, logins := accounts.Login(t.Context(), nil, name, "", "p")
			if account.Key() != want.key || mail != want.mail || logins != want.logins {
				t.Errorf("%s: key %q, mail %v and logins %v; want %v", name, account.Key(), mail, logins, want)
			}
		}
	})
}

func TestFileIsFollowed(t *testing.T) {
	const ann, bob, cy = "ann@x:{PLAIN}a\n", "bob@x:{PLAIN}b\n", "cy@x:{PLAIN}c\n"
	accounts, path := open(t, ann+bob)
	expect := func(when, address string, want error) {
		t.Helper()
		if _, _, err := accounts.Lookup(address); err != want {
			t.Errorf("%s: %s gives %v, want %v", when, address, err, want)
		}
	}
	for when, damage := range map[string]func(){
		"emptied":          func() { write(t, path, "") },
		"cut in a line":    func() { write(t, path, ann+"bob@x:{PLAIN}"[:3]) },
		"cut after a line": func() { write(t, path, ann) },
	} {
		damage()
		expect(when, "nobody@x", ErrBusy)
		expect(when, "bob@x", nil)
	}
	os.Remove(path)
	expect("missing", "nobody@x", ErrBusy)
	expect("missing", "bob@x", nil)

	write(t, path, ann+"bob@x:{TYPO}b\n")
	expect("with a bad line", "bob@x", nil)

	write(t, path, ann+bob+cy)
	expect("appended", "cy@x", nil)
	if err := remove(path, "Cy@x"); err != nil {
		t.Fatal(err)
	}
	expect("removed", "nobody@x", ErrUnknown)
	expect("removed", "cy@x", ErrUnknown)

	if err := Add(path, Record{Account: Account{Name: "dee@x"}}); err != nil {
		t.Fatal(err)
	}
	expect("added", "dee@x", nil)
	os.Remove(path)
	expect("missing before it had settled", "nobody@x", ErrBusy)
	expect("missing before it had settled", "dee@x", nil)
}

func TestEdits(t *testing.T) {
	_, path := open(t, "# keep\nann@x:{PLAIN}a:7:7::::members=bob@x")
	var adders sync.WaitGroup
	for i := range 4 {
		adders.Go(func() {
			if err := Add(path, Record{Account: Account{Name: fmt.Sprint("U", i), Quota: 5, MessageQuota: 6}, Members: []string{"ann@x"}}); err != nil {
				t.Error(err)
			}
		})
	}
	adders.Wait()
	setPassword := func(e *Editor) error {
		_, line := e.Find("ann@x")
		e.Put(WithPassword(line, "{PLAIN}new"))
		return nil
	}
	if err := errors.Join(Edit(path, setPassword), remove(path, "u0")); err != nil {
		t.Fatal(err)
	}
	if Add(path, Record{Account: Account{Name: "u1"}}) == nil || Add(path, Record{Account: Account{Name: "a:b"}}) == nil {
		t.Error("a bad edit succeeded")
	}
	text, _ := os.ReadFile(path)
	records, err := List(path)
	if err != nil || len(records) != 4 || records[3].Quota != 5 || records[3].MessageQuota != 6 || records[3].Members[0] != "ann@x" ||
		!strings.HasPrefix(string(text), "# keep\nann@x:{PLAIN}new:7:7::::members=bob@x\n") {
		t.Errorf("got %v, %v from %q", records, err, text)
	}
}

func BenchmarkOpen400k(b *testing.B) {
	var text strings.Builder
	for i := range 400_000 {
		fmt.Fprintf(&text, "u%d@example.test:{PLAIN}secret\n", i)
	}
	_, path := open(b, text.String())
	b.ReportAllocs()
	for b.Loop() {
		if _, err := OpenFile(path, nil); err != nil {
			b.Fatal(err)
		}
	}
}

// lateCopy gets a new password by itself, just after it has answered with the old one.
type lateCopy struct{ password string }

func (c *lateCopy) Find(name string) (Record, error) {
	defer func() { c.password = "{PLAIN}new" }()
	return c.Current(name)
}

func (c *lateCopy) Current(name string) (Record, error) {
	return Record{Account: Account{Name: name}, Password: c.password}, nil
}

func (c *lateCopy) Refresh(context.Context, string) {}

func TestAPasswordThatIsCopiedDuringTheLoginCounts(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		if _, err := New(&lateCopy{"{PLAIN}old"}).Login(t.Context(), nil, "ann@x", "", "new"); err != nil {
			t.Error(err)
		}
	})
}
