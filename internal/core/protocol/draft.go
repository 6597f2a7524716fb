package protocol

import (
	"cmp"
	"slices"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

// If a link ends when the leader has promoted a folder and the follower has not, each goes on to show its own UIDs, and the
// next join must promote all of it again. No protocol can do without that moment, but it can be short, however much is promoted.
// So the bulk of such a verdict crosses first, as a draft: the entries without their numbers, which the follower keeps in
// memory. Only once it has them all does the leader join, and the verdict then names them in a few runs.
// Its clients have waited for the draft, and wait for that verdict's acknowledgement too, so as to see no UID that a crash would waste.
//
// A draft decides nothing, and is no more than a way to spell a verdict. If the link ends first, both views are as they were.

// Draft is some entries that the coming verdict will probably have.
type Draft struct {
	Known   int // how many came before these; 0 starts afresh
	Entries []mailbox.Entry
}

// Code implements codec.Record.
func (d *Draft) Code(c *codec.Coder) {
	codec.Int(c, 1, &d.Known)
	codec.List(c, 2, &d.Entries)
}

// Run is consecutive UIDs of a verdict that have one modseq. They have vanished, or are consecutive entries of the draft.
type Run struct {
	Folder int // its place in the verdict
	UID    mailbox.UID
	ModSeq mailbox.ModSeq
	Count  int
	From   int            // the first entry's place in the draft, counting from 1; or 0 if they have vanished
	Why    mailbox.Reason // they have
}

// Code implements codec.Record.
func (r *Run) Code(c *codec.Coder) {
	codec.Int(c, 1, &r.Folder)
	codec.Int(c, 2, &r.UID)
	codec.Int(c, 3, &r.ModSeq)
	codec.Int(c, 4, &r.Count)
	codec.Int(c, 5, &r.From)
	codec.Int(c, 6, &r.Why)
}

// maxSpelled is far more UIDs than a part of a verdict has. It bounds what a few bytes from the peer can cost.
const maxSpelled = 1 << 20

// at returns the run's nth UID, as a run of one.
func (r Run) at(n int) Run {
	if r.UID, r.Count = r.UID+mailbox.UID(n), 1; r.From != 0 {
		r.From += n
	}
	return r
}

// extend adds a run of one.
func extend(runs []Run, next Run) []Run {
	if n := len(runs); n > 0 && runs[n-1].at(runs[n-1].Count) == next {
		runs[n-1].Count++
		return runs
	}
	return append(runs, next)
}

// drafting is the leader's side of a draft. Mail goes on coming while that crosses, so it takes several passes over the log.
type drafting struct {
	forecast merge.Forecast
	places   map[string]int // of the entries that have been sent, by their spelling; see Run.From
	through  uint64         // how much of the log they are from
	goal     uint64         // where this pass ends
	lines    uint64         // how long it is
}

func spelling(e mailbox.Entry) string {
	e.UID, e.ModSeq = 0, 0
	return string(codec.Append(nil, &e))
}

// worthWaiting reports whether clients should wait for a draft, and then for its verdict. Each round trip waits for both machines, and a draft
// saves only the link's time. Nor may it take for ever, as it would while our mail comes faster than its facts can cross.
func (a *Account) worthWaiting() bool {
	return !a.place.lagging && (a.draftBegan == 0 || a.place.now < a.draftBegan+a.side.longestQueue())
}

// drafted sends more of the draft, if the report calls for one, and reports whether the join may begin.
func (a *Account) drafted() bool {
	if a.urgent && !a.worthWaiting() {
		return true
	}
	few := uint64(a.sizes().undrafted)
	if a.draft == nil {
		if !a.bothSound() || a.Ledger.Seq-a.Ledger.Covered <= few {
			return true
		}
		forecast, promotes := a.Rules.Foresee(a.report)
		if !promotes {
			return true
		}
		a.draftBegan = a.place.now
		a.draft = &drafting{forecast: forecast, places: map[string]int{}, through: a.Ledger.Covered, goal: a.Ledger.Seq, lines: a.Ledger.Seq - a.Ledger.Covered}
	}
	d := a.draft
	if d.through >= d.goal {
		if len(a.unanswered) > 0 {
			return false
		}
		// Each pass must halve what is left, or a busy account on a narrow link would never join.
		left := a.Ledger.Seq - d.through
		if left <= few || left > d.lines/2 {
			a.promoting = true
			a.urgent = true // the verdict must not queue behind other accounts' backlog
			return true
		}
		d.goal, d.lines = a.Ledger.Seq, left
	}
	if a.send(); a.maySendPart() {
		a.sendDraft(d)
	}
	return false
}

// sendDraft sends a slice of the log's entries. It sends a message even if there are none, as the answer shows that all our facts have crossed.
func (a *Account) sendDraft(d *drafting) {
	var entries []mailbox.Entry
	entries, d.through = a.Rules.Draft(d.forecast, d.through, a.sizes().slice)
	for more := true; more; more = len(entries) > 0 {
		part := &Draft{Known: len(d.places)}
		for ; len(entries) > 0 && len(part.Entries) < a.sizes().part; entries = entries[1:] {
			// Long lists of keywords are left to the glossary, or the draft would be many times the size of the verdict.
			if e := entries[0]; e.Weight() == 1 && d.places[spelling(e)] == 0 {
				part.Entries = append(part.Entries, e)
				d.places[spelling(e)] = part.Known + len(part.Entries)
			}
		}
		a.next.Draft, a.due = part, true
		a.speak()
		a.unanswered = append(a.unanswered, a.numbered)
	}
	a.unfinished = true
}

// abridge moves all that it can of a message's verdict to runs.
func (d *drafting) abridge(m *Message) {
	bare := *m.Verdict
	bare.Folders = slices.Clone(bare.Folders)
	for i := range bare.Folders {
		f := &bare.Folders[i]
		for _, v := range f.Vanished {
			m.Runs = extend(m.Runs, Run{Folder: i, UID: v.UID, ModSeq: v.ModSeq, Count: 1, Why: v.Why})
		}
		var rest []mailbox.Entry
		for _, e := range f.Entries {
			if place := d.places[spelling(e)]; place != 0 {
				m.Runs = extend(m.Runs, Run{Folder: i, UID: e.UID, ModSeq: e.ModSeq, Count: 1, From: place})
			} else {
				rest = append(rest, e)
			}
		}
		f.Delta = mailbox.Delta{Entries: rest}
	}
	m.Verdict = &bare
}

// sketch is the follower's side of a draft: its entries so far. It outlasts a term, as a verdict may still be on its way when that ends.
type sketch []mailbox.Entry

// restore keeps a message's draft, and undoes abridge. It reports false if either doesn't fit what has come, which takes a bug.
func (s *sketch) restore(m *Message) bool {
	if d := m.Draft; d != nil {
		if d.Known != 0 && d.Known != len(*s) {
			return false
		}
		*s = append((*s)[:d.Known], d.Entries...)
	}
	if m.Verdict == nil {
		return len(m.Runs) == 0
	}
	fits := len(m.Runs) == 0 || s.fill(m.Verdict.Folders, m.Runs)
	if !m.More {
		*s = nil
	}
	return fits
}

func (s *sketch) fill(folders []merge.FolderView, runs []Run) bool {
	room := maxSpelled
	for _, r := range runs {
		if r.Folder < 0 || r.Folder >= len(folders) || r.Count < 1 || r.Count > room || r.From < 0 || r.From != 0 && r.From-1 > len(*s)-r.Count {
			return false
		}
		room -= r.Count
		f := &folders[r.Folder]
		for n := range r.Count {
			if one := r.at(n); one.From == 0 {
				f.Vanished = append(f.Vanished, mailbox.Vanished{UID: one.UID, ModSeq: one.ModSeq, Why: one.Why})
			} else {
				e := (*s)[one.From-1]
				e.UID, e.ModSeq = one.UID, one.ModSeq
				f.Entries = append(f.Entries, e)
			}
		}
	}
	for _, f := range folders {
		slices.SortFunc(f.Entries, func(x, y mailbox.Entry) int { return cmp.Compare(x.UID, y.UID) })
	}
	return true
}
