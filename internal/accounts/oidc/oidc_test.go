package oidc_test

import (
	"log/slog"
	"testing"

	"twinbox.dev/twinbox/internal/accounts/oidc"
	"twinbox.dev/twinbox/internal/accounts/oidc/oidctest"
	"twinbox.dev/twinbox/internal/config"
)

// Bug L43.
func TestATokenNeedsAMarkOfAnAccessToken(t *testing.T) {
	idp := oidctest.Start(t)
	provider := oidc.New(config.OAuth{Issuer: idp.URL, Audiences: []string{"imap"}}, slog.New(slog.DiscardHandler))
	for claim, value := range (oidctest.Claims{"sub": "1", "scope": "mail", "scp": []string{"mail"}, "typ": "Bearer", "token_use": "access"}) {
		claims := oidctest.Claims{"scope": nil}
		claims[claim] = value
		if _, _, err := provider.Owner(t.Context(), idp.Token(idp.Key.Load(), claims)); (err != nil) != (claim == "sub") {
			t.Errorf("with only %s: %v", claim, err)
		}
	}
}
