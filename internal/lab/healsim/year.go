package healsim

import (
	"cmp"
	"io"
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/core/healing"
)

const year = 8766 * time.Hour

// The fleet that the healer is made for.
const (
	yearHosts = 60
	yearPairs = 600
	pairBytes = 10 * terabyte
)

// Tally is what a year has cost.
type Tally struct {
	// Pages counts each time that a cause began, as an alert that is grouped by cause does.
	Pages map[healing.Cause]int
	// Healed has, for each host that was destroyed, the time until all its pairs had two copies again.
	Healed []time.Duration
	Counts map[string]int
}

// bothAwayFor is how long the alert on pairs that are down waits. It is the one that has healing.NoSurvivor too.
const bothAwayFor = 2 * time.Minute

type calendar struct {
	*world
	Tally
	events  []event
	outages map[*host]int
	firing  map[healing.Page]bool
	downAt  time.Time
	deaths  []death
}

type event struct {
	at time.Time
	do func()
}

type death struct {
	at    time.Time
	pairs []*pair
}

// Year plays one on 60 hosts in two sites, with so many hosts in a rack. journal/healer.md has the rates' sources.
func Year(seed uint64, rack int, trace io.Writer) (Tally, *Failure) {
	c := &calendar{world: newWorld(seed, trace, yearHosts, yearPairs, pairBytes), outages: map[*host]int{}, Tally: Tally{Pages: map[healing.Cause]int{}}}
	c.watch, c.Counts = c.observe, c.counts
	places := slices.Clone(c.hosts) // a new host takes a dead one's place in its rack
	slices.SortStableFunc(places, func(a, b *host) int { return cmp.Compare(a.site, b.site) })
	for i := range places {
		c.scheduleHost(&places[i])
	}
	c.scheduleOutages(places, rack, 0.67, func() time.Duration { return time.Hour + time.Duration(c.rand.Int64N(int64(5*time.Hour))) })
	c.scheduleOutages(places, yearHosts/4, 0.42, func() time.Duration { return 6 * time.Hour })
	c.scheduleOutages(places, yearHosts/2, 0.1, func() time.Duration { return 24 * time.Hour })
	for len(c.events) > 0 && c.failure == nil {
		next := c.events[0]
		c.events = c.events[1:]
		c.pass(next.at.Sub(c.now))
		next.do()
	}
	c.pass(48 * time.Hour)
	for _, p := range c.pairs {
		if !p.isWhole() && len(c.plan.Pages) == 0 {
			c.fail(Unhealed, "%s", p.name)
		}
	}
	return c.Tally, c.failure
}

func (c *calendar) after(d time.Duration, do func()) {
	at := c.now.Add(d)
	i, _ := slices.BinarySearchFunc(c.events, at, func(e event, t time.Time) int { return e.at.Compare(t) })
	c.events = slices.Insert(c.events, i, event{at, do})
}

// often schedules something that happens so many times a year, at random.
func (c *calendar) often(rate float64, do func()) {
	for at := c.rand.ExpFloat64() / rate; at < 1; at += c.rand.ExpFloat64() / rate {
		c.after(time.Duration(at*float64(year)), do)
	}
}

func (c *calendar) scheduleHost(place **host) {
	c.often(12, func() { c.reboot(*place) })
	c.often(2, func() { c.outage(*place, time.Duration(c.rand.ExpFloat64()*float64(15*time.Minute))) }) // a crash
	c.often(0.04, func() { c.outage(*place, 48*time.Hour) })                                            // a board
	c.often(20*0.014, func() { c.loseDisk(*place) })                                                    // one of twenty bare disks, with a side on it
	c.often(0.01+0.005, func() { c.loseHost(place) })                                                   // its SSD, or all its disks
}

func (c *calendar) scheduleOutages(places []*host, size int, rate float64, length func() time.Duration) {
	for group := range slices.Chunk(places, size) {
		c.often(rate, func() {
			d := length()
			c.counts["outages of many hosts"]++
			for _, h := range group {
				c.outage(h, d+time.Duration(c.rand.Int64N(int64(10*time.Minute)))) // they don't all boot at once
			}
		})
	}
}

func (c *calendar) outage(h *host, d time.Duration) {
	c.outages[h]++
	c.switchOff(h)
	c.after(d, func() {
		if c.outages[h]--; c.outages[h] == 0 {
			c.switchOn(h)
		}
	})
}

// reboot is a script's, which runs `twinbox host stop` first.
func (c *calendar) reboot(h *host) {
	switch {
	case h.off:
	case len(c.view().AgainstStop(h.name, c.now)) > 0:
		c.counts["reboots put off"]++
		if len(c.events) > 0 && len(c.plan.Pages) == 0 {
			c.after(time.Hour, func() { c.reboot(h) })
		}
	default:
		h.wish.StopUntil, h.restarted = c.now.Add(30*time.Minute), false
		c.outage(h, 5*time.Minute)
	}
}

// loseDisk has somebody put in a new one, and discard the machine, within working hours.
func (c *calendar) loseDisk(h *host) {
	for _, i := range c.rand.Perm(len(c.pairs)) {
		if p, m := c.pairs[i], h.copies[c.pairs[i]]; m != nil && !m.isSeed {
			c.log("machine %d loses its disk", m.id)
			m.broken, m.brokeAt, m.discarded = true, c.now, true
			c.after(48*time.Hour, func() { p.discard = healing.Discard{Host: h.name, Term: p.Term} })
			return
		}
	}
}

func (c *calendar) loseHost(place **host) {
	h, d := *place, death{at: c.now}
	if h.destroyed {
		return
	}
	for p := range h.copies {
		d.pairs = append(d.pairs, p)
	}
	if len(d.pairs) > 0 {
		c.deaths = append(c.deaths, d)
	}
	c.destroy(h)
	c.after(24*time.Hour, func() { *place = c.join(h.site) })
}

func (c *calendar) observe() {
	now, down := map[healing.Page]bool{}, false
	for _, page := range c.plan.Pages {
		if page.Cause != healing.SiteSilent {
			page.Subject = ""
		}
		now[page] = true
	}
	for _, condition := range c.plan.Pairs {
		down = down || condition == healing.Down
	}
	if !down {
		c.downAt = c.now
	}
	if c.now.Sub(c.downAt) >= bothAwayFor {
		now[healing.Page{Cause: healing.NoSurvivor}] = true
	}
	for page := range now {
		if !c.firing[page] {
			c.log("page: %s %s", page.Cause, page.Subject)
			c.Pages[page.Cause]++
		}
	}
	c.firing = now
	c.deaths = slices.DeleteFunc(c.deaths, func(d death) bool {
		if slices.ContainsFunc(d.pairs, func(p *pair) bool { return !p.isWhole() }) {
			return false
		}
		c.Healed = append(c.Healed, c.now.Sub(d.at))
		return true
	})
}
