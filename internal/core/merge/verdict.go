package merge

import (
	"maps"
	"slices"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Views is all that one side's views have beyond the agreed point. The follower's is
// its report, and the leader's is a verdict. Storing one twice changes nothing.
type Views struct {
	Floor, Counter uint32 // of UIDVALIDITY
	Folders        []FolderView
	Mark, Absorbed uint64 // see ledger.Head
}

// FolderView is one folder's share.
type FolderView struct {
	ID mailbox.FolderID
	mailbox.View
	mailbox.Delta
}

// Code implements codec.Record.
func (f *FolderView) Code(c *codec.Coder) {
	codec.Int(c, 1, &f.ID)
	codec.Nested(c, 2, &f.View)
	codec.List(c, 3, &f.Entries)
	codec.List(c, 4, &f.Vanished)
}

// Code implements codec.Record.
func (v *Views) Code(c *codec.Coder) {
	codec.Int(c, 1, &v.Floor)
	codec.Int(c, 2, &v.Counter)
	codec.List(c, 3, &v.Folders)
	codec.Int(c, 4, &v.Mark)
	codec.Int(c, 5, &v.Absorbed)
}

// Report returns this side's views beyond the agreed point.
func (a *Account) Report() *Views {
	v := &Views{Floor: a.Floor, Counter: a.Counter, Mark: a.Mark, Absorbed: a.Absorbed}
	for _, id := range a.Touched {
		f := a.Folder(id)
		v.Folders = append(v.Folders, FolderView{id, f.View, a.Since(f, f.Agreed.ModSeq)})
	}
	return v
}

// Verdict turns the facts into views, on a leader that has joined. It may record facts
// of its own, which the peer must have before the verdict.
//
// Broken folders start afresh from the facts, which both sides retell. Nobody knows
// what clients saw in them, so their UIDVALIDITY changes.
//
// The log beyond through is left to later verdicts.
func (a *Account) Verdict(broken []mailbox.FolderID, through uint64) *Views {
	a.Stance = Joined
	due := map[mailbox.FolderID][]mailbox.ID{}
	if through < a.Seq {
		// What we numbered ahead of the verdicts goes whole, so it can't wait for its part. If it has since been deleted the
		// peer has no body, and no change that would take it out of the view should the link end first.
		for _, id := range a.Touched {
			f := a.Folder(id)
			due[id] = append(due[id], messagesOf(a.Since(f, f.Agreed.ModSeq).Entries)...)
			if f.Withholds { // a number that we took back is replaced in the same verdict: the peer's log knows nothing of it
				due[id] = append(due[id], a.unnumbered(f)...)
			}
		}
	}
	a.publishTree()
	for _, id := range broken {
		if f := a.Folder(id); f.Fact.Name != "" {
			a.renumber(f, nil)
		}
	}
	a.Log(a.Covered, func(ch *ledger.Change) bool {
		if ch.To != 0 {
			due[ch.To] = append(due[ch.To], ch.Message)
		}
		// Not only the folder that it left: the last leader may have numbered it in another, before it knew of this change.
		for _, place := range a.placesOf(ch) {
			if place.Folder != ch.To {
				due[place.Folder] = append(due[place.Folder], ch.Message)
			}
		}
		return ch.Seq < through
	})
	for _, id := range slices.Sorted(maps.Keys(due)) {
		a.publish(a.Folder(id), due[id])
	}
	return a.Report()
}

func (a *Account) placesOf(ch *ledger.Change) []ledger.Place {
	if ch.From == 0 && ch.To == 0 && !ch.Deletes {
		return nil
	}
	if m := a.Message(ch.Message); m != nil {
		return m.Places
	}
	return nil
}

func (a *Account) raiseCounters(v *Views) {
	a.Floor, a.Counter = max(a.Floor, v.Floor), max(a.Counter, v.Counter)
}

// Apply stores a verdict, on the follower. It covers our log up to through.
// It returns the folders that then differ from the leader's, which takes a bug or a bad disk.
func (a *Account) Apply(verdict *Views, through uint64) (broken []mailbox.FolderID) {
	a.raiseCounters(verdict)
	for i := range verdict.Folders {
		v := &verdict.Folders[i]
		f := a.Folder(v.ID)
		if v.Era != f.Era {
			a.Clear(f)
		}
		a.adopt(f, v.Delta)
		f.Published = 0 // we may have numbered ahead, as the leader or alone
		f.Validity, f.Era, f.HighWater, f.Horizon = v.Validity, v.Era, f.HighWater.Max(v.HighWater), max(f.Horizon, v.Horizon)
		a.Show(f, v.Name)
		if f.Digest != v.Digest || f.HighWater != v.HighWater {
			broken = append(broken, v.ID)
		}
	}
	a.absorb(verdict)
	a.Agree(a.Issue(through))
	return broken
}

// Orphans returns the folders in which the peer's views show a message that we have never
// heard of. The digests would agree, and hide it: it takes a disk that was rolled back unseen.
func (a *Account) Orphans(views *Views) (broken []mailbox.FolderID) {
	for _, v := range views.Folders {
		if slices.ContainsFunc(v.Entries, func(e mailbox.Entry) bool { return a.Message(e.Message) == nil }) {
			broken = append(broken, v.ID)
		}
	}
	return broken
}

// Issued is how far the views had got at a verdict. The leader may go on numbering before that is acknowledged.
type Issued struct {
	Revision      uint64
	through, mark uint64
	counter       uint32
	folders       []issuedFolder
}

type issuedFolder struct {
	id  mailbox.FolderID
	era uint32
	mailbox.HighWater
	unagreed uint64
}

// Issue describes the verdict that has just been made, which covers our log up to through.
func (a *Account) Issue(through uint64) Issued {
	v := Issued{Revision: a.Revision(), through: min(through, a.Seq), mark: a.Mark, counter: a.Counter}
	for _, id := range a.Touched {
		f := a.Folder(id)
		v.folders = append(v.folders, issuedFolder{id, f.Era, f.HighWater, f.Unagreed})
	}
	return v
}

// Agree notes that both sides hold a verdict.
func (a *Account) Agree(v Issued) {
	var agreed []mailbox.FolderID
	for _, then := range v.folders {
		f := a.Folder(then.id)
		if f.Era == then.era {
			f.Agreed, f.Unagreed = then.HighWater, f.Unagreed-min(f.Unagreed, then.unagreed)
		}
		if a.PutFolder(f); f.Revision <= v.Revision {
			f.Served, f.Revision, agreed = 0, 0, append(agreed, then.id)
			a.PruneVanished(f)
		}
	}
	a.Touched = slices.DeleteFunc(a.Touched, func(id mailbox.FolderID) bool {
		_, found := slices.BinarySearch(agreed, id)
		return found
	})
	if a.TreeRevision <= v.Revision {
		a.TreeRevision = 0
	}
	a.Confirmed, a.AgreedCounter = max(a.Confirmed, v.mark), v.counter
	a.Rebuilding, a.Refilling = false, a.Refilling && a.Lacking.Messages > 0
	a.Trim(v.through)
	a.TreeStale = a.TreeStale && a.Covered < a.Seq
}

// Audit makes the next verdict carry every folder's digest.
func (a *Account) Audit() {
	for _, f := range a.Folders() {
		a.Touch(f)
	}
}

// Unsound returns the folders whose records no longer agree with each other.
func (a *Account) Unsound() (broken []mailbox.FolderID) {
	for _, f := range a.Folders() {
		if !a.Sound(f) {
			broken = append(broken, f.ID())
		}
	}
	return broken
}
