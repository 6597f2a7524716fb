package merge

import (
	"cmp"
	"slices"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// A Returner puts mail into an account for an operator: from the bin, a backup, quarantine or another server.
// It chooses each folder by the rule in readers.go, and so lasts for one step.
type Returner struct {
	a      *Account
	shared SharedFolders
	knows  Knowledge
}

// Knowledge says which changes a side may lack.
type Knowledge uint8

// The degrees.
const (
	AllKnown      Knowledge = iota
	PeerUnknown             // the peer may have folders that it lacks. For that one's guests, see shield.go.
	GuestsUnknown           // a lost disk may have shared any folder, in a change that has yet to be read
)

// Wanted returns the name to try first for mail whose folder has one, or had if it doesn't exist here. into is the one that the operator has named, or "".
func (k Knowledge) Wanted(into, name string, exists bool) string {
	if name = cmp.Or(into, name); k == GuestsUnknown || k == PeerUnknown && !exists && into == "" {
		name += Recovered
	}
	return name
}

// Returner returns one.
func (a *Account) Returner(k Knowledge) Returner { return Returner{a, a.SharedFolders(), k} }

// Returns is the part of a Returner that changes nothing.
type Returns interface {
	FolderFor(b *ledger.Binned, into string) string
	WasPurged(b *ledger.Binned) bool
	Batches() []RestoreBatch
}

// Returns returns that.
func (a *Account) Returns(k Knowledge) Returns { return a.Returner(k) }

// FolderFor returns the name of the folder that a deleted message goes to. into is the one that the operator has named, or "".
func (r Returner) FolderFor(b *ledger.Binned, into string) string {
	return r.shared.Avoid(r.wanted(into, b.FolderID, b.Folder), provenanceOf(b))
}

// WasPurged reports whether a purge covers a deleted message. A legal hold keeps such mail, but it must not go back to its user.
func (r Returner) WasPurged(b *ledger.Binned) bool {
	return b.Precedes(r.a.Ledger.Note(ledger.PurgeOf(b.Content)).Changed)
}

// wanted goes by the name that a folder has now, or had if it is gone.
func (r Returner) wanted(into string, id mailbox.FolderID, name string) string {
	own := r.a.Ledger.Folder(r.a.successor(id)).Fact
	if own.Exists {
		name = own.Name
	}
	return r.knows.Wanted(into, name, own.Exists)
}

// open returns the folder of a name that Avoid has returned. If need be it makes one, which has no guests.
// That has the special use of the mail's own, if it has its name.
func (r Returner) open(name, ownName, use string) (_ *ledger.Folder, err error) {
	id := r.a.FolderNamed(name)
	if name != ownName {
		use = ""
	}
	if id == 0 {
		if id, err = r.a.createFolder(name, use); err != nil {
			return nil, err
		}
		_ = r.a.Subscribe(name, true) // the mail matters more
	}
	return r.a.Ledger.Folder(id), nil
}

// Undelete brings a message back as if from a backup, so that if the peer does too there is only one. It ignores the quota.
// It returns the folder's name, and reports false if the message is there already. Its body must be on this disk.
func (r Returner) Undelete(b *ledger.Binned, into string) (folder string, returned bool, _ error) {
	if folder = r.FolderFor(b, into); r.a.returnOf(b) != nil {
		return folder, false, nil
	}
	f, err := r.open(folder, b.Folder, b.Use)
	if err == nil {
		r.restore(f, b.Entry())
	}
	return folder, err == nil, err
}

// restore keeps a message's keywords, however many the folder has.
func (r Returner) restore(f *ledger.Folder, e mailbox.Entry) {
	mail := mailOf(e)
	mail.Restores = e.Message
	mail.Flags, _ = spell(f, mail.Flags)
	r.a.restore(f, mail)
}

// Restore adds messages of one folder in a backup, and returns the name of the folder that has them. It ignores the quota.
// It leaves a record of the batch, for Unrestore. Their bodies must be on this disk.
func (r Returner) Restore(batch RestoreBatch, was Provenance, into string, entries []mailbox.Entry) (folder string, _ error) {
	folder = r.shared.Avoid(r.knows.Wanted(into, batch.Folder, r.a.FolderNamed(batch.Folder) != 0), was)
	f, err := r.open(folder, "", "")
	if err != nil {
		return "", err
	}
	batch.First = r.a.stamp()
	for _, e := range entries {
		r.restore(f, e)
	}
	batch.Last = r.a.stamp()
	r.record(&batch)
	return folder, nil
}

// Release files quarantined mail, and returns the name of each message's folder. into is the one that the operator has named, or "".
// It passes over any that has been purged, or has come back in another way, even if that was a retry which has been deleted.
func (r Returner) Release(all []Handed, into string) (folders []string, _ error) {
	a := r.a
	for _, h := range all {
		own := a.folderOrInbox(h.Handoff.From).Fact
		was := Provenance{Folder: h.Handoff.From, Left: a.Ledger.Message(h.ID).Moved}
		name := r.shared.Avoid(r.wanted(into, own.ID, own.Name), was)
		isBack := slices.ContainsFunc(a.withUIDL(h.former[len(h.former)-1].UIDL), func(m *ledger.Message) bool { return m.Content == h.Content })
		if !isBack && !a.isPurged(h) && !r.retryIsDeleted(h) {
			f, err := r.open(name, own.Name, own.Use)
			if err != nil {
				return folders, err
			}
			h.Handoff.From = f.ID()
			a.putBack(h)
		}
		a.EndHandoff(h, false)
		folders = append(folders, name)
	}
	return folders, nil
}

// retryIsDeleted reports whether the MTA has delivered quarantined mail again, and a client has deleted that.
// The tombstone of the same attempt proves nothing, nor does any for a copy that has left a folder: those may be a drill's.
func (r Returner) retryIsDeleted(h Handed) bool {
	kept, retry := r.a.Ledger.Message(h.ID), r.a.Ledger.Message(h.former[len(h.former)-1].Message)
	if kept == nil || kept.Moved != 0 || retry == nil || !retry.Gone || !retry.Delivered || retry.Disposal != mailbox.Ordinary {
		return false
	}
	return retry.Date != h.Date && r.a.Self.withinWindow(retry.Date, h.Date)
}

// SourceReaders is what the source of an import says of who may read a folder there.
type SourceReaders struct {
	// Listed says that the source has access lists, which the import will follow. Guests are the readers in this one.
	Listed bool
	Guests []string
	// Unnamed says that it may have more, such as a group's members. The operator gives those their rights by hand, after a first run.
	Unnamed bool
}

// importInto returns the folder for an import's new mail: f, or a private one. It takes away the rights to read that
// an earlier run has brought, and that the source has revoked since. fresh says that this is the first batch for f.
func (r Returner) importInto(f *ledger.Folder, in *Import, last *mailbox.Arrival, fresh bool) (*ledger.Folder, error) {
	source, was := in.Readers, Provenance{Folder: f.ID()}
	isSources := !fresh && last.Folder == f.ID()
	for _, n := range r.a.Ledger.GrantsTo(f.ID()) {
		entry := n.Access()
		switch {
		case !Reads(entry.Rights), slices.Contains(source.Guests, entry.Who), slices.Contains(source.Guests, mailbox.Anyone):
		case n.Imported && source.Listed:
			r.a.changeRights(f.ID(), entry.Who, mailbox.RightsChange{Revoke: readingRights}, true)
		case n.Imported && !fresh, source.Unnamed && isSources:
		default:
			continue
		}
		was.Readers = append(was.Readers, entry.Who)
	}
	name := r.shared.Avoid(f.Fact.Name, was)
	if name == f.Fact.Name {
		return f, nil
	}
	if source.Unnamed { // or the next batch would take those guests for the operator's
		last.Folder = mailbox.MixedFolder
	}
	if len(in.Late) == 0 && !slices.ContainsFunc(in.Entries, func(e mailbox.Entry) bool { return e.UID >= last.Next }) {
		return f, nil
	}
	defer r.a.publishTree()
	return r.open(name, "", "")
}
