package healsim

import (
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/core/healing"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/seating"
)

// mail is a set of messages.
type mail uint64

type pair struct {
	name  string
	bytes int64
	entry
	revision int

	copies []*machine  // on any disk
	all    []*machine  // that have ever been sides
	last   [2]*machine // that have linked
	taken  int         // messages
	// doubled has been on two seated disks at once.
	doubled mail
}

// machine is a side or a seed.
type machine struct {
	pair  *pair
	host  *host
	side  mailbox.Side
	bytes int64
	mail  mail

	isSeed, following bool
	from              *host
	needed            bool // its pair has not been safe since it began

	id                             uint64
	held                           seating.Record
	active, sound                  bool
	retired, peerRetired, peerGone bool
	receipt                        bool
	link, peer                     *machine // now, and last
	caller                         seating.Seat
	parted                         time.Time
	rebuild                        time.Duration // left
	broken                         bool
	lame                           bool // it runs without a volume
	brokeAt                        time.Time
	lodged                         mail // with a stand-in, which outlasts it
	lodgedAt                       time.Time
	ails                           healing.Ailment
	ailsAt, refusedAt              time.Time // the latter of a retirement
	caughtUp                       bool      // on this link
	source                         uint64    // the machine that a whole seed is of
	standIn                        string    // the last that its agent gave it
	stuck                          bool      // and it takes no other

	wasAlone, hasLodged, discarded bool   // ever
	declared                       uint64 // the record's Gone, when it last declared its peer gone
}

func (m *machine) runs() bool { return !m.isSeed && !m.host.off && !m.broken }

// stores reports whether its disk takes mail.
func (m *machine) stores() bool {
	return m.ails != healing.Hung && m.ails != healing.Diskless && m.ails != healing.Full
}

// talks reports whether it can link, or hand over.
func (m *machine) talks() bool { return m.runs() && m.ails != healing.Hung }

func (p *pair) machine(id uint64) *machine {
	if i := slices.IndexFunc(p.all, func(m *machine) bool { return m.id == id }); i >= 0 {
		return p.all[i]
	}
	return nil
}

func (p *pair) isWhole() bool {
	a, b := p.last[mailbox.A], p.last[mailbox.B]
	return a != nil && a.link == b && a.sound && b.sound && !a.lame && !b.lame && a.stores() && b.stores()
}

func (p *pair) onDisks() (all mail) {
	for _, m := range p.copies {
		if !m.isSeed {
			all |= m.mail
		}
	}
	return all
}

func (w *world) part(m *machine) {
	if peer := m.link; peer != nil {
		w.log("machines %d and %d part", m.id, peer.id)
		m.link, peer.link, m.parted, peer.parted = nil, nil, w.now, w.now
		m.caughtUp, peer.caughtUp = false, false
	}
}

// deliver gives a message to any machine that takes itself for a side.
func (w *world) deliver(m *machine) {
	p := m.pair
	if !m.runs() || !m.stores() || !m.active || m.peer == nil || p.taken == 64 {
		return
	}
	message := mail(1) << p.taken
	p.taken++
	w.log("machine %d takes message %d", m.id, p.taken)
	if m.mail |= message; m.link != nil && m.link.stores() {
		m.link.mail |= message
	} else if !m.host.cut || !m.host.deaf {
		m.lodged, m.lodgedAt, m.hasLodged = m.lodged|message, w.now, true
	}
}

func (w *world) runPair(p *pair, d time.Duration) {
	for _, m := range p.copies {
		if m.link != nil && (!m.talks() || !m.link.talks() || !m.host.reaches(m.link.host)) {
			w.part(m)
		}
	}
	for _, m := range p.copies {
		if !m.talks() {
			continue
		}
		if !m.host.deaf && w.acts() {
			w.usher(m)
		}
		m.receipt = false
		for _, other := range p.copies {
			if m.link == nil && other.side != m.side && other.talks() && m.host.reaches(other.host) && w.acts() {
				w.visit(m, other)
			}
		}
		if m.link != nil && m.ails == healing.Full && m.link.stores() && w.now.Sub(m.parted) > 4*grace { // it still gives, over a slow line
			m.link.mail |= m.mail
		}
		if m.link != nil && !m.sound && m.stores() {
			if m.rebuild -= d; m.rebuild <= 0 {
				w.log("machine %d is rebuilt", m.id)
				m.sound, m.bytes = true, p.bytes
			}
		}
	}
	if p.isWhole() {
		a, b := p.last[mailbox.A], p.last[mailbox.B]
		a.mail, a.caughtUp, b.caughtUp = a.mail|b.mail, true, true
		b.mail, p.doubled, a.lodged, b.lodged = a.mail, p.doubled|a.mail, 0, 0
		for _, m := range p.copies {
			m.needed = false
		}
	}
}

