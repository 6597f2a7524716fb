package merge

import (
	"cmp"
	"slices"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Each folder that any attempt at a delivery has filed in has the message once, until a client moves or deletes that copy.
// Attempts differ by their alias and by their side's scripts, and two facts of one identity merge. So an identity must say
// where its copy goes, and nothing about how many copies there are, or for whom:
//
//   - The copy that goes where the mail would with no script has the delivery's own identity. That is INBOX, or the folder
//     of user+Folder@. On a side that lacks that folder it is INBOX again, and the merge takes it from there to the folder.
//   - Any other is named after its folder. A folder that was deleted and made again keeps that name, as the peer may still have the first.
//
// 1.3.0 gives a script's only copy the delivery's own identity wherever it goes, and says where in Filed. Such a copy counts for that
// folder alone. Beside that release we do the same, but not for an alias, whose copy another's would swallow.
// doubles.go is for the cases in which one folder gets a delivery under two identities.

// copies are those of one delivery, as one attempt sees them.
type copies struct {
	account  *Account
	delivery mailbox.ID
	plain    mailbox.FolderID // where the mail goes with no script
	reserved bool             // no new copy may take the delivery's own identity
	noted    bool             // a memo says that it has been filed for some recipient
}

// copiesOf is for an attempt that wants the mail in some places. It comes before their folders are made.
func copiesOf(a *Account, delivery mailbox.ID, to mailbox.Recipient, places []placement) copies {
	// A script that names INBOX wants a copy there on both sides, and not one that the merge may take elsewhere.
	// And its copy may share an identity with another side's only if the pair's time can tell a repeat; see repeats.go.
	namesInbox := func(p placement) bool { return p.folder == mailbox.InboxID && !p.Kept }
	reserved := to.Detail != "" && len(places) > 0 && (!a.Self.Peer15 || to.Detail != mailbox.Inbox && slices.ContainsFunc(places, namesInbox))
	_, earlier := a.filed(firstFiling(delivery))
	return copies{a, delivery, cmp.Or(a.FolderNamed(to.Detail), mailbox.InboxID), reserved, earlier != nil}
}

// isFirst reports whether no attempt has been filed here for any recipient.
func (c copies) isFirst() bool { return !c.noted && c.account.Delivered(c.delivery) == nil }

// in returns the copy that a folder has had, or is to get.
func (c copies) in(folder mailbox.FolderID) mailbox.Message {
	m := mailbox.Message{ID: c.idIn(folder), Folder: folder}
	if m.ID != c.delivery {
		m.StandsFor = c.delivery
	}
	if folder != mailbox.InboxID && m.ID != c.delivery.CopiedTo(folder) {
		m.Filed = folder
	}
	return m
}

func (c copies) idIn(folder mailbox.FolderID) mailbox.ID {
	a := c.account
	own := a.Delivered(c.delivery)
	if own != nil && (own.In(folder) || c.filedIn(own) == folder) {
		return c.delivery
	}
	if id, found := c.namedAfter(folder); found {
		return id
	}
	if id, found := c.movedTo(folder); found {
		return id
	}
	switch {
	case own == nil && folder == c.plain && !c.reserved:
		return c.delivery
	case a.Self.Peer16:
		return c.delivery.CopiedTo(firstInARow(a.Ledger, folder))
	}
	return c.delivery.CopiedTo(folder)
}

// filedIn returns the folder that the copy with the delivery's own identity counts for.
func (c copies) filedIn(own *ledger.Message) mailbox.FolderID {
	if own.Filed == 0 && asFiled(own) && own.Restored == 0 {
		return own.Folder
	}
	return cmp.Or(own.Filed, c.plain)
}

// namedAfter finds the copy, or tombstone, that is named after a folder in either way.
func (c copies) namedAfter(folder mailbox.FolderID) (id mailbox.ID, found bool) {
	for _, name := range slices.Compact([]mailbox.FolderID{folder, firstInARow(c.account.Ledger, folder)}) {
		if id = c.delivery.CopiedTo(name); c.account.Delivered(id) != nil {
			return id, true
		}
	}
	return id, false
}

// movedTo finds a script's copy, for an earlier recipient, that a client has moved to a folder.
func (c copies) movedTo(folder mailbox.FolderID) (id mailbox.ID, found bool) {
	a := c.account
	if c.isFirst() {
		return id, false
	}
	for _, f := range a.Ledger.Folders() {
		id = c.delivery.CopiedTo(f.ID())
		if m := a.Delivered(id); m != nil && m.In(folder) {
			return id, true
		}
	}
	return id, false
}

// parts follows the making of the folders. It ends with the copy that has the delivery's own identity, as that usually makes a memo of the filing needless.
func (c copies) parts(to mailbox.Recipient, mail Mail, places []placement) []part {
	c.plain = cmp.Or(c.account.FolderNamed(to.Detail), c.plain)
	if self := &c.account.Self; self.Peer15 && !self.Peer16 && to.Alias == "" && len(places) == 1 && c.isFirst() {
		c.plain, c.reserved = places[0].folder, false
	}
	var others, own []part
	for _, p := range places {
		mail.Flags = spellOrDrop(c.account.Ledger.Folder(p.folder), p.Flags)
		if made := (part{c.in(p.folder), mail}); made.ID == c.delivery {
			own = append(own, made)
		} else {
			others = append(others, made)
		}
	}
	return append(others, own...)
}

// unfilled returns the places that have yet to get their copy.
func (c copies) unfilled(places []placement) []placement {
	return slices.DeleteFunc(slices.Clone(places), func(p placement) bool {
		return (p.folder != 0 || !p.Create) && c.account.Delivered(c.idIn(cmp.Or(p.folder, mailbox.InboxID))) != nil
	})
}

// copiesBeside returns those of a message's delivery.
func copiesBeside(a *Account, m *ledger.Message) copies {
	return copies{account: a, delivery: cmp.Or(m.StandsFor, m.Repeats, m.ID)}
}

// asFiledIn returns the copies in a folder that no client has put there, whichever folder of its first name they are named after.
// Their order is the same on both sides.
func (c copies) asFiledIn(folder mailbox.FolderID) (filed []*ledger.Message) {
	ids := []mailbox.ID{c.delivery}
	for _, name := range namesakes(c.account.Ledger, folder) {
		ids = append(ids, c.delivery.CopiedTo(name))
	}
	for _, id := range ids {
		if m := c.account.Delivered(id); asFiled(m) && m.In(folder) {
			filed = append(filed, m)
		}
	}
	return filed
}

// dropNamesakes is for a folder that was made again. The sides may differ on which was the first in the row, and 1.3.0 never names a copy after that.
func (c copies) dropNamesakes(folder mailbox.FolderID) {
	filed := c.asFiledIn(folder)
	if !slices.ContainsFunc(filed, func(m *ledger.Message) bool { return m.Filed != 0 && m.StandsFor == c.delivery }) {
		return
	}
	for _, double := range filed[1:] {
		c.account.dropFor(double, filed[0])
	}
}

// giveWayTo is for a copy that the peer has filed, and its client has moved. If we alone have filed another in that folder, which
// the sides have yet to agree on, ours is a double: had the move come first, we would have filed none.
// Not so for a copy that is named after that very folder, which the peer may be dropping for ours.
func (c copies) giveWayTo(moved *ledger.Message) {
	a := c.account
	id := cmp.Or(moved.Repeats, moved.ID)
	isNamedAfter := func(folder mailbox.FolderID) bool { return id == c.delivery.CopiedTo(folder) }
	if a.Delivered(id) != moved || slices.ContainsFunc(namesakes(a.Ledger, moved.Folder), isNamedAfter) {
		return
	}
	for _, double := range c.asFiledIn(moved.Folder) {
		if double.Origin > a.Ledger.Covered && !double.MadeByBoth {
			a.dropFor(double, moved)
		}
	}
}

// isMarkedByScript reports whether a message has had \Deleted since it was filed. Any client's change has a stamp.
func isMarkedByScript(m *mailbox.Message) bool {
	mark := deletedMark(m)
	return mark.On && mark.Changed == 0
}

// disputesMark comes before a change is merged. It reports whether that is another attempt at a copy that we have, and only
// one of the two was filed with \Deleted. That mark must go: each of two duplicates may have it from one side.
func disputesMark(held *ledger.Message, ch *Change) bool {
	if held == nil || !ch.Creates || !held.Delivered || held.Arrived == ch.Message.Arrived {
		return false
	}
	lacksMark := func(m *mailbox.Message) bool { return !m.Gone && deletedMark(m).Name == "" }
	return isMarkedByScript(&held.Message) && lacksMark(ch.Message) || isMarkedByScript(ch.Message) && lacksMark(&held.Message)
}

// meetCopies follows a change of the peer's to a delivery's live copy.
func meetCopies(a *Account, m *ledger.Message, ch *Change) {
	if m.Gone || m.Folder == 0 || !a.mayMeetLate() {
		return
	}
	if ch.Creates && m.Origin > a.Ledger.Covered {
		a.Ledger.NoteMadeByBoth(m)
	}
	// A creation may come with a later move, ahead of the peer's other copies. That move's own line is behind them.
	isLastWord := !ch.Creates && !ch.Outdated && !ch.superseded
	if isLastWord && m.LastMove() != 0 && m.LastMove().Side() != a.Self.Side && (m.Origin == 0 || m.MadeByBoth) {
		copiesBeside(a, m).giveWayTo(m)
	} else if ch.Creates || m.Moved != 0 {
		dropNamesakesOf(a, m)
	}
}

func dropNamesakesOf(a *Account, m *ledger.Message) {
	if asFiled(m) && !m.Gone && len(namesakes(a.Ledger, m.Folder)) > 1 {
		copiesBeside(a, m).dropNamesakes(m.Folder)
	}
}

// remade has the identity that each default folder's name gets if it is made again.
var remade = func() map[mailbox.FolderID]mailbox.FolderID {
	ids := map[mailbox.FolderID]mailbox.FolderID{}
	for _, f := range mailbox.DefaultFolders() {
		ids[f.ID] = firstFolderID(f.Name)
	}
	return ids
}()

// namesakes returns the folders that were made under the same name as one, and that one, oldest first.
func namesakes(l *ledger.Ledger, folder mailbox.FolderID) (row []mailbox.FolderID) {
	if folder == mailbox.InboxID {
		return []mailbox.FolderID{folder}
	}
	isKnown := func(id mailbox.FolderID) bool { return id == folder || l.Folder(id).Fact.Name != "" }
	first := cmp.Or(remade[folder], folder)
	for isKnown(first - 1) {
		first--
	}
	for original, again := range remade {
		if again == first {
			row = append(row, original)
		}
	}
	for id := first; isKnown(id); id++ {
		row = append(row, id)
	}
	return row
}

// firstInARow returns the first of the namesakes that were deleted, and never renamed, just before a folder. Most often that is the folder itself.
func firstInARow(l *ledger.Ledger, folder mailbox.FolderID) mailbox.FolderID {
	row := namesakes(l, folder)
	for _, id := range slices.Backward(row[:slices.Index(row, folder)]) {
		if before := l.Folder(id).Fact; before.Exists || before.LastRename() != 0 {
			break
		}
		folder = id
	}
	return folder
}
