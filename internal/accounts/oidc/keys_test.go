package oidc

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/accounts/oidc/oidctest"
	"twinbox.dev/twinbox/internal/config"
)

// Bug FR2.
func TestOldKeysAreBelievedOnlyWhileTheProviderIsAway(t *testing.T) {
	idp := oidctest.Start(t)
	p := New(config.OAuth{Issuer: idp.URL, Audiences: []string{"imap"}}, slog.New(slog.DiscardHandler))
	gives := func(when, token string, want error) {
		t.Helper()
		if _, _, err := p.Owner(t.Context(), token); !errors.Is(err, want) {
			t.Errorf("%s, a token gets %v, want %v", when, err, want)
		}
	}
	age := func() { p.keys.Store(&keys{p.keys.Load().set, time.Now().Add(-keysLast - time.Second)}) }
	stolen := idp.Token(idp.Key.Load(), nil)
	gives("at first", stolen, nil)
	idp.Key.Store(oidctest.NewKey())
	age()
	gives("once its key has been withdrawn", stolen, auth.ErrDenied)

	idp.Close()
	age()
	for range 2 {
		gives("while the provider is away", idp.Token(idp.Key.Load(), nil), nil)
	}
}
