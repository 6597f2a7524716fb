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
	Mark, Absorbed uint64    // see ledger.Head
	Reached        []Reached // see ReportProgress
}

// FolderView is one folder's share.
type FolderView struct {
	ID mailbox.FolderID
	mailbox.View
	mailbox.Delta
	Groups []ledger.Group // more entries; see ranges.go
}

// Code implements codec.Record.
func (f *FolderView) Code(c *codec.Coder) {
	codec.Int(c, 1, &f.ID)
	codec.Nested(c, 2, &f.View)
	codec.List(c, 3, &f.Entries)
	codec.List(c, 4, &f.Vanished)
	codec.List(c, 5, &f.Groups)
}

// Code implements codec.Record.
func (v *Views) Code(c *codec.Coder) {
	codec.Int(c, 1, &v.Floor)
	codec.Int(c, 2, &v.Counter)
	codec.List(c, 3, &v.Folders)
	codec.Int(c, 4, &v.Mark)
	codec.Int(c, 5, &v.Absorbed)
	codec.List(c, 6, &v.Reached)
}

// Repair starts broken folders afresh from the facts, which both sides retell. Nobody knows
// what clients saw in them, so their UIDVALIDITY changes.
func (a *Account) Repair(broken []mailbox.FolderID) {
	a.Stance = Joined
	a.publishTree()
	for _, id := range broken {
		if f := a.Ledger.Folder(id); f.Fact.Name != "" {
			a.renumber(f, nil)
		}
	}
}

// Number turns facts into views, on a leader that has joined: about room lines of the log, from after on. It returns how far it got.
// Once that is the end, the views beyond the agreed point are a verdict. It may record facts of its own, which the peer must have before that.
func (a *Account) Number(after uint64, room int) (through uint64, all bool) {
	a.Stance = Joined
	a.publishTree()
	due, ranges, through := a.due(after, room)
	all = through == a.Ledger.Seq
	for _, id := range slices.Sorted(maps.Keys(due)) {
		f := a.Ledger.Folder(id)
		if a.publish(f, due[id], ranges...); !all { // or a client that can't wait would go through it all again
			f.Published = max(f.Published, through)
			a.Ledger.PutFolder(f)
		}
	}
	return through, all
}

// due reads about room lines of the log, from after on. It returns the messages that each folder's view may have otherwise, the ranges, and how far it got.
func (a *Account) due(after uint64, room int) (due map[mailbox.FolderID][]mailbox.ID, ranges []ledger.Change, through uint64) {
	through = max(after, a.Ledger.Covered)
	due = map[mailbox.FolderID][]mailbox.ID{}
	a.Ledger.Lines(after, func(ch *ledger.Change) bool {
		through, room = ch.Seq, room-1
		if ch.Range != nil {
			ranges, due[ch.To] = append(ranges, *ch), slices.Clip(due[ch.To])
			room -= len(ch.Range.IDs) / rangedPerChange
			return room > 0
		}
		if ch.To != 0 {
			due[ch.To] = append(due[ch.To], ch.Message)
		}
		if m := a.subject(ch); m != nil {
			room -= int(m.KeywordBytes()) / mailbox.PlainBytes
			// Not only the folder that it left: the last leader may have numbered it in another, before it knew of this change.
			for _, place := range m.Places {
				if place.Folder != ch.To {
					due[place.Folder] = append(due[place.Folder], ch.Message)
				}
			}
		}
		return room > 0
	})
	return due, ranges, through
}

// subject returns the message of a change that bears on the views, or nil.
func (a *Account) subject(ch *ledger.Change) *ledger.Message {
	if ch.From == 0 && ch.To == 0 && !ch.Deletes {
		return nil
	}
	return a.Ledger.Message(ch.Message)
}

func (a *Account) raiseCounters(v *Views) {
	a.Ledger.Floor, a.Ledger.Counter = max(a.Ledger.Floor, v.Floor), max(a.Ledger.Counter, v.Counter)
}

