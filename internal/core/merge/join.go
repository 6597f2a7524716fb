package merge

import (
	"maps"
	"slices"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Join makes one view of ours and the follower's report, on the leader. All the follower's facts must be here.
func (a *Account) Join(report *Views) {
	a.Stance = Joined
	a.raiseCounters(report)
	due := map[mailbox.FolderID][]mailbox.ID{}
	for i := range report.Folders {
		due[report.Folders[i].ID] = a.joinFolder(&report.Folders[i], report.Absorbed)
	}
	a.absorb(report)
	a.publishTree()
	for _, id := range slices.Sorted(maps.Keys(due)) {
		if f := a.Folder(id); len(due[id]) > 0 {
			f.Published = 0 // so that the messages get their numbers in the order in which they came
			a.publishPending(f, due[id])
		}
	}
}

// absorb notes that our views now account for all that the peer has shown. Its mark may have fallen, with a lost disk.
func (a *Account) absorb(views *Views) {
	a.Absorbed, a.Confirmed = views.Mark, max(a.Confirmed, min(views.Absorbed, a.Mark))
}

// joinEntries is the promotion rule. It returns the messages that must then be checked against their facts.
// A folder counts as shown only under a live mark: one that the other side has yet to absorb.
func (a *Account) joinEntries(f *ledger.Folder, peer *FolderView, weShowed, theyShowed bool) []mailbox.ID {
	f.Agreed = f.Agreed.Max(peer.Agreed)
	f.HighWater = f.HighWater.Max(peer.HighWater)
	f.Horizon, f.Restamped = max(f.Horizon, peer.Horizon), max(f.Restamped, peer.Restamped)
	due := messagesOf(peer.Entries)
	if !theyShowed {
		// Ours stands, and the peer's mail is added above. All that the peer can have beyond it is numbers that nobody saw.
		return append(due, a.overrule(f, peer.Delta)...)
	}

	own := a.Since(f, f.Agreed.ModSeq)
	due = slices.Concat(due, messagesOf(own.Entries), messagesOf(a.Find(f, uidsOf(peer.Vanished))))
	if weShowed {
		// Clients saw both. A client that visited both has forgotten whatever one of them
		// lacked, so every number issued since the agreed point must go, not just the low ones.
		// One that either side has removed never returns. One that it took for unshown has been shown after all, and is promoted too.
		entries := without(peer.Delta, mailbox.Delta{Vanished: removed(own.Vanished)}).Entries
		a.adopt(f, mailbox.Delta{Entries: entries, Vanished: removed(peer.Vanished)})
		a.withdraw(f, a.Since(f, f.Agreed.ModSeq), mailbox.BothAlone)
		return due
	}
	// The peer's stands, even where we had taken a number back, as nobody saw that.
	a.adopt(f, peer.Delta)
	a.withdraw(f, without(own, peer.Delta), mailbox.Unshown)
	a.announce(f, mailbox.Delta{Entries: a.overtaken(f, own)})
	return due
}

// overtaken returns the entries that are now older than what our view had said of their UIDs. A client that asks for changes would miss them.
func (a *Account) overtaken(f *ledger.Folder, said mailbox.Delta) []mailbox.Entry {
	entries := a.Find(f, uidsOf(said.Vanished))
	for _, e := range said.Entries {
		if now, ok := a.Entry(f, e.UID); ok && now.ModSeq < e.ModSeq {
			entries = append(entries, now)
		}
	}
	return entries
}

// overrule announces how our view has each number that the peer's has otherwise, so that the verdict puts it right.
// It returns the messages whose numbers the peer had taken back.
func (a *Account) overrule(f *ledger.Folder, theirs mailbox.Delta) []mailbox.ID {
	if len(theirs.Entries)+len(theirs.Vanished) == 0 {
		return nil
	}
	d := mailbox.Delta{Entries: a.Find(f, uidsOf(theirs.Vanished))}
	kept := messagesOf(d.Entries)
	for _, e := range without(theirs, mailbox.Delta{Vanished: a.Since(f, f.Agreed.ModSeq).Vanished}).Entries {
		switch own, ok := a.Entry(f, e.UID); {
		case !ok:
			d.Vanished = append(d.Vanished, mailbox.Vanished{UID: e.UID, Why: mailbox.Unshown})
		case own.ModSeq < e.ModSeq, // the peer may have restored it, and only the later modseq hides its removal there
			own.ModSeq <= f.Agreed.ModSeq && (own.ModSeq != e.ModSeq || !slices.Equal(own.Flags, e.Flags)):
			d.Entries = append(d.Entries, own)
		}
	}
	a.announce(f, d)
	return kept
}

// withdraw takes back each number in d that is not agreed, for publish to replace, and announces the rest of d again.
func (a *Account) withdraw(f *ledger.Folder, d mailbox.Delta, why mailbox.Reason) {
	again := mailbox.Delta{Vanished: slices.Clip(d.Vanished)}
	for _, e := range d.Entries {
		if e.UID < f.Agreed.Next {
			again.Entries = append(again.Entries, e)
		} else {
			again.Vanished = append(again.Vanished, mailbox.Vanished{UID: e.UID, Why: why})
		}
	}
	a.announce(f, again)
}

// announce puts d in the view at a modseq above any that a client can have cached.
func (a *Account) announce(f *ledger.Folder, d mailbox.Delta) {
	if len(d.Entries)+len(d.Vanished) == 0 {
		return
	}
	f.ModSeq++
	for _, e := range d.Entries {
		e.ModSeq = f.ModSeq
		a.PutEntry(f, e)
	}
	for _, v := range d.Vanished {
		v.ModSeq = f.ModSeq
		a.vanish(f, v)
	}
}

// adopt copies d into our view.
func (a *Account) adopt(f *ledger.Folder, d mailbox.Delta) {
	for _, v := range d.Vanished {
		a.vanish(f, v)
	}
	for _, e := range d.Entries {
		a.PutEntry(f, e)
	}
}

// without returns d less the numbers that other speaks of.
func without(d, other mailbox.Delta) mailbox.Delta {
	if len(other.Entries)+len(other.Vanished) == 0 {
		return d
	}
	spoken := map[mailbox.UID]bool{}
	for _, e := range other.Entries {
		spoken[e.UID] = true
	}
	for _, v := range other.Vanished {
		spoken[v.UID] = true
	}
	return mailbox.Delta{
		Entries:  slices.DeleteFunc(slices.Clone(d.Entries), func(e mailbox.Entry) bool { return spoken[e.UID] }),
		Vanished: slices.DeleteFunc(slices.Clone(d.Vanished), func(v mailbox.Vanished) bool { return spoken[v.UID] }),
	}
}

func removed(vanished []mailbox.Vanished) []mailbox.Vanished {
	return slices.DeleteFunc(slices.Clone(vanished), func(v mailbox.Vanished) bool { return v.Why == mailbox.Unshown })
}

func uidsOf(vanished []mailbox.Vanished) []mailbox.UID {
	uids := make([]mailbox.UID, len(vanished))
	for i, v := range vanished {
		uids[i] = v.UID
	}
	return uids
}

// joinFolder settles name and numbering, and then the entries. The peer has absorbed our mark up to theirAbsorbed.
func (a *Account) joinFolder(peer *FolderView, theirAbsorbed uint64) []mailbox.ID {
	f := a.Folder(peer.ID)
	a.Touch(f)
	ours := f.Validity
	if peer.Validity != 0 && (peer.Name != f.Name || peer.Validity != f.Validity) {
		// It is new to us, or clients saw it go, or it came to the peer with its name and its numbers.
		if f.Validity == 0 || peer.Name == "" || peer.Name == f.Fact.Name && peer.Validity == f.Validity && f.Next == 1 {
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
	switch {
	case peer.Era < f.Era:
		return messagesOf(peer.Entries)
	case peer.Era > f.Era:
		displaced := a.Clear(f)
		f.Era = peer.Era
		return append(displaced, a.joinEntries(f, peer, false, true)...)
	}
	// The peer may not have heard that we stored its last verdict, and report that too. We may have changed those entries since.
	news := *peer
	news.Entries = slices.DeleteFunc(slices.Clone(peer.Entries), func(e mailbox.Entry) bool { return e.ModSeq <= f.Agreed.ModSeq })
	return a.joinEntries(f, &news, f.Served > theirAbsorbed, peer.Served > a.Absorbed)
}
