package history

import (
	"cmp"
	"maps"
	"slices"
)

// placement is a message in a folder, as one side showed it.
type placement struct {
	message, folder string
	side            Side
}

// showing is how long one UID is known to have lasted.
type showing struct {
	first Time // the earliest end of a request that saw it
	last  Time // the latest start of one
	// agreed says that a linked pair showed it, so that no break explains its loss.
	agreed bool
}

// checkRenumbering checks that each new UID for a message has a break of its own to blame.
func (a *account) checkRenumbering() {
	shown := a.showings()
	breaks := map[string][]Span{}
	for _, p := range slices.SortedFunc(maps.Keys(shown), func(x, y placement) int {
		return cmp.Or(cmp.Compare(x.message, y.message), cmp.Compare(x.folder, y.folder), cmp.Compare(x.side, y.side))
	}) {
		if _, ok := breaks[p.folder]; !ok {
			breaks[p.folder] = a.promotingBreaks(p.folder)
		}
		unused, explained := a.causes(a.messages[p.message], breaks[p.folder]), true
		rescues := len(a.messages[p.message].escaped) // each is new mail, with a new UID
		rescuers := a.messages[p.message].rescuers(p.folder)
		uids := slices.Sorted(maps.Keys(shown[p]))
		for i := 1; i < len(uids); i++ {
			old := shown[p][uids[i-1]]
			window := Span{old.last, shown[p][uids[i]].first}
			if at := slices.IndexFunc(rescuers, func(removal effect) bool { return removal.on(p.side).overlaps(window) }); at >= 0 {
				rescuers = slices.Delete(rescuers, at, at+1)
				a.Rescued++
			} else {
				a.Renumbered++
			}
			explains := func(c cause) bool { return c.overlaps(window) && (c.withdraws || !old.agreed) }
			if at := slices.IndexFunc(unused, explains); at >= 0 {
				unused = unused[at+1:]
			} else if rescues > 0 {
				rescues--
			} else {
				explained = false
			}
		}
		if !a.holds(Renumbering, explained) {
			a.blame(Renumbering, a.about(p.message), "had the UIDs %v in %s on %s (the last by %v), more than the breaks with readers on both sides explain",
				uids, p.folder, p.side, shown[p][uids[len(uids)-1]].first)
		}
	}
}

// A cause is a break that may cost a message one UID.
type cause struct {
	Span
	withdraws bool // even one that the sides had agreed on
}

// causes lists them in order, each once, whether it may promote the message or withdraw it or both.
func (a *account) causes(m *message, promoting []Span) (causes []cause) {
	for _, ep := range a.episodes {
		for i, start := range ep.breaks {
			next := ep.End
			if i+1 < len(ep.breaks) {
				next = ep.breaks[i+1] - 1
			}
			if at := slices.IndexFunc(m.withdrawals, func(w withdrawal) bool { return start <= w.Start && w.Start <= next }); at >= 0 {
				causes = append(causes, cause{Span{start, max(ep.End, m.withdrawals[at].End)}, true})
			} else if span := (Span{start, ep.End}); slices.Contains(promoting, span) {
				causes = append(causes, cause{span, false})
			}
		}
	}
	return causes
}

// showings collects the UIDs of messages that were put in a folder just once, since each placement gets its own.
func (a *account) showings() map[placement]map[uint32]showing {
	shown := map[placement]map[uint32]showing{}
	note := func(e *Event, name, folder string, uid uint32) {
		m := a.messages[name]
		if m == nil || !a.folders.fixed(folder) || count(m.everPlaced(), folder) != 1 {
			return
		}
		p := placement{name, folder, e.Side}
		if shown[p] == nil {
			shown[p] = map[uint32]showing{}
		}
		s, ok := shown[p][uid]
		if !ok {
			s.first = never
		}
		if s.first = min(s.first, e.End); e.Op != Watch { // an open session may lag behind
			s.last = max(s.last, e.Start)
			s.agreed = s.agreed || len(a.threats(Span{e.Start, e.End.add(Calm)})) == 0
		}
		shown[p][uid] = s
	}
	for _, e := range a.events {
		if e.Placed.UID != 0 {
			note(e, e.Message, e.target(), e.Placed.UID)
		}
		if e.View != nil && e.Op != Cache {
			for _, entry := range e.View.Entries {
				note(e, entry.Message, e.Folder, entry.UID)
			}
		}
	}
	return shown
}

// promotingBreaks lists the breaks after which the folder may be promoted, each until it is certainly repaired.
func (a *account) promotingBreaks(folder string) []Span {
	var breaks []Span
	for _, ep := range a.episodes {
		marked := Span{ep.ahead, ep.End}
		if ep.lostDisk() || ep.split() && a.served(folder, A, marked) && a.served(folder, B, marked) {
			for _, start := range ep.breaks {
				breaks = append(breaks, Span{start, ep.End})
			}
		}
	}
	return breaks
}

// served reports whether side may have given an IMAP response about the folder during s.
func (a *account) served(folder string, side Side, s Span) bool {
	return slices.ContainsFunc(a.events, func(e *Event) bool {
		return e.Side == side && e.overlaps(s) && e.Op != Deliver && e.Outcome != Unreached && slices.Contains(e.folders(), folder)
	})
}

func count(names []string, name string) int {
	n := 0
	for _, each := range names {
		if each == name {
			n++
		}
	}
	return n
}
