package merge

import (
	"cmp"
	"slices"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// mailbox.Message.Refuge says whether a message outlives a deletion. This file says who acts on that, and when.
// The tombstone stays final, so the message lives on as a copy, which is new mail.
//
//   - The mover makes the copy, in the step that stores the tombstone.
//   - If its disk is lost first, the deleting side does, by the last word that it has had: over the link, from a stand-in, or in a hand-over.
//     A later word corrects that, for as long as no client has moved the copy.

// rescuer keeps the mail that a deletion doesn't reach.
type rescuer struct{ of *Account }

// survivor returns a message as the move left it by which it outlives a deletion. Another restore saves it too, as it is.
func survivor(m mailbox.Message, tombstone *mailbox.Message) (_ mailbox.Message, survives bool) {
	move, found := m.Refuge(tombstone)
	if found && move.At != m.LastMove() { // the deleting side's own move had won over it
		side := move.At.Side()
		m.Folder, m.Moved, m.Moves[side.Peer()] = move.To, move.At, move.After
		m.Poured, m.Rivals, m.BackAsOf, m.Flags = nil, nil, 0, withoutDeleted(m.Flags)
	}
	return m, found || restoredAgain(&m, tombstone)
}

// escapes reports whether there is a survivor.
func escapes(m, tombstone *mailbox.Message) bool {
	_, survives := survivor(*m, tombstone)
	return survives
}

// restoredAgain reports whether a deletion was of an earlier restore's copy. A side that has heard of neither gives its own the same identity.
func restoredAgain(m, tombstone *mailbox.Message) bool {
	return tombstone.Restored != 0 && m.Restored > tombstone.Restored
}

// rescue makes the copy, if one is due. It is pinned if a lost disk may make it again.
func (r rescuer) rescue(m, tombstone mailbox.Message, pinned bool) {
	a := r.of
	if outlivesLoss(&m, &tombstone) || a.livesApart(&m, &tombstone) { // those are filed anew
		return
	}
	if kept, survives := r.survivor(m, &tombstone); survives {
		a.keepAsNew(kept, pinned || tombstone.Unheard != 0 || restoredAgain(&m, &tombstone))
	}
}

// survivor also knows of mail that has gone with a folder which outlives its DELETE.
func (r rescuer) survivor(m mailbox.Message, tombstone *mailbox.Message) (_ mailbox.Message, survives bool) {
	if m, survives = survivor(m, tombstone); survives || tombstone.Removal == nil {
		return m, survives
	}
	heir := r.of.successor(tombstone.Folder) // a RENAME that makes a folder anew gives it another id
	if heir != tombstone.Folder && m.Folder == heir {
		return m, true
	}
	if m.Folder != tombstone.Folder {
		m.Folder, m.Poured = tombstone.Folder, nil
	}
	f := &r.of.Ledger.Folder(tombstone.Folder).Fact
	return m, r.missesRename(tombstone) && (f.Exists || f.Heir != 0 || f.Outlives(f.Removal)) // unless that side has deleted it too
}

// missesRename reports whether a message has gone with a folder that outlives its DELETE.
func (r rescuer) missesRename(tombstone *mailbox.Message) bool {
	return tombstone.Removal != nil && r.of.Ledger.Folder(tombstone.Folder).Fact.Outlives(*tombstone.Removal)
}

// meetTombstone follows a change to a message that is deleted here.
// renewed is the last rebuild that the sender had seen. A disk that was lost before a later one rescues nothing, even if its clock was ahead.
func (r rescuer) meetTombstone(m *ledger.Message, fact *mailbox.Message, renewed mailbox.Stamp, late bool) {
	a := r.of
	if a.lodged && !fact.Gone {
		r.forgetSuccessorsMoves(m, fact)
	}
	defer r.hear(m, fact, fact.Gone)
	a.forwardFlags(m, fact)
	if late && fact.Gone {
		r.deleteRescued(m, fact)
	}
	if e, peer := m.Escape, a.Self.Side.Peer(); e != nil && !e.LastCopy && deletesToo(fact, &m.Message) && e.Moves[peer] <= fact.Moves[peer] {
		a.Ledger.DropEscape(m)
	}
	if e := m.Escape; late && e != nil && !e.LastCopy && m.Removal != nil && !fact.Gone { // a RENAME may yet follow
		flagged := *e
		flagged.Flags, _ = mailbox.LaterFlags(e.Flags, withoutDeleted(fact.Flags))
		a.Ledger.NoteEscape(m, flagged)
	}
	if !late && !fact.Gone && escapes(fact, &m.Message) && !a.livesApart(fact, &m.Message) && a.Ledger.Message(m.ID.Rescued()) == nil {
		a.Ledger.NoteEscape(m, ledger.Escape{Message: *fact, Held: a.holds(fact.Content)})
	}
	if !late { // we may be the old disk, whose move had crossed, and so wasn't handed over
		old := a.Ledger.Doubted(m.ID)
		if old == nil {
			return
		}
		fact, renewed = new(old.Message), a.Ledger.Renewed
		fact.Flags = withoutDeleted(fact.Flags) // the pair may have rescued it already, and its user have taken the mark off that copy
	}
	// A stream's moves count even against a deletion that its disk had stored: that may have made the copy, with no answer to lodge it.
	counts := a.lodged || m.Unheard != 0 && min(fact.LastMove(), renewed+1) >= m.Unheard
	switch {
	case fact.Gone || !counts && !restoredAgain(fact, &m.Message):
	case late:
		r.actForLostDisk(m, fact)
	case !isSuperseded(fact, &m.Message):
		r.rescue(*fact, m.Message, false)
		r.flagRescued(fact)
	}
}

// forgetSuccessorsMoves is for a lost disk's move. Its successor stamps moves as the same side,
// so a deletion that followed one of those would seem to have known of it. The tombstone's stops show what it did know.
func (r rescuer) forgetSuccessorsMoves(m *ledger.Message, fact *mailbox.Message) {
	side, renewed := r.of.Self.Side.Peer(), r.of.Ledger.Renewed
	if move := fact.Moves[side]; move == 0 || move > renewed || m.Moves[side] <= renewed || len(m.Stops) == 0 {
		return
	}
	tombstone := m.Message
	tombstone.Moves[side] = 0
	for _, stop := range m.Stops {
		switch {
		case stop.Since > renewed:
		case stop.Since >= fact.Moves[side]:
			return
		case stop.Since.Side() == side:
			tombstone.Moves[side] = max(tombstone.Moves[side], stop.Since)
		}
	}
	if m.Stops[0].Since <= renewed {
		r.of.Ledger.PutFact(tombstone, r.of.Self.Age)
	}
}

// deletesToo reports whether a fact is the other side's own deletion of a message that has gone with its folder here.
func deletesToo(fact, tombstone *mailbox.Message) bool {
	return fact.Gone && tombstone.Removal != nil && (fact.Removal == nil || *fact.Removal != *tombstone.Removal)
}

// meetDeletion follows the merge of a tombstone with a message that we had.
func (r rescuer) meetDeletion(held, tombstone mailbox.Message) {
	if r.of.late || !isSuperseded(&held, &tombstone) { // or the peer has moved it on, and judged by that
		r.rescue(held, tombstone, r.of.lodged)
	}
	if l := r.of.Ledger; r.of.Self.Unread && !r.of.late && tombstone.Removal != nil && l.Message(held.ID.Rescued()) == nil {
		was := held
		was.Flags = withoutDeleted(was.Flags)
		l.NoteEscape(l.Message(held.ID), ledger.Escape{Message: was, Lasts: true}) // as in buryWithFolder: it may be we who read a RENAME
	}
	r.hear(r.of.Ledger.Message(held.ID), &held, r.of.Ledger.Message(held.ID.Rescued()) == nil)
}

// hear notes in a tombstone the moves that it knew nothing of. They are void if their side has dropped the message after them.
func (r rescuer) hear(m *ledger.Message, fact *mailbox.Message, void bool) {
	tombstone := m.Message
	for side, move := range fact.Moves {
		if move > m.Moves[side] && void {
			move++
		}
		if heard := max(move, fact.MovesSince[side]); heard > m.Moves[side] {
			tombstone.MovesSince[side] = max(m.MovesSince[side], heard)
		}
	}
	if tombstone.MovesSince != m.MovesSince {
		r.of.Ledger.PutFact(tombstone, r.of.Self.Age)
	}
}

// isSuperseded reports whether we have heard of what came after a fact's move. A backup may end before that.
func isSuperseded(fact, tombstone *mailbox.Message) bool {
	for side, move := range fact.Moves {
		if move > tombstone.Moves[side] && move < tombstone.MovesSince[side] {
			return !restoredAgain(fact, tombstone)
		}
	}
	return false
}

// copyOf returns the copy that was made of a deleted message, or nil. It passes over any that a later word has taken back.
func (r rescuer) copyOf(id mailbox.ID) (made *ledger.Message, parent mailbox.ID) {
	made = r.of.Ledger.Message(id.Rescued())
	if made != nil && made.Gone && made.Disposal == mailbox.Doubled && made.DroppedFor == (mailbox.ID{}) && made.LastMove() != 0 {
		return r.copyOf(made.ID)
	}
	return made, id
}

// isAsRescued reports whether a copy is where the last word put it. One that a client has moved since stays, whatever the lost disk's clock said.
func isAsRescued(made *ledger.Message, tombstone *mailbox.Message) bool {
	byMove := made.LastMove() != 0 && slices.Contains(tombstone.MovesSince[:], made.LastMove())
	byRename := tombstone.Removal != nil && made.Moves[mailbox.A] <= tombstone.Moves[mailbox.A] && made.Moves[mailbox.B] <= tombstone.Moves[mailbox.B]
	return !made.Gone && (byMove || byRename)
}

// actForLostDisk makes, changes or takes back the copy, as that disk would have if a fact were its last.
func (r rescuer) actForLostDisk(deleted *ledger.Message, fact *mailbox.Message) {
	a := r.of
	if isSuperseded(fact, &deleted.Message) {
		return
	}
	made, parent := r.copyOf(deleted.ID)
	kept, survives := r.survivor(*fact, &deleted.Message)
	switch {
	case parent == deleted.ID && made == nil, restoredAgain(fact, &deleted.Message):
		r.rescue(*fact, deleted.Message, true)
	case made == nil && survives:
		kept.ID, kept.UIDL = parent, kept.ID.UIDL(kept.UIDL)
		a.keepAsNew(kept, true)
	case made == nil || made.Gone:
	case survives && (made.LastMove() == kept.LastMove() || isAsRescued(made, &deleted.Message)):
		r.follow(made, &kept)
	case survives || !isAsRescued(made, &deleted.Message) || fact.Moves[made.LastMove().Side()] <= made.LastMove():
	case made.Restored > fact.Restored: // it has taken the place of a restored copy
		r.follow(made, fact)
	default:
		a.buryAs(made, mailbox.Doubled) // the original is kept for undelete
	}
	a.lookForRescued(parent)
	if now := a.Ledger.Message(parent.Rescued()); made == nil && now != nil && !now.Gone { // as if that disk had made it
		a.dropRestored(now)
	}
}

// rehear is for a stream's line that the link has brought too. Its rescue would wait for the rebuild. Or it would never come:
// a line of a message that was deleted by then has crossed as the tombstone, and the link may have ended before the copy did.
func (r rescuer) rehear(fact *mailbox.Message) {
	deleted := r.of.Ledger.Message(fact.ID)
	if deleted == nil || !deleted.Gone {
		return
	}
	if e := deleted.Escape; e != nil && !e.LastCopy && e.LastMove() >= fact.LastMove() && escapes(&e.Message, &deleted.Message) {
		fact = new(e.Message)
	} else if peer := r.of.Self.Side.Peer(); fact.Moves[peer] == 0 || fact.Moves[peer] != deleted.MovesSince[peer] {
		return // it came before the deletion, which a tombstone that has been to another pair doesn't show
	}
	r.actForLostDisk(deleted, fact)
}

// follow gives a copy the later moves and flags of its original.
func (r rescuer) follow(made *ledger.Message, fact *mailbox.Message) {
	later := made.Message
	later.Flags = fact.Flags
	if fact.LastMove() > made.LastMove() {
		later.Folder, later.Moved, later.Moves, later.Rivals = fact.Folder, fact.Moved, fact.Moves, fact.Rivals
		later.BackAsOf, later.Poured = fact.BackAsOf, fact.Poured
	}
	if merged, changed := mergeMessage(made.Message, later); changed {
		r.of.recordMessage(merged, false, ours)
	}
}

// flagRescued is for an old disk that finds its move rescued already. Its flags would have been merged had the peer's copy come second, and the order mustn't matter.
func (r rescuer) flagRescued(ourFact *mailbox.Message) {
	if made := r.of.Ledger.Message(ourFact.ID.Rescued()); made != nil && !made.Gone && made.Moves == ourFact.Moves {
		r.follow(made, ourFact)
	}
}

// deleteRescued is for a late disk that had gone on to delete or drop a message which it had moved, and which we have since rescued.
func (r rescuer) deleteRescued(deleted *ledger.Message, told *mailbox.Message) {
	made, _ := r.copyOf(deleted.ID)
	if made == nil || made.Gone || made.Restored > told.Restored { // it stands for a restore, which that disk never knew of
		return
	}
	move := made.LastMove()
	seen := told.Moves[move.Side()]
	if since := told.MovesSince[move.Side()]; since.Side() != move.Side() { // the moves before it are void
		seen = max(seen, since)
	}
	var taken bool
	switch {
	case r.missesRename(&deleted.Message) && move <= deleted.Moves[move.Side()]:
		taken = deletesToo(told, &deleted.Message)
	case move == 0:
	case seen == move: // a double is rescued though the deletion knew of its moves, and told may only retell that
		taken = deleted.Moves[move.Side()] < move || told.Folder != deleted.Folder
	default: // it had moved it on first
		taken = seen > move && (isAsRescued(made, &deleted.Message) || move < r.of.Ledger.Renewed)
	}
	if taken {
		r.of.recordMessage(made.Tombstone(), false, ours)
	}
}

// rescueEscaped does what the peer's lost disk was to do, for the moves and renames that it had told us of.
// It comes after an old disk has handed over its log, which may have undone them.
// It sees to so many deletions above a position of the log, and returns how far it got, and whether that is the end.
func (r rescuer) rescueEscaped(after uint64, room int) (through uint64, all bool) {
	a := r.of
	var deleted []mailbox.ID
	all = true
	a.Ledger.Log(after, func(ch *ledger.Change) bool {
		if through = ch.Seq; ch.Deletes {
			deleted = append(deleted, ch.Message)
		}
		all = len(deleted) < room
		return all
	})
	for _, id := range deleted {
		m := a.Ledger.Message(id)
		if m == nil || m.Escape == nil {
			continue
		}
		if !m.Escape.LastCopy {
			r.actOnEscape(m)
		} else if a.Ledger.Message(id.Rescued()) == nil {
			a.keepAsNew(m.Escape.Message, true)
			a.lookForRescued(id)
		}
		if m.Removal != nil && !m.Escape.LastCopy { // a later word may yet take its copy back
			a.Ledger.NoteEscape(m, ledger.Escape{Message: m.Escape.Message, Lasts: true})
		} else {
			a.Ledger.DropEscape(m)
		}
	}
	return through, all
}

// actOnEscape makes the copy, if one is due. If only a RENAME saves the message, that copy has none of our moves, as the renaming side's wouldn't.
func (r rescuer) actOnEscape(m *ledger.Message) {
	fact := m.Escape.Message
	if r.missesRename(&m.Message) && (isSuperseded(&fact, &m.Message) || !escapes(&fact, &m.Message)) {
		fact.Moves, fact.Rivals = m.Moves, nil
		fact.Moves[r.of.Self.Side] = 0
	}
	if made, _ := r.copyOf(m.ID); made == nil {
		r.actForLostDisk(m, &fact)
	}
}

// rescueRenamed follows the merge of a lost disk's changes. If those rename a folder that we have deleted, it reads the whole account.
func (r rescuer) rescueRenamed(changes []Change) {
	l := r.of.Ledger
	outlives := func(ch Change) bool {
		return ch.Folder != nil && ch.Message == nil && !ch.superseded && ch.Folder.Outlives(l.Folder(ch.Folder.ID).Fact.Removal)
	}
	if !slices.ContainsFunc(changes, outlives) {
		return
	}
	kept := l.MessagesWhere(func(m *ledger.Message) bool { return m.Escape != nil && !m.Escape.LastCopy && m.Removal != nil })
	slices.SortFunc(kept, func(x, y *ledger.Message) int { return cmp.Compare(x.Escape.Arrived, y.Escape.Arrived) })
	for _, m := range kept {
		if r.missesRename(&m.Message) {
			r.actOnEscape(m)
			l.DropEscape(m)
		}
	}
}
