package merge

import (
	"cmp"
	"slices"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Guests must read no mail that was never shared with them. Mail that an operator puts back may have been away for months, and its
// folder's name, or the folder, may have other guests by now. So it goes to a folder only if each who can read that could read the
// mail where it was, and still can. Otherwise it goes to a private folder beside it. Avoid is that rule, and a Returner asks it in
// the step that files the mail. See journal/putting-mail-back.md.

// Recovered ends the name of a private folder that takes mail in the place of one that others may read.
const Recovered = " (recovered)"

// Provenance is the folder that some mail was in, and who could read it there. The zero value is for mail that nobody could.
type Provenance struct {
	Folder  mailbox.FolderID
	Readers []string
	// Left is when it was last there, if that is known. Rights that are older were in force then.
	Left mailbox.Stamp
	// Heard, unless it is nil, has each side's last grant that the deleting side knew of. On the peer the mail may have left before any later one.
	Heard *[2]mailbox.Stamp
}

// wasOpenTo reports whether rights that were set at some time have let their guest read the mail.
func (p Provenance) wasOpenTo(since mailbox.Stamp) bool {
	return since < p.Left && (p.Heard == nil || since <= p.Heard[since.Side()])
}

func provenanceOf(b *ledger.Binned) Provenance {
	was := Provenance{Folder: b.FolderID}
	if neverShown := b.Arrived >= mailbox.StampAt(b.At); b.Presumed || neverShown { // as what a script has discarded
		return was
	}
	if was.Left = cmp.Or(b.Deleted, mailbox.StampAt(b.At)); b.Apart {
		was.Heard = &b.Granted
	}
	return was
}

// lastGrants returns each side's last change to a folder's rights.
func lastGrants(l *ledger.Ledger, folder mailbox.FolderID) (last [2]mailbox.Stamp) {
	for _, n := range l.GrantsTo(folder) {
		last[n.Changed.Side()] = max(last[n.Changed.Side()], n.Changed)
	}
	return last
}

// readingRights are those with which a guest can read a folder, or allow itself to.
const readingRights = mailbox.MayRead | mailbox.MayAdminister

// Reads reports whether a guest with some rights counts as a reader.
func Reads(rights mailbox.Rights) bool { return rights&readingRights != 0 }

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
		if Reads(entry.Rights) {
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

// Avoid returns the name that is wanted for some mail, or a private one beside it.
func (s SharedFolders) Avoid(name string, was Provenance) string {
	own := s[name]
	if len(own.Readers) > 0 && own.ID != was.Folder {
		own = s.withID(was.Folder)
	}
	if s[name].admits(was, own) {
		return name
	}
	return s.private(name)
}

// private returns the first name, from this one on, that has no guests.
func (s SharedFolders) private(name string) string {
	for s[name].ID != 0 {
		name += Recovered
	}
	return name
}

func (s SharedFolders) withID(id mailbox.FolderID) SharedFolder {
	for _, f := range s {
		if f.ID == id {
			return f
		}
	}
	return SharedFolder{}
}

// admits reports whether each of a folder's readers reads some mail's own folder, and did while the mail was there.
func (f SharedFolder) admits(was Provenance, own SharedFolder) bool {
	for who := range f.Readers {
		if since, reads := own.Readers[who]; !reads || !was.wasOpenTo(since) && !slices.Contains(was.Readers, who) {
			return false
		}
	}
	return true
}

// Detach is for deleted mail on its way to another pair, which can't tell when rights were set.
// A message whose folder has gained a reader keeps only that folder's name, so Avoid takes the folder for another.
func (s SharedFolders) Detach(deleted []ledger.Binned) {
	byID := map[mailbox.FolderID]SharedFolder{}
	for _, f := range s {
		byID[f.ID] = f
	}
	for i := range deleted {
		b := &deleted[i]
		if own := byID[b.FolderID]; !own.admits(provenanceOf(b), own) {
			b.FolderID = 0
		}
	}
}
