package merge

import "twinbox.dev/twinbox/internal/core/mailbox"

// Only this side's clients and deliveries are held to a quota. What the peer has accepted is never refused.

// Usage returns what counts against the account's quota.
func (a *Account) Usage() mailbox.Usage {
	batched := a.Ledger.Batched()
	return mailbox.Usage{Bytes: a.Ledger.Bytes + a.Ledger.Surcharge + batched.Bytes, Messages: a.Ledger.Messages + batched.Messages, Names: a.Ledger.NameBytes,
		Passing: a.Ledger.Posts > 0 || a.movesOut() || batched.Messages > 0, HoldIsFull: a.holdIsFull()}
}

// movesOut reports whether a handoff takes room, as that of a MOVE does and that of a COPY doesn't. Such mail is in no folder.
func (a *Account) movesOut() bool {
	if a.Ledger.Handoffs == 0 {
		return false
	}
	elsewhere := a.Ledger.Messages - a.Ledger.Posts
	for _, f := range a.Ledger.Folders() {
		elsewhere -= f.Holds
	}
	return elsewhere > 0
}

// checkNames holds every account to the most that a quota allows, as all of these records are read to change one.
func (a *Account) checkNames() error {
	if a.Ledger.NameBytes >= mailbox.MaxNameBytes {
		return mailbox.ErrLimit
	}
	return nil
}

// checkMail refuses new messages if one has too many keywords, or they don't fit.
func (a *Account) checkMail(quota mailbox.Quota, mail ...Mail) error {
	more := mailbox.Usage{Messages: int64(len(mail))}
	for _, m := range mail {
		keywords := mailbox.KeywordBytes(m.Flags...)
		if keywords > mailbox.MaxKeywordBytes && !m.restored() {
			return mailbox.ErrLimit
		}
		more.Bytes += mailbox.Charge(m.Size, keywords)
	}
	return quota.CheckDelivery(a.Usage(), more)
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
