package healsim

import (
	"slices"

	"twinbox.dev/twinbox/internal/core/healing"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/seating"
)

// entry is the directory's part for one pair.
type entry struct {
	seating.Entry
	order   healing.Order
	move    healing.Move
	discard healing.Discard
}

// healer has steps that it has yet to write.
type healer struct {
	steps     []healing.Step
	revisions map[string]int
}

func (p *pair) asRead() healing.Pair {
	return healing.Pair{Name: p.name, Order: p.order, Entry: p.Entry, Move: p.move, Discard: p.discard}
}

func (w *world) view() healing.Fleet {
	f := healing.Fleet{Hosts: make(map[string]healing.Host, len(w.hosts)), Pairs: make(map[string]healing.Pair, len(w.pairs))}
	for _, h := range w.hosts {
		seen := healing.Host{Name: h.name, Report: h.report, Wish: h.wish, Outdated: h.outdated, Restarted: h.restarted, Back: w.now.Before(h.backUntil)}
		switch silence := w.now.Sub(h.beat); {
		case silence < aliveFor && !h.outdated:
			seen.Pulse = healing.Alive
		case silence < grace || w.now.Sub(h.renewed) < grace:
			seen.Pulse = healing.Away
		default:
			h.wasSilent = true
		}
		f.Hosts[h.name] = seen
	}
	for _, p := range w.pairs {
		f.Pairs[p.name] = p.asRead()
	}
	return f
}

// runHealer may leave any of its writes for a later round, and may die before them.
func (w *world) runHealer(h *healer) {
	if len(h.steps) == 0 {
		w.plan = w.view().Plan(w.now)
		h.steps, h.revisions = w.plan.Steps, map[string]int{}
		for _, step := range h.steps {
			h.revisions[step.Pair] = w.pairNamed(step.Pair).revision
		}
	}
	for ; len(h.steps) > 0 && w.acts(); h.steps = h.steps[1:] {
		if step, p := h.steps[0], w.pairNamed(h.steps[0].Pair); h.revisions[p.name] == p.revision {
			w.log("healer: %s: %s", p.name, step.What)
			w.checkStep(p, step)
			w.order(p, step.Order)
			p.write(step.Duty, step.Record)
		}
	}
	if w.lag > 0 && w.rand.Float64() < w.lag*w.lag {
		h.steps = nil
	}
}

func (w *world) order(p *pair, o healing.Order) {
	p.order = o
	for _, name := range []string{o.Hosts[0], o.Hosts[1], o.Seed.Host} {
		if h := w.byName[name]; h != nil && !slices.Contains(h.concerns, p) {
			h.concerns = append(h.concerns, p)
		}
	}
}

func (w *world) pairNamed(name string) *pair {
	return w.pairs[slices.IndexFunc(w.pairs, func(p *pair) bool { return p.name == name })]
}

func (p *pair) write(duty seating.Duty, r seating.Record) {
	if p.revision++; duty == seating.None {
		return
	}
	if p.Record = r; duty != seating.ToRegister {
		p.Doubted = duty == seating.ToRestore
	}
}

// checkStep goes by what has truly happened. A healer's news may be old, so each check asks only whether it was ever so.
func (w *world) checkStep(p *pair, step healing.Step) {
	for s := range mailbox.Side(2) {
		old, other := p.machine(p.Seats[s].Machine), p.machine(p.Seats[s.Peer()].Machine)
		from := w.byName[p.order.Hosts[s]]
		if step.Duty == seating.ToBegin && step.Record.Term > p.Term && step.Record.Awaits(s) {
			w.counts["seatings"]++
			asked := from.wasLost || p.move.Machine != 0 || old != nil && old.retired || p.Seats[s].Vacant() && p.Seats[s].Host != from.name
			asked = asked || old != nil && old.ails == healing.Full && from.wish.Drain
			hasFailed := old != nil && (old.ails == healing.Hung || old.ails == healing.Diskless) && w.now.Sub(old.ailsAt) >= grace
			switch {
			case other == nil || !other.sound:
				w.fail(Abandoned, "%s", p.name)
			case !w.byName[step.Order.Hosts[s]].hasSeeded[p]:
				w.fail(Unseeded, "%s", p.name)
			case old != nil && old.ails == healing.Full && old.link != nil && old.mail&^other.mail != 0:
				w.fail(OnlySide, "machine %d has the only copy of some mail", old.id)
			case !asked && !hasFailed && (!other.wasAlone || !from.wasSilent && !from.hadDeadSide):
				w.fail(Hasty, "%s", p.name)
			}
		}
		if step.Record.Gone != p.Gone && p.Has(s, step.Record.Gone) && !(p.Doubted && other.declared == step.Record.Gone) { // which only puts back what a restore has lost
			if w.counts["declarations"]++; (other.peer == nil || !other.peer.hasLodged) && !old.hasLodged && !from.wasLost {
				w.fail(Needless, "%s", p.name)
			}
		}
	}
	if step.Order.Seed.Host != "" && step.Order.Seed.Host != p.order.Seed.Host {
		w.counts["seeds"]++
	}
}

// snapshot is a backup of the directory.
type snapshot struct {
	pairs   []entry
	reports []healing.Report
	wishes  []healing.Wish
}

func (w *world) snapshot() (s snapshot) {
	for _, p := range w.pairs {
		s.pairs = append(s.pairs, p.entry)
	}
	for _, h := range w.hosts {
		s.reports, s.wishes = append(s.reports, h.report), append(s.wishes, h.wish)
	}
	return s
}

// restore brings the leases back too, each with its whole time.
func (w *world) restore(s snapshot) {
	w.log("the directory is restored")
	for i, p := range w.pairs {
		p.entry, p.revision = s.pairs[i], p.revision+1
		p.Doubted, p.Reports = true, [2]seating.Report{}
	}
	for i, h := range w.hosts {
		if h.outdated, h.beat = true, w.now; i < len(s.reports) {
			h.report, h.wish = s.reports[i], s.wishes[i]
		}
	}
}
