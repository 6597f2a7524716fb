package merge

import (
	"slices"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Slip is the lines of one delivery, which the peer keeps aside until the log brings them. See protocol's slips.go.
type Slip []Change

// longestSlip is in lines. Nearly all deliveries have one.
const longestSlip = 16

// SlipAfter returns our lines after a position, if they only put a delivery into folders and leave its memos. Otherwise it returns nil:
// a post would be sent by both sides, and a new folder must not overtake what was done to its name.
func SlipAfter(a *Account, after uint64) Slip {
	if a.Ledger.Own <= after || a.Ledger.Own-after > longestSlip {
		return nil
	}
	told := a.scriptsTold // that is the link's
	changes, through := a.ChangesAfter(after, longestSlip)
	a.scriptsTold = told
	if s := Slip(changes); through >= a.Ledger.Own && s.Valid() {
		return s
	}
	return nil
}

// Valid reports whether it is such a list, with copies of one body.
func (s Slip) Valid() bool {
	var content *mailbox.ContentID
	for i := range s {
		switch ch, m := &s[i], s[i].Message; {
		case m == nil && ch.Note != nil && ch.Note.Kind == mailbox.Memo:
		case !ch.NeedsBody() || !m.Delivered || m.Folder == 0 || m.Post != nil || content != nil && *content != m.Content:
			return false
		default:
			content = &m.Content
		}
	}
	return content != nil && len(s) <= longestSlip
}

// Mail returns the first copy.
func (s Slip) Mail() *mailbox.Message {
	return s[slices.IndexFunc(s, func(ch Change) bool { return ch.Message != nil })].Message
}

// Through returns where its last line is in the sender's log.
func (s Slip) Through() uint64 { return s[len(s)-1].Seq }

// MergedBy reports whether the log has brought all of it, or the deletion for which a line was left out.
func (s Slip) MergedBy(a *Account) bool {
	return !slices.ContainsFunc(s, func(ch Change) bool { return !a.reflects(&ch) })
}

// File merges what the log has not brought, and makes that ours: the same as an MTA's retry on this side, but by the peer's scripts and with no quota.
// It hears no position, as lines before these may be missing.
func (s Slip) File(a *Account) {
	a.merging = mergingNews
	defer func() { a.merging = notMerging }()
	for _, ch := range s {
		switch {
		case a.reflects(&ch):
		case ch.Message == nil:
			a.mergeNote(*ch.Note)
			a.recordNote(a.Ledger.Note(ch.Note.NoteKey), ours)
		default:
			fileCopy(a, &ch)
		}
	}
}

// fileCopy puts the mail where the lines that have overtaken its slip left it. Its first folder may have been shared or deleted since.
func fileCopy(a *Account, ch *Change) {
	omitted, _ := a.Ledger.Omission(ch.Message.ID)
	if ch.Folder != nil && a.Ledger.Folder(ch.Folder.ID).Fact.Name == "" {
		a.mergeFolder(*ch.Folder)
	}
	a.takeMessage(ch, false)
	if omitted.MovedTo != 0 {
		moves := [2]mailbox.Stamp{}
		moves[omitted.MovedAt.Side()] = omitted.MovedAt
		a.mergePassage(&Passage{Message: omitted.Message, From: ch.Message.Folder, To: omitted.MovedTo, Moves: moves, Date: ch.Message.Date, At: omitted.MovedAt})
	}
	adopt(a, ch.Message.ID, true, ch.Position)
}

// adopt logs as ours a message that a line of the peer's has made or changed, unless it has gone.
func adopt(a *Account, id mailbox.ID, creates bool, line ledger.Position) {
	m := a.Ledger.Message(id)
	if m == nil || m.Gone {
		return
	}
	a.slipped = &line
	m = a.recordMessage(m.Message, creates, ours)
	if a.slipped = nil; creates {
		m.Origin = a.Ledger.Seq
	}
}

// slipIsSpent reports whether a change has filed a slip whose mail has been here, and has been deleted and forgotten.
// A backup may have any slip, and files it whenever it is started.
func slipIsSpent(l *ledger.Ledger, ch *Change) bool {
	return ch.Slipped != nil && ch.Message != nil && l.HasHeard(*ch.Slipped) && !l.Omitted(ch.Message.ID) && l.Message(ch.Message.ID) == nil
}
