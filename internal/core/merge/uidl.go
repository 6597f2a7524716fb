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

// partUIDLs is for a message that has come from the peer. If each side has brought a copy back to this account, both have regained one UIDL.
// POP3 lists only INBOX, so a copy there keeps it. If the sides choose differently neither does, which costs a download.
func (a *Account) partUIDLs(m *ledger.Message) {
	if m.UIDL == "" || len(m.Former) == 0 || m.Folder == 0 {
		return
	}
	for _, rival := range a.Ledger.WithStoredUIDL(m.UIDL) {
		if rival.ID == m.ID || len(rival.Former) == 0 || rival.ID == m.ID.Rescued() || m.ID == rival.ID.Rescued() {
			continue
		}
		loser, other := m.Message, rival.Message
		if loser.In(mailbox.InboxID) == other.In(mailbox.InboxID) && slices.Compare(loser.ID[:], other.ID[:]) < 0 ||
			loser.In(mailbox.InboxID) && !other.In(mailbox.InboxID) {
			loser = other
		}
		loser.UIDL = ""
		a.recordMessage(loser, false, ours)
		return
	}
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
