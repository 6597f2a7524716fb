package merge

import (
	"cmp"

	"slices"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// An operator's commands on deleted mail.

// Undelete brings a message back as if from a backup, so that if the peer does too there is only one. It makes the
// folder if need be, and ignores the quota. It reports false if the message is there already. Its body must be on this disk.
func (a *Account) Undelete(b *ledger.Binned, folder string) (returned bool, err error) {
	if a.returnOf(b) != nil {
		return false, nil
	}
	id := a.FolderNamed(folder)
	if id == 0 {
		var use string
		if folder == b.Folder {
			use = b.Use
		}
		if id, err = a.createFolder(folder, use); err != nil {
			return false, err
		}
		_ = a.Subscribe(folder, true) // the mail matters more
	}
	mail := mailOf(b.Entry())
	mail.Restores = b.ID
	mail.Flags, _ = spell(a.Ledger.Folder(id), mail.Flags) // it keeps its keywords, however many the folder has
	a.restore(a.Ledger.Folder(id), mail)
	return true, nil
}

// FolderToReturnTo returns the name that a deleted message's folder has now, or had if it is gone.
// A side that is alone avoids that name: its peer may have a shared folder of it.
func (a *Account) FolderToReturnTo(b *ledger.Binned, alone bool) string {
	if own := a.Ledger.Folder(a.successor(b.FolderID)).Fact; own.Exists {
		return own.Name
	}
	if alone {
		return b.Folder + Recovered
	}
	return b.Folder
}

// Recovered ends the name of a private folder that takes mail in the place of one that others may read.
const Recovered = " (recovered)"

// SharedFolders is the folders that have guests, by name.
type SharedFolders map[string]SharedFolder

// SharedFolder is one of them.
type SharedFolder struct {
	ID      mailbox.FolderID
	Readers map[string]mailbox.Stamp // with when each one's rights were last set, or 0 if by a move from another pair
}

// SharedFolders returns the account's.
func (a *Account) SharedFolders() SharedFolders {
	shared := SharedFolders{}
	for _, entry := range a.Ledger.AllAccess() {
		f := a.Ledger.Folder(entry.Folder).Fact
		if !f.Exists {
			continue
		}
		if shared[f.Name].ID != entry.Folder {
			shared[f.Name] = SharedFolder{entry.Folder, map[string]mailbox.Stamp{}}
		}
		if entry.Rights.Has(mailbox.MayRead) {
			shared[f.Name].Readers[entry.Who] = a.grantedHere(entry)
		}
	}
	return shared
}

// grantedHere goes by the seal, which is lifted at the end of a move.
func (a *Account) grantedHere(entry mailbox.Access) mailbox.Stamp {
	changed := a.Ledger.Note(mailbox.GrantKey(entry.Folder, entry.Who)).Changed
	if stay := a.stay(); stay.Arrival.Copy && changed < stay.Seal.At {
		return 0
	}
	return changed
}

// CouldRead is Avoid's argument for a deleted message.
func CouldRead(b *ledger.Binned) func(string, mailbox.Stamp) bool {
	return func(_ string, since mailbox.Stamp) bool {
		return !b.Presumed && since < cmp.Or(b.Deleted, mailbox.StampAt(b.At))
	}
}

// Detach is for deleted mail on its way to another pair, which can't tell when rights were set.
// A message whose folder has gained a reader keeps only that folder's name, so Avoid takes the folder for another.
func (s SharedFolders) Detach(deleted []ledger.Binned) {
	byID := map[mailbox.FolderID]SharedFolder{}
	for _, f := range s {
		byID[f.ID] = f
	}
	for i := range deleted {
		if b := &deleted[i]; !byID[b.FolderID].all(CouldRead(b)) {
			b.FolderID = 0
		}
	}
}

// Avoid returns the name for mail that was in some folder, or one beside it: guests must read no mail that was never shared with them.
// So it avoids any other folder that is shared, and that one too unless each of its readers couldRead the mail there.
func (s SharedFolders) Avoid(id mailbox.FolderID, name string, couldRead func(who string, since mailbox.Stamp) bool) string {
	for s[name].ID != 0 && (s[name].ID != id || !s[name].all(couldRead)) {
		name += Recovered
	}
	return name
}

func (f SharedFolder) all(holds func(who string, since mailbox.Stamp) bool) bool {
	for who, since := range f.Readers {
		if !holds(who, since) {
			return false
		}
	}
	return true
}

// returnOf returns the live message that a deleted one has come back as, or nil.
func (a *Account) returnOf(b *ledger.Binned) *ledger.Message {
	like := &mailbox.Message{ID: b.ID, UIDL: b.UIDL, Content: b.Content, Date: b.Date}
	if m := a.Ledger.Message(b.Lineage().First.Restored()); sameMail(m, like) { // the usual case, in one lookup and not six
		return m
	}
	if copies := a.restoredCopies(like); len(copies) > 0 {
		return copies[0]
	}
	return nil
}

// HasUndeleted reports whether a deleted message has come back, and this disk has its body.
func (a *Account) HasUndeleted(b *ledger.Binned) bool {
	m := a.returnOf(b)
	return m != nil && !m.Lost() && !a.lacks(m)
}

// Purge is Remove, but neither side keeps the messages, nor any copy that was deleted before, or is in quarantine.
func (a *Account) Purge(ref mailbox.Ref, uids []mailbox.UID) error {
	if err := a.MayDestroy(); err != nil {
		return err
	}
	f, err := a.openFor(ref, mailbox.MayRemove)
	if err != nil {
		return err
	}
	for _, m := range a.chooseWithHidden(f, uids) {
		a.writeNote(mailbox.Note{NoteKey: ledger.PurgeOf(m.Content), Exists: true})
		a.buryAs(m, mailbox.Purged)
	}
	return a.DiscardQuarantined(slices.DeleteFunc(a.Quarantined(), func(h Handed) bool { return !a.isPurged(h) }))
}

// mirrorPurges takes over another pair's, as an old disk of ours may have that mail from an earlier stay.
// A new stamp would also take the copies that have been deleted since.
func (a *Account) mirrorPurges(purges []mailbox.Note) {
	for _, fact := range purges {
		if fact.Changed > a.Ledger.Note(fact.NoteKey).Changed {
			a.Ledger.Clock = max(a.Ledger.Clock, fact.Changed)
			a.recordNote(fact, ours)
		}
	}
}
