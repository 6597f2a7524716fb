package main

import (
	"slices"
	"strings"
)

// Names is what the registrars have done, over the whole run.
type Names struct {
	changes    map[int][]*Event // each registrar's commands that took effect, in order
	granted    map[owner]bool
	letters    map[string]*sent // by token
	mail       map[owner][]*sent
	validities map[string]map[int]uint32 // a name's owners, and the UIDVALIDITY of each
}

type owner struct{ registrar, number int }

// sent is a delivery to a registrar's name.
type sent struct {
	*Event
	owners []int // who may have had the name
}

func newNames() Names {
	return Names{map[int][]*Event{}, map[owner]bool{}, map[string]*sent{}, map[owner][]*sent{}, map[string]map[int]uint32{}}
}

// knows reports whether an event's side had to know of a command on accounts. One that could not reach the peer follows when they link.
func (r *Round) knows(e, change *Event) bool {
	return change.End < e.Start && (change.On || change.Side == e.Side || change.Round < e.Round ||
		slices.ContainsFunc(r.windows, func(w window) bool { return max(w.from, change.End)+second < min(w.to, e.Start) }))
}

// possible returns the commands of which any may have been the last that an event's side had heard of. One with no Flag stands for none.
func (r *Round) possible(e *Event) []*Event {
	changes := []*Event{{}}
	for _, c := range r.names.changes[e.Account] {
		if r.knows(e, c) {
			changes = []*Event{c}
		} else if c.Start < e.End {
			changes = append(changes, c)
		}
	}
	return changes
}

func gives(change *Event, name string) bool { return change.Folder == name && change.Flag != "remove" }

func (r *Round) judgeOwners() {
	n := r.names
	for _, e := range r.of("account") {
		if e.Flag == "grant" {
			n.granted[owner{e.Account, e.Count}] = true
		} else if e.Outcome == done && e.Flag != "erase" {
			n.changes[e.Account] = append(n.changes[e.Account], e)
		}
	}
	for _, e := range r.of("letter") {
		changes, l := r.possible(e), &sent{Event: e}
		for _, c := range changes {
			if gives(c, e.Folder) && !slices.Contains(l.owners, c.Count) {
				l.owners = append(l.owners, c.Count)
			}
		}
		n.letters[e.Mail[0].Token] = l
		r.want(e.Outcome != done || l.owners != nil, "D29", e, "%v was taken for a name that nobody had, after %v", e, changes)
		r.want(e.Outcome != refused || slices.ContainsFunc(changes, func(c *Event) bool { return !gives(c, e.Folder) }), "D29", e, "%v got %q, after %v", e, e.Text, changes)
		if len(l.owners) == 1 && r.sure(e) {
			n.mail[owner{e.Account, l.owners[0]}] = append(n.mail[owner{e.Account, l.owners[0]}], l)
		}
	}
	for _, e := range r.of("entry") {
		changes := r.possible(e)
		right := func(c *Event) bool { return gives(c, e.Folder) && tenureOf(c) == tenureOf(e) }
		r.want(e.Outcome != done || slices.ContainsFunc(changes, right), "D29", e, "%v let in %v, after %v", e, tenureOf(e), changes)
		r.want(!strings.Contains(e.Text, "AUTHENTICATIONFAILED") || slices.ContainsFunc(changes, func(c *Event) bool { return !right(c) }),
			"D29", e, "%v refused the right password of %v, after %v", e, tenureOf(e), changes)
	}
	for _, e := range r.of("stay") {
		i := slices.IndexFunc(n.changes[e.Account], func(c *Event) bool { return r.ends(c, e) })
		r.want(e.Outcome != done || i < 0, "D29", e, "%v, of %v since %v, went on after %v", e, tenureOf(e), e.Known, n.changes[e.Account][max(0, i)])
	}
	for _, e := range r.of("inbox") {
		r.judgeInbox(e)
	}
}

// ends reports whether a command had to have ended a session by the time that it was used.
func (r *Round) ends(change, stay *Event) bool {
	if change.Start < stay.Known || change.Count != stay.Count {
		return false
	}
	switch change.Flag {
	case "passwd":
		return r.knows(stay, change)
	case "remove": // a side that hears of it late may hear of its undoing too
		return r.knows(stay, change) && (change.On || change.Side == stay.Side || slices.Equal(r.possible(stay), []*Event{change}))
	case "rename": // no time is promised, and the server lets the account file settle first
		earlier := *stay
		earlier.Start -= 2 * second
		return r.knows(&earlier, change)
	}
	return false
}

func (r *Round) judgeInbox(e *Event) {
	n, who, shown := r.names, owner{e.Account, e.Count}, map[string]bool{}
	for _, m := range e.Mail {
		l := n.letters[m.Token]
		r.want(l != nil && l.Account == e.Account && slices.Contains(l.owners, e.Count), "D29", e, "%v shows owner %d %s, which was another's: %v", e, e.Count, m.Token, l)
		r.want(!shown[m.Token], "D29", e, "%v shows %s twice", e, m.Token)
		shown[m.Token] = true
	}
	for _, l := range n.mail[who] {
		if r.calm(e) && l.End < e.Start {
			r.want(shown[l.Mail[0].Token], "D29", e, "%v of owner %d lacks %s, %v", e, e.Count, l.Mail[0].Token, l.Event)
		}
	}
	r.want(!e.On || n.granted[who], "D29", e, "%v: owner %d has rights that only another was given", e, e.Count)
	if n.validities[e.Folder] == nil {
		n.validities[e.Folder] = map[int]uint32{}
	}
	for earlier, validity := range n.validities[e.Folder] {
		r.want(earlier >= e.Count || validity < e.Validity, "D29", e, "%v: owner %d has UIDVALIDITY %d, and owner %d had %d", e, e.Count, e.Validity, earlier, validity)
	}
	n.validities[e.Folder][e.Count] = max(n.validities[e.Folder][e.Count], e.Validity)
}
