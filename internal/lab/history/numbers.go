package history

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
)

// checkNumbers checks what clients rely on when they cache a UID.
func (a *account) checkNumbers() {
	a.checkSameMessage()
	byFolder := map[string][]*Event{}
	for _, look := range a.looks {
		byFolder[look.Folder] = append(byFolder[look.Folder], look)
	}
	for _, folder := range slices.Sorted(maps.Keys(byFolder)) {
		looks := byFolder[folder]
		a.checkRising(Validity, "UIDVALIDITY", looks, func(v *View) uint64 { return uint64(v.Validity) })
		byValidity := map[uint32][]*Event{}
		for _, look := range looks {
			byValidity[look.View.Validity] = append(byValidity[look.View.Validity], look)
		}
		validities := slices.Sorted(maps.Keys(byValidity))
		if a.folders.fixed(folder) && !a.holds(Validity, len(validities) == 1 || len(validities) == 2 && a.handedOver(folder)) {
			a.blame(Validity, a.about(folder), "had the UIDVALIDITYs %v, with no cause for a change", validities)
		}
		for _, validity := range validities {
			looks := byValidity[validity]
			a.checkRising(Ascending, "UIDNEXT", looks, func(v *View) uint64 { return uint64(v.Next) })
			a.checkRising(Ascending, "HIGHESTMODSEQ", looks, func(v *View) uint64 { return v.ModSeq })
			a.checkNothingBelow(looks)
		}
	}
}

// handedOver reports whether the peer may have first heard of a folder from a restored backup, or from a stand-in.
func (a *account) handedOver(folder string) bool {
	return slices.ContainsFunc(a.folders.created[folder], func(create effect) bool {
		return a.anyFault(create.Span, func(f *Event) bool {
			return f.Fault == LoseDisk && f.Side == create.Side && (create.End < f.AsOf || f.Lodged && create.Start < f.End) &&
				!slices.ContainsFunc(a.events, func(e *Event) bool {
					return e.Side == f.Side.Other() && e.Folder == folder && e.View != nil && e.End < f.Start
				})
		})
	})
}

// checkSameMessage has no exceptions: a number names one message, of one date and size, for ever.
func (a *account) checkSameMessage() {
	type number struct {
		folder string
		Number
	}
	type naming struct {
		Entry
		by *Event
	}
	first := map[number]naming{}
	note := func(e *Event, folder string, validity uint32, entry Entry) {
		key := number{folder, Number{validity, entry.UID}}
		was, known := first[key]
		dated := was.Date != 0 && entry.Date != 0
		same := was.Message == entry.Message && (!dated || was.Date == entry.Date && was.Size == entry.Size)
		if known && !a.holds(SameMessage, same) {
			a.blame(SameMessage, a.about(fmt.Sprintf("%s %d/%d", folder, validity, entry.UID)),
				"is %+v in %v, but %+v in %v", was.Entry, was.by, entry, e)
		} else if was.Date == 0 {
			first[key] = naming{entry, e}
		}
	}
	for _, e := range a.events {
		switch {
		case e.View != nil && e.Op != Cache:
			for _, entry := range e.View.Entries {
				note(e, e.Folder, e.View.Validity, entry)
			}
		case e.Op == Fetch && e.Outcome == OK:
			note(e, e.Folder, e.Validity, Entry{UID: e.UID, Message: e.Message})
		case e.Placed.UID != 0:
			note(e, e.target(), e.Placed.Validity, Entry{UID: e.Placed.UID, Message: e.Message})
		}
	}
}

// checkRising checks that no look shows a lower value than one that ended before it began.
func (a *account) checkRising(p Promise, what string, looks []*Event, value func(*View) uint64) {
	highest := uint64(0)
	for i, later := range looks {
		now := value(later.View)
		highest = max(highest, now)
		culprit := -1
		if now < highest {
			culprit = slices.IndexFunc(looks[:i], func(earlier *Event) bool {
				// A folder that only a lost disk knew may give its name back to an older one.
				return value(earlier.View) > now && earlier.End < later.Start &&
					!a.apart(earlier, later) && !(p == Validity && a.atRisk(earlier))
			})
		}
		if !a.holds(p, culprit < 0) {
			a.blame(p, a.about(fmt.Sprintf("%s %s %d", later.Folder, what, now)),
				"shown by %v, after %d by %v", later, value(looks[culprit].View), looks[culprit])
		}
	}
}

// checkNothingBelow checks that a UID which was absent below a shown UIDNEXT stays absent.
func (a *account) checkNothingBelow(looks []*Event) {
	type sighting struct {
		uid  uint32
		side Side
	}
	type last struct {
		uid     uint32
		message string
		look    *Event
	}
	latest := map[sighting]last{}
	for _, look := range looks {
		for _, entry := range look.View.Entries {
			latest[sighting{entry.UID, look.Side}] = last{entry.UID, entry.Message, look}
		}
	}
	lasts := slices.SortedFunc(maps.Values(latest), func(x, y last) int {
		return cmp.Or(cmp.Compare(x.uid, y.uid), byStart(x.look, y.look))
	})
	for _, earlier := range looks {
		if earlier.View.Partial {
			continue
		}
		for _, l := range lasts {
			if l.uid >= earlier.View.Next {
				break
			}
			if l.look.Start <= earlier.End {
				continue
			}
			_, present := earlier.View.Find(l.uid)
			if !a.holds(Ascending, present || a.apart(earlier, l.look) || a.atRisk(earlier) && a.removalAtRisk(l.message)) {
				a.blame(Ascending, a.about(fmt.Sprintf("%s UID %d", earlier.Folder, l.uid)),
					"absent below UIDNEXT %d in %v, but %s in %v", earlier.View.Next, earlier, l.message, l.look)
			}
		}
	}
}

// removalAtRisk reports whether the loss of a disk may have undone a deletion or a move of the message.
func (a *account) removalAtRisk(name string) bool {
	m := a.messages[name]
	return m != nil && (slices.ContainsFunc(m.removals, func(e effect) bool { return a.atRisk(e.Event) }) ||
		slices.ContainsFunc(m.folder.writes, func(w write[string]) bool { return a.atRisk(w.Event) }))
}

// Find returns the entry with this UID.
func (v *View) Find(uid uint32) (Entry, bool) {
	i, ok := slices.BinarySearchFunc(v.Entries, uid, func(e Entry, uid uint32) int { return cmp.Compare(e.UID, uid) })
	if !ok {
		return Entry{}, false
	}
	return v.Entries[i], true
}
