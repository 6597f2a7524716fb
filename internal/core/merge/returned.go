package merge

import (
	"slices"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Moves that end where they began don't rescue a message from the peer's deletion. By way of another account it comes back
// under a new identity, so the side that moved it deletes that too.
//
// But the accounts cross separately. After even a short link the peer may list the message in both, and its user delete one to keep the other.
// So this holds only if the sides had no link between the move and the deletion, which both tombstones' Parting shows.

// deleteReturned comes before a deletion of the peer's is merged.
func (a *Account) deleteReturned(ch *Change) {
	told, left := ch.Message, a.Ledger.Message(ch.Message.ID)
	if !ch.Deletes || told.Disposal != mailbox.Ordinary || left == nil || left.Went == nil {
		return
	}
	if told.Parting == 0 || told.Parting != left.Parting || (rescuer{a}).missesRename(told) {
		return
	}
	if left.Delivered && !a.withinWindow(left.Date, told.Date) { // they may be two deliveries; see repeats.go
		return
	}
	side := a.Self.Side
	stops := append(slices.Clip(left.Stops), mailbox.Stop{Folder: left.Folder, Since: left.LastMove()})
	for _, m := range a.withUIDL(left.ID.UIDL(left.Went.UIDL)) {
		wasHere := slices.ContainsFunc(m.Former, func(u mailbox.FormerUIDL) bool { return u.UIDL == m.UIDL })
		back := mailbox.Move{To: m.Folder, After: left.Followed(side)}
		if wasHere && m.Origin > left.DeletionAt && m.Moves[side.Peer()] == 0 && told.Reaches(side, back, stops) {
			a.buryAs(m, mailbox.Doubled) // the peer keeps the original for undelete
		}
	}
}
