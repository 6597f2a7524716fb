package judge

import (
	"fmt"
	"slices"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Lineage judges a pair whose disks are copied now and then, that then has no sound disk, and to which copies return. It
// goes by what is shown at calm moments, and demands both: nothing is lost that a returned disk held, and no disk revives anything.
//
// The one thing that can't be had is a deletion that only a copy later than all the returned ones knows of.
type Lineage struct {
	report  func(Promise, string)
	lives   map[Letter]*life
	order   []Letter
	copies  int
	reached int // the latest copy that the pair has been given
	broken  bool
}

// Letter is a message of an account.
type Letter struct {
	Account string
	ID      mailbox.ID
}

func (l Letter) String() string { return l.Account + "'s " + Short(l.ID) }

// life is the first copy that has a message, and the first that knows of its deletion. Both are sinceGap for what happened after that.
type life struct {
	born, deleted int
	shown, hidden bool // the second for want of its body, which a client's EXPUNGE takes too
	revived       bool // by a copy, when no disk knew better
}

const sinceGap = -1

// NewLineage returns a judge that calls report for each broken promise.
func NewLineage(report func(Promise, string)) *Lineage {
	return &Lineage{report: report, lives: map[Letter]*life{}}
}

// Copied notes that both disks are copied, and returns the copy's number.
func (j *Lineage) Copied() int {
	j.copies++
	return j.copies
}

// Used takes what is shown after clients have been at work, with no fault, and what is named as lost.
func (j *Lineage) Used(ids, lost []Letter) {
	now, shown := j.copies+1, setOf(ids)
	if j.broken {
		now = sinceGap
	}
	for _, id := range ids {
		if j.lives[id] == nil {
			j.lives[id], j.order = &life{born: now}, append(j.order, id)
		}
	}
	for _, id := range j.order {
		l := j.lives[id]
		hidden := slices.Contains(lost, id)
		if l.shown && !shown[id] || l.hidden && !hidden && !shown[id] {
			l.deleted, l.revived = now, false
		}
		l.shown, l.hidden = shown[id], hidden
	}
}

// Salvaged notes that the best disk that is left is that copy, or with 0 that none is whole.
func (j *Lineage) Salvaged(number int) {
	j.broken = true
	j.TurnedUp(number)
}

// TurnedUp notes that the pair is given a disk of that copy.
func (j *Lineage) TurnedUp(number int) {
	if number <= j.reached {
		return
	}
	j.reached = number
	for _, l := range j.lives {
		l.revived = l.revived || l.born <= number && l.deleted > number
	}
}

// Lacks reports whether mail is missing for want of a later copy, other than what the pair has named as lost.
func (j *Lineage) Lacks() bool {
	for _, l := range j.lives {
		if !l.shown && !l.hidden && l.deleted == 0 {
			return true
		}
	}
	return false
}

// Recovered takes what is shown once the pair is whole again. No client has changed anything since Used.
func (j *Lineage) Recovered(ids, lost []Letter) {
	shown := setOf(ids)
	for _, id := range j.order {
		switch l := j.lives[id]; {
		case shown[id] && l.deleted != 0 && !l.revived:
			j.report(Undeleted, fmt.Sprintf("%v, from copy %d or before", id, j.reached))
		case !shown[id] && l.deleted == 0 && l.born <= j.reached:
			j.report(Lost, fmt.Sprintf("%v, though the pair has had copy %d", id, j.reached))
		}
		j.lives[id].shown, j.lives[id].hidden = shown[id], slices.Contains(lost, id)
	}
}

func setOf(ids []Letter) map[Letter]bool {
	set := map[Letter]bool{}
	for _, id := range ids {
		set[id] = true
	}
	return set
}
