package healsim

import (
	"io"
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/core/healing"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

var ailments = []healing.Ailment{healing.Hung, healing.Diskless, healing.Full, healing.Damaged, healing.Unready, healing.Unroutable}

// Illness plays faults that nobody mends, one at a time: sides that run and can't serve, hosts that keep rebooting, and leases that etcd keeps renewing.
// No stop may take a pair's only working side, and each pair must end well, or paged for.
func Illness(seed uint64, trace io.Writer) (map[string]int, *Failure) {
	w := newWorld(seed, trace, 8, 1+int(seed%3), 200e9)
	s := illness{world: w, elects: seed%4 == 0}
	for range 1 + w.rand.IntN(6) {
		s.strike()
		s.endure(time.Duration(w.rand.IntN(40)) * time.Minute)
	}
	s.endure(2 * time.Hour)
	for _, p := range w.pairs {
		paged := slices.IndexFunc(w.plan.Pages, func(page healing.Page) bool { return page.Subject == p.name || page.Cause == healing.SiteSilent })
		switch {
		case paged >= 0:
			w.counts["pages for "+string(w.plan.Pages[paged].Cause)]++
		case w.plan.Pairs[p.name] == healing.Down: // which has an alert
		case !p.isWhole() || p.last[mailbox.A].ails != "" || p.last[mailbox.B].ails != "":
			w.fail(Unhealed, "%s is %s: %+v", p.name, w.plan.Pairs[p.name], p.order)
		}
	}
	return w.counts, w.failure
}

type illness struct {
	*world
	elects    bool // etcd has a new leader more often than the grace
	rebooting []*machine
}

func (s *illness) strike() {
	p := pick(s.world, s.pairs)
	m := pick(s.world, p.last[:])
	switch n := s.rand.IntN(12); {
	case n < 5:
		m.ails, m.ailsAt = pick(s.world, ailments), s.now
		s.log("machine %d: %s", m.id, m.ails)
	case n < 7:
		m.host.wish.Drain = true
		s.log("%s is to be drained", m.host.name)
	case n < 8:
		p.move = healing.Move{Machine: m.id}
		s.log("machine %d is to move", m.id)
	case n < 10:
		s.part(m)
		if s.deliver(m); n == 9 {
			m.ails, m.ailsAt = healing.Full, s.now
			s.log("machine %d has filled up alone", m.id)
		}
	case n < 11:
		s.switchOff(m.host)
	default:
		s.log("machine %d won't run, and its host keeps rebooting", m.id)
		m.broken, m.brokeAt, s.rebooting = true, s.now, append(s.rebooting, m)
	}
}

func (s *illness) endure(d time.Duration) {
	const step = grace / 3
	for end := s.now.Add(d); s.failure == nil; s.pass(step) {
		for _, m := range s.rebooting {
			m.brokeAt = s.now
		}
		for _, h := range s.hosts {
			if s.elects && (s.now.Sub(h.beat) < grace || s.now.Sub(h.renewed) < grace) {
				h.renewed = s.now
			}
			if s.elects && h.off && s.now.Before(h.backUntil) { // an agent that runs ends that mark itself
				h.backUntil = s.now.Add(grace)
			}
		}
		s.deliver(pick(s.world, pick(s.world, s.pairs).last[:]))
		s.pass(aliveFor)
		s.checkStops()
		if !s.now.Before(end) {
			return
		}
	}
}

// checkStops is for a moment at which all news is fresh.
func (w *world) checkStops() {
	f := w.view()
	for _, p := range w.pairs {
		for _, m := range p.last {
			if m.link != nil && len(f.AgainstStop(m.host.name, w.now)) == 0 {
				w.counts["stops allowed"]++
				if w.checkSpared(m, m.link); m.mail&^m.link.mail != 0 {
					w.fail(OnlySide, "machine %d has the only copy of some mail", m.id)
				}
			}
		}
	}
}

// checkSpared is for a side that is to go. The news of its peer's ailment gets a minute to spread.
func (w *world) checkSpared(m, peer *machine) {
	if peer.ails != "" && peer.ails != m.ails && w.now.Sub(peer.ailsAt) > time.Minute && w.now.Sub(m.ailsAt) > time.Minute {
		w.fail(OnlySide, "machine %d, beside %d, as %s", m.id, peer.id, peer.ails)
	}
}
