package auth

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"time"
	"unicode"
)

// Tokens checks OAuth access tokens.
type Tokens interface {
	// Owner returns the name of the user whom a token was given to, and when, or zero. It fails with ErrDenied or ErrBusy.
	Owner(ctx context.Context, token string) (name string, issued time.Time, _ error)
}

// Namer is a Source whose names may have had earlier owners.
type Namer interface {
	// NamedAt returns when the account with a key got its name, or zero if no other has had that.
	NamedAt(key string) time.Time
}

// longestToken is how old a token is taken to be that doesn't say.
const longestToken = 24 * time.Hour

// mayBeAnEarlierOwners reports whether a token is from before an account got a name that another has had.
func (a *Accounts) mayBeAnEarlierOwners(holder Record, issued time.Time) bool {
	source, knows := a.source.(Namer)
	if !knows {
		return false
	}
	return cmp.Or(issued, time.Now().Add(-longestToken)).Unix() < max(source.NamedAt(holder.Key()).Unix(), holder.Rules.Named)
}

// BearerRefusal is the challenge that tells a client to fetch a new token. The client answers
// it with anything, and only then is told that the login has failed (RFC 7628, section 3.2.3).
const BearerRefusal = `{"status":"invalid_token","schemes":"bearer"}`

// SetTokens lets users log in with tokens. Call it before any login.
func (a *Accounts) SetTokens(t Tokens) { a.tokens = t }

// TakesTokens reports whether to offer OAUTHBEARER and XOAUTH2.
func (a *Accounts) TakesTokens() bool { return a.tokens != nil }

// ParseBearer reads a client's response for OAUTHBEARER (RFC 7628, section 3.1) or XOAUTH2.
// The user may be "". So is the token, if the response can't be read.
func ParseBearer(mechanism, response string) (user, token string) {
	fields := strings.Split(response, "\x01")
	if mechanism == "OAUTHBEARER" {
		header := strings.Split(fields[0], ",")
		if len(header) != 3 || header[0] != "n" && header[0] != "y" { // "p" asks for channel binding
			return "", ""
		}
		user, fields = strings.NewReplacer("=2C", ",", "=3D", "=").Replace(strings.TrimPrefix(header[1], "a=")), fields[1:]
	}
	for _, field := range fields {
		key, value, _ := strings.Cut(field, "=")
		if kind, rest, _ := strings.Cut(value, " "); key == "auth" && strings.EqualFold(kind, "Bearer") {
			token = strings.TrimLeft(rest, " ")
		} else if key == "user" {
			user = cmp.Or(user, value)
		}
	}
	return user, token
}

// LoginWithToken is Login for the owner of a token. name is the account to open: the owner's
// own, which may be left out, or a shared mailbox, with or without *member.
func (a *Accounts) LoginWithToken(ctx context.Context, remote net.Addr, name, token string) (Grant, error) {
	name, _, _ = strings.Cut(Canonical(name), "*")
	// Until the token is checked the name is only a claim, which may be empty. So it must not count for or against
	// a password, whose names have no capitals, nor against clients elsewhere.
	claim := fmt.Sprint("TOKEN ", Origin(remote), " ", name)
	return a.throttled(ctx, remote, claim, func(*attempt) (Grant, error) {
		if a.tokens == nil || token == "" {
			return Grant{}, ErrDenied
		}
		owner, issued, err := a.tokens.Owner(ctx, token)
		if err != nil {
			return Grant{}, err
		}
		if strings.ContainsFunc(owner, passesForAnother) {
			return Grant{}, ErrDenied
		}
		g := Grant{user: a.inOwnForm(Canonical(owner)), from: addressOf(remote), service: a.service, by: byToken}
		if name != g.user { // the provider's word is never completed: its "ann" may be anybody
			name = a.complete(name)
		}
		account, holder, err := admit(a.find, cmp.Or(name, g.user), g.user, g.from, g.service)
		if name == "" && errors.Is(err, ErrBusy) {
			return Grant{}, NotHere{Owner: g.user}
		} else if err != nil {
			return Grant{}, err
		}
		if a.mayBeAnEarlierOwners(holder, issued) {
			return Grant{}, ErrDenied
		}
		g.Account, g.password, g.changed = account, holder.Password, holder.passwordChanged()
		return g, nil
	})
}

// NotHere is the ErrBusy for a good token whose owner this server can't serve now. It may be another pair's.
type NotHere struct{ Owner string }

func (NotHere) Error() string { return ErrBusy.Error() }

// Unwrap returns ErrBusy.
func (NotHere) Unwrap() error { return ErrBusy }

// inOwnForm is complete for a claim. No password vouches for the other form, so the claimed one must never have been anybody's.
func (a *Accounts) inOwnForm(claimed string) string {
	other := OtherForm(claimed)
	if other == "" || OtherForm(other) != claimed {
		return claimed
	}
	if had, err := a.claimed(claimed); had || err != nil {
		return claimed
	}
	if _, err := a.find(claimed); errors.Is(err, ErrUnknown) {
		return other
	}
	return claimed
}

// passesForAnother is true of İ, and of the signs for kelvin, ångström and ohm. Canonical turns each
// into a letter that has another capital. To a provider, an address with one is somebody else's.
func passesForAnother(c rune) bool {
	lower := unicode.ToLower(c)
	return lower != c && unicode.ToUpper(lower) != c
}
