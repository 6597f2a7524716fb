package healsim

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/core/healing"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

type host struct {
	name, site     string
	off, destroyed bool
	// What it can't reach. A mute host's agent has stopped, and its sides run on.
	deaf, cut, mute bool
	copies          map[*pair]*machine
	known           map[*pair]healing.Pair // as its agent last read them
	lodging         []string               // as its report is to have it
	concerns        []*pair                // that have ever named it

	// The directory's part.
	report              healing.Report
	wish                healing.Wish
	beat, backUntil     time.Time
	renewed             time.Time // by an election, in place of the last beat
	outdated, restarted bool
	pulsing             bool

	// What has ever been so, for the checks.
	wasSilent, wasLost, hadDeadSide bool
	hasSeeded                       map[*pair]bool
}

func (w *world) join(site string) *host {
	h := &host{name: fmt.Sprintf("h%02d", len(w.hosts)), site: site, beat: w.now,
		copies: map[*pair]*machine{}, known: map[*pair]healing.Pair{}, hasSeeded: map[*pair]bool{}}
	w.hosts, w.byName[h.name] = append(w.hosts, h), h
	w.runAgent(h)
	return h
}

func (h *host) speaks() bool { return !h.off && !h.deaf && !h.mute }

func (h *host) reaches(other *host) bool { return !h.off && !other.off && !h.cut && !other.cut }

func (w *world) switchOff(h *host) {
	w.log("%s goes off", h.name)
	h.off, h.pulsing = true, false
	clear(h.known)
	for _, m := range h.copies {
		m.following, m.receipt = false, false
	}
}

func (w *world) switchOn(h *host) {
	if !h.off || h.destroyed {
		return
	}
	w.log("%s boots", h.name)
	h.off = false
	for _, m := range h.copies {
		if m.link == nil {
			m.parted = w.now
		}
	}
}

func (w *world) destroy(h *host) {
	w.switchOff(h)
	w.log("%s is destroyed", h.name)
	h.destroyed = true
	for _, m := range h.copies {
		w.remove(m)
	}
}

func (w *world) remove(m *machine) {
	w.part(m)
	delete(m.host.copies, m.pair)
	m.pair.copies = slices.DeleteFunc(m.pair.copies, func(other *machine) bool { return other == m })
}

// runAgent reads, works and reports, each when it gets round to it. But it reports before its first beat.
func (w *world) runAgent(h *host) {
	if h.off || h.mute {
		h.pulsing = false
		return
	}
	reads, works := h.speaks() && w.acts(), w.acts()
	for _, p := range h.concerns {
		if reads {
			h.known[p] = p.asRead()
		}
		if known, has := h.known[p]; has && works {
			own := w.copyOf(h.copies[p])
			task := known.Task(h.name, own)
			if own.MayWipe { // the only time that other hosts count, and they are dear to read
				task = healing.Fleet{Hosts: w.view().Hosts, Pairs: map[string]healing.Pair{p.name: known}}.Task(p.name, h.name, own)
			}
			w.work(h, p, task)
		}
	}
	if !h.speaks() {
		h.pulsing = false
		return
	}
	if !h.pulsing || h.outdated || w.acts() {
		w.report(h)
	}
	if !h.pulsing {
		h.pulsing, h.restarted = true, true
		if w.changed = true; w.now.Sub(h.beat) >= grace {
			h.backUntil = w.now.Add(grace)
		}
	}
	h.beat = w.now
}

func (w *world) report(h *host) {
	r := healing.Report{Site: h.site, Slots: 50, Lodging: h.lodging, Copies: make(map[string]healing.Copy, len(h.copies))}
	free := w.capacity
	for p, m := range h.copies {
		r.Copies[p.name] = w.copyOf(m)
		free -= m.bytes
		h.hadDeadSide = h.hadDeadSide || r.Copies[p.name].State == healing.Dead
	}
	r.Volumes = []healing.Volume{{Size: w.capacity, Free: free}}
	w.changed = w.changed || !maps.EqualFunc(r.Copies, h.report.Copies, func(a, b healing.Copy) bool {
		a.Bytes = b.Bytes
		return a == b
	})
	h.report, h.outdated, h.wish.Lost = r, false, false
}

func (w *world) work(h *host, p *pair, t healing.Task) {
	m := h.copies[p]
	if m == nil && (t.Do == healing.Follow || t.Do == healing.Start) {
		if t.From != "" && !w.hasKey(h, p, t.From) {
			return
		}
		m = &machine{pair: p, host: h, side: t.Side, isSeed: true, needed: !p.isWhole()}
		h.copies[p], p.copies = m, append(p.copies, m)
		w.log("%s has a new copy of %s", h.name, p.name)
	}
	if m == nil {
		return
	}
	if o := h.known[p].Order; !m.stuck {
		m.standIn = o.StandIn
	}
	m.following, m.from = t.Do == healing.Follow, w.byName[t.From]
	if t.Do != healing.Retire {
		m.refusedAt = time.Time{}
	}
	switch t.Do {
	case healing.Start:
		w.machines++
		m.id, m.isSeed, m.active, m.parted, m.mail = w.machines, false, true, w.now, 0
		m.rebuild = rebuildTime + time.Duration(float64(p.bytes-m.bytes)/seedRate)*time.Second
		p.all = append(p.all, m)
		w.log("%s starts side %v of %s, as machine %d", h.name, m.side, p.name, m.id)
	case healing.Retire:
		if peer := m.link; peer != nil && (!peer.stores() && (peer.ails != healing.Full || m.ails != healing.Full) || !m.stores() && w.contact(m) != healing.Safe) {
			if m.refusedAt.IsZero() {
				m.refusedAt = w.now
			}
		} else if peer != nil && m.sound && peer.sound {
			w.checkSpared(m, peer)
			w.log("machine %d retires", m.id)
			w.part(m)
			w.counts["retirements"]++
			m.retired, m.active, peer.peerRetired = true, false, w.acts()
		}
	case healing.Wipe:
		w.wipe(m)
	}
}

