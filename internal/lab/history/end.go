package history

import (
	"fmt"
	"maps"
	"slices"
)

// Survey is all the folders of an account on one side.
type Survey map[string]*View

// Differs describes the first difference from another survey, or returns "" if there is none.
func (s Survey) Differs(other Survey) string {
	folders, others := slices.Sorted(maps.Keys(s)), slices.Sorted(maps.Keys(other))
	if !slices.Equal(folders, others) {
		return fmt.Sprintf("the folders %q against %q", folders, others)
	}
	for _, folder := range folders {
		x, y := s[folder], other[folder]
		if x.Validity != y.Validity || x.Next != y.Next || x.ModSeq != y.ModSeq {
			return fmt.Sprintf("%s: UIDVALIDITY, UIDNEXT and HIGHESTMODSEQ are %d %d %d against %d %d %d",
				folder, x.Validity, x.Next, x.ModSeq, y.Validity, y.Next, y.ModSeq)
		}
		same := func(p, q Entry) bool {
			return sameFlags(p, q) && p.ModSeq == q.ModSeq && p.Date == q.Date && p.Size == q.Size
		}
		if difference := differs(x, y, same); difference != "" {
			return folder + ": " + difference
		}
	}
	return ""
}

func sameFlags(x, y Entry) bool { return x.Message == y.Message && slices.Equal(x.Flags, y.Flags) }

// differs compares two views entry by entry. An absent entry is the zero Entry.
func differs(x, y *View, same func(x, y Entry) bool) string {
	for _, entry := range slices.Concat(x.Entries, y.Entries) {
		p, _ := x.Find(entry.UID)
		q, _ := y.Find(entry.UID)
		if !same(p, q) {
			return fmt.Sprintf("%+v against %+v", p, q)
		}
	}
	return ""
}

// checkEnd checks that the sides converged in time, and on the right thing.
func (a *account) checkEnd() {
	for _, e := range a.events {
		if e.Op != Settle {
			continue
		}
		a.LongestSettle = max(a.LongestSettle, e.Length())
		if !a.holds(Converges, e.Outcome == OK && e.Length() <= ConvergeLimit) {
			a.blame(Converges, a.name, "no agreement %v after %v: %s", e.Length(), e.Start, e.Reply)
		}
	}
	final := map[Side]Survey{A: {}, B: {}}
	for _, look := range a.looks {
		if look.Final {
			final[look.Side][look.Folder] = look.View
		}
	}
	if !a.holds(Converges, a.settled != never && len(final[A]) > 0 && len(final[B]) > 0) {
		a.blame(Converges, a.name, "the record doesn't end with a survey of both sides")
		return
	}
	if difference := final[A].Differs(final[B]); !a.holds(Identical, difference == "") {
		a.blame(Identical, a.name, "a and b differ: %s", difference)
	}
	for _, side := range Sides() {
		a.checkCounts(side, final[side])
	}
	for _, e := range a.events {
		if e.Op == Cache {
			a.checkCache(e, final[e.Side][e.Folder])
		}
	}
}

// checkCounts checks that a side ends up with each message as often as it should.
func (a *account) checkCounts(side Side, survey Survey) {
	found := map[string][]string{}
	for _, folder := range slices.Sorted(maps.Keys(survey)) {
		for _, entry := range survey[folder].Entries {
			found[entry.Message] = append(found[entry.Message], folder)
		}
	}
	end := &Event{Side: side, Span: Span{never + 1, never + 1}}
	for _, name := range slices.Sorted(maps.Keys(a.messages)) {
		m, folders := a.messages[name], found[name]
		if !m.single() {
			a.checkCopies(name, end, folders)
			continue
		}
		if m.mustExist(end) && !a.holds(Kept, len(folders) > 0) {
			a.blame(Kept, a.about(name), "nowhere on %s at the end, after %v", side, m.origin)
		}
		if move := a.escape(m); move != nil && len(m.removals) > 0 && !a.holds(Kept, len(folders) > 0) {
			a.blame(Kept, a.about(name), "nowhere on %s at the end, though nobody deleted it after %v", side, move)
		}
		if !a.holds(Once, len(folders) <= 1) {
			a.blame(Once, a.about(name), "ends up in %q on %s", folders, side)
		}
	}
}

// checkCopies bounds the number of a message's copies, in all and in each folder.
func (a *account) checkCopies(name string, end *Event, found []string) {
	m := a.messages[name]
	var made []string
	if m.arrived(end) {
		made = append(made, m.folder.initial)
	}
	for _, c := range m.copies {
		if c.certain {
			made = append(made, c.target())
		}
	}
	least, most := len(made)-len(m.removals), 1+len(m.copies)
	if m.removal(end) != nil {
		most-- // several EXPUNGEs may all have hit one copy
	}
	var left []string
	for _, removal := range m.removals {
		left = append(left, removal.Folder)
		if removal.Op == Delete {
			least = 0
		}
	}
	for _, move := range m.folder.writes {
		left = append(left, move.Folder)
	}
	ok := least <= len(found) && len(found) <= most
	for _, folder := range made {
		ok = ok && (!a.folders.fixed(folder) || count(found, folder) >= count(made, folder)-count(left, folder))
	}
	if !a.holds(Copies, ok) {
		a.blame(Copies, a.about(name), "ends up in %q on %s; it was put in %q, and perhaps taken from %q", found, end.Side, made, left)
	}
}

// checkCache compares what a client believes with the final view of the side that it last used.
func (a *account) checkCache(cache *Event, final *View) {
	difference := "the folder is gone, or has another UIDVALIDITY"
	if final != nil && final.Validity == cache.View.Validity {
		difference = differs(cache.View, final, func(cached, real Entry) bool {
			// Nothing tells this client that a lost disk took a deletion with it.
			return sameFlags(cached, real) || cache.Client == Follower && cached.UID == 0 && a.removalAtRisk(real.Message)
		})
	}
	if !a.holds(Caches, difference == "") {
		a.blame(Caches, a.about(fmt.Sprintf("%s %s cache", cache.Folder, cache.Client)), "differs from %s: %s", cache.Side, difference)
	}
}
