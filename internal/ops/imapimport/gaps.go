package imapimport

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/support/client"
)

const errInDoubt = refusal("the source has numbered the folder anew, and can't read or list all of it, so mail could be lost or come twice; repair the folder there, and run again")

// gaps is what a folder's import does apart from the order of UIDs.
type gaps struct {
	skipped client.Set      // under these the source has, or may have, mail that no run has brought
	late    []mailbox.Entry // an earlier run has left them out, and they can now be read
}

func (f folder) hasGaps() bool { return len(f.unreadable)+f.unlisted.count > 0 }

func skippedIn(last mailbox.Arrival) client.Set {
	set, _ := client.ParseSet(last.Skipped) // "" is no set
	return set
}

// takeLate moves those out of the source's messages.
func (g *gaps) takeLate(theirs []mailbox.Entry, last mailbox.Arrival) []mailbox.Entry {
	for _, r := range skippedIn(last) {
		through := below(theirs, mailbox.UID(r.Last)+1)
		g.late = append(g.late, through[len(below(through, mailbox.UID(r.First))):]...)
	}
	return slices.DeleteFunc(theirs, func(e mailbox.Entry) bool { return entryAt(g.late, e.UID) != nil })
}

// spare deals with the messages that the source doesn't give. One that an earlier run has brought must not pass for deleted, and any other is still owed.
func (g *gaps) spare(in *merge.Import, f folder, here local) error {
	absent := joined(append(setOf(f.unreadable), f.unlisted.uids...))
	if len(common(absent, between(in.From, in.Repeats))) > 0 || in.Rewinds && f.unlisted.count > 0 {
		return errInDoubt
	}
	old := common(absent, between(1, in.From))
	owed := common(old, skippedIn(here.last))
	g.skipped = append(owed, common(absent, between(in.From, math.MaxUint32))...)
	in.Vanished = slices.DeleteFunc(in.Vanished, func(uid mailbox.UID) bool {
		stillThere := old.Contains(uint32(uid))
		if stillThere {
			in.Census = counting(in.Census, *entryAt(here.Entries, uid))
		}
		return stillThere || f.unlisted.count > 0 // a source that miscounts may misnumber too
	})
	if !slices.Equal(old, owed) || f.unlisted.count > 0 {
		in.Removed = nil // which have UIDs of ours, so any may be one of those
	}
	return nil
}

// tell adds them to a batch. The late ones come with the last, so that all others keep their UIDs.
func (g *gaps) tell(in *merge.Import, isLast bool) {
	skipped := common(g.skipped, between(1, in.Through))
	if !isLast {
		in.Skipped = spell(append(skipped, setOf(uidsOf(g.late))...))
		return
	}
	in.Skipped, in.Late = spell(skipped), g.late
	for _, e := range g.late {
		in.Census = counting(in.Census, e)
	}
}

// counting returns a census with one more message.
func counting(c mailbox.Census, e mailbox.Entry) mailbox.Census {
	c.Count, c.Newest = c.Count+1, max(c.Newest, e.Date)
	if e.UID > c.Last {
		c.Last, c.LastDate = e.UID, e.Date
	}
	return c
}

func uidsOf(entries []mailbox.Entry) (uids []mailbox.UID) {
	for _, e := range entries {
		uids = append(uids, e.UID)
	}
	return uids
}

func setOf(uids []mailbox.UID) (set client.Set) {
	for _, uid := range uids {
		set = append(set, client.Range{First: uint32(uid), Last: uint32(uid)})
	}
	return set
}

// between returns the UIDs from one, and below another.
func between(from, next mailbox.UID) client.Set {
	if from >= next {
		return nil
	}
	return client.Set{{First: uint32(from), Last: uint32(next - 1)}}
}

// joined returns a set in order, and in as few runs as can be.
func joined(set client.Set) (runs client.Set) {
	for _, r := range slices.SortedFunc(slices.Values(set), func(x, y client.Range) int { return cmp.Compare(x.First, y.First) }) {
		last := len(runs) - 1
		if last >= 0 && r.First-1 <= runs[last].Last {
			runs[last].Last = max(runs[last].Last, r.Last)
		} else {
			runs = append(runs, r)
		}
	}
	return runs
}

// common returns what two sets share. Both are in order.
func common(x, y client.Set) (both client.Set) {
	for len(x) > 0 && len(y) > 0 {
		r := client.Range{First: max(x[0].First, y[0].First), Last: min(x[0].Last, y[0].Last)}
		if r.First <= r.Last {
			both = append(both, r)
		}
		if x[0].Last == r.Last {
			x = x[1:]
		} else {
			y = y[1:]
		}
	}
	return both
}

// spell writes a set as IMAP does.
func spell(set client.Set) string {
	var runs []string
	for _, r := range joined(set) {
		run := fmt.Sprint(r.First)
		if r.Last > r.First {
			run += fmt.Sprint(":", r.Last)
		}
		runs = append(runs, run)
	}
	return strings.Join(runs, ",")
}
