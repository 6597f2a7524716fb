package merge

import (
	"slices"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// absorb notes that our views now account for all that the peer has shown. Its mark may have fallen, with a lost disk.
func (a *Account) absorb(views *Views) {
	a.Ledger.Absorbed, a.Ledger.Confirmed = views.Mark, max(a.Ledger.Confirmed, min(views.Absorbed, a.Ledger.Mark))
}

// A folder counts as shown only under a live mark: one that the other side has yet to absorb.
// The functions below are the promotion rule. Each deals with one stretch of a folder's UIDs,
// of which own and peer have what the two views have beyond the agreed point.

// promote is for a folder that both sides have shown. A client that visited both has forgotten whatever
// one of them lacked, so every number issued since the agreed point must go, not just the low ones.
func (a *Account) promote(f *ledger.Folder, own, peer mailbox.Delta) {
	// One that either side has removed never returns. One that it took for unshown has been shown after all, and is promoted too.
	theirs := mailbox.Delta{Entries: without(peer, mailbox.Delta{Vanished: removed(own.Vanished)}).Entries, Vanished: removed(peer.Vanished)}
	a.adopt(f, theirs)
	own = without(own, theirs)
	all := ledger.ByUID(mailbox.Delta{Entries: slices.Concat(own.Entries, theirs.Entries), Vanished: slices.Concat(own.Vanished, theirs.Vanished)})
	a.withdraw(f, all, mailbox.BothAlone)
}

// giveWay is for a folder that only the peer has shown, so its view stands. Once all of the folder has given way, follow completes that.
func (a *Account) giveWay(f *ledger.Folder, own, peer mailbox.Delta) {
	a.adopt(f, mailbox.Delta{Vanished: peer.Vanished})
	a.withdraw(f, without(own, peer), mailbox.Unshown)
}

// follow takes the peer's numbers, even where we had taken one back, as nobody saw that.
func (a *Account) follow(f *ledger.Folder, own, peer mailbox.Delta) {
	a.adopt(f, mailbox.Delta{Entries: peer.Entries})
	a.announce(f, mailbox.Delta{Entries: a.overtaken(f, own)})
}

// overtaken returns the entries that are now older than what our view had said of their UIDs. A client that asks for changes would miss them.
func (a *Account) overtaken(f *ledger.Folder, said mailbox.Delta) []mailbox.Entry {
	entries := a.Ledger.Find(f, uidsOf(said.Vanished))
	for _, e := range said.Entries {
		if now, ok := a.Ledger.Entry(f, e.UID); ok && now.ModSeq < e.ModSeq {
			entries = append(entries, now)
		}
	}
	return entries
}

// overrule is for a folder that the peer has not shown. Ours stands, and the peer's mail is added above. It announces
// how our view has each number that the peer's has otherwise, so that the verdict puts it right.
func (a *Account) overrule(f *ledger.Folder, ours, theirs mailbox.Delta) {
	d := mailbox.Delta{Entries: a.Ledger.Find(f, uidsOf(theirs.Vanished))}
	for _, e := range without(theirs, mailbox.Delta{Vanished: ours.Vanished}).Entries {
		switch own, ok := a.Ledger.Entry(f, e.UID); {
		case !ok:
			d.Vanished = append(d.Vanished, mailbox.Vanished{UID: e.UID, Why: mailbox.Unshown})
		case own.ModSeq < e.ModSeq, // the peer may have restored it, and only the later modseq hides its removal there
			own.ModSeq <= f.Agreed.ModSeq && (own.ModSeq != e.ModSeq || !slices.Equal(own.Flags, e.Flags)):
			d.Entries = append(d.Entries, own)
		}
	}
	a.announce(f, d)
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
		a.Ledger.PutEntry(f, e)
	}
	for _, v := range d.Vanished {
		v.ModSeq = f.ModSeq
		a.vanish(f, v)
	}
}

