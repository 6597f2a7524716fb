package merge

import (
	"slices"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// A spare that an operator has admitted (see protocol's spare.go) gives the pair the mail that it lacks, its legal holds and its revocations.
// A move, a flag, a folder's removal or a script can each do the work of a deletion, so those cross only if the operator says so; see spare_changes.go.

// MailFrom returns about so many of the messages, as changes with no position, and where to go on from.
// doubtful has the pair put those that it lacks in quarantine.
func (a *Account) MailFrom(first mailbox.ID, room int, doubtful bool) (mail []Change, next mailbox.ID, more bool) {
	messages, next, more := a.Ledger.MessagesFrom(first, room)
	for _, m := range messages {
		mail = append(mail, Change{Creates: true, Message: new(m.Message), Elapsed: m.Receipt(a.Self.Age).Elapsed, Unrecorded: doubtful})
	}
	return a.onlyMail(mail), next, more
}

// LoggedMail is Outbox, with only the lines that make a message.
func (a *Account) LoggedMail(after uint64, room int) (mail []Change, through uint64) {
	mail, through = a.ChangesAfter(after, room)
	for i, ch := range mail {
		if ch.Outdated { // none of its later lines will cross
			mail[i].Message, mail[i].Then, mail[i].Outdated = new(a.Ledger.Message(ch.Message.ID).Message), nil, false
		}
	}
	return a.onlyMail(mail), through
}

func (a *Account) onlyMail(changes []Change) []Change {
	mail := slices.DeleteFunc(changes, func(ch Change) bool { return !ch.NeedsBody() })
	for i, ch := range mail {
		if ch.Message.Folder > mailbox.InboxID {
			mail[i].Folder = new(a.Ledger.Folder(ch.Message.Folder).Fact)
		}
	}
	return mail
}

// WouldAdopt reports whether a spare's message has never been here, for all that we know.
func (a *Account) WouldAdopt(ch *Change) bool {
	return ch.NeedsBody() && !a.hasHeardLine(ch) && a.Ledger.Message(ch.Message.ID) == nil && !a.hasWhatItRestores(ch.Message)
}

// hasWhatItRestores reports whether a message was undeleted or restored, and that mail is still here. The deletion that it undid never crosses.
func (a *Account) hasWhatItRestores(m *mailbox.Message) bool {
	if m.Restored == 0 {
		return false
	}
	forms := slices.Concat(a.withRescues(m.ID.First(m.UIDL, m.Content)), a.restoredCopies(m), a.storedLike(m))
	return slices.ContainsFunc(forms, func(k *ledger.Message) bool { return a.Self.sameMail(k, m) })
}

// Restrictions returns the notes that may hold some which the pair lacks, as changes with no position.
func (a *Account) Restrictions() (notes []Change) {
	for _, n := range a.Ledger.Notes(mailbox.Granted, mailbox.LegalHold) {
		notes = append(notes, Change{Note: &n})
	}
	return notes
}

// bringsHold reports whether a spare's note is a legal hold that we lack, and have not lifted since.
func (a *Account) bringsHold(n *mailbox.Note) bool {
	return n != nil && n.Kind == mailbox.LegalHold && n.Exists && !a.Ledger.Bin.Held && n.Changed > a.Ledger.HoldNote().Changed
}

// revokedBy returns the rights that are held here, and that a spare has taken away unknown to us. A folder's removal takes none, as that is dropped.
func (a *Account) revokedBy(n *mailbox.Note) mailbox.Rights {
	if n == nil || n.Kind != mailbox.Granted {
		return 0
	}
	entry, held := n.Access(), a.Ledger.Note(n.NoteKey)
	return a.Ledger.RightsOf(entry.Folder, entry.Who) &^ entry.Rights &^ held.Grant.With(n.Grant).Rights
}

func (a *Account) adoptRestriction(n *mailbox.Note) {
	if a.bringsHold(n) {
		a.SetLegalHold(true)
	}
	if rights := a.revokedBy(n); rights != 0 {
		a.changeEntry(a.Ledger.Note(n.NoteKey), mailbox.RightsChange{Revoke: rights}, false)
	}
}

// hasHeardLine is reflects, for a change that may have no position.
func (a *Account) hasHeardLine(ch *Change) bool { return ch.Seq != 0 && a.reflects(ch) }

// Picks returns a 1 for each of a spare's changes that Adopt would keep, if only in quarantine.
func (a *Account) Picks(mail []Change) []byte {
	picks, unproven := make([]byte, len(mail)), a.unproven(mail)
	for i, ch := range mail {
		restricts := a.bringsHold(ch.Note) || a.revokedBy(ch.Note) != 0
		if restricts || a.WouldAdopt(&ch) || ch.NeedsBody() && unproven[instanceOf(ch.Message)] {
			picks[i] = 1
		}
	}
	return picks
}

// Adopt takes those messages as our own. They are pinned, as a hand-over that breaks off begins again.
func (a *Account) Adopt(mail []Change) {
	for _, ch := range mail {
		a.adoptRestriction(ch.Note)
	}
	before := a.Ledger.Seq
	for _, ch := range a.quarantine(a.KeepUnproven(mail)) {
		if a.WouldAdopt(&ch) {
			a.adoptMessage(&ch)
		}
	}
	if a.Ledger.Seq > before {
		a.noteLateMail()
	}
}

func (a *Account) adoptMessage(ch *Change) {
	if f := ch.Folder; f != nil && a.Ledger.Folder(f.ID).Fact.Name == "" {
		a.Ledger.Clock = max(a.Ledger.Clock, f.Renamed, f.Changed)
		a.recordFolder(*f, ours)
	}
	fact := *ch.Message
	fact.Flags, fact.Pinned = withoutDeleted(fact.Flags), true
	a.passStampsOf(&fact)
	m := a.recordMessage(fact, true, ours)
	if !a.holds(m.Content) {
		a.Ledger.Lack(m)
	}
	if m.Delivered {
		a.Ledger.NoteDelivery(m, ch.Elapsed, a.Self.Age)
	}
	a.dropRestored(m)
}

// TreeFacts returns those of the folders and their names, for a spare's Disown.
func (a *Account) TreeFacts() (tree []Change) {
	for _, f := range a.Ledger.Folders() {
		tree = append(tree, Change{Folder: new(f.Fact)})
	}
	for _, n := range a.Ledger.Names() {
		tree = append(tree, Change{Name: new(n.Fact)})
	}
	return tree
}

// Disown runs on a spare once the pair has its mail. It drops all that an old disk would tell at its rebuild: the log, and
// what it has made of the pair's tree. The views stay, so that the pair learns which numbers they have shown.
func (a *Account) Disown(tree []Change) {
	for _, f := range a.Ledger.Folders() {
		was := f.Fact
		f.Fact = mailbox.Folder{ID: was.ID, Name: was.Name, Renamed: was.Renamed, FirstValidity: was.FirstValidity}
		a.Ledger.PutFolder(f)
	}
	for _, n := range a.Ledger.Names() {
		n.Fact = mailbox.Name{Name: n.Fact.Name, Highest: n.Fact.Highest}
		a.Ledger.PutName(n)
	}
	for _, ch := range tree {
		if ch.Folder != nil {
			a.recordFolder(*ch.Folder, theirs)
		} else if ch.Name != nil {
			a.recordName(mergeName(*ch.Name, a.Ledger.Name(ch.Name.Name).Fact), theirs)
		}
	}
	a.Ledger.DropNotes()
	a.Ledger.CancelBatches()
	a.Ledger.Trim(a.Ledger.Seq, a.tombstonesSince())
}

// WouldDrop counts the lines that Disown would drop, for the spare's log. The pair may have some of them.
func (a *Account) WouldDrop() (d Dropped) {
	a.Ledger.Log(a.Ledger.Stored, func(line *ledger.Change) bool {
		switch {
		case !line.Own, line.Creates:
		case line.Folder != nil:
			d.Folders++
		case line.Note != nil && (line.Note.Kind == mailbox.Script || line.Note.Kind == mailbox.ActiveScript):
			d.Scripts++
		case line.From == 0:
		case line.Deletes:
			d.Deletions++
		case line.Moves:
			d.Moves++
		default:
			d.Flags++
		}
		return true
	})
	return d
}
