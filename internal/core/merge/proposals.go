package merge

import (
	"slices"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// A proposal is a line that crosses before it is durable on its own side. It merges as any other does. But a crash may leave
// the peer without it, so we list it until we know better, and hand it back at the start of each link until then.
//
// It goes back under its own position. No other line ever has that, as each start of a server has an epoch of its own. So a peer
// that has kept it has heard of it, and passes it over, whatever has become of the mail since.

// MayPropose reports whether our lines after a position are so many at most, and all of them deliveries or changes of flags.
// Nothing else may go early: a deletion, a move or a post can't be taken for an attempt that was never answered.
func (a *Account) MayPropose(after uint64, most int) bool {
	may := true
	a.Ledger.Log(after, func(line *ledger.Change) bool {
		most--
		may = most >= 0 && (!line.Own || a.isProposable(line))
		return may
	})
	return may
}

func (a *Account) isProposable(line *ledger.Change) bool {
	switch {
	case line.Moving, line.Tied, line.Source != nil:
		return false
	case line.Note != nil:
		return line.Note.Kind == mailbox.Memo // of a filing
	case !line.AboutMessage(), line.To == 0, line.Moves:
		return false
	case line.Creates:
		return a.Ledger.Message(line.Message).Delivered
	}
	return line.From == line.To
}

// NoteProposals lists changes that have just been merged.
func (a *Account) NoteProposals(changes []Change) {
	for i := range changes {
		ch := &changes[i]
		p := ledger.Proposal{Position: ch.Position, Creates: ch.Creates}
		if ch.Note != nil {
			p.Note = &ch.Note.NoteKey
		} else if ch.Message != nil {
			p.Message, p.Folder, p.Version = ch.Message.ID, ch.Message.Folder, a.Ledger.VersionOf(ch.Message)
		}
		a.Ledger.Proposals = append(a.Ledger.Proposals, p)
	}
}

// ReturnProposals returns those that are listed, each with its message as it came. What we have done to that crosses at our own lines.
func (a *Account) ReturnProposals() []Change {
	changes := make([]Change, len(a.Ledger.Proposals))
	for i, p := range a.Ledger.Proposals {
		ch := &changes[i]
		ch.Position = p.Position
		switch m, note := a.proposed(p); {
		case note != nil:
			ch.Note = note
		case m != nil:
			ch.Creates, ch.Message = p.Creates, p.Version.Rewind(m.Message, p.Folder)
			a.describe(ch, m, 0)
		}
	}
	return changes
}

// proposed returns a proposal's subject, unless that has gone.
func (a *Account) proposed(p ledger.Proposal) (*ledger.Message, *mailbox.Note) {
	if p.Note != nil {
		note := a.Ledger.Note(*p.Note)
		if !note.Exists {
			return nil, nil
		}
		return nil, &note
	}
	m := a.Ledger.Message(p.Message)
	if m == nil || m.Gone {
		return nil, nil
	}
	return m, nil
}

// TakeBack merges those of our proposals that we have forgotten. It returns the messages whose bodies the crash has taken too.
func (a *Account) TakeBack(changes []Change) (bodiless []mailbox.ID) {
	if a.Health() != Sound { // the peer is about to send all that it has
		return nil
	}
	a.Merge(changes)
	for i := range changes {
		if changes[i].NeedsBody() && a.Ledger.Lacks(changes[i].Message.ID) {
			bodiless = append(bodiless, changes[i].Message.ID)
		}
	}
	return bodiless
}

// AdoptMail makes messages count as delivered here, since the peer lacks their bodies.
func (a *Account) AdoptMail(ids []mailbox.ID) {
	for _, id := range ids {
		a.adoptProposal(ledger.Proposal{Message: id, Creates: true})
	}
}

// relyOn is for a client's call that finds its work on a message done already.
func (a *Account) relyOn(id mailbox.ID) {
	a.relied = a.relied || slices.ContainsFunc(a.Ledger.Proposals, func(p ledger.Proposal) bool { return p.Message == id })
}

// AdoptProposals follows a client's call. If that has relied on one, it logs them as ours, so that the answer waits for a second copy.
func (a *Account) AdoptProposals() {
	if !a.relied {
		return
	}
	a.relied = false
	for i, p := range a.Ledger.Proposals {
		if !p.Adopted {
			a.Ledger.Proposals[i].Adopted = true
			a.adoptProposal(p)
		}
	}
}

func (a *Account) adoptProposal(p ledger.Proposal) {
	switch m, note := a.proposed(p); {
	case note != nil:
		a.recordNote(*note, ours)
	case m != nil:
		m = a.recordMessage(m.Message, p.Creates, ours)
		if p.Creates {
			m.Origin = a.Ledger.Seq
		}
	}
}
