package merge

import (
	"slices"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// A line of the log travels with its subject as that is now, and a disk may be lost when any part of the log has crossed. So what
// has been deleted must not get ahead of what took its place, or mail that both disks held would be on neither:
//
//   - A deletion crosses only at its own line, behind any copy that was made first.
//   - A copy that is deleted before it has crossed never does. So copying it logs the deletions of its originals again.
//     Past a bound that waits until they are about to be sent, or a chain of n copies would log n²/2 lines.
//   - A creation or a deletion that is left out crosses as an omission, so that a backup can still bring it.
//   - A script's line takes all scripts along.
//
// handoff.go has the rule for two accounts, whose logs cross separately.

// maxOriginals bounds what one copy adds to the log. None that may have crossed may be forgotten, as the peer may have only that one.
const maxOriginals = 64

// checkChain refuses to copy a message that ends so long a chain of copies, until the peer has stored it.
func (a *Account) checkChain(id mailbox.ID) error {
	if listed, _ := a.originalsOf(id); len(slices.DeleteFunc(listed, a.neverSent)) >= maxOriginals {
		return mailbox.ErrManyCopies
	}
	return nil
}

// originalsOf returns the messages that the peer, or a backup, may have in place of a copy.
// If they are too many to list, the oldest of those that the peer can't have are unlisted.
func (a *Account) originalsOf(id mailbox.ID) (listed, unlisted []mailbox.ID) {
	m := a.Ledger.Message(id)
	if m == nil || m.Origin <= a.Ledger.Stored {
		return nil, nil
	}
	for _, id := range m.Originals {
		if len(m.Originals)-len(unlisted) >= maxOriginals && a.neverSent(id) {
			unlisted = append(unlisted, id)
		} else {
			listed = append(listed, id)
		}
	}
	return listed, unlisted
}

// neverSent reports whether a message was deleted before it was sent.
func (a *Account) neverSent(id mailbox.ID) bool {
	m := a.Ledger.Message(id)
	return m != nil && m.Gone && (m.NeverSent || m.Origin > a.Ledger.Exported && m.ID == a.idAt(m.Origin))
}

// derivation is an original, and a message that has just been made from it.
type derivation struct{ original, made mailbox.ID }

// keepOrder sees to it that the peer gets the new messages before it deletes the last that it has of their mail.
func (a *Account) keepOrder(all []derivation) {
	var emptied []mailbox.FolderID
	for _, d := range all {
		listed, unlisted := a.originalsOf(d.original)
		made := a.Ledger.Message(d.made)
		if len(listed)+len(unlisted) >= maxOriginals {
			a.Ledger.LongChain = max(a.Ledger.LongChain, made.Origin)
		}
		for _, id := range slices.Concat(unlisted, listed) {
			if m := a.Ledger.Message(id); m != nil && m.Gone && m.DeletionAt > a.Ledger.Stored {
				m.NeverSent = a.neverSent(id) // which can't be told once the account has been closed
				a.deleteAgain(m)
				emptied = append(emptied, m.Folder)
			}
		}
		a.Ledger.NoteOriginals(made, append(listed, d.original))
	}
	// Until then the peer has mail in those folders, which brings back one that has been deleted.
	slices.Sort(emptied)
	for _, id := range slices.Compact(emptied) {
		if fact := a.Ledger.Folder(id).Fact; fact.Name != "" && !fact.Exists && fact.Changed != fact.Merged {
			fact.Changed = a.stamp()
			a.recordFolder(fact, ours)
		}
	}
}

// deleteAgain makes a tombstone cross behind all that the log has now. A drop stays ahead of our later deletion
// of the copy that was kept: behind that, the peer would take the double for the last copy, and rescue it.
func (a *Account) deleteAgain(m *ledger.Message) {
	was := m.DeletionAt
	a.Ledger.NoteDeletion(a.recordMessage(m.Message, false, ours))
	if m.DroppedFor == (mailbox.ID{}) {
		return
	}
	if kept := a.Ledger.Message(m.DroppedFor); kept != nil && kept.Gone && kept.DeletionAt > was {
		a.deleteAgain(kept)
	}
}

// crossesAt reports whether a line is the one at which a deletion of ours crosses. The peer may have confirmed the earlier ones without it.
func (a *Account) crossesAt(line *ledger.Change) bool {
	m := a.Ledger.Message(line.Message)
	return m != nil && m.DeletionAt == line.Seq
}

// overtakesChain reports whether a tombstone is due to cross ahead of a copy that may no longer list it among its originals.
func (a *Account) overtakesChain(line *ledger.Change, m *ledger.Message) bool {
	return m.NeverSent && line.Seq == m.DeletionAt && line.Seq < a.Ledger.LongChain
}

// inSteadOf returns what crosses for a line whose message is deleted by a later one.
func inSteadOf(line *ledger.Change, m *ledger.Message) (ch Change, needed bool) {
	ch = Change{Position: line.Position, Moving: line.Moving}
	switch {
	case line.Creates || line.Deletes && line.From != 0: // any other only retells a tombstone
		ch.Omits = &ledger.Omission{Message: m.ID, Creates: line.Creates && !line.Deletes, Deletes: line.Deletes}
	case line.Moves && line.From != line.To:
		ch.Passage = &Passage{m.ID, line.From, line.To, m.Moves}
	}
	return ch, ch.Omits != nil || ch.Passage != nil
}

// Passage is the move of a message that has been deleted since, by a change that is still to come.
// The peer must not keep it in the folder that it left: that may be deleted next, and the message would bring it back.
type Passage struct {
	Message  mailbox.ID
	From, To mailbox.FolderID
	Moves    [2]mailbox.Stamp // those that the deletion knew of
}

// Code implements codec.Record.
func (p *Passage) Code(c *codec.Coder) {
	codec.Array(c, 1, p.Message[:])
	codec.Int(c, 2, &p.From)
	codec.Int(c, 3, &p.To)
	codec.Int(c, 4, &p.Moves[mailbox.A])
	codec.Int(c, 5, &p.Moves[mailbox.B])
}

// mergePassage leaves alone a message that a move of ours may rescue from that deletion.
func (a *Account) mergePassage(p *Passage) {
	m := a.Ledger.Message(p.Message)
	if m == nil || !m.In(p.From) || a.Ledger.Folder(p.To).Fact.Name == "" || m.Moves[mailbox.A] > p.Moves[mailbox.A] || m.Moves[mailbox.B] > p.Moves[mailbox.B] {
		return
	}
	fact := m.Message
	fact.Folder, fact.Moved, fact.Left = p.To, a.justAbove(m.Moved), mailbox.Number{}
	fact.MaybeMoved = fact.MaybeMoved || p.Moves != [2]mailbox.Stamp{}
	a.recordMessage(fact, false, theirs)
}

// isScript reports whether a line is about a script, or the choice among them.
func isScript(ch *ledger.Change) bool {
	return ch.Note != nil && (ch.Note.Kind == mailbox.Script || ch.Note.Kind == mailbox.ActiveScript)
}

// scriptsNow returns the scripts and the choice among them, without one note.
func (a *Account) scriptsNow(but mailbox.NoteKey) []mailbox.Note {
	return slices.DeleteFunc(append(a.Scripts(), a.Ledger.Note(activeKey)), func(n mailbox.Note) bool { return n.NoteKey == but || n.Changed == 0 })
}
