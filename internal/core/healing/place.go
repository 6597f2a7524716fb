package healing

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/seating"
)

// mostSeeds is how many a host takes at once. Planned moves leave one of those for healing, and read no more from one host.
const mostSeeds = 2

// ErrNoHosts refuses a new pair.
var ErrNoHosts = errors.New("the fleet has no two hosts, in two sites if it has two, that are alive and have room: see `twinbox host list`")

// load is what a host has, and has been promised.
type load struct {
	Host
	seats, copies, standIns int
	keys                    int   // of so many pairs, by their orders
	incoming, outgoing      int   // seeds that have much left
	arriving                int64 // their bytes
	size, mail              int64
	free                    []int64        // of each volume, once those have come
	peers                   map[string]int // how many pairs it shares with each host
}

type loads struct {
	all    []*load // by name
	byName map[string]*load
	sites  int // that have a host which is not lost
}

func (f Fleet) loads() loads {
	ls, sites := loads{byName: make(map[string]*load, len(f.Hosts))}, map[string]bool{}
	for _, name := range slices.Sorted(maps.Keys(f.Hosts)) {
		l := &load{Host: f.Hosts[name], copies: len(f.Hosts[name].Report.Copies), peers: map[string]int{}}
		for _, v := range l.Report.Volumes {
			if !v.Dead {
				l.size, l.free = l.size+v.Size, append(l.free, v.Free)
			}
		}
		for _, c := range l.Report.Copies {
			l.mail += c.Bytes
		}
		if !l.isLost() {
			sites[l.Report.Site] = true
		}
		ls.all, ls.byName[name] = append(ls.all, l), l
	}
	ls.sites = len(sites)
	var seeding []string
	for name, p := range f.Pairs {
		ls.addPair(name, p.Order)
		if p.Order.Seed.Host != "" {
			seeding = append(seeding, name)
		}
	}
	slices.Sort(seeding)
	for _, name := range seeding {
		o := f.Pairs[name].Order
		from := o.Hosts[o.Seed.Side.Peer()]
		ls.addSeed(name, o.Seed.Host, from, f.Hosts[from].Report.Copies[name].Bytes)
	}
	return ls
}

func (ls loads) addPair(name string, o Order) {
	for s, host := range o.Hosts {
		if l := ls.byName[host]; l != nil {
			l.seats++
			l.keys++
			l.peers[o.Hosts[1-s]]++
			if _, has := l.Report.Copies[name]; !has {
				l.copies++
			}
		}
	}
	for _, host := range o.Told {
		if l := ls.byName[host]; l != nil {
			l.keys++
		}
	}
	if l := ls.byName[o.StandIn]; l != nil {
		l.standIns++
	}
}

func (ls loads) addSeed(pair, to, from string, bytes int64) {
	l, source := ls.byName[to], ls.byName[from]
	if l == nil || source == nil {
		return
	}
	l.keys++
	l.peers[from]++
	source.peers[to]++
	seed, has := l.Report.Copies[pair]
	if !has {
		l.copies++
	}
	if left := max(0, bytes-seed.Bytes); seed.State != Seeded {
		l.incoming, l.arriving, source.outgoing = l.incoming+1, l.arriving+left, source.outgoing+1
		if len(l.free) > 0 {
			l.free[slices.Index(l.free, slices.Max(l.free))] -= left
		}
	}
}

// welcomes reports whether the host may be given anything, now or once it is back.
func (l *load) welcomes() bool {
	return l.Pulse != Silent && !l.isLost() && !l.Wish.Drain && l.Report.Trouble == ""
}

func (l *load) isReady(now time.Time) bool { return l.Pulse == Alive && !l.IsStopping(now) }

// fits leaves a tenth more for the records, and as much for the sides that are there to grow.
func (l *load) fits(bytes int64) bool {
	return l.copies < l.Report.Slots && len(l.free) > 0 && slices.Max(l.free) > bytes+(bytes+l.mail/int64(len(l.free)))/10
}

// fullness is in steps of a twentieth, so that a few bytes don't outweigh a whole side.
func (l *load) fullness() int {
	used := l.size
	for _, free := range l.free {
		used -= free
	}
	return int(20 * float64(used) / float64(max(1, l.size)))
}

// emptier orders hosts for a new side.
func emptier(a, b *load) int {
	return cmp.Or(cmp.Compare(a.fullness(), b.fullness()), cmp.Compare(a.copies, b.copies))
}

// place picks the host for a seed, and counts that. If there is none, waits says that one has room, and is only busy or away.
// Two copies in one site are better than one copy, but no reason to move.
func (p *planner) place(c *patient, s mailbox.Side, only string, planned bool) (host string, waits bool) {
	source := p.loads.byName[c.Order.Hosts[s.Peer()]]
	resumes := func(l *load) bool {
		seed := l.Report.Copies[c.Name]
		return seed.State.IsSeed() && seed.Side == s && !c.outlives(seed) && !slices.Contains(c.Order.Drop, l.Name)
	}
	var near, far []*load
	for _, l := range p.loads.all {
		_, has := l.Report.Copies[c.Name]
		switch {
		case l == source, only != "" && l.Name != only, !l.welcomes(), !resumes(l) && (has || !l.fits(c.bytes)):
		case l.Name == c.Order.Hosts[s] && c.Entry.Awaits(s): // its agent may be starting the side
		case l.Report.Site == source.Report.Site:
			near = append(near, l)
		default:
			far = append(far, l)
		}
	}
	if len(far) == 0 && (!planned || c.sharesSite() && c.leaves(s)) {
		far = near
	}
	waits = len(far) > 0
	far = slices.DeleteFunc(p.loads.withinShares(far), func(l *load) bool {
		return !l.isReady(p.now) || l.incoming >= mostSeeds || planned && (l.incoming >= mostSeeds-1 || source.outgoing >= mostSeeds)
	})
	if len(far) == 0 {
		return "", waits
	}
	best := slices.MinFunc(far, func(a, b *load) int {
		return cmp.Or(before(resumes(a), resumes(b)), cmp.Compare(a.arriving, b.arriving), cmp.Compare(a.incoming, b.incoming),
			cmp.Compare(source.peers[a.Name], source.peers[b.Name]), before(a.Name != c.Order.StandIn, b.Name != c.Order.StandIn), emptier(a, b))
	})
	p.loads.addSeed(c.Name, best.Name, source.Name, c.bytes)
	return best.Name, false
}

