package merge

import "twinbox.dev/twinbox/internal/core/mailbox"

// Only this side's clients and deliveries are held to a quota. What the peer has accepted is never refused.

// Usage returns what counts against the account's quota.
func (a *Account) Usage() mailbox.Usage {
	return mailbox.Usage{Bytes: a.Bytes + a.Surcharge, Messages: a.Messages}
}

// checkMail refuses a new message that has too many keywords, or doesn't fit.
func (a *Account) checkMail(mail Mail, quota mailbox.Quota) error {
	keywords := mailbox.KeywordBytes(mail.Flags...)
	if keywords > mailbox.MaxKeywordBytes {
		return mailbox.ErrLimit
	}
	return quota.Check(a.Usage(), mailbox.Usage{Bytes: mailbox.Charge(mail.Size, keywords), Messages: 1})
}

// checkKeywords does the same for the keywords that a STORE would add to messages.
func (a *Account) checkKeywords(messages []chosen, c mailbox.FlagChange) error {
	if c.Op == mailbox.RemoveFlags || mailbox.KeywordBytes(c.Flags...) == 0 {
		return nil
	}
	var more mailbox.Usage
	for _, m := range messages {
		had, known := m.KeywordBytes(), m.FindFlags()
		wants := had
		for _, name := range c.Flags {
			if !known.Has(name) {
				wants += mailbox.KeywordBytes(name)
			}
		}
		if wants > max(had, mailbox.MaxKeywordBytes) {
			return mailbox.ErrLimit
		}
		more.Bytes += mailbox.Charge(m.Size, wants) - mailbox.Charge(m.Size, had)
	}
	return mailbox.Quota{Bytes: c.Quota}.Check(a.Usage(), more)
}
