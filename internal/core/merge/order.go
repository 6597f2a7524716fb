package merge

import (
	"slices"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// A link may end, or a disk be lost, when any part of the log has crossed, and the peer then serves what it has. Nothing in that may be
// ahead of the rest, or a deletion could overtake a copy, and mail a revocation. So:
//
//   - A line travels with its subject as that line left it. A deletion crosses only at its own line.
//   - Mail that has been deleted since is left out, unless later lines count on it, as they may on a copy.
//     It then crosses as an omission, so that a backup can still bring it.
//   - A late disk can't know how far its peer has got, so it sends a message's last state too. That is all that 1.1.0 reads.
//   - A backlog keeps only so many long scripts. If another has been changed since its line, all scripts cross together, as they are now.
//     So none may change once folders or rights have changed behind such a line, until that has crossed.
//
// handoff.go has the rules for two accounts, whose logs cross separately.

// messageAt returns the fact that a line travels with, or nil if it is left out. It is outdated if a later line has more to say.
func (a *Account) messageAt(line *ledger.Change, m *ledger.Message) (fact *mailbox.Message, outdated bool) {
	switch deletedLater := m.Gone && line.Seq < m.DeletionAt; {
	case deletedLater && (line.Deletes || m.Lived == nil || !a.holds(m.Lived.Content)): // with no body, no copy is left to protect
		return nil, true
	case deletedLater:
		return m.At(line, *m.Lived), true
	case !m.Gone && line.Seq < m.ChangedAt:
		return m.At(line, m.Message), true
	}
	return new(m.Message), false
}

// completeCreations gives a new message its last state, if that crosses in the same step. The peer then knows more when it finds that message's double.
func (a *Account) completeCreations(changes []Change, through uint64) {
	for i := range changes {
		ch := &changes[i]
		if !ch.Creates || !ch.Outdated {
			continue
		}
		m := a.Ledger.Message(ch.Message.ID)
		if !m.Gone && m.ChangedAt <= through {
			ch.Message, ch.Then, ch.Folder, ch.Outdated = new(m.Message), nil, nil, false
			a.describe(ch, m, 0)
		}
	}
}

// chooseState leaves a late disk's change with the state that its line left, if we are following that log. But if we have passed
// the line, we have those that rest on the later states. And a copy that we rescued from a deletion would follow none of them.
func (a *Account) chooseState(ch *Change) {
	then := ch.Then
	if then == nil || ch.Message == nil {
		return
	}
	m := a.Ledger.Message(then.ID)
	switch {
	case a.Ledger.HasHeard(ch.Position), m != nil && m.Gone, then.ID != ch.Message.ID, a.Ledger.Folder(then.Folder).Fact.Name == "":
		ch.Outdated, ch.MarkedLater = false, false
	default:
		ch.Message, ch.Folder = then, nil
	}
}

// withoutPassingUnmark returns a change's fact. If we have moved the message, the peer's later \Deleted will stay behind,
// so a removal which that has undone must too. Or the flag would end off, though each side's last word had set it.
func (a *Account) withoutPassingUnmark(ch *Change) mailbox.Message {
	fact := *ch.Message
	if m := a.Ledger.Message(fact.ID); ch.MarkedLater && m != nil && fact.LastMove() < m.LastMove() {
		fact.Flags = slices.DeleteFunc(slices.Clone(fact.Flags), func(f mailbox.Flag) bool { return f.Name == mailbox.Deleted })
	}
	return fact
}

// scriptsTold says that whoever has had our log up to through has the scripts as they were at a later line.
type scriptsTold struct{ through, asAt uint64 }

// noteAt returns the note that a line travels with, if any, and the scripts that go along.
func (a *Account) noteAt(line *ledger.Change) (note *mailbox.Note, scripts []mailbox.Note) {
	switch {
	case isScript(line) && line.Seq <= a.scriptsTold.asAt:
		return nil, nil
	case line.Noted != nil:
		return new(*line.Noted), nil
	}
	now := a.Ledger.Note(*line.Note)
	if isScript(line) && line.Seq < a.Ledger.Own && now.Changed != line.NotedAt {
		scripts, a.scriptsTold.asAt = a.scriptsNow(*line.Note), a.Ledger.Own
	}
	return &now, scripts
}

// checkScriptOrder refuses a change of the scripts that would overtake one of folders or rights.
func (a *Account) checkScriptOrder() error {
	if l := a.Ledger; l.Stored < l.Textless && l.Textless < l.TreeChanged.Seq {
		return mailbox.ErrScriptsAhead
	}
	return nil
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

// inSteadOf returns what crosses for a line whose message is deleted by a later one.
func inSteadOf(line *ledger.Change, m *ledger.Message) (ch Change, needed bool) {
	ch = Change{Position: line.Position, Moving: line.Moving}
	switch {
	case line.Creates || line.Deletes && line.From != 0: // any other only retells a tombstone
		ch.Omits = &ledger.Omission{Message: m.ID, Creates: line.Creates && !line.Deletes, Deletes: line.Deletes}
	case line.Moves && line.From != line.To:
		ch.Passage = &Passage{Message: m.ID, From: line.From, To: line.To, Moves: m.Moves, Date: m.Date}
		if v := line.Version; v != nil {
			ch.Passage.At = max(v.Moves[mailbox.A], v.Moves[mailbox.B])
		}
	}
	return ch, ch.Omits != nil || ch.Passage != nil
}

// Passage is the move of a message that has been deleted since, by a change that is still to come.
// The peer must not keep it in the folder that it left: that may be deleted next, and the message would bring it back.
type Passage struct {
	Message  mailbox.ID
	From, To mailbox.FolderID
	Moves    [2]mailbox.Stamp // those that the deletion knew of
	Date     int64            // of a delivery; 1.1.0 sends none
	At       mailbox.Stamp    // its LastMove after this one; 1.3.0 sends none
}

// Code implements codec.Record.
func (p *Passage) Code(c *codec.Coder) {
	codec.Array(c, 1, p.Message[:])
	codec.Int(c, 2, &p.From)
	codec.Int(c, 3, &p.To)
	codec.Int(c, 4, &p.Moves[mailbox.A])
	codec.Int(c, 5, &p.Moves[mailbox.B])
	codec.Int(c, 6, &p.Date)
	codec.Int(c, 7, &p.At)
}

// mergePassage leaves alone a message that a move of ours may rescue from that deletion.
func (a *Account) mergePassage(p *Passage) {
	m := a.Ledger.Message(p.Message)
	if m == nil && a.Ledger.Omitted(p.Message) { // we may have its slip
		a.Ledger.NoteOmission(ledger.Omission{Message: p.Message, MovedTo: p.To, MovedAt: p.At})
	}
	if m == nil || !m.In(p.From) || a.Ledger.Folder(p.To).Fact.Name == "" || m.Moves[mailbox.A] > p.Moves[mailbox.A] || m.Moves[mailbox.B] > p.Moves[mailbox.B] {
		return
	}
	if p.Date != 0 && !a.Self.withinWindow(m.Date, p.Date) { // ours may be another delivery; see repeats.go
		return
	}
	// With no date, only the deletion can tell. The message can wait for that in INBOX, which is never deleted.
	if p.Date == 0 && m.Delivered && m.Origin > a.Ledger.Covered && p.From == mailbox.InboxID {
		return
	}
	fact := m.Message
	fact.Folder, fact.Moved, fact.Left = p.To, a.justAbove(m.Moved), mailbox.Number{}
	fact.MaybeMoved = fact.MaybeMoved || p.Moves != [2]mailbox.Stamp{}
	if p.At > m.LastMove() { // a client that takes it out of there has seen that move
		fact.Moves[p.At.Side()], fact.Rivals, fact.BackAsOf = p.At, nil, 0
		a.passStampsOf(&fact)
	}
	a.recordMessage(fact, false, theirs)
}

// isScript reports whether a line is about a script, or the choice among them.
func isScript(ch *ledger.Change) bool {
	return ch.Note != nil && (ch.Note.Kind == mailbox.Script || ch.Note.Kind == mailbox.ActiveScript)
}

// scriptsNow returns the scripts, deleted ones too, and the choice among them, without one note.
func (a *Account) scriptsNow(but mailbox.NoteKey) []mailbox.Note {
	return slices.DeleteFunc(a.Ledger.Notes(mailbox.Script, mailbox.ActiveScript), func(n mailbox.Note) bool { return n.NoteKey == but })
}
