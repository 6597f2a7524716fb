package merge

import (
	"maps"
	"slices"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Views is all that one side's views have beyond the agreed point. The other side's is
// its report at a join, and home's is a verdict. Storing one twice changes nothing.
type Views struct {
	Floor, Counter uint32 // of UIDVALIDITY
	Folders        []FolderView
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
}

// Report returns this side's views beyond the agreed point.
func (a *Account) Report() *Views {
	v := &Views{Floor: a.Floor, Counter: a.Counter}
	for _, id := range a.Touched {
		f := a.Folder(id)
		v.Folders = append(v.Folders, FolderView{id, f.View, a.Since(f, f.Agreed.ModSeq)})
	}
	return v
}

// Verdict turns all facts into views, on home. At a join it is given the peer's report.
// It may record facts of its own, which the peer must have before the verdict.
//
// Broken folders start afresh from the facts, which both sides retell. Nobody knows
// what clients saw in them, so their UIDVALIDITY changes.
//
// The log beyond through is left to later verdicts.
func (a *Account) Verdict(report *Views, broken []mailbox.FolderID, through uint64) *Views {
	due := map[mailbox.FolderID][]mailbox.ID{}
	if report != nil {
		a.raiseCounters(report)
		for i := range report.Folders {
			due[report.Folders[i].ID] = a.joinFolder(&report.Folders[i])
		}
	}
	if through < a.Seq {
		// What we numbered alone goes whole, so it can't wait for its part. If it has since been deleted the
		// peer has no body, and no change that would take it out of the view should the link end first.
		for _, id := range a.Touched {
			f := a.Folder(id)
			due[id] = append(due[id], messagesOf(a.Since(f, f.Agreed.ModSeq).Entries)...)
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
		if ch.From != 0 && ch.From != ch.To {
			due[ch.From] = append(due[ch.From], ch.Message)
		}
		return ch.Seq < through
	})
	for _, id := range slices.Sorted(maps.Keys(due)) {
		a.publish(a.Folder(id), due[id])
	}
	return a.Report()
}

func (a *Account) raiseCounters(v *Views) {
	a.Floor, a.Counter = max(a.Floor, v.Floor), max(a.Counter, v.Counter)
}

// Apply stores a verdict, on the other side. It returns the folders that then
// differ from home's, which takes a bug or a bad disk.
func (a *Account) Apply(verdict *Views) (broken []mailbox.FolderID) {
	a.raiseCounters(verdict)
	for i := range verdict.Folders {
		v := &verdict.Folders[i]
		f := a.Folder(v.ID)
		if v.Era != f.Era {
			a.Clear(f)
		}
		a.adopt(f, v.Delta, nil)
		f.Validity, f.Era, f.HighWater, f.Horizon = v.Validity, v.Era, f.HighWater.Max(v.HighWater), max(f.Horizon, v.Horizon)
		a.Show(f, v.Name)
		if f.Digest != v.Digest || f.HighWater != v.HighWater {
			broken = append(broken, v.ID)
		}
	}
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

// Agree notes that both sides hold the last verdict, which covers our log up to seq.
func (a *Account) Agree(seq uint64) {
	for _, id := range a.Touched {
		f := a.Folder(id)
		f.Agreed, f.Served, f.Unagreed = f.HighWater, 0, 0
		a.PutFolder(f)
		a.PruneVanished(f)
	}
	a.Touched, a.Rebuilding, a.AgreedCounter = nil, false, a.Counter
	a.Trim(seq)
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
