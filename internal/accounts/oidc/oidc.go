// Package oidc checks the access tokens of an OpenID Connect provider. They must be signed JWTs,
// so a login needs only the provider's public keys, which are fetched once and then when they change.
package oidc

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/config"
)

// Provider implements auth.Tokens.
type Provider struct {
	config config.OAuth
	log    *slog.Logger
	quiet  rate.Sometimes

	fetching singleflight.Group
	tried    time.Time                 // by the one fetch that runs
	failed   atomic.Pointer[time.Time] // when one last did
	keys     atomic.Pointer[keys]
}

// New asks the provider nothing, so a server starts while that is away.
func New(c config.OAuth, log *slog.Logger) *Provider {
	return &Provider{config: c, log: log, quiet: rate.Sometimes{Interval: time.Minute}}
}

// Owner implements auth.Tokens.
func (p *Provider) Owner(ctx context.Context, token string) (_ string, issued time.Time, _ error) {
	k, err := p.currentKeys(ctx)
	if err != nil {
		return "", issued, auth.ErrBusy
	}
	verified, err := p.verify(ctx, k, token)
	if errors.Is(err, errNoKey) {
		if k, err = p.newerKeys(ctx); err != nil {
			return "", issued, auth.ErrBusy
		}
		verified, err = p.verify(ctx, k, token)
	}
	var owner string
	if err == nil {
		owner, err = p.ownerOf(verified, typeOf(token))
	}
	if err != nil {
		p.log.Debug("refused a token", "reason", err)
		return "", issued, auth.ErrDenied
	}
	return owner, issueOf(verified), nil
}

// issueOf returns when a token was issued, or else when it began to count, or zero.
func issueOf(token *oidc.IDToken) time.Time {
	var claims struct{ NBF float64 }
	if token.IssuedAt.IsZero() && token.Claims(&claims) == nil && claims.NBF > 0 {
		return time.Unix(int64(claims.NBF), 0)
	}
	return token.IssuedAt
}

var errNoKey = errors.New("no key of the provider's has signed it")

func (p *Provider) verify(ctx context.Context, k *keys, token string) (*oidc.IDToken, error) {
	if k == nil {
		return nil, errNoKey
	}
	if _, err := k.set.VerifySignature(ctx, token); err != nil && strings.Count(token, ".") == 2 {
		return nil, errNoKey
	}
	// The audience is ownerOf's, as there may be several to accept.
	return oidc.NewVerifier(p.config.Issuer, k.set, &oidc.Config{SkipClientIDCheck: true, SupportedSigningAlgs: algorithms}).Verify(ctx, token)
}

var algorithms = []string{oidc.RS256, oidc.RS384, oidc.RS512, oidc.PS256, oidc.PS384, oidc.PS512, oidc.ES256, oidc.ES384, oidc.ES512, oidc.EdDSA}

func (p *Provider) ownerOf(token *oidc.IDToken, headerType string) (string, error) {
	var claims map[string]any
	if err := token.Claims(&claims); err != nil {
		return "", err
	}
	claim := cmp.Or(p.config.Claim, "email")
	owner, _ := claims[claim].(string)
	verified, said := claims["email_verified"]
	switch {
	case !slices.ContainsFunc(token.Audience, func(audience string) bool { return slices.Contains(p.config.Audiences, audience) }):
		return "", fmt.Errorf("it is meant for %q", token.Audience)
	case isOtherKind(claims):
		return "", errors.New("it is no access token")
	case !isAccessToken(headerType, claims):
		return "", errors.New("nothing marks it as an access token: have the provider give it a scope")
	case p.config.Scope != "" && !hasScope(claims, p.config.Scope):
		return "", fmt.Errorf("it lacks the scope %s", p.config.Scope)
	case owner == "":
		return "", fmt.Errorf("it lacks the claim %s", claim)
	case claim == "email" && said && fmt.Sprint(verified) != "true":
		return "", errors.New("the provider has not verified its email address")
	}
	return owner, nil
}

// typeOf returns the typ in the header of a token that has been verified.
func typeOf(token string) string {
	encoded, _, _ := strings.Cut(token, ".")
	var header struct{ Typ string }
	_ = json.NewDecoder(base64.NewDecoder(base64.RawURLEncoding, strings.NewReader(encoded))).Decode(&header) // "" marks nothing
	return header.Typ
}

// isAccessToken looks for the mark of RFC 9068, section 2.1. As few providers write that, a scope will do, or Keycloak's or Cognito's own mark.
func isAccessToken(headerType string, claims map[string]any) bool {
	return strings.TrimPrefix(strings.ToLower(headerType), "application/") == "at+jwt" ||
		claims["scope"] != nil || claims["scp"] != nil || claims["typ"] == "Bearer" || claims["token_use"] == "access"
}

// isOtherKind looks for the marks of an ID token, or of another that the same keys sign. Some of those have a scope too.
func isOtherKind(claims map[string]any) bool {
	has := func(names ...string) bool {
		return slices.ContainsFunc(names, func(name string) bool { return claims[name] != nil })
	}
	for _, name := range []string{"typ", "token_use"} { // Keycloak's, and Cognito's
		kind, _ := claims[name].(string)
		if slices.Contains([]string{"id", "refresh", "offline", "logout"}, strings.ToLower(kind)) {
			return true
		}
	}
	// OpenID Connect Core, section 2, and Back-Channel Logout, section 2.4. Some providers copy the nonce into access tokens, beside a scope.
	return has("at_hash", "c_hash", "events") || has("nonce") && !has("scope", "scp")
}

// hasScope reads "scope" (RFC 9068, section 2.2.3) and the "scp" that some providers write, as a string or a list.
func hasScope(claims map[string]any, want string) bool {
	return slices.ContainsFunc([]any{claims["scope"], claims["scp"]}, func(claim any) bool {
		text, _ := claim.(string)
		list, _ := claim.([]any)
		return slices.Contains(strings.Fields(text), want) || slices.Contains(list, any(want))
	})
}
