package merge

import (
	"slices"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// joinEntries is the promotion rule. It runs on home, and makes one view of ours and
// the peer's. It returns the messages that must then be checked against their facts.
func (a *Account) joinEntries(f *ledger.Folder, peer *FolderView) []mailbox.ID {
	f.Agreed = f.Agreed.Max(peer.Agreed)
	weServed := f.Served != 0 && f.Served >= f.Agreed.ModSeq
	f.HighWater = f.HighWater.Max(peer.HighWater)
	f.Horizon = max(f.Horizon, peer.Horizon)

	// Nobody saw the peer's view, so ours stands. Its mail is added above.
	if peer.Served == 0 {
		return nil
	}

	own := a.Since(f, f.Agreed.ModSeq)
	a.adopt(f, peer.Delta, own.Vanished)
	if weServed {
		// Clients saw both. A client that visited both has forgotten whatever one of them
		// lacked, so every number issued since the agreed point must go, not just the low ones.
		a.withdraw(f, a.Since(f, f.Agreed.ModSeq), mailbox.BothAlone)
	} else {
		// The peer's view stands. All that we can have beyond it is a verdict that never arrived.
		a.withdraw(f, without(own, peer.Delta), mailbox.Unshown)
	}
	return append(messagesOf(own.Entries), messagesOf(peer.Entries)...)
}

// Contested reports whether both sides have served one of the report's folders alone.
func (a *Account) Contested(report *Views) bool {
	return slices.ContainsFunc(report.Folders, func(v FolderView) bool { return v.Served != 0 && a.Folder(v.ID).Served != 0 })
}

// withdraw takes back each number in d that is not agreed, for publish to replace. It
// announces the rest of d again, at a modseq above any that a client can have cached.
func (a *Account) withdraw(f *ledger.Folder, d mailbox.Delta, why mailbox.Reason) {
	if len(d.Entries)+len(d.Vanished) == 0 {
		return
	}
	f.ModSeq++
	for _, e := range d.Entries {
		if e.ModSeq = f.ModSeq; e.UID < f.Agreed.Next {
			a.PutEntry(f, e)
		} else {
			a.vanish(f, mailbox.Vanished{UID: e.UID, ModSeq: f.ModSeq, Why: why})
		}
	}
	for _, v := range d.Vanished {
		v.ModSeq = f.ModSeq
		a.vanish(f, v)
	}
}

// adopt copies d into our view, except for numbers that have vanished here: those never return.
func (a *Account) adopt(f *ledger.Folder, d mailbox.Delta, vanished []mailbox.Vanished) {
	for _, v := range d.Vanished {
		a.vanish(f, v)
	}
	for _, e := range without(d, mailbox.Delta{Vanished: vanished}).Entries {
		a.PutEntry(f, e)
	}
}

// without returns d less the entries that other speaks of, and the numbers that vanished in both.
func without(d, other mailbox.Delta) mailbox.Delta {
	if len(other.Entries)+len(other.Vanished) == 0 {
		return d
	}
	live := map[mailbox.UID]bool{}
	for _, e := range other.Entries {
		live[e.UID] = true
	}
	gone := map[mailbox.UID]bool{}
	for _, v := range other.Vanished {
		gone[v.UID] = true
	}
	return mailbox.Delta{
		Entries:  slices.DeleteFunc(slices.Clone(d.Entries), func(e mailbox.Entry) bool { return live[e.UID] || gone[e.UID] }),
		Vanished: slices.DeleteFunc(slices.Clone(d.Vanished), func(v mailbox.Vanished) bool { return gone[v.UID] }),
	}
}

// joinFolder settles name and numbering, and then the entries.
func (a *Account) joinFolder(peer *FolderView) []mailbox.ID {
	f := a.Folder(peer.ID)
	f.Published = 0 // what was numbered alone may lose its number, and is then pending again
	a.Touch(f)
	ours := f.Validity
	if peer.Validity != 0 && (peer.Name != f.Name || peer.Validity != f.Validity) {
		if f.Validity == 0 || peer.Name == "" { // new to us, or clients saw it go
			a.Show(f, peer.Name)
		}
		f.Validity = max(f.Validity, peer.Validity)
		a.TreeStale = true
	}

	// Views of different eras share no numbers, and the later one replaces the other.
	// It can't take over a UIDVALIDITY under which clients know the other's numbers.
	if peer.Era < f.Era && peer.Validity >= ours || peer.Era > f.Era && ours >= peer.Validity {
		f.Validity, a.TreeStale = a.newValidity(), true
	}
	if peer.Era < f.Era {
		return messagesOf(peer.Entries)
	}
	var displaced []mailbox.ID
	if peer.Era > f.Era {
		displaced = a.Clear(f)
		f.Era = peer.Era
	}
	return append(displaced, a.joinEntries(f, peer)...)
}