// take copies the leader's changes into a view. If that starts a new era, it returns the messages that the old one had.
func (a *Account) take(f *ledger.Folder, v *FolderView) (displaced []mailbox.ID) {
	if v.Era != f.Era {
		displaced = a.Ledger.Clear(f)
	}
	f.Era, f.HighWater, f.Horizon = v.Era, f.HighWater.Max(v.HighWater), max(f.Horizon, v.Horizon)
	f.Restamped = max(f.Restamped, v.Restamped)
	a.received(f, &v.View)
	f.Published = 0 // we may have numbered ahead, as the leader or alone
	for _, gone := range v.Vanished {
		// The leader may have taken it back before it heard that we had shown it. A later part says so, when the entry has gone.
		if gone.Why != mailbox.Unshown || f.Served == 0 {
			continue
		}
		if e, ok := a.Ledger.Entry(f, gone.UID); ok {
			a.notePromoted(f, e, mailbox.BothAlone)
		}
	}
	a.adopt(f, v.Delta)
	a.Ledger.Pages().PutGroups(f, v.Groups)
	a.Ledger.Touch(f)
	return displaced
}

// Apply stores a verdict, or its last part, on the follower. It covers our log up to through.
// It returns the folders that then differ from the leader's, which takes a bug or a bad disk.
func (a *Account) Apply(verdict *Views, through uint64) (broken []mailbox.FolderID) {
	a.raiseCounters(verdict)
	for i := range verdict.Folders {
		v := &verdict.Folders[i]
		f := a.Ledger.Folder(v.ID)
		a.take(f, v)
		f.Validity = v.Validity
		a.Ledger.Show(f, v.Name)
		if f.Digest != v.Digest || f.HighWater != v.HighWater {
			broken = append(broken, v.ID)
		}
	}
	a.absorb(verdict)
	stored := a.Issue()
	stored.through = through
	for i := range stored.folders {
		stored.folders[i].bounds = mailbox.Bounds{} // the leader may have yet to hear of ours
	}
	a.Agree(stored)
	return broken
}

// Orphans returns the folders in which the peer's views show a message that we have never
// heard of. The digests would agree, and hide it: it takes a disk that was rolled back unseen.
func (a *Account) Orphans(views *Views) (broken []mailbox.FolderID) {
	for _, v := range views.Folders {
		if slices.ContainsFunc(v.Entries, func(e mailbox.Entry) bool { return a.Ledger.Message(e.Message) == nil }) {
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
	bounds   mailbox.Bounds
}

// Issue describes the verdict that has just been made.
func (a *Account) Issue() Issued {
	v := Issued{Revision: a.Ledger.Revision(), through: a.Ledger.Seq, mark: a.Ledger.Mark, counter: a.Ledger.Counter}
	for _, id := range a.Ledger.Touched {
		f := a.Ledger.Folder(id)
		v.folders = append(v.folders, issuedFolder{id, f.Era, f.HighWater, f.Unagreed, f.Bounds})
	}
	return v
}

// Agree notes that both sides hold a verdict.
func (a *Account) Agree(v Issued) {
	var agreed []mailbox.FolderID
	for _, then := range v.folders {
		f := a.Ledger.Folder(then.id)
		if f.Era == then.era {
			f.Agreed, f.Unagreed = then.HighWater, f.Unagreed-min(f.Unagreed, then.unagreed)
			f.Skipped = 0
			a.agreed(f, then.bounds)
		}
		if a.Ledger.PutFolder(f); f.Revision <= v.Revision {
			f.Served, f.Revision, agreed = 0, 0, append(agreed, then.id)
			f.ShownBelow, f.ShownUnder = 0, 0
			a.Ledger.PruneVanished(f)
		}
	}
	a.Ledger.Touched = slices.DeleteFunc(a.Ledger.Touched, func(id mailbox.FolderID) bool {
		_, found := slices.BinarySearch(agreed, id)
		return found
	})
	if a.Ledger.TreeRevision <= v.Revision {
		a.Ledger.TreeRevision = 0
	}
	a.Ledger.Confirmed, a.Ledger.AgreedCounter = max(a.Ledger.Confirmed, v.mark), v.counter
	a.binDoubted()
	a.Ledger.Rebuilding, a.Ledger.Refilling = false, a.Ledger.Refilling && a.Ledger.Missing().Messages > 0
	a.Ledger.Trim(v.through, a.tombstonesSince())
	a.Ledger.TreeStale = a.Ledger.TreeStale && a.Ledger.Covered < a.Ledger.Seq
}

// Audit makes the next verdict carry every folder's digest.
func (a *Account) Audit() {
	for _, f := range a.Ledger.Folders() {
		a.Ledger.Touch(f)
	}
}

// Unsound returns the folders whose records no longer agree with each other.
func (a *Account) Unsound() (broken []mailbox.FolderID) {
	for _, f := range a.Ledger.Folders() {
		if !a.Ledger.Sound(f) {
			broken = append(broken, f.ID())
		}
	}
	return broken
}