// standIn picks one for an order, in a third site if it can, and counts that. With no host to spare it keeps any that is no side's.
func (ls loads) standIn(o Order, now time.Time) string {
	inSite := func(l *load) bool {
		return slices.ContainsFunc(o.Hosts[:], func(host string) bool { return ls.byName[host].Report.Site == l.Report.Site })
	}
	others := slices.DeleteFunc(slices.Clone(ls.all), func(l *load) bool { return o.Entrusts(l.Name) || !l.welcomes() || !l.isReady(now) })
	if seed, old := ls.byName[o.Seed.Host], ls.byName[o.StandIn]; len(others) == 0 && seed != nil && old != nil && old.Pulse != Alive {
		others = append(others, seed) // no side retires beside a stand-in that it can't read
	}
	if len(others) == 0 {
		if slices.Contains(o.Hosts[:], o.StandIn) {
			return ""
		}
		return o.StandIn
	}
	best := slices.MinFunc(others, func(a, b *load) int {
		return cmp.Or(before(!inSite(a), !inSite(b)), cmp.Compare(a.standIns, b.standIns))
	})
	best.standIns++
	return best.Name
}

// Found places a new pair. Side a goes to the emptiest host, and side b to the one that shares the fewest pairs with that,
// so that the seeds after a host's death come from as many hosts as can be.
func (f Fleet) Found(name string, now time.Time) (Step, error) {
	for _, h := range f.Hosts {
		if c := h.Report.Copies[name]; c.Sound && h.Pulse == Alive {
			return Step{}, fmt.Errorf("%s runs a side of a pair %s, which may have mail: see `twinbox pair adopt`, or choose another name", h.Name, name)
		}
	}
	ls := f.loads()
	open := slices.DeleteFunc(slices.Clone(ls.all), func(l *load) bool {
		_, has := l.Report.Copies[name]
		return has || !l.welcomes() || !l.isReady(now) || !l.fits(0)
	})
	if len(open) == 0 {
		return Step{}, ErrNoHosts
	}
	a := slices.MinFunc(ls.withinShares(open), emptier)
	open = slices.DeleteFunc(open, func(l *load) bool { return l == a || ls.sites > 1 && l.Report.Site == a.Report.Site })
	if len(open) == 0 {
		return Step{}, ErrNoHosts
	}
	b := slices.MinFunc(ls.withinShares(open), func(x, y *load) int { return cmp.Or(cmp.Compare(a.peers[x.Name], a.peers[y.Name]), emptier(x, y)) })
	step := Step{Pair: name, What: "found it on " + a.Name + " and " + b.Name, Order: Order{Hosts: [2]string{a.Name, b.Name}}, Duty: seating.ToBegin,
		Record: seating.Record{Term: 1, Hosted: true, Seats: [2]seating.Seat{{Host: a.Name}, {Host: b.Name}}}}
	step.Order.StandIn = ls.standIn(step.Order, now)
	return step, nil
}

// Weights says where new accounts should go, given how many each open pair has: to the lightest. A pair with more than its share of
// bytes weighs as many accounts as those would be. One that lacks a copy, or whose host is nearly full, is left out, unless nearly all are.
func (f Fleet) Weights(accounts map[string]int, now time.Time) map[string]int {
	p, bytes := f.planner(now), map[string]float64{}
	var allBytes, allAccounts float64
	ailing, full := map[string]bool{}, f.NearlyFull(now)
	for name, n := range accounts {
		if pair, isHosted := f.Pairs[name]; isHosted {
			c := p.examine(pair)
			bytes[name], allBytes, allAccounts = float64(c.bytes), allBytes+float64(c.bytes), allAccounts+float64(n)
			ailing[name] = !c.isWell() || full[name]
		}
	}
	weights := map[string]int{}
	for name, n := range accounts {
		weights[name] = max(n, int(bytes[name]/max(allBytes, leastToWeigh)*allAccounts))
	}
	well := maps.Clone(weights)
	if maps.DeleteFunc(well, func(name string, _ int) bool { return ailing[name] }); len(well) > 0 && 4*len(well) >= len(weights) {
		return well
	}
	return weights
}

// NearlyFull says of each pair whether one of its hosts is.
func (f Fleet) NearlyFull(now time.Time) map[string]bool {
	p, full := f.planner(now), map[string]bool{}
	for name, pair := range f.Pairs {
		full[name] = slices.ContainsFunc(pair.Order.Hosts[:], func(host string) bool {
			l := p.loads.byName[host]
			return l != nil && l.isNearlyFull()
		})
	}
	return full
}

// leastToWeigh keeps the first few messages of a fleet from counting for much.
const leastToWeigh = 1 << 30

func (l *load) isNearlyFull() bool { return l.fullness() >= 18 }
