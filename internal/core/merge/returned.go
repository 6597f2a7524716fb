package merge

import (
	"slices"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Moves that end where they began don't rescue a message from the peer's deletion. By way of another account it comes back
// under a new identity, so the side that moved it deletes that too. If its disk is lost first, the deleting side does.
//
// But the accounts cross separately. After even a short link the peer may list the message in both, and its user delete one to keep the other.
// So this holds only if the sides had no link between the move and the deletion, which both tombstones' Parting shows.

// deleteReturned comes before a deletion of the peer's is merged.
func (r rescuer) deleteReturned(ch *Change) {
	a := r.of
	told, held := ch.Message, a.Ledger.Message(ch.Message.ID)
	if !ch.Deletes || held == nil || !held.Gone {
		return
	}
	side := a.Self.Side
	if r.leftMeanwhile(told, &held.Message) {
		deleted := held.Message
		deleted.LeftAfter = told.Followed(side.Peer()) + 1
		a.Ledger.PutFact(deleted, a.Self.Age)
	}
	if !r.leftMeanwhile(&held.Message, told) {
		return
	}
	stops := append(slices.Clip(held.Stops), mailbox.Stop{Folder: held.Folder, Since: held.LastMove()})
	for _, m := range a.withUIDL(held.ID.UIDL(held.Went.UIDL)) {
		if m.Origin > held.DeletionAt {
			r.deleteIfReached(m, told, side, held.Followed(side), stops)
		}
	}
}

// leftMeanwhile reports whether one side has moved a message to another account while the other deleted it, with no link in between.
func (r rescuer) leftMeanwhile(left, deleted *mailbox.Message) bool {
	return left.Went != nil && deleted.Disposal == mailbox.Ordinary && deleted.Parting != 0 && deleted.Parting == left.Parting &&
		(!left.Delivered || r.of.Self.withinWindow(left.Date, deleted.Date)) // or they may be two deliveries; see repeats.go
}

// deleteIfReached takes a message's whole trip for one move, to where it is now.
func (r rescuer) deleteIfReached(m *ledger.Message, deleted *mailbox.Message, mover mailbox.Side, after mailbox.Stamp, stops []mailbox.Stop) {
	wasHere := slices.ContainsFunc(m.Former, func(u mailbox.FormerUIDL) bool { return u.UIDL == m.UIDL })
	if wasHere && m.Moves[mover.Peer()] == 0 && !r.missesRename(deleted) && deleted.Reaches(mover, mailbox.Move{To: m.Folder, After: after}, stops) {
		r.of.buryAs(m, mailbox.Doubled) // the original is kept for undelete
	}
}

// deleteReturnedForLostDisk goes by a last word that was given before the sides had met again.
// After that its side may have heard of the deletion while the message was away, and a user have brought it back knowingly.
func (r rescuer) deleteReturnedForLostDisk(changes []Change) {
	l, mover := r.of.Ledger, r.of.Self.Side.Peer()
	for _, ch := range changes {
		told := ch.Message
		if told == nil || ch.Meetings == 0 || ch.superseded {
			continue
		}
		originals := []mailbox.ID{mailbox.ID{}.First(told.UIDL, mailbox.ContentID{})}
		for _, former := range told.Former {
			originals = append(originals, former.Message)
		}
		for _, id := range originals {
			m, deleted := l.Message(told.ID), l.Message(id)
			if m != nil && m.In(told.Folder) && m.Moves == told.Moves && deleted != nil && deleted.LeftAfter != 0 && deleted.Parting == ch.Meetings {
				r.deleteIfReached(m, &deleted.Message, mover, deleted.LeftAfter-1, nil)
			}
		}
	}
}
