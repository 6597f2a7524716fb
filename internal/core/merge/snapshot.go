package merge

import (
	"slices"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// A snapshot does in bulk what rebuild.go does through the log, and ends in the same records:
//
//	the stale side                                 the sound side
//	hands over its log, and calls StandDown   ->   Prepare, which has all of Resupply's duties, and joins
//	                                               numbers all its mail, and calls Summarize
//	gathers the extracts in memory            <-   sends the records as they were at that moment
//	Install and Apply, in one step            <-   sends the summary, with a verdict that has no entries
//	acknowledges that                         ->   owes nothing any more
//
// The stale side stays stale until that one step, and the sound side owes it everything until it hears of it.
// So whatever ends a snapshot half way, the next link starts it again, and nothing has to be cleared up.

// Summary ends a snapshot, with the facts that are in no extract.
type Summary struct {
	Folders        []mailbox.Folder // but for those that are as every account starts with them
	Heard          []ledger.Position
	Renewed, Clock mailbox.Stamp
}

// Code implements codec.Record.
func (s *Summary) Code(c *codec.Coder) {
	codec.List(c, 1, &s.Folders)
	codec.List(c, 2, &s.Heard)
	codec.Int(c, 3, &s.Renewed)
	codec.Int(c, 4, &s.Clock)
}

// Blank reports whether a stale account has nothing to hand over, and no body that the peer could need.
func (a *Account) Blank() bool {
	l := a.Ledger
	return l.Seq == 0 && l.Messages+l.Handoffs == 0 && !l.Doubts && l.Renewed == 0
}

// StandDown runs on the stale side once the peer has stored its changes. It returns the report with which to ask for
// a snapshot, behind all that the log has now. Folder facts are never pruned, so it offers those however old they are.
func (a *Account) StandDown() *Views {
	l := a.Ledger
	l.CancelBatches()
	if !a.Blank() {
		a.retellTree()
	}
	return &Views{Floor: l.Floor, Counter: l.Counter, Mark: l.Mark}
}

// Prepare is Resupply for a peer that has asked for a snapshot. It may take several calls, each for so many messages.
func (a *Account) Prepare(o *Offering, report *Views, room int) (done bool) {
	if !o.begun {
		a.beginResupply(o)
	}
	honour := func(m *ledger.Message) {
		had := len(m.Places)
		a.honourWithdrawals(m)
		if len(m.Places) < had {
			a.recheck(a.Ledger.Folder(m.Folder), []mailbox.ID{m.ID})
		}
	}
	if len(a.Self.PeerWithdrew) > 0 && !a.goThrough(o, room, honour) {
		return false
	}
	a.endResupply(o)
	a.Ledger.SnapshotOwed = true
	return a.Join(a.BeginJoin(report, room), room)
}

// Summarize describes the account as it is now, with all its mail numbered. The extracts must be of the same moment.
func (a *Account) Summarize() (*Summary, *Views) {
	l := a.Ledger
	a.Audit()
	l.Exported = l.Seq
	summary := &Summary{Heard: l.AllHeard(), Renewed: l.Renewed, Clock: l.Clock}
	verdict := &Views{Floor: l.Floor, Counter: l.Counter, Mark: l.Mark, Absorbed: l.Absorbed}
	defaults := mailbox.DefaultFolders()
	for _, id := range l.Touched {
		f := l.Folder(id)
		verdict.Folders = append(verdict.Folders, FolderView{ID: id, View: f.View})
		if f.Fact.Name != "" && !slices.Contains(defaults[:], f.Fact) {
			summary.Folders = append(summary.Folders, f.Fact)
		}
	}
	return summary, verdict
}

// Install is Empty, and the merging of all the peer's facts, and all of the verdict but what Apply does next.
// If the snapshot doesn't add up, which takes damage on the sound side, it changes nothing.
func (a *Account) Install(in *ledger.Intake, summary *Summary, verdict *Views, crossed uint64) error {
	l := a.Ledger
	digests := make(map[mailbox.FolderID]uint64, len(verdict.Folders))
	for _, v := range verdict.Folders {
		digests[v.ID] = v.Digest
	}
	if err := in.Check(digests); err != nil {
		return err
	}
	theirs, kept := a.makeWay(in, crossed)
	for _, v := range verdict.Folders {
		f := l.Folder(v.ID)
		f.Era, f.HighWater = v.Era, v.HighWater
		f.ForgetRecent()
	}
	a.mergeSnapshot(in, summary, theirs)
	if kept {
		a.meetRecent(in.Recent)
	}
	for _, o := range in.Omissions {
		l.NoteOmission(o)
	}
	for _, p := range summary.Heard {
		l.NoteHeard(p)
	}
	l.Clock = max(l.Clock, summary.Clock)
	a.noteRenewed(summary.Renewed)
	a.AwaitAllBodies()
	return nil
}

// makeWay writes the bulk of a snapshot, and does to the rest of our records what Empty would.
// It returns the messages that are left to be merged, and whether any of ours have stayed.
func (a *Account) makeWay(in *ledger.Intake, crossed uint64) (theirs []*ledger.Message, kept bool) {
	l := a.Ledger
	folders, unsent := l.Folders(), a.unsent(crossed)
	shown := make([][]mailbox.Entry, len(folders))
	for i, f := range folders {
		shown[i] = a.shownAlone(f)
	}
	ours, theirs := l.Replace(in, unsent)
	for i, f := range folders {
		a.hideStale(f, shown[i])
	}
	a.doubt(ours, unsent)
	l.Log(min(l.Stored, crossed), func(ch *ledger.Change) bool {
		if ch.Own {
			l.NoteHeard(ch.Position)
		}
		return true
	})
	a.reborn()
	return theirs, len(unsent) > 0
}

// mergeSnapshot takes the facts that need the rules.
func (a *Account) mergeSnapshot(in *ledger.Intake, summary *Summary, messages []*ledger.Message) {
	a.merging = mergingNews
	defer func() { a.merging = notMerging }()
	for _, f := range summary.Folders {
		a.mergeFolder(f)
	}
	for _, n := range in.Names {
		a.mergeName(n)
	}
	for _, n := range in.Notes {
		a.mergeNote(n)
	}
	for _, m := range messages {
		a.takeMessage(&Change{Creates: true, Message: &m.Message, Elapsed: m.Elapsed(a.Self.Age)}, false)
	}
	for _, m := range messages {
		a.Ledger.SetPlaces(a.Ledger.Message(m.ID), m.Places)
	}
}

// meetRecent drops the doubles between mail that we have taken meanwhile, and the deliveries that came in bulk.
func (a *Account) meetRecent(ids []mailbox.ID) {
	for _, id := range ids {
		m := a.Ledger.Message(id)
		a.dropDoubles(m)
		if !m.Gone {
			a.dropIfDouble(m)
		}
	}
}