// adopt copies d into our view.
func (a *Account) adopt(f *ledger.Folder, d mailbox.Delta) {
	a.Ledger.LoadEntries(f, len(d.Vanished), func(i int) mailbox.UID { return d.Vanished[i].UID })
	a.Ledger.LoadEntries(f, len(d.Entries), func(i int) mailbox.UID { return d.Entries[i].UID })
	for _, v := range d.Vanished {
		if v.Why == mailbox.NoBody {
			a.adoptWithdrawal(f, v)
		} else {
			a.vanish(f, v)
		}
	}
	for _, e := range d.Entries {
		a.Ledger.PutEntry(f, e)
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

// importedByPeer reports whether the peer has started a folder again under an import's UIDVALIDITY, and we have yet to store
// that verdict. Ours gives way even if it is higher, as it did there.
func (a *Account) importedByPeer(f *ledger.Folder, peer *FolderView) bool {
	if peer.Era <= f.Era || peer.Validity >= f.Validity || peer.Name == "" || peer.Name != f.Name {
		return false
	}
	name := a.Ledger.Name(peer.Name).Fact
	return name.Arrival.Validity == peer.Validity && name.Highest == mailbox.Ref{Folder: f.ID(), Validity: peer.Validity}
}

// mirroredByPeer is the same for a move. All that we have is the UIDVALIDITY which a default folder is ready with.
func (a *Account) mirroredByPeer(f *ledger.Folder, peer *FolderView) bool {
	return a.stay().Arrival.Copy && a.Ledger.IsUntouchedDefault(f) && peer.Validity != 0 && peer.Validity < f.Validity
}

// nameToTake returns the name of the peer's view, or "" if another folder has borne that with a UIDVALIDITY which is no lower.
// The folder then gets a new one before it is shown, even if the link ends in mid-join.
func (a *Account) nameToTake(f *ledger.Folder, peer *FolderView) string {
	if peer.Name == "" || peer.Name != f.Fact.Name {
		return peer.Name
	}
	if highest := a.Ledger.Name(peer.Name).Fact.Highest; highest.Folder != f.ID() && highest.Validity >= max(f.Validity, peer.Validity) {
		return ""
	}
	return peer.Name
}

// joinFolder settles name and numbering, and plans the rest.
func (a *Account) joinFolder(j *Joining, peer *FolderView) {
	f := a.Ledger.Folder(peer.ID)
	a.Ledger.Touch(f)
	weShowed, theyShowed, news := f.Served > j.report.Absorbed, peer.Served > a.Ledger.Absorbed, peer.Delta
	if !weShowed && (a.importedByPeer(f, peer) || theyShowed && a.mirroredByPeer(f, peer)) {
		f.Validity = 0
	}
	ours := f.Validity
	if peer.Validity != 0 && (peer.Name != f.Name || peer.Validity != f.Validity) {
		// It is new to us, or clients saw it go, or it came to the peer with its name and its numbers.
		if f.Validity == 0 || peer.Name == "" || peer.Name == f.Fact.Name && peer.Validity == f.Validity && f.Next == 1 {
			a.Ledger.Show(f, a.nameToTake(f, peer))
		}
		f.Validity = max(f.Validity, peer.Validity)
		a.Ledger.TreeStale = true
	}

	// Views of different eras share no numbers, and the later one replaces the other.
	// It can't take over a UIDVALIDITY under which clients know the other's numbers.
	if peer.Era < f.Era && peer.Validity >= ours || peer.Era > f.Era && ours >= peer.Validity {
		f.Validity, a.Ledger.TreeStale = a.newValidity(), true
	}
	switch {
	case peer.Era < f.Era:
		a.recheck(f, messagesOf(peer.Entries))
		return
	case peer.Era > f.Era:
		a.recheck(f, a.Ledger.Clear(f))
		f.Era, weShowed, theyShowed = peer.Era, false, true
	default:
		// The peer may not have heard that we stored its last verdict, and report that too. We may have changed those entries since.
		news.Entries = slices.DeleteFunc(slices.Clone(news.Entries), func(e mailbox.Entry) bool { return e.ModSeq <= f.Agreed.ModSeq })
	}
	a.received(f, &peer.View)
	f.Agreed = f.Agreed.Max(peer.Agreed)
	f.HighWater = f.HighWater.Max(peer.HighWater)
	f.Horizon, f.Restamped = max(f.Horizon, peer.Horizon), max(f.Restamped, peer.Restamped)
	switch {
	case !theyShowed:
		a.plan(j, f, news, false, a.overrule)
	case weShowed:
		a.plan(j, f, news, true, a.promote)
	default:
		a.plan(j, f, news, true, a.giveWay, a.follow)
	}
}
