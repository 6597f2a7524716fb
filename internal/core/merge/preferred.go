package merge

import (
	"math"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// A gap can bring deleted mail back, and a late disk's tombstones then delete it again. But its user may have been
// shown it beside a copy meanwhile, and have deleted that copy as a double. Such mail is preferred, and stays.

// deletions has the last deletion of each pinned message's bytes, by mailbox.Message.Was. It is nil until a late disk
// needs it, and is then kept up for as long as the account is open, so that a hand-over reads the account once.
type deletions map[[8]byte]mailbox.Stamp

func (d deletions) note(m *mailbox.Message) {
	if d != nil && m.Gone && m.Pinned {
		d[m.Was] = max(d[m.Was], deletedAt(m, math.MaxUint64))
	}
}

// last counts a tombstone that names no bytes, as one of 1.2.0's, for any.
func (d deletions) last(content mailbox.ContentID) mailbox.Stamp {
	return max(d[[8]byte(content[:])], d[[8]byte{}])
}

func deletedAt(tombstone *mailbox.Message, unknown mailbox.Stamp) mailbox.Stamp {
	if tombstone.Deletion == nil {
		return unknown
	}
	return tombstone.Deletion.Stamp
}

// sparingPreferred has merge take a late disk's changes, and keeps the preferred mail that they delete.
func (a *Account) sparingPreferred(changes []Change, merge func()) {
	preferred := a.preferredAmong(changes)
	known := a.deletions
	a.deletions = nil // that disk's own deletions are no choice between copies that the gap has made
	merge()
	a.deletions = known
	for _, m := range preferred {
		if a.Ledger.Survivor(m.ID) == nil {
			a.keepAsNew(m, true)
		}
	}
}

func (a *Account) preferredAmong(changes []Change) (preferred []mailbox.Message) {
	for _, ch := range changes {
		if ch.Message == nil || !ch.Message.Gone || !ch.Creates {
			continue
		}
		m := a.Ledger.Message(ch.Message.ID)
		if m == nil || m.Gone || !m.Pinned || m.Folder == 0 {
			continue
		}
		if a.allDeletions().last(m.Content) > deletedAt(ch.Message, 0) {
			preferred = append(preferred, m.Message)
		}
	}
	return preferred
}

func (a *Account) allDeletions() deletions {
	if a.deletions == nil {
		a.deletions = deletions{}
		a.Ledger.MessagesWhere(func(m *ledger.Message) bool {
			a.deletions.note(&m.Message)
			return false
		})
	}
	return a.deletions
}

// withholdsLate reports whether a late disk keeps a tombstone to itself. 1.2.0 spares no preferred mail, so it gets only those that it would have kept too.
func (a *Account) withholdsLate(m *ledger.Message) bool {
	return !a.Self.Peer15 && a.Ledger.Prunable(m) && !(m.Delivered && m.Elapsed(a.Self.Age) < a.Self.RetryWindow)
}
