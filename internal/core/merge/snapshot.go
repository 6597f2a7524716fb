package merge

import (
	"bytes"
	"cmp"
	"maps"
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
func (a *Account) StandDown(peerBase uint32) *Views {
	l := a.Ledger
	l.CancelBatches()
	if !a.Blank() || peerBase != l.Base {
		a.retellTree()
	}
	return &Views{Floor: l.Floor, Counter: l.Counter, Mark: l.Mark}
}

// Prepare is Resupply for a peer that has asked for a snapshot. It may take several calls, each for so many messages.
func (a *Account) Prepare(o *Offering, report *Views, peerBase uint32, room int) (done bool) {
	if !o.begun && !a.beginResupply(o, room) {
		return false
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
	if peerBase != a.Ledger.Base { // the default names have no records to extract, and the peer's are not the same
		a.retellTree()
	}
	a.endResupply(o)
	a.Ledger.SnapshotOwed = true
	return a.Join(a.BeginJoin(report, room), room)
}

// Summarize describes the account as it is now, with all its mail numbered. The extracts must be of the same moment.
func (a *Account) Summarize() (*Summary, *Views) {
	l := a.Ledger
	a.Audit()
	l.SnapshotsTaken++
	summary := &Summary{Heard: l.AllHeard(), Renewed: l.Renewed, Clock: l.Clock}
	verdict := &Views{Floor: l.Floor, Counter: l.Counter, Mark: l.Mark, Absorbed: l.Absorbed}
	defaults := mailbox.DefaultFolders()
	for _, id := range l.Touched {
		f := l.Folder(id)
		a.sending(f)
		verdict.Folders = append(verdict.Folders, FolderView{ID: id, View: f.View})
		if f.Fact.Name != "" && !slices.Contains(defaults[:], f.Fact) {
			summary.Folders = append(summary.Folders, f.Fact)
		}
	}
	return summary, verdict
}

// Supplied notes that the peer has installed the last snapshot, or needs none any more.
func (a *Account) Supplied() { a.Ledger.SnapshotOwed, a.Ledger.SnapshotsTaken = false, 0 }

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
	unsent := a.unsent(crossed)
	theirs := a.makeWay(in, verdict, unsent, crossed)
	for _, v := range verdict.Folders {
		f := l.Folder(v.ID)
		f.Era, f.HighWater = v.Era, v.HighWater
		f.ForgetRecent()
	}
	a.mergeSnapshot(in, summary, theirs)
	a.meetRecent(unsent, in.Recent)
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
// It returns the messages that are left to be merged.
func (a *Account) makeWay(in *ledger.Intake, verdict *Views, unsent map[mailbox.ID]bool, crossed uint64) (theirs []*ledger.Message) {
	l := a.Ledger
	shown := map[mailbox.FolderID][]mailbox.Entry{}
	for _, v := range verdict.Folders {
		if f := l.Folder(v.ID); f.Served != 0 && f.Era == v.Era { // in another era, the same number may mean another message
			shown[v.ID] = a.shownAlone(f)
		}
	}
	ours, theirs := l.Replace(in, unsent)
	for _, f := range l.Folders() {
		a.hideStale(f, shown[f.ID()])
	}
	a.doubt(ours, unsent)
	l.Log(min(l.Stored, crossed), func(ch *ledger.Change) bool {
		if ch.Own {
			l.NoteHeard(ch.Position)
		}
		return true
	})
	a.reborn()
	return theirs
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
		a.Ledger.SetPlaces(a.Ledger.Message(m.ID), m)
	}
}

// meetRecent drops the doubles of the deliveries that came in bulk: those that we have taken meanwhile, and those that
// our lost disk had filed, and was to drop. It reads only the deliveries that can have one.
func (a *Account) meetRecent(unsent map[mailbox.ID]bool, recent []ledger.Filed) {
	ours := map[mailbox.ID]bool{}
	for _, id := range slices.SortedFunc(maps.Keys(unsent), func(x, y mailbox.ID) int { return bytes.Compare(x[:], y[:]) }) {
		if m := a.Ledger.Message(id); m != nil {
			ours[cmp.Or(m.Repeats, id)] = true
			a.dropDoubles(m)
			a.dropIfDouble(m)
		}
	}
	twins := slices.ContainsFunc(a.Ledger.Folders(), func(f *ledger.Folder) bool { return f.Fact.Merged != 0 })
	for _, r := range recent {
		filedHereToo := len(ours) > 0 && ours[r.Message.CopiedTo(r.Folder)]
		if filedHereToo || twins && r.Folder != mailbox.InboxID {
			a.dropDoubles(a.Ledger.Message(r.Message))
		}
		if r.StandsIn {
			a.dropIfDouble(a.Ledger.Message(r.Message))
		}
	}
}
