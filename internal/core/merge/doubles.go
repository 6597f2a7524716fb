package merge

import (
	"cmp"
	"slices"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// If both sides take a delivery, one folder can get it under two identities:
//
//   - They have filed it in twins, which are then merged. The copy that was poured is the double.
//   - One attempt has the delivery's own identity, and the other is named after the folder; see copies.go. That one is the double.
//   - A client has moved one attempt to the folder that the other was filed in. That other is the double.
//   - The same mail had come before, and only one side had pruned its tombstone. So they took different identities of its chain.
//   - An operator has brought it back on one side. That stand-in is the double.
//
// Each side drops the double as soon as it has both. One that showed both would invite its user to delete the copy that the peer keeps.
// If that copy has been deleted already, only the side that filed the double drops it: the deletion has then crossed in its turn.
// A drop that crosses the other copy's deletion would leave none, so the double is then rescued. That is for the side that
// gets the drop to do, or for the one that made it if the other's disk is lost first.
// Two copies can't each be dropped for the other: the one that is kept has the delivery's own identity, or the lower folder's.

// dropDoublesIn is for a folder that a twin has been poured into, or that has got its own mail back.
func (a *Account) dropDoublesIn(f *ledger.Folder) {
	for _, m := range a.members(f) {
		a.dropDoubles(m)
		dropNamesakesOf(a, m)
	}
}

// dropDoubles drops those of a message that has come to its folder, or been deleted there.
func (a *Account) dropDoubles(kept *ledger.Message) {
	id := cmp.Or(kept.Repeats, kept.ID)
	if !asFiled(kept) || a.Delivered(id) != kept && (kept.Gone || !a.mayMeetLate()) {
		return
	}
	a.dropDouble(a.retryOf(kept, id.CopiedTo(kept.Folder)), kept)
	// A tombstone may be older than the twin, and a copy that was poured may be the double itself.
	if kept.Gone || kept.Moved != 0 || kept.Folder == mailbox.InboxID {
		return
	}
	for twin := a.Ledger.Folder(firstFolderID(a.Ledger.Folder(kept.Folder).Fact.Name)); twin.Fact.Name != ""; twin = a.Ledger.Folder(twin.ID() + 1) {
		if twin.Fact.Merged != 0 && twin.Fact.LastRename() == 0 && twin.ID() > kept.Folder {
			a.dropDouble(a.retryOf(kept, id.Beside(kept.Folder, twin.ID())), kept)
			a.dropDouble(a.retryOf(kept, id.CopiedTo(twin.ID())), kept)
		}
	}
}

// mayMeetLate reports whether this side may have filed mail that the peer knew nothing of.
func (a *Account) mayMeetLate() bool { return a.Ledger.Own > a.Ledger.Covered && !a.Ledger.Rebuilding }

// retryOf returns the message that another attempt at kept's delivery has made under an identity, or nil.
// After the retry window the same mail is new mail. But two attempts may meet after any time: each side has then filed one while apart, at about the same date.
func (a *Account) retryOf(kept *ledger.Message, id mailbox.ID) *ledger.Message {
	if m := a.Delivered(id); m != nil && a.Delivered(cmp.Or(kept.Repeats, kept.ID)) == kept {
		return m
	}
	if kept.Gone || !a.mayMeetLate() {
		return nil
	}
	m := cmp.Or(a.Ledger.Repeat(id), a.Ledger.Message(id))
	if m == nil || m.Arrived.Side() == kept.Arrived.Side() || max(m.Origin, kept.Origin) <= a.Ledger.Covered ||
		!a.Self.withinWindow(m.Date, kept.Date) {
		return nil
	}
	return m
}

// dropIfDouble is for a script's copy that has come from the peer. That may have poured it before it had ours.
func (a *Account) dropIfDouble(m *ledger.Message) {
	if len(m.Poured) > 0 && asFiled(m) {
		ours := a.Delivered(cmp.Or(m.Repeats, m.ID).Beside(m.Poured[0], m.Folder))
		if ours != nil && !ours.Gone {
			a.dropDoubles(ours)
		}
	}
	if m.StandsFor == (mailbox.ID{}) {
		return
	}
	if kept := cmp.Or(a.Delivered(m.StandsFor), a.Ledger.Repeat(m.StandsFor), a.Ledger.Message(m.StandsFor)); kept != nil {
		a.dropDoubles(kept)
	}
}

// dropStandInFor is for a delivery that has come from the peer, and that an operator may have brought back here.
func (a *Account) dropStandInFor(m *ledger.Message) {
	if !asFiled(m) || m.Gone || m.Restored != 0 {
		return
	}
	if standIn := a.standIn(m.ID, m.Date); asFiled(standIn) && !standIn.Gone {
		a.dropStandIn(standIn, m)
	}
}

// otherAttempt comes before a change is merged. It returns the message that we have made of the same delivery,
// under another identity of its chain, or nil.
func (a *Account) otherAttempt(ch *Change) *ledger.Message {
	told := ch.Message
	if !ch.Creates && !ch.Deletes || !isPlainDelivery(told) || !a.mayMeetLate() {
		return nil
	}
	var m *ledger.Message
	if told.Repeats == (mailbox.ID{}) {
		m = a.Ledger.Repeat(told.ID)
	} else {
		m = cmp.Or(a.Delivered(told.Repeats), a.Ledger.Repeat(told.Repeats), a.Ledger.Message(told.Repeats))
	}
	if m == nil || m.Gone || !isPlainDelivery(&m.Message) || m.Origin <= a.Ledger.Covered || !a.Self.withinWindow(m.Date, told.Date) {
		return nil
	}
	held := a.Ledger.Message(told.ID)
	if held != nil && (!a.Ledger.Prunable(held) || held.Date == told.Date) { // we have had both, so they are two deliveries
		return nil
	}
	if told.Gone && !a.deletesRetry(ch, m) || !told.Gone && m.Arrived.Side() == told.Arrived.Side() {
		return nil
	}
	return m
}

// deletesRetry reports whether the deletion of the peer's attempt takes ours too. That leaves no copy, so dates alone won't do.
// Nor does it if the peer has had ours, as its user may then have deleted one to keep the other.
func (a *Account) deletesRetry(ch *Change, m *ledger.Message) bool {
	byUser := slices.Contains([]mailbox.Disposal{mailbox.Ordinary, mailbox.Purged, mailbox.HandedOff}, ch.Message.Disposal)
	return ch.Deletes && byUser && m.Origin > a.Ledger.Stored && !escapes(&m.Message, ch.Message) &&
		a.Self.withinWindow(int64(m.Elapsed(a.Self.Age)), int64(ch.Elapsed))
}

// isPlainDelivery reports whether a message was delivered to a folder, and its fact has all that was done to it since.
func isPlainDelivery(m *mailbox.Message) bool {
	return m.Delivered && m.Folder != 0 && m.Restored == 0 && !m.MaybeMoved
}

// dropOtherAttempt follows the merge, and makes one message of the peer's attempt and ours. That is where the later move put either.
func (a *Account) dropOtherAttempt(m, other *ledger.Message) {
	if other == nil || other.Gone {
		return
	}
	kept, double := m, other
	if !m.Gone && precedes(other, m) {
		kept, double = other, m
	}
	if max(kept.LastMove(), double.LastMove()) == 0 && kept.Folder != double.Folder { // each folder that a side chose keeps its copy
		return
	}
	if !kept.Gone && !kept.Lost() && double.LastMove() > kept.LastMove() {
		moved := kept.Message
		moved.Folder, moved.Moved, moved.Moves, moved.Poured, moved.Flags = double.Folder, double.Moved, double.Moves, double.Poured, nil
		moved, _ = mergeMessage(kept.Message, moved)
		a.recordMessage(moved, false, ours)
	}
	a.dropFor(double, kept)
}

// precedes orders the identities of one delivery's chain in the same way on both sides. Its own is the first.
func precedes(x, y *ledger.Message) bool {
	return cmp.Or(slices.Compare(x.Repeats[:], y.Repeats[:]), slices.Compare(x.ID[:], y.ID[:])) < 0
}

// asFiled reports whether a message was delivered to a folder, and is known not to have been moved by a client.
func asFiled(m *ledger.Message) bool {
	return m != nil && m.Delivered && m.Folder != 0 && m.LastMove() == 0 && !m.MaybeMoved
}

func (a *Account) dropDouble(double, kept *ledger.Message) {
	if asFiled(double) && double.In(kept.Folder) {
		a.dropFor(double, kept)
	}
}

// dropFor leaves the double's flags to the copy that is kept.
func (a *Account) dropFor(double, kept *ledger.Message) {
	filedHere := double.Arrived.Side() == a.Self.Side
	if kept.Gone && !filedHere {
		return
	}
	if kept.Lost() { // both are shown if it is repaired, and a user may then delete it for the double
		spared := double.Message
		spared.MaybeMoved = true
		a.recordMessage(spared, false, ours)
		return
	}
	if !filedHere { // the peer may have only the double yet; see order.go
		a.Ledger.CountOn(kept)
	}
	tombstone := double.Tombstone()
	tombstone.Disposal = mailbox.Doubled
	if !kept.Gone {
		tombstone.DroppedFor = kept.ID
		if len(kept.Places) == 0 { // a user who is shown both may delete one to keep the other
			a.passOnUIDs(double, kept.ID)
		}
		a.Ledger.NoteDoubles(kept, append(slices.Clip(kept.Doubles), double.Message))
		if missedRestore(&kept.Message, &double.Message) {
			a.unmark(kept)
		}
		flagged := kept.Message
		flagged.Restored = double.Restored
		flagged.Flags = slices.DeleteFunc(slices.Clone(double.Flags), func(f mailbox.Flag) bool { return f.Name == mailbox.Deleted })
		if merged, changed := mergeMessage(kept.Message, flagged); changed {
			a.recordMessage(merged, false, ours)
		}
	}
	a.recordMessage(tombstone, false, ours)
}

// isLastCopy reports whether the peer has dropped a double for a copy that is deleted here. We had cause to show both,
// such as a move or a rename that the peer hadn't heard of, so the user may have deleted that copy for this one.
func (a *Account) isLastCopy(double mailbox.Message, droppedFor mailbox.ID) bool {
	if droppedFor == (mailbox.ID{}) {
		return false
	}
	kept := a.Ledger.Message(droppedFor)
	if kept == nil || !kept.Gone {
		return false
	}
	return a.mayShowBoth(double, kept, &kept.Message)
}

// mayShowBoth reports whether the side that made kept's tombstone can have shown a double beside it. If both are as they were filed,
// in one folder and within the retry window, it never did. The double then came after the deletion, as any retry may.
func (a *Account) mayShowBoth(double mailbox.Message, kept *ledger.Message, tombstone *mailbox.Message) bool {
	id := cmp.Or(kept.Repeats, kept.ID)
	return !asFiled(&ledger.Message{Message: *tombstone}) || !asFiled(&ledger.Message{Message: double}) || double.Folder != tombstone.Folder ||
		a.Delivered(id) != kept || a.Delivered(id.CopiedTo(tombstone.Folder)) != a.Ledger.Message(double.ID)
}

// spareDoubles comes before a tombstone of the peer's is merged. It keeps what it takes to rescue a double that we have dropped
// for that message, as the peer's user may have kept that one, and the peer's disk may be lost before it has stored the drop.
// If that has happened already, it rescues the double now. A disk that has seen the rebuild since has had the drop.
func (a *Account) spareDoubles(ch *Change, late bool) {
	m := a.Ledger.Message(ch.Message.ID)
	if m == nil || m.Gone {
		return
	}
	if late && m.Restored > ch.Message.Restored { // it has taken the place of a restored copy, which that disk never knew of
		a.keepAsNew(m.Message, true)
		if isRestored := func(double mailbox.Message) bool { return double.Restored != 0 }; slices.ContainsFunc(m.Doubles, isRestored) {
			a.Ledger.NoteDoubles(m, slices.DeleteFunc(slices.Clone(m.Doubles), isRestored)) // or that would be rescued too
		}
		return
	}
	for _, fact := range m.Doubles {
		double := a.Ledger.Message(fact.ID)
		if double == nil || !double.Gone || double.Escape != nil || a.Ledger.Message(fact.ID.Rescued()) != nil || !a.mayShowBoth(fact, m, ch.Message) {
			continue
		}
		fact.Flags = withoutDeleted(fact.Flags)
		// The peer may never have had a restored copy, if it came from a late disk and was dropped at once.
		// A deletion that comes after the drop has been agreed is final, whatever its stamp: an earlier release keeps none.
		if late && ch.Renewed < double.Unheard || fact.Restored > ch.Message.Restored && double.DeletionAt > a.Ledger.Covered {
			a.keepAsNew(fact, true)
		} else {
			a.Ledger.NoteEscape(double, ledger.Escape{Message: fact, Held: a.holds(fact.Content), LastCopy: true})
		}
	}
}

// forgetDouble undoes that, if the peer has deleted the double too. A tombstone that only retells our drop may come ahead of its rescue.
func (a *Account) forgetDouble(ch *Change, late bool) {
	m := a.Ledger.Message(ch.Message.ID)
	if !ch.Deletes || m == nil || !m.Gone || m.DroppedFor == (mailbox.ID{}) || restoredAgain(&m.Message, ch.Message) {
		return
	}
	if m.Escape != nil && m.Escape.LastCopy {
		a.Ledger.DropEscape(m)
	}
	if kept := a.Ledger.Message(m.DroppedFor); kept != nil {
		a.Ledger.NoteDoubles(kept, slices.DeleteFunc(kept.Doubles, func(double mailbox.Message) bool { return double.ID == m.ID }))
	}
	rescued := a.Ledger.Message(m.ID.Rescued())
	if late && rescued != nil && !rescued.Gone && rescued.LastMove() == 0 && ch.Message.DroppedFor == (mailbox.ID{}) && !restoredAgain(&rescued.Message, ch.Message) {
		a.recordMessage(rescued.Tombstone(), false, ours)
	}
}
