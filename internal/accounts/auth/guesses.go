package auth

import (
	"context"
	"errors"
	"net"
)

// Guesses is a server's throttle, for a router. Each side counts only the logins that it gets,
// so without this a guesser who names accounts on many pairs would have the allowance of each.
type Guesses struct {
	throttle *throttle
	domain   DefaultDomain
}

// NewGuesses returns one that is safe for concurrent use.
func NewGuesses(limits FailureLimits, domain DefaultDomain) *Guesses {
	return &Guesses{newThrottle(limits), domain}
}

// Try calls ask once the throttle lets a SASL response through, and delays its outcome as a server would.
// ask returns nil, ErrDenied, ErrBusy if the server has put the login off, or an error if it gave no answer.
func (g *Guesses) Try(ctx context.Context, remote net.Addr, mechanism, response string, ask func() error) error {
	if mechanism != "PLAIN" { // nobody can guess a token, and a webmail server's have no name to tell them apart
		return ask()
	}
	return g.throttle.run(ctx, remote, g.holderIn(response), func(try *attempt) error {
		err := ask()
		// A right password is answered at once, so a guesser needn't stay for the refusal.
		try.missed = err != nil && errors.Is(ctx.Err(), context.Canceled)
		return err
	})
}

// holderIn returns the name whose password is tried, in one of its spellings.
func (g *Guesses) holderIn(response string) string {
	plain, _ := ParsePlain(response)
	holder, _ := splitLogin(plain.Name, plain.Identity)
	holder = g.domain.Complete(holder)
	return max(holder, OtherForm(holder))
}
