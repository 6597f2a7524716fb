package healing

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/core/seating"
)

// Plan is what a healer makes of a fleet.
type Plan struct {
	Steps []Step // at most one for each pair, the most urgent first
	Pages []Page
	Pairs map[string]Condition
}

// Step is one write. It must fail if the pair's order or record has changed since they were read.
type Step struct {
	Pair  string
	What  string // for the log
	Order Order
	// Record is written too, unless Duty is seating.None.
	Duty   seating.Duty
	Record seating.Record
}

// Page is something that only a person can mend.
type Page struct {
	Cause   Cause  `json:"cause"`
	Subject string `json:"subject"` // a site for SiteSilent, and otherwise a pair
}

func (p Page) String() string {
	if p.Cause == SiteSilent {
		return "site " + p.Subject + ": " + Causes[p.Cause]
	}
	return "pair " + p.Subject + ": " + Causes[p.Cause]
}

// Cause is a kind of Page.
type Cause string

// The causes.
const (
	SiteSilent Cause = "site_silent"
	NoSurvivor Cause = "no_survivor"
	NoRoom     Cause = "no_room"
	Unsettled  Cause = "unsettled"
	Relapsing  Cause = "relapsing"
	Parted     Cause = "parted"
	Failing    Cause = "failing"
	Ailing     Cause = "ailing"
	Overdue    Cause = "overdue"
	SeedKept   Cause = "seed_kept"
)

// Causes has each, with what it means and what to do.
var Causes = map[Cause]string{
	SiteSilent: "too many of its hosts are silent, so none is replaced: bring them back, or run `twinbox host lost` for those that are gone for good",
	NoSurvivor: "no side that runs has all its accounts: bring one back",
	NoRoom:     "it is on one copy, and no host has room for another: add one",
	Unsettled:  "the directory was restored, and a side has not confirmed its record since: bring that back, or run `twinbox host lost --force`, or `twinbox pair vacate --force`",
	Parted:     "both sides run, and have not heard each other for the whole grace: mend the network between their hosts",
	Failing:    "it lacks a copy, and the agent can't make one: see `twinbox host list`",
	Ailing:     "a side runs, but could not serve alone: see `twinbox status`, and mend it or drain its host",
	Overdue:    "it has been on one copy for twice the grace, and its other side is neither back nor given up: see `twinbox host list`, or run `twinbox host lost`",
	SeedKept:   "a seed is of a disk that it has lost since, and may have the last copy of some mail: restore from it, or run `twinbox side discard`",
	Relapsing:  "it has had two new sides within a day, and needs a third: find out why, and run `twinbox side move` or `twinbox host lost`",
}

// Condition is how a pair stands, in a word.
type Condition string

// The conditions.
const (
	Whole      Condition = "safe"
	Moving     Condition = "moving"      // safe, and a side is to go elsewhere
	CatchingUp Condition = "catching up" // both sides run, or a new one is starting
	Waiting    Condition = "waiting"     // a side is away, and may come back
	Healing    Condition = "healing"
	Stuck      Condition = "stuck" // see the pages
	Down       Condition = "down"  // no side is known to run with all accounts
)

// Conditions lists them.
var Conditions = []Condition{Whole, Moving, CatchingUp, Waiting, Healing, Stuck, Down}

// mostSilent is how many hosts of one site may fail together by chance.
const mostSilent = 2

// planner has what the pairs' decisions share.
type planner struct {
	Fleet
	Plan
	now   time.Time
	held  map[string]bool // the sites that are held back
	loads loads
	// spares has, for each pair, the hosts with a seed or an unused machine.
	spares  map[string][]string
	formers map[string][]*load // those with a machine that has been replaced
	keepers map[string][]*load // those whose report Keeps it
}

// Plan decides. The time is only for wishes that run out, and for counting a day's seatings.
func (f Fleet) Plan(now time.Time) Plan {
	p := f.planner(now)
	cases := make([]*patient, 0, len(f.Pairs))
	for _, pair := range f.Pairs {
		cases = append(cases, p.examine(pair))
	}
	// The largest seeds are placed first, which shortens the last to end.
	slices.SortFunc(cases, func(a, b *patient) int {
		return cmp.Or(before(a.isAbsent(), b.isAbsent()), cmp.Compare(b.bytes, a.bytes), cmp.Compare(a.Name, b.Name))
	})
	for _, c := range cases {
		p.Plan.Pairs[c.Name] = c.treat()
	}
	return p.Plan
}

func (f Fleet) planner(now time.Time) *planner {
	p := &planner{Fleet: f, Plan: Plan{Pairs: make(map[string]Condition, len(f.Pairs))}, now: now, loads: f.loads(), spares: map[string][]string{},
		formers: map[string][]*load{}, keepers: map[string][]*load{}}
	for _, l := range p.loads.all {
		for _, pair := range l.Report.Keeps {
			p.keepers[pair] = append(p.keepers[pair], l)
		}
		for pair, c := range l.Report.Copies {
			if c.State.IsSeed() || c.Unused || f.Pairs[pair].discards(l.Name) {
				p.spares[pair] = append(p.spares[pair], l.Name)
			} else if c.State != None && !f.Pairs[pair].Order.Entrusts(l.Name) {
				p.formers[pair] = append(p.formers[pair], l)
			}
		}
	}
	p.holdBack()
	return p
}

// holdBack finds the sites whose silence is more likely the network's or the power's than their disks'.
// Hosts that have just come back still count, or the last two of a site to return would be replaced.
func (p *planner) holdBack() {
	type tally struct{ hosts, troubled, silent, stopped int }
	sites := map[string]tally{}
	for _, l := range p.loads.all {
		emptied := l.seats == 0 && (len(l.Report.Copies) > 0 || l.Wish.Drain) // one that was only a spare still says something of its site
		if l.isLost() || l.Pulse != Alive && emptied {
			continue
		}
		t := sites[l.Report.Site]
		t.hosts++
		if (l.Pulse != Alive || l.Back) && !l.isExcused(p.now) {
			t.troubled++
			if l.Pulse == Silent {
				t.silent++
			}
		} else if l.Pulse != Alive { // which is no sign that the site is there
			t.stopped++
		}
		sites[l.Report.Site] = t
	}
	p.held = map[string]bool{}
	for _, site := range slices.Sorted(maps.Keys(sites)) {
		t := sites[site]
		if p.held[site] = t.troubled > mostSilent || t.troubled > 0 && t.troubled+t.stopped == t.hosts && t.hosts > 1; p.held[site] && t.silent > 0 {
			p.Pages = append(p.Pages, Page{SiteSilent, site})
		}
	}
}

// isGone reports whether a host is to be done without.
func (p *planner) isGone(h Host) bool {
	return h.isLost() || h.Pulse == Silent && !h.isExcused(p.now) && !p.held[h.Report.Site]
}

// before orders true first.
func before(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	}
	return 1
}
