package merge

import (
	"cmp"
	"slices"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// These are the questions that packages outside replication ask of an account, so that none depends on how its records are laid out.

// Overview is what is known of an account without reading more than its head.
type Overview struct {
	Messages int64
	Unsent   int64 // messages that the peer has not stored
	Posts    int64 // messages that wait for the relay
	Bin      ledger.Tally
	Held     bool   // under a legal hold
	Validity uint32 // the highest UIDVALIDITY so far
	Heard    ledger.Heard
	Salvaged bool // see Births
}

// Overview returns the account's.
func (a *Account) Overview() Overview {
	l := a.Ledger
	return Overview{Messages: l.Messages, Unsent: l.Backlog.Messages, Posts: l.Posts, Bin: l.Bin.Tally, Held: l.Bin.Held,
		Validity: l.Counter, Heard: l.Heard, Salvaged: a.Self.Salvaged}
}

// Bare reports whether the account has no mail, not even in its bin, and no script, right or folder of its own.
func (a *Account) Bare() bool {
	l := a.Ledger
	own := func(f *ledger.Folder) bool { return f.ID() > mailbox.LastDefaultID }
	return l.Messages+l.Bin.Messages == 0 && len(l.AllNotes()) == 0 && !slices.ContainsFunc(l.Folders(), own)
}

// Knows reports whether the account has a message, or its tombstone.
func (a *Account) Knows(id mailbox.ID) bool { return a.Ledger.Message(id) != nil }

// EachMessage visits all the messages and tombstones. It keeps none in memory.
func (a *Account) EachMessage(visit func(*mailbox.Message)) {
	a.Ledger.MessagesWhere(func(m *ledger.Message) bool {
		visit(&m.Message)
		return false
	})
}

// CountLost returns how many messages neither side can read.
func (a *Account) CountLost() int { return len(a.Ledger.AllLost()) }

// FolderFacts returns all the folders that the account has had.
func (a *Account) FolderFacts() map[mailbox.FolderID]mailbox.Folder {
	facts := map[mailbox.FolderID]mailbox.Folder{}
	for _, f := range a.Ledger.Folders() {
		facts[f.ID()] = f.Fact
	}
	return facts
}

// FolderName returns "" for a folder that is unknown.
func (a *Account) FolderName(id mailbox.FolderID) string { return a.Ledger.Folder(id).Fact.Name }

// InboxValidity returns INBOX's UIDVALIDITY.
func (a *Account) InboxValidity() uint32 { return a.Ledger.Folder(mailbox.InboxID).Validity }

// AllAccess returns the access lists of all folders.
func (a *Account) AllAccess() []mailbox.Access { return a.Ledger.AllAccess() }

// Arrival says when the account last came from outside the pair.
func (a *Account) Arrival() mailbox.Arrival { return a.stay().Arrival }

// LastLateMail returns when a disk that turned up late last brought mail.
func (a *Account) LastLateMail() mailbox.Stamp { return a.stay().Late }

// AllHeard is the ledger's.
func (a *Account) AllHeard() []ledger.Position { return a.Ledger.AllHeard() }

// WentBack is the ledger's.
func (a *Account) WentBack(history string) bool { return a.Ledger.WentBack(history) }

// Restorable is what a backup has of an account.
type Restorable struct {
	Parcel  *Parcel
	Hidden  map[mailbox.FolderID][]mailbox.Entry // see HiddenIn
	Deleted []*ledger.Binned                     // only under a legal hold
	// PeersDeleted is that of the other side's backup, if its mail has been added.
	PeersDeleted []*ledger.Binned
}

// ReadBackup reads an account's records from a backup, and files its slips, as a start would. It may write to kv, which must not be committed.
func ReadBackup(kv ledger.KV, slips ...Slip) Restorable { return readBackup(kv, nil, slips) }

// ReadOlderBackup is ReadBackup, without what the other side's later backup knows to be deleted.
func ReadOlderBackup(kv, later ledger.KV) Restorable {
	return readBackup(kv, ledger.Open(later, 0), nil)
}

// deletedIn leaves out mail that was given up for want of its body, or was moved away unknown to the deletion.
func deletedIn(later *ledger.Ledger, m *ledger.Message) bool {
	if m == nil {
		return false
	}
	tombstone := later.Message(m.ID)
	if tombstone == nil || !tombstone.Gone || tombstone.Disposal == mailbox.Unreadable {
		return false
	}
	return tombstone.Disposal == mailbox.Purged || m.LastMove() <= tombstone.LastMove()
}

func readBackup(kv ledger.KV, later *ledger.Ledger, slips []Slip) Restorable {
	// As a leader, so that mail which had no number yet is in the views too.
	then := Account{Ledger: ledger.Open(kv, 1), Stance: Joined}
	for _, s := range slips {
		s.File(&then)
	}
	r := Restorable{Hidden: map[mailbox.FolderID][]mailbox.Entry{}}
	r.Parcel, _ = then.PackShown()
	if then.Ledger.Bin.Held {
		r.Deleted = then.Ledger.AllBinned()
	}
	deleted := func(e mailbox.Entry) bool { return later != nil && deletedIn(later, then.Ledger.Message(e.Message)) }
	for i := range r.Parcel.Folders {
		f := &r.Parcel.Folders[i]
		f.Entries = slices.DeleteFunc(f.Entries, deleted)
		r.Hidden[f.ID] = slices.DeleteFunc(then.HiddenIn(then.Ledger.Folder(f.ID)), deleted)
		for i, e := range f.Entries {
			if e.UIDL == "" {
				continue
			}
			// A copy from an earlier restore stands for its original, which may still turn up.
			if m := then.Ledger.Message(e.Message); m != nil {
				f.Entries[i].Message = cmp.Or(m.Replaces, e.Message)
			}
		}
	}
	return r
}
