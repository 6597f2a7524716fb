package merge

import (
	"slices"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Reports and verdicts are read, sent and stored in parts of bounded size, so that no account is too large to cross.

// Bookmark is how far a report or a verdict has been read. The zero value is its start.
type Bookmark struct {
	folders map[mailbox.FolderID]ledger.Cursor // nil until it takes more than one part
}

// NextPart returns about room more entries of this side's views beyond the agreed point. The views may change between
// parts. Once none is left, the part is the last, unless wait says that more changes are coming; it then names every folder.
func (a *Account) NextPart(b *Bookmark, room int, wait bool) (part *Views, last bool) {
	return a.nextPart(b, room, wait, false)
}

// NextOfLaterVerdict is NextPart for a follower that has stored an earlier verdict of this term, and so has every entry that is agreed.
func (a *Account) NextOfLaterVerdict(b *Bookmark, room int, wait bool) (part *Views, last bool) {
	return a.nextPart(b, room, wait, a.Ranges)
}

func (a *Account) nextPart(b *Bookmark, room int, wait, inGroups bool) (part *Views, last bool) {
	part = a.noViews()
	cursors := make([]ledger.Cursor, len(a.Ledger.Touched))
	for i, id := range a.Ledger.Touched {
		f := a.Ledger.Folder(id)
		a.sending(f)
		cursors[i] = b.folders[id]
		part.Folders = append(part.Folders, FolderView{ID: id, View: f.View})
		v := &part.Folders[i]
		var groups *[]ledger.Group
		if inGroups {
			groups = &v.Groups
		}
		v.Delta = a.Ledger.Unagreed(f, &cursors[i], &room, groups)
	}
	if room > 0 && !wait {
		return part, true
	}
	b.folders = make(map[mailbox.FolderID]ledger.Cursor, len(cursors))
	for i, id := range a.Ledger.Touched {
		b.folders[id] = cursors[i]
	}
	part.Folders = slices.DeleteFunc(part.Folders, func(f FolderView) bool { return len(f.Entries)+len(f.Vanished)+len(f.Groups) == 0 })
	return part, false
}

func (a *Account) noViews() *Views {
	return &Views{Floor: a.Ledger.Floor, Counter: a.Ledger.Counter, Mark: a.Ledger.Mark, Absorbed: a.Ledger.Absorbed}
}

// Reached is the last entry that a side has stored of a folder, from verdicts that broke off.
type Reached struct {
	Folder mailbox.FolderID
	Era    uint32
	ModSeq mailbox.ModSeq
	UID    mailbox.UID
}

// Code implements codec.Record.
func (r *Reached) Code(c *codec.Coder) {
	codec.Int(c, 1, &r.Folder)
	codec.Int(c, 2, &r.Era)
	codec.Int(c, 3, &r.ModSeq)
	codec.Int(c, 4, &r.UID)
}

// HasOnlyPeersViews reports whether they were emptied, and have had nothing since but parts of the sound side's verdicts.
func (a *Account) HasOnlyPeersViews() bool {
	l := a.Ledger
	served := func(id mailbox.FolderID) bool { return l.Folder(id).Served != 0 }
	return l.Rebuilding && !l.Partial && !slices.ContainsFunc(l.Touched, served)
}

// ReportProgress is the whole report of such a side. Its entries could tell the leader nothing, so it says only how far they go.
// The verdict goes on from there, or it would never end on a link that breaks more often than it takes to cross.
func (a *Account) ReportProgress() *Views {
	report := a.noViews()
	for _, id := range a.Ledger.Touched {
		f := a.Ledger.Folder(id)
		report.Folders = append(report.Folders, FolderView{ID: id, View: f.View})
		modseq, uid := a.Ledger.LastEntry(f)
		if uid != 0 {
			report.Reached = append(report.Reached, Reached{id, f.Era, modseq, uid})
		}
	}
	return report
}

// StartOfVerdict returns where the answer to a report begins. Whatever has changed since the last one broke off has a later modseq.
func (a *Account) StartOfVerdict(report *Views) (b Bookmark) {
	if len(report.Reached) > 0 {
		b.folders = map[mailbox.FolderID]ledger.Cursor{}
	}
	for _, r := range report.Reached {
		f := a.Ledger.Folder(r.Folder)
		if f.Era == r.Era {
			b.folders[r.Folder] = f.CursorAfter(r.ModSeq, r.UID)
		}
	}
	return b
}

// ApplyPart stores a part of a verdict that is not the last. Nothing is agreed until that comes, and the link may end
// first. So the view must stay one that this side can serve alone: it has only numbers that the leader has issued, and
// the log names each message that it shows otherwise than its facts say.
func (a *Account) ApplyPart(part *Views) {
	a.raiseCounters(part)
	for i := range part.Folders {
		v := &part.Folders[i]
		f := a.Ledger.Folder(v.ID)
		due := messagesOf(slices.Concat(v.Entries, a.Ledger.Find(f, uidsOf(v.Vanished))))
		if v.Era != f.Era || v.Validity != f.Validity {
			f.Validity, a.Ledger.TreeStale = v.Validity, true // its numbers must never be shown under the old one
			a.Ledger.Show(f, v.Name)
		}
		if f.Served != f.ShownUnder {
			f.ShownBelow, f.ShownUnder = f.Next, f.Served
		}
		a.recheck(f, append(due, a.take(f, v)...))
	}
}

// recheck logs those of some messages that a view has otherwise than their facts say, for whoever numbers next.
func (a *Account) recheck(f *ledger.Folder, ids []mailbox.ID) {
	for _, id := range ids {
		if m := a.Ledger.Message(id); m != nil && !a.showsAsItIs(f, m) {
			a.log(ledger.Change{Message: id, To: f.ID()}, theirs)
		}
	}
}

// showsAsItIs reports whether a view has a message as its facts say, which may be not at all.
func (a *Account) showsAsItIs(f *ledger.Folder, m *ledger.Message) bool {
	uid := m.UIDIn(f.ID())
	if uid == 0 || !m.ShownIn(f.ID()) {
		return uid == 0 && !m.ShownIn(f.ID())
	}
	e, ok := a.Ledger.Entry(f, uid)
	return ok && slices.Equal(e.Flags, m.FlagsOn()) && m.Left != mailbox.Number{Era: f.Era, UID: uid}
}

// Thin drops from a part of the follower's report the entries that could change nothing in the join: nobody saw them
// there, and ours are the same. After a link that ended in the middle of a long verdict, that is nearly all.
func (a *Account) Thin(part *Views) {
	for i := range part.Folders {
		v := &part.Folders[i]
		if f := a.Ledger.Folder(v.ID); v.Era == f.Era && v.Served <= a.Ledger.Absorbed && !a.OwesResupply() {
			v.Entries = slices.DeleteFunc(v.Entries, func(e mailbox.Entry) bool {
				own, ok := a.Ledger.Entry(f, e.UID)
				return ok && own.ModSeq == e.ModSeq && own.Message == e.Message && slices.Equal(own.Flags, e.Flags)
			})
		}
	}
}

// Gathered is the parts of a report so far. The zero value has none.
type Gathered struct {
	deltas   map[mailbox.FolderID]mailbox.Delta
	keywords map[string]string // each once, as they can be most of a report
}

// Begun reports whether a part has been added.
func (g *Gathered) Begun() bool { return g.deltas != nil }

// Add keeps a part that is not the last.
func (g *Gathered) Add(part *Views) {
	if !g.Begun() {
		*g = Gathered{map[mailbox.FolderID]mailbox.Delta{}, map[string]string{}}
	}
	for _, f := range part.Folders {
		for _, e := range f.Entries {
			for i, flag := range e.Flags {
				if g.keywords[flag] == "" {
					g.keywords[flag] = flag
				}
				e.Flags[i] = g.keywords[flag]
			}
		}
		d := g.deltas[f.ID]
		g.deltas[f.ID] = mailbox.Delta{Entries: append(d.Entries, f.Entries...), Vanished: append(d.Vanished, f.Vanished...)}
	}
}

// Finish returns the whole report, and empties g.
func (g *Gathered) Finish(last *Views) *Views {
	if g.Begun() {
		g.Add(last)
		for i, f := range last.Folders {
			last.Folders[i].Delta = ledger.ByUID(g.deltas[f.ID])
		}
	}
	*g = Gathered{}
	return last
}
