package auth

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// listedEntry is a copy of one LDAP entry, whose date changes at each Refresh.
type listedEntry struct {
	Record
	next string
}

func (l *listedEntry) Find(string) (Record, error)     { return l.Record, nil }
func (l *listedEntry) Current(string) (Record, error)  { return l.Record, nil }
func (l *listedEntry) Refresh(context.Context, string) { l.Listed.Changed = l.next }

// Bug CN6.
func TestAGuessCountsOnceAndEndsNothing(t *testing.T) {
	t.Parallel()
	dated := EntryChanged("1", time.Unix(1, 0))
	source := &listedEntry{Record{Account: Account{Name: "ann"}, Password: ByBind("cn=ann"), Listed: Rules{Changed: dated}}, dated}
	accounts, binds := New(source), 0
	var verdict error
	accounts.SetBinds(Binds{Folder: t.TempDir(), Binder: func(context.Context, string, string) error {
		binds++
		return verdict
	}})
	grant, err := accounts.Login(t.Context(), nil, "ann", "", "right")
	if err != nil {
		t.Fatal(err)
	}
	verdict, source.next, binds = ErrDenied, Guessed, 0
	if _, err := accounts.Login(t.Context(), nil, "ann", "", "guess"); !errors.Is(err, ErrDenied) || binds != 1 || !accounts.Holds(grant) {
		t.Errorf("a guess gives %v after %d binds, and the session holds: %v", err, binds, accounts.Holds(grant))
	}
	verdict = errors.New("away")
	if _, err := accounts.Login(t.Context(), nil, "ann", "", "right"); err != nil {
		t.Errorf("in an outage her password gives %v", err)
	}
	if source.Listed.Changed = PasswordChanged("2", time.Unix(2, 0)); accounts.Holds(grant) {
		t.Error("the session outlasts a new password")
	}
}

// Bug SB6.
func TestAPasswordThatWasNotedWithNoDateCountsIfItIsTheLater(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "hash")
	if err := os.WriteFile(path, []byte("{PLAIN}a"), 0o600); err != nil {
		t.Fatal(err)
	}
	for changed, want := range map[string]string{
		PasswordChanged("earlier", time.Now().Add(-time.Hour)): "{PLAIN}a",
		PasswordChanged("later", time.Now().Add(time.Hour)):    "",
		PasswordChanged("unread", time.Time{}):                 "",
	} {
		if got := recall(path, changed); got != want {
			t.Errorf("under %s: got %q, want %q", changed, got, want)
		}
	}
}