func (w *world) hasKey(h *host, p *pair, from string) bool {
	source := w.byName[from]
	return h.reaches(source) && source.copies[p] != nil && source.known[p].Order.Entrusts(h.name)
}

func (w *world) wipe(m *machine) {
	p := m.pair
	w.log("%s wipes its copy of %s", m.host.name, p.name)
	w.remove(m)
	w.counts["wipes"]++
	switch lost := m.mail &^ p.onDisks() &^ p.doubled; {
	case m.isSeed && m.needed:
		w.fail(SpareWiped, "%s on %s", p.name, m.host.name)
	case (!m.isSeed || m.source != 0) && lost != 0 && !m.discarded, p.Has(m.side, m.id) && m.sound && !p.Doubted:
		w.fail(LastCopy, "%s on %s", p.name, m.host.name)
	}
}

// copySeeds shares each host's line among its seeds.
func (w *world) copySeeds(d time.Duration) {
	var running []*machine
	in, out := map[*host]int{}, map[*host]int{}
	for _, p := range w.pairs {
		for _, m := range p.copies {
			if !m.isSeed || !m.following || m.host.mute || m.from == nil || !m.host.reaches(m.from) {
				continue
			}
			if source := m.from.copies[p]; source != nil && source.talks() && source.ails != healing.Diskless && source.sound && source.side != m.side {
				if m.mail = source.mail; m.bytes < p.bytes {
					running = append(running, m)
					in[m.host]++
					out[m.from]++
				} else {
					m.source = source.id
				}
			}
		}
	}
	for _, m := range running {
		rate := min(seedRate, lineRate/float64(max(in[m.host], out[m.from])))
		w.counts["most incoming"] = max(w.counts["most incoming"], in[m.host])
		if m.bytes = min(m.pair.bytes, m.bytes+int64(rate*d.Seconds())); m.bytes == m.pair.bytes {
			m.host.hasSeeded[m.pair], m.source = true, m.from.copies[m.pair].id
			w.log("the seed of %s on %s is ready", m.pair.name, m.host.name)
		}
	}
}

// copyOf is the agent's report.
func (w *world) copyOf(m *machine) healing.Copy {
	if m == nil {
		return healing.Copy{}
	}
	c := healing.Copy{Side: m.side, Bytes: m.bytes}
	if m.isSeed {
		c.Born = uint32(m.source)
	}
	switch {
	case m.isSeed && m.following && m.bytes == m.pair.bytes:
		c.State = healing.Seeded
	case m.isSeed:
		c.State = healing.Seeding
	case m.broken && w.now.Sub(m.brokeAt) >= grace:
		c.State = healing.Dead
	case m.broken:
		c.State = healing.Stopped
	default:
		c.State, c.Peer, c.Broken = healing.Running, w.contact(m), m.lame
		c.LongApart, c.StandIn = c.Peer == healing.Unheard, m.standIn
		c.Overdue, c.Born = c.LongApart && w.now.Sub(m.parted) >= 2*grace, uint32(m.id)
		c.Ails, c.Chronic = m.ails, m.ails != "" && w.now.Sub(m.ailsAt) >= grace
		c.Gives = c.Peer == healing.Linked && m.ails == healing.Full && m.mail&^m.link.mail != 0
		c.Ahead = m.link != nil && !m.link.stores() && m.mail&^m.link.mail != 0
		if !m.refusedAt.IsZero() && w.now.Sub(m.refusedAt) >= grace {
			c.Trouble = "it has not retired"
		}
		c.Unreached = m.standIn != "" && w.byName[m.standIn].off
		c.PeerGone, c.Retired, c.PeerRetired, c.MayWipe = m.peerGone, m.retired, m.peerRetired, m.receipt
		if m.held.Term != 0 {
			c.Machine, c.Term, c.Sound, c.Unused = m.id, m.held.Term, m.sound && m.active, m.peer == nil
		}
		if peer := m.peer; peer != nil && m.link == nil && !m.peerGone {
			c.Lacks, c.PeerWrites = peer.lodged&^m.mail != 0, peer.lodged != 0 && w.now.Sub(peer.lodgedAt) < grace/2
		}
	}
	return c
}

func (w *world) contact(m *machine) healing.Contact {
	switch {
	case m.link != nil && (m.ails == healing.Diskless || !m.caughtUp && !(m.stores() && m.link.stores())):
		return healing.Linked
	case m.link != nil && m.sound && m.link.sound && !m.lame:
		return healing.Safe
	case m.link != nil:
		return healing.Linked
	case w.now.Sub(m.parted) >= grace:
		m.wasAlone = true
		return healing.Unheard
	}
	return healing.Apart
}

// sideOn returns the copy that the pair's order has for a side, or nil.
func (w *world) sideOn(p *pair, s mailbox.Side) *machine { return w.byName[p.order.Hosts[s]].copies[p] }
