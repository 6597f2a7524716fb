package merge

import (
	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Undelete knows mail that a client has filed by a copy by when the original got \Deleted. So that stamp moves with the account.

// Marks has those of a folder's entries.
type Marks map[mailbox.UID]mailbox.Stamp

func (marks *Marks) note(uid mailbox.UID, m *ledger.Message) {
	if mark := deletedMark(&m.Message); mark.On {
		if *marks == nil {
			*marks = Marks{}
		}
		(*marks)[uid] = mark.Changed
	}
}

// mirror gives an entry's message its mark, unless that isn't here yet, or has a later change of that flag.
func (marks Marks) mirror(e mailbox.Entry, to *Account) {
	if marks[e.UID] == 0 {
		return
	}
	m := to.Ledger.Message(e.Message)
	if m == nil || m.Gone {
		return
	}
	fact := m.Message
	mark := []mailbox.Flag{{Name: mailbox.Deleted, On: true, Changed: marks[e.UID]}}
	if flags, later := mailbox.LaterFlags(fact.Flags, mark); later {
		fact.Flags = flags
		to.hearFlags(mark)
		to.recordMessage(fact, false, ours)
	}
}
