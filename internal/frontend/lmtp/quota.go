package lmtp

import (
	"errors"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/frontend/auth"
)

// Quota says how mail for a full account is refused. The zero value defers it, after the message.
type Quota struct {
	// Usage returns what the account with a key holds on this side, without waiting for the peer.
	Usage func(key string) (mailbox.Usage, error)
	// AtRcpt refuses before the message is sent. A retry can't be recognised then.
	AtRcpt bool
	// Bounce, if set, says whether a refusal is for good.
	Bounce func() bool
}

// Refusal returns the reply for a message that an account has no room for, and "" if it may have. A size of 0 is unknown.
func (s *Server) Refusal(account auth.Account, size int64) string {
	used, err := s.opts.Quota.Usage(account.Key())
	more := mailbox.Usage{Bytes: mailbox.Charge(size, 0), Messages: 1}
	if err != nil || account.Limit(s.opts.MaxAccountMessages).Check(used, more) == nil {
		return ""
	}
	return string(s.outcome(mailbox.ErrOverQuota))
}

// outcome is a recipient's final reply, as the operator has chosen it.
func (s *Server) outcome(err error) reply {
	if bounce := s.opts.Quota.Bounce; bounce != nil && errors.Is(err, mailbox.ErrOverQuota) && bounce() {
		return replyBounceQuota
	}
	return outcome(err)
}
