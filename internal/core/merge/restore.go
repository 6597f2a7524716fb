package merge

import (
	"cmp"
	"slices"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Mail that comes back from a backup can't have its old identity, as a deletion of that may be anywhere. But the original may yet turn up,
// on a lost disk or a side that was apart, and so may another restore's copy. All of those have one UIDL, and each copy's identity follows
// from that, whichever of them the backup had. A side that gets two keeps the original, or else the copy that is last in the chain of identities.
// That order is the same everywhere, so two can't each be dropped for the other.

// maxRestores bounds the search along that chain. A copy beyond it stays.
const maxRestores = 64

// restore makes a delivery of mail from a backup, so that if the peer restores it too there is only one.
func (a *Account) restore(f *ledger.Folder, mail Mail) *ledger.Message {
	first := mail.Restores.First(mail.UIDL, mail.Content)
	mail.UIDL = mail.Restores.UIDL(mail.UIDL)
	m := mailbox.Message{ID: first.Restored(), Folder: f.ID(), Restored: a.stamp(), Audience: a.audienceOf(f.ID())}
	if a.Ledger.Message(mail.Restores) == nil {
		m.Replaces = mail.Restores
	} else if first.String() == mail.UIDL && a.Ledger.Message(first) == nil {
		m.Replaces = first
	}
	// The backup may have had two, if a client had moved one. Both are asked for, so neither is the other's double.
	like := &mailbox.Message{UIDL: mail.UIDL, Content: mail.Content, Date: mail.Date}
	m.MaybeMoved = len(a.restoredCopies(like)) > 0 || len(a.storedLike(like)) > 0
	made := a.deliver(m, mail)
	a.noteStandIn(m.Replaces, made)
	if lost := a.Ledger.Message(mail.Restores); lost.GivenUp() {
		a.noteStandIn(cmp.Or(lost.Repeats, lost.ID), made)
	}
	return made
}

// sameMail reports whether k is in a folder, and is like's mail. Each attempt at a delivery has a date of its own.
// With one from beyond the retry window it has been sent again, under an identity that had been forgotten.
func (s *Self) sameMail(k *ledger.Message, like *mailbox.Message) bool {
	if k == nil || k.Gone || k.Folder == 0 || k.Content != like.Content || k.ID.UIDL(k.UIDL) != like.ID.UIDL(like.UIDL) {
		return false
	}
	return k.Date == like.Date || s.withinWindow(k.Date, like.Date)
}

// withRescues returns the records of an identity and of the rescues that follow it. The first two may have been pruned.
func (a *Account) withRescues(id mailbox.ID) (records []*ledger.Message) {
	for depth := range maxRestores {
		if m := a.Ledger.Message(id); m != nil {
			records = append(records, m)
		} else if len(records) > 0 || depth > 1 {
			break
		}
		id = id.Rescued()
	}
	return records
}

// restoredCopies returns the live ones of a message's mail, in the order of their chain.
func (a *Account) restoredCopies(like *mailbox.Message) []*ledger.Message {
	return slices.DeleteFunc(a.chainOfCopies(like), func(k *ledger.Message) bool { return !a.Self.sameMail(k, like) })
}

// chainOfCopies has their tombstones too.
func (a *Account) chainOfCopies(like *mailbox.Message) (copies []*ledger.Message) {
	id := like.ID.First(like.UIDL, like.Content).Restored()
	latest := a.Ledger.Repeat(id) // the tombstones before it may have been pruned
	for range maxRestores {
		records := a.withRescues(id)
		if len(records) == 0 && latest == nil {
			break
		}
		if latest != nil && latest.ID == id {
			latest = nil
		}
		copies, id = append(copies, records...), id.Repeated()
	}
	return copies
}

// storedLike returns the live messages of some mail that store its UIDL. That of imported mail tells no identity.
func (a *Account) storedLike(like *mailbox.Message) []*ledger.Message {
	if like.UIDL == "" {
		return nil
	}
	return slices.DeleteFunc(a.Ledger.WithStoredUIDL(like.UIDL), func(k *ledger.Message) bool { return !a.Self.sameMail(k, like) })
}

// originalOf returns the live message that some copies stand for, or nil. One that has regained its UIDL,
// on coming back from another account, counts only if a copy names it: its user has put it beside them.
func (a *Account) originalOf(m *ledger.Message, copies []*ledger.Message) *ledger.Message {
	byUIDL := slices.DeleteFunc(append(a.storedLike(&m.Message), m), func(k *ledger.Message) bool { return len(k.Former) > 0 })
	candidates := append(a.withRescues(m.ID.First(m.UIDL, m.Content)), byUIDL...)
	for _, k := range copies {
		if k.Replaces != (mailbox.ID{}) {
			candidates = append(candidates, a.withRescues(k.Replaces)...)
		}
	}
	for _, k := range candidates {
		if a.Self.sameMail(k, &m.Message) && k.Replaces == (mailbox.ID{}) && !slices.Contains(copies, k) {
			return k
		}
	}
	return nil
}

// dropRestored is for a message that has come from the peer, and may be a restored copy or the original of one.
// It drops the doubles, whichever folders they are in. A copy that a client has moved is that client's own, and stays.
func (a *Account) dropRestored(m *ledger.Message) {
	if !a.Ledger.Replacements {
		return
	}
	copies := a.restoredCopies(&m.Message)
	if len(copies) == 0 {
		return
	}
	kept := a.originalOf(m, copies)
	copies = slices.DeleteFunc(copies, func(k *ledger.Message) bool { return k.Restored == 0 || k.MaybeMoved })
	if kept == nil && len(copies) > 0 {
		kept, copies = copies[len(copies)-1], copies[:len(copies)-1]
	}
	for _, double := range copies {
		// One that replaces nothing was restored on a side that had the original's deletion, which is on its way.
		if double.LastMove() != 0 || double.Replaces == (mailbox.ID{}) && kept.UIDL == "" {
			continue
		}
		a.dropStandIn(double, kept)
	}
}

// followDeletedCopy is for an original that is new to this side. If a user has deleted its last restored copy, that
// was the only one which the user had, so the original goes too. One that a client has moved since the restore stays,
// and so does one that a move has rescued. What has arrived since the restore is no original, though it has its UIDL:
// it is back from another account, or from quarantine.
func (a *Account) followDeletedCopy(original *ledger.Message) {
	if !a.Ledger.Replacements || original.Gone || original.Restored != 0 || original.Folder == 0 || a.Health() != Sound {
		return
	}
	chain := a.chainOfCopies(&original.Message)
	if len(chain) == 0 || slices.ContainsFunc(chain, func(k *ledger.Message) bool { return !k.Gone }) {
		return
	}
	k := chain[len(chain)-1]
	byUser := k.Disposal == mailbox.Ordinary || k.Disposal == mailbox.Purged || k.Disposal == mailbox.HandedOff
	rescued := slices.ContainsFunc(a.withRescues(original.ID.First(original.UIDL, original.Content)), func(m *ledger.Message) bool { return m.Gone })
	escaped := (original.LastMove() > k.Restored || rescued) && original.Folder != k.Folder
	if !byUser || escaped || k.MaybeMoved || k.Date != original.Date || original.Arrived > k.Restored {
		return
	}
	if k.Disposal == mailbox.Purged {
		a.buryAs(original, mailbox.Purged)
	} else {
		a.bury(original)
	}
}

// dropStandIn drops a copy that an operator has brought back, as its mail has come in another way.
func (a *Account) dropStandIn(double, kept *ledger.Message) {
	if a.OwesResupply() { // the peer may have only the double, so the drop must not get ahead of what is kept
		a.offer(kept)
	}
	a.dropFor(double, kept)
}

// missedRestore reports whether a message was marked \Deleted by a side that had not heard of a restore, whose copy has no such mark.
func missedRestore(marked, restored *mailbox.Message) bool {
	return restored.Restored > marked.Restored && deletedMark(marked).On && !deletedMark(restored).On
}

// markCrossesRestore is missedRestore for two facts of one message.
func (a *Account) markCrossesRestore(fact *mailbox.Message) bool {
	if fact.Gone {
		return false
	}
	m := a.Ledger.Message(fact.ID)
	return m != nil && !m.Gone && (missedRestore(fact, &m.Message) || m.Restored != 0 && missedRestore(&m.Message, fact))
}

// unmark takes \Deleted from a message that stands for restored mail, or the next EXPUNGE would undo the restore.
func (a *Account) unmark(m *ledger.Message) {
	mark := deletedMark(&m.Message)
	if m.Gone || !mark.On {
		return
	}
	fact := m.Message
	mark.On, mark.Changed = false, a.justAbove(mark.Changed)
	fact.Flags = append(withoutDeleted(fact.Flags), mark)
	a.recordMessage(fact, false, ours)
}
