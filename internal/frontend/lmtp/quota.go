package lmtp

import (
	"context"
	"errors"
	"strings"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/accounts/quota"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Quota says how mail for a full account is refused. The zero value defers it, after the message.
type Quota struct {
	// Usage returns what the account with a key holds on this side, without waiting for the peer.
	Usage func(key string) (mailbox.Usage, error)
	Rules quota.Rules
	// AtRcpt refuses before the message is sent. See refusalAtRcpt.
	AtRcpt bool
	// Bounce, if set, says whether a refusal is for good.
	Bounce func() bool
	// Latest, if set, returns the account with a key once this side has heard of the peer's commands, which may have raised its quota.
	Latest func(ctx context.Context, key string) (_ auth.Account, known bool)
}

// bouncePatience is how long a refusal waits for the peer's changes, so that it can be for good.
const bouncePatience = 2 * time.Second

// errSurelyFull is mailbox.ErrOverQuota that is to bounce.
var errSurelyFull = errors.New("the account is over its quota, and its mail bounces")

// Refusal returns the reply for a message that an account has no room for, and "" if it may have. A size of 0 is unknown.
func (s *Server) Refusal(account auth.Account, size int64) string {
	err := s.judgeRoom(account, func(limit mailbox.Quota) error {
		used, err := s.opts.Quota.Usage(account.Key())
		if err != nil {
			return nil
		}
		return limit.CheckDelivery(used, mailbox.Usage{Bytes: mailbox.Charge(size, 0), Messages: 1})
	})
	if err == nil {
		return ""
	}
	return string(outcome(err))
}

// judgeRoom returns try's error. Before a full account's mail bounces, this side learns the peer's changes and tries
// again, as the owner or the operator may have made room there.
func (s *Server) judgeRoom(owner auth.Account, try func(mailbox.Quota) error) error {
	refusal := try(s.limit(owner))
	if !s.mayBounce(owner, refusal) {
		return refusal
	}
	ctx, cancel := context.WithTimeout(s.aborted, bouncePatience)
	defer cancel()
	account := s.opts.Store.Open(owner.Key())
	defer account.Close()
	if _, err := account.Usage(ctx); err != nil {
		return refusal
	}
	if latest := s.opts.Quota.Latest; latest != nil {
		var known bool
		if owner, known = latest(ctx, owner.Key()); !known {
			return refusal
		}
	}
	// The link may have ended meanwhile, and with it the wait.
	if refusal = try(s.limit(owner)); s.mayBounce(owner, refusal) {
		return errSurelyFull
	}
	return refusal
}

func (s *Server) limit(owner auth.Account) mailbox.Quota {
	return s.opts.Quota.Rules.ForDelivery(owner, owner.Limit(s.opts.MaxAccountMessages))
}

func (s *Server) mayBounce(owner auth.Account, refusal error) bool {
	bounce := s.opts.Quota.Bounce
	return bounce != nil && errors.Is(refusal, mailbox.ErrOverQuota) && !errors.Is(refusal, mailbox.ErrFullForNow) && !s.domainMayEmpty(owner) && bounce()
}

// domainMayEmpty reports whether it is the domain that limits an account, while another's mail in transit takes room there.
func (s *Server) domainMayEmpty(owner auth.Account) bool {
	return s.opts.Quota.Rules.Domains.Passing(owner) && s.limit(owner) != s.ownLimit(owner)
}

// ownLimit is limit, without the domain's.
func (s *Server) ownLimit(owner auth.Account) mailbox.Quota {
	return quota.Rules{Grace: s.opts.Quota.Rules.Grace}.ForDelivery(owner, owner.Limit(s.opts.MaxAccountMessages))
}

// refusalAtRcpt bounces only what the account can never have taken. Anything else may be a retry, which only its bytes can tell.
func (s *Server) refusalAtRcpt(account auth.Account, size int64) string {
	refusal := s.Refusal(account, size)
	if strings.HasPrefix(refusal, "5") && s.ownLimit(account).Check(mailbox.Usage{}, mailbox.Usage{Bytes: size}) == nil {
		return ""
	}
	return refusal
}
