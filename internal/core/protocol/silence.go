package protocol

import (
	"slices"
	"sync/atomic"
	"time"
)

// A peer that is slow still answers from memory. One that answers nothing at all is silent, long before a lease says that it is gone.
// A side needs to know that soon, as a delivery then stops waiting: it shows no UID, so only the peer's next look depends on its
// notice. That look may lack the mail until the peer's lease is over. See journal/deliveries-wait-for-no-lease.md.
//
// Heartbeats are too rare for this. So a call that waits sends a probe: a notice about no account, which any release answers.

// hearing is what a link has lately carried. Any table's lock allows changing it.
type hearing struct {
	probed   atomic.Int64 // when the probe left that has yet to be answered, or 0
	answered atomic.Int64 // when the peer last answered anything
}

func (h *hearing) noteAnswer(now Moment) {
	if now > Moment(h.answered.Load())+time.Millisecond { // so that the cores can share the cache line
		h.answered.Store(int64(now))
	}
}

// roundTrips has the last few, of this link or earlier ones.
type roundTrips struct {
	last  [8]time.Duration
	count int
	// usual is the shortest. A queue that lasts lengthens it, but not the late answers after a break, as the last of those is prompt.
	usual time.Duration
}

func (r *roundTrips) note(took time.Duration) {
	r.last[r.count%len(r.last)] = took
	r.count++
	r.usual = slices.Min(r.last[:min(r.count, len(r.last))])
}

// hiccup is how far beyond its usual round trip an answer may be, whatever the settings.
func (t Timing) hiccup() time.Duration { return t.Lease / 40 }

// earshot is how long a peer may answer nothing before it is silent.
func (l *lease) earshot() time.Duration {
	usual := l.trips.usual
	if l.prompt {
		return usual + l.hiccup()
	}
	return max(l.Wait, min(3*usual, l.Lease/2), usual+l.hiccup())
}

// silentFrom returns when the peer is silent, unless it answers before. It needs a table's lock.
// A side that has just been away itself can't tell yet.
func (s *Side) silentFrom(now Moment) Moment {
	if s.contact.leaseless() {
		return s.rested + s.grace
	}
	asked := Moment(s.link.hearing.probed.Load())
	if beats := s.link.beats; len(beats) > 0 && (asked == 0 || beats[0].at < asked) {
		asked = beats[0].at
	}
	if asked == 0 {
		return never
	}
	from := max(asked, Moment(s.link.hearing.answered.Load()), s.excused) + s.earshot()
	if now >= from && s.Queued(now-asked, s.earshot()/2) {
		return now + s.earshot()/8
	}
	if s.contact == greeting {
		return max(from, s.rested+s.grace)
	}
	return from
}

// listenOut is for a call that has to wait, and that a silence would let go on. It returns when that should look again, and needs a table's lock.
func (s *Side) listenOut(now Moment) Moment {
	h, pause := &s.link.hearing, s.earshot()/8
	if s.contact == linked && now >= Moment(h.answered.Load())+pause && h.probed.CompareAndSwap(0, int64(now)) {
		s.link.send(&Signal{Kind: Notice})
	}
	from := s.silentFrom(now)
	switch {
	case now >= from && s.contact.leaseless():
		return never
	case now >= from: // it may answer, and fall silent again
		return now + s.earshot()
	case s.contact.leaseless():
		return from
	case s.contact == linked && h.probed.Load() == 0:
		return min(from, Moment(h.answered.Load())+pause)
	}
	return min(from, now+s.trips.usual+pause)
}

// IsProbe reports whether a signal is a probe, or the answer to one.
func (g *Signal) IsProbe() bool { return g.Account == "" && (g.Kind == Notice || g.Kind == Receipt) }

func (s *Side) hearProbe(id uint64, now Moment, g *Signal) {
	defer s.anyTable(now).lock().Unlock()
	switch {
	case !s.on(id):
	case g.Kind == Notice:
		s.link.send(&Signal{Kind: Receipt})
	default:
		s.link.hearing.noteAnswer(now)
		s.link.hearing.probed.Store(0)
	}
}

// Doubtful reports whether the peer is silent, and what this side knows of it is no older than a lease or than its being alone.
func (s *Side) Doubtful(now Moment) bool {
	defer s.lockAndLook(s.anyTable(now), now).Unlock()
	return now >= s.silentFrom(now) && (s.alone || now < s.vouched+s.Lease)
}

// isMail reports whether a call is a delivery's last.
func (c *Call) isMail() bool { return c.Need == ToDeliver && c.delivers }

// givesUp returns when a call stops waiting for the peer's disk. A change keeps the longer patience, as to go ahead costs it a mark.
func (s *Side) givesUp(c *Call, t *seat) Moment {
	overdue := s.overdue(t, c.synced)
	if s.prompt && c.isMail() {
		return min(overdue, overdue-s.patience()+s.earshot())
	}
	return overdue
}

// spares reports whether a call waits for the peer no longer, as that is silent.
func (s *Side) spares(c *Call, now Moment) bool {
	return (c.isMail() || !c.steers && s.hasSoleUse(c)) && now >= s.silentFrom(now)
}

// silenceHelps reports whether a call that Admit has turned away might go on if the peer were silent.
func (p *Place) silenceHelps(c *Call) bool {
	return c.delivers && !c.insists || c.showsOrChanges() && p.word.use.sole() && p.word.joined
}

// listenOut is the Side's, for a call that Admit has turned away.
func (p *Place) listenOut(s *Side, c *Call) Moment {
	if c.listens = p.silenceHelps(c); !c.listens {
		return never
	}
	defer s.anyTable(p.now).lock().Unlock()
	again := s.listenOut(p.now)
	if p.link == 0 && p.now < p.word.soloFrom {
		return min(again, p.word.soloFrom)
	}
	return again
}

// noticeFor returns the notice of a call's changes.
func noticeFor(c *Call) *Signal {
	return &Signal{Kind: Notice, Account: c.name, Position: c.own, AfterSteering: c.steering + 1}
}

// steeringUpTo returns the last line that may steer mail, as a notice or a bid tells of that. An earlier release's doesn't.
func steeringUpTo(position, afterSteering uint64) uint64 { return min(afterSteering-1, position) }

// files reports whether a delivery may go by this side's records, though it lacks some of the peer's changes, or can't ask.
// The peer must not have told of a later script, name or right. Its bid tells of those in its backlog, so the rest of that need not be waited for.
func (p *Place) files(a *Account, c *Call) bool {
	switch {
	case !c.delivers || c.Need != ToLearn || c.insists:
	case max(p.word.received, a.received) < p.word.steering:
	case p.silent && p.word.told && p.word.recent:
		return true
	case p.leased && p.role != Unelected && !a.settled: // it waits a little, as it may be a retry
		return c.began != 0 && p.now >= c.began+p.patience
	}
	return false
}

// Insist keeps a delivery from going by records that may be old, as what it is about to do can't be undone.
func (c *Command) Insist() { c.insists = true }

// Hasty reports whether a call ToLearn has gone on without all of the peer's changes, though the side isn't alone.
func (c *Call) Hasty() bool { return c.way == hasty }