func (m *machine) member() seating.Member {
	member := seating.Member{Side: m.side, Own: seating.Seat{Machine: m.id, Host: m.host.name}, Held: m.held,
		Active: m.active, Sound: m.sound, PeerHolds: true, Caller: m.caller}
	if m.peer != nil {
		if member.Pair = 1; !m.peerGone {
			member.LastPeer = m.peer.id
		}
	}
	if m.link != nil {
		member.Linked = m.link.id
	}
	return member
}

// usher is one pass of package usher's. Package sim has its races.
func (w *world) usher(m *machine) {
	p := m.pair
	if m.member().Takes(p.Record) {
		w.log("machine %d takes term %d", m.id, p.Term)
		m.held, m.active = p.Record, m.active && !p.IsFormer(m.id)
		if m.link != nil && (!p.Has(m.side, m.id) || !p.Has(m.link.side, m.link.id)) {
			w.part(m)
		}
	}
	member := m.member()
	switch duty, record, report := member.Next(p.Entry); duty {
	case seating.None:
		if member.Declares(p.Entry) && m.sound && !m.peerRetired {
			w.log("machine %d declares %d gone", m.id, m.peer.id)
			if m.peerGone, m.declared, m.mail = true, p.Gone, m.mail|m.peer.lodged; m.peer.peerGone && m.peer.peer == m {
				w.fail(BothGone, "%s", p.name)
			}
		}
	case seating.ToReport:
		p.Reports[m.side], w.changed = report, true
	default:
		w.log("machine %d writes term %d: %v", m.id, record.Term, record.Seats)
		if other := m.side.Peer(); duty == seating.ToBegin && !p.Seats[other].Vacant() && record.Seats[other].Machine != p.Seats[other].Machine {
			w.fail(Hasty, "machine %d has unseated its peer", m.id)
		}
		p.write(duty, record)
	}
	m.caller = seating.Seat{}
}

// visit stands for the rules between disks: a sound one links with its last peer or with an unused one, and takes a former one's mail.
func (w *world) visit(m, host *machine) {
	p := m.pair
	fits := func(a, b *machine) bool { return a.peer == b || b.peer == nil && (a.sound || a.peer == nil) }
	switch seated := host.held.Has(host.side, host.id); {
	case !host.active || !seated:
	case m.retired && host.peer == m && !host.held.IsFormer(m.id):
		w.changed, host.peerRetired = w.changed || !host.peerRetired, true
	case host.held.IsFormer(m.id) && m.peer != nil:
		if host.peerRetired = host.peerRetired || m.retired && host.peer == m; host.sound {
			m.receipt = !m.lame && m.ails != healing.Diskless && host.link != nil && host.link.sound && m.mail&^(host.mail&host.link.mail) == 0
			w.changed = w.changed || m.active || m.mail&^host.mail != 0
			m.active, host.mail = false, host.mail|m.mail
		}
	case !m.active || host.link != nil || !fits(host, m):
	case !host.held.Has(m.side, m.id):
		host.caller = seating.Seat{Machine: m.id, Host: m.host.name}
	case m.held.SameTerm(host.held) && (m.peer == nil || m.peer == host):
		w.link(p, m, host)
	}
}

func (w *world) link(p *pair, m, other *machine) {
	w.log("machines %d and %d link", m.id, other.id)
	if p.last[mailbox.A] == nil {
		m.sound, other.sound, m.bytes, other.bytes = true, true, p.bytes, p.bytes
	} else if p.last[other.side] != other || p.last[m.side] != m && m.peer != nil {
		w.fail(Forked, "%s", p.name)
	}
	if other.peer != nil && other.peer != m {
		other.mail |= other.peer.lodged
	}
	for _, one := range [][2]*machine{{m, other}, {other, m}} {
		one[0].link, one[0].peer, one[0].peerGone, one[0].peerRetired = one[1], one[1], false, false
		p.last[one[0].side] = one[0]
	}
}
