package healsim

import (
	"io"
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/core/healing"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Storm plays faults on a small fleet in which everybody's news may be minutes old, and then lets it heal. It returns what it has counted.
func Storm(seed uint64, trace io.Writer) (map[string]int, *Failure) {
	w := newWorld(seed, trace, 6+2*int(seed%2), 2+int(seed%3), 200e9)
	s := storm{world: w, backups: []snapshot{w.snapshot()}}
	w.lag = []float64{0.1, 0.3, 0.6}[w.rand.IntN(3)]
	calm := 2 + w.rand.IntN(12)
	for range 300 {
		if w.rand.IntN(calm) == 0 {
			s.strike()
		}
		if p := pick(w, w.pairs); len(p.copies) > 0 && w.rand.IntN(4) == 0 {
			w.deliver(pick(w, p.copies))
		}
		if w.round(time.Duration(1+w.rand.IntN(180)) * time.Second); w.failure != nil {
			return w.counts, w.failure
		}
	}
	s.clear()
	s.judge()
	return w.counts, w.failure
}

type storm struct {
	*world
	backups          []snapshot
	deaths, restores int
}

func (s *storm) strike() {
	h, p := pick(s.world, s.standing()), pick(s.world, s.pairs)
	if s.rand.IntN(2) == 0 && len(p.copies) > 0 { // those that are in the middle of something
		h = p.copies[len(p.copies)-1-s.rand.IntN(min(2, len(p.copies)))].host
	}
	switch n := s.rand.IntN(40); {
	case n < 4:
		s.switchOff(h)
	case n < 10:
		h.deaf, h.cut, h.mute = n%3 != 0, n%3 != 1, false
		s.log("%s: deaf %v, cut %v", h.name, h.deaf, h.cut)
	case n < 11:
		h.mute = true
		s.log("%s's agent stops", h.name)
	case n < 26:
		s.mend(pick(s.world, s.standing()))
		s.mend(pick(s.world, s.standing()))
	case n < 28 && s.deaths < 2:
		s.deaths++
		s.destroy(h)
	case n < 30:
		if m := h.copies[p]; m != nil && !m.isSeed && !m.broken {
			s.log("machine %d won't run", m.id)
			m.broken, m.brokeAt, m.receipt = true, s.now, false
		}
	case n < 32:
		s.backups = append(s.backups, s.snapshot())
	case n < 33 && s.restores < 2:
		s.restores++
		s.restore(pick(s.world, s.backups))
	default:
		s.operate(n, h, p)
	}
}

// operate makes any wish, wise or not.
func (s *storm) operate(n int, h *host, p *pair) {
	switch n {
	case 33:
		h.wish.Drain = !h.wish.Drain
	case 34:
		h.wish.StopUntil, h.restarted = s.now.Add(time.Hour), false
	case 35, 36:
		h = pick(s.world, s.hosts)
		if !h.speaks() {
			h.wish.Lost, h.wasLost = true, true
		}
	case 37, 38:
		p.move = healing.Move{Machine: p.Seats[s.rand.IntN(2)].Machine, To: []string{"", pick(s.world, s.hosts).name}[s.rand.IntN(2)]}
	case 39:
		if m := h.copies[p]; m != nil && !p.order.Entrusts(h.name) {
			p.discard, m.discarded = healing.Discard{Host: h.name, Term: p.Term}, true
		}
	}
	s.log("wishes: %s %+v, %s %+v %+v", h.name, h.wish, p.name, p.move, p.discard)
}

func (s *storm) mend(h *host) {
	if h.off || h.deaf || h.cut || h.mute {
		s.log("%s is mended", h.name)
	}
	h.deaf, h.cut, h.mute = false, false, false
	s.switchOn(h)
	for _, m := range h.copies {
		if m.broken {
			m.broken, m.parted = false, s.now
		}
	}
}

// clear ends every fault but the deaths, for which new hosts come.
func (s *storm) clear() {
	s.lag = 0
	s.log("the storm ends")
	for _, h := range slices.Clone(s.hosts) {
		if h.destroyed {
			s.join(h.site)
		} else {
			s.mend(h)
		}
	}
	s.pass(25 * time.Hour) // which outlasts the count of seatings
	s.pass(25 * time.Hour)
}

func (s *storm) judge() {
	for _, p := range s.pairs {
		paged := slices.IndexFunc(s.plan.Pages, func(page healing.Page) bool { return page.Subject == p.name || page.Cause == healing.SiteSilent })
		switch {
		case p.isWhole():
			s.judgeWhole(p)
		case paged < 0:
			s.fail(Unhealed, "%s is %s: %+v, %+v", p.name, s.plan.Pairs[p.name], p.order, p.Entry)
		case s.deaths == 0 && s.restores == 0 && s.plan.Pages[paged].Cause != healing.NoRoom:
			s.fail(Unhealed, "%v, with no disk lost", s.plan.Pages[paged])
		default:
			s.log("paged: %v: %+v %+v", s.plan.Pages[paged], p.order, p.Entry)
			s.counts["pages for "+string(s.plan.Pages[paged].Cause)]++
		}
	}
}

func (s *storm) judgeWhole(p *pair) {
	s.counts["healed"]++
	switch {
	case s.sideOn(p, mailbox.A) != p.last[mailbox.A] || s.sideOn(p, mailbox.B) != p.last[mailbox.B]:
		s.fail(Unhealed, "the order of %s names other hosts: %+v", p.name, p.order)
	case p.last[mailbox.A].mail != p.onDisks():
		s.fail(MissingMail, "%s", p.name)
	}
	for _, m := range p.copies {
		isOrphan := m.isSeed && m.source != 0 && m.source != p.last[m.side.Peer()].id // only a person can tell whether it has a last copy
		if isOrphan && slices.Contains(s.plan.Pages, healing.Page{Cause: healing.SeedKept, Subject: p.name}) {
			s.counts["seeds kept"]++
		} else if m != p.last[m.side] {
			s.fail(Leftover, "%s has %d", p.name, len(p.copies))
		}
	}
}
