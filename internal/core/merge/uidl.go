package merge

import (
	"slices"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// A UIDL is unique only within its account. So a message that is moved to another has a new one there,
// but remembers those that it had, and takes its old one again if it comes back.

// maxFormerUIDLs is how many accounts a message remembers.
const maxFormerUIDLs = 8

// leaving returns what a message remembers once it has left an account. That account comes last.
func leaving(m *mailbox.Message, account string) []mailbox.FormerUIDL {
	former := slices.DeleteFunc(slices.Clone(m.Former), func(u mailbox.FormerUIDL) bool { return u.Account == account })
	former = append(former, mailbox.FormerUIDL{Account: account, UIDL: m.ID.UIDL(m.UIDL), Message: m.ID})
	return former[max(0, len(former)-maxFormerUIDLs):]
}

// regainedUIDL returns the one that a handoff's mail had in this account, which has that key, unless another message has it by now.
func (a *Account) regainedUIDL(h Handed, account string) string {
	i := slices.IndexFunc(h.former, func(u mailbox.FormerUIDL) bool { return u.Account == account })
	if i < 0 {
		return ""
	}
	// We may have yet to hear that it left. With another date it has been sent again, under an identity that had been forgotten.
	was := h.former[i]
	another := func(m *ledger.Message) bool { return m.ID != was.Message || m.Date != h.Date }
	if slices.ContainsFunc(a.withUIDL(was.UIDL), another) {
		return ""
	}
	return was.UIDL
}

// withUIDL returns the live messages that have one.
func (a *Account) withUIDL(uidl string) []*ledger.Message {
	all := a.Ledger.WithStoredUIDL(uidl)
	m := a.Ledger.Message(mailbox.ID{}.First(uidl, mailbox.ContentID{}))
	if m != nil && !m.Gone {
		all = append(all, m)
	}
	return all
}
