package auth_test

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/lab/must"
)

// namesAsTokens is a provider whose tokens are their owners' names.
type namesAsTokens struct{}

func (namesAsTokens) Owner(_ context.Context, token string) (string, time.Time, error) {
	return token, time.Unix(100, 0), nil
}

// Bug B10.
func TestATokenForALookalikeOfAnyLetterOpensNothing(t *testing.T) {
	path := filepath.Join(t.TempDir(), "passwd")
	must.Succeed(t, os.WriteFile(path, []byte("åsa@x:{PLAIN}a\nωμέγα@x:{PLAIN}a\n"), 0o600))
	for owner, want := range map[string]error{
		"åsa@x": nil, "ÅSA@x": nil, "Ωμέγα@x": nil,
		"\u212bsa@x": auth.ErrDenied, "\u2126μέγα@x": auth.ErrDenied, // the signs for ångström and ohm
	} {
		t.Run(owner, func(t *testing.T) {
			t.Parallel()
			accounts := auth.New(must.Get(auth.OpenFile(path, slog.New(slog.DiscardHandler)))(t))
			accounts.SetTokens(namesAsTokens{})
			if grant, err := accounts.LoginWithToken(t.Context(), new(net.TCPAddr), "", owner); !errors.Is(err, want) {
				t.Errorf("a token for %+q has opened %q: %v", owner, grant.Name, err)
			}
		})
	}
}

// Bug AC19.
func TestANewPasswordEndsATokensSession(t *testing.T) {
	for _, before := range []string{"ann@x:{PLAIN}a\n", "ann@x:\n"} {
		path := filepath.Join(t.TempDir(), "passwd")
		must.Succeed(t, auth.Replace(path, before, nil))
		file := must.Get(auth.OpenFile(path, slog.New(slog.DiscardHandler)))(t)
		accounts := auth.New(file)
		accounts.SetTokens(namesAsTokens{})
		grant := must.Get(accounts.LoginWithToken(t.Context(), new(net.TCPAddr), "", "ann@x"))(t)
		must.Succeed(t, accounts.Confirm(grant))
		must.Succeed(t, auth.Replace(path, "ann@x:{PLAIN}new\n", nil))
		if file.Look(); accounts.Holds(grant) {
			t.Errorf("the session of %q goes on", before)
		}
	}
}

// namedAt is one account, and when it got its name.
type namedAt struct {
	key string
	at  int64
}

func (n namedAt) NamedAt(string) time.Time { return time.Unix(n.at, 0) }

func (n namedAt) Find(name string) (auth.Record, error) {
	return auth.Record{Account: auth.Account{Name: name, AssignedKey: n.key}}, nil
}

// Bug CN8.
func TestATokenFromBeforeANamesNewOwnerOpensNothing(t *testing.T) {
	t.Parallel()
	for source, want := range map[namedAt]error{{"ann", 101}: auth.ErrDenied, {"ann*1", 100}: nil, {"ann*1", 101}: auth.ErrDenied} {
		accounts := auth.New(source)
		accounts.SetTokens(namesAsTokens{})
		if _, err := accounts.LoginWithToken(t.Context(), nil, "", "ann"); !errors.Is(err, want) {
			t.Errorf("%+v: got %v, want %v", source, err, want)
		}
	}
}

// Bug PR8.
func TestATokenMayHaveEitherFormOfADomain(t *testing.T) {
	path := filepath.Join(t.TempDir(), "passwd")
	must.Succeed(t, os.WriteFile(path, []byte("ann@xn--bcher-kva.test:*\nbob@bücher.test:*\nbob@xn--bcher-kva.test:*\ncy@plain.test:*\n"), 0o600))
	for owner, want := range map[string]string{"ann@bücher.test": "ann@xn--bcher-kva.test", "bob@bücher.test": "bob@bücher.test", "cy@xn--plain-.test": ""} {
		accounts := auth.New(must.Get(auth.OpenFile(path, slog.New(slog.DiscardHandler)))(t))
		accounts.SetTokens(namesAsTokens{})
		if grant, err := accounts.LoginWithToken(t.Context(), nil, owner, owner); grant.Name != want {
			t.Errorf("a token for %s opens %q: %v", owner, grant.Name, err)
		}
	}
}

// afterLeaver is a file in which every name has had an owner.
type afterLeaver struct{ auth.Source }

func (afterLeaver) Claims(string) (bool, error) { return true, nil }

// Bug EC5.
func TestALeaversTokenOpensNoOtherFormOfTheName(t *testing.T) {
	path := filepath.Join(t.TempDir(), "passwd")
	must.Succeed(t, os.WriteFile(path, []byte("ann@xn--bcher-kva.test:*\n"), 0o600))
	accounts := auth.New(afterLeaver{must.Get(auth.OpenFile(path, slog.New(slog.DiscardHandler)))(t)})
	accounts.SetTokens(namesAsTokens{})
	if grant, err := accounts.LoginWithToken(t.Context(), nil, "", "ann@bücher.test"); err == nil {
		t.Errorf("it opens %s", grant.Name)
	}
}
