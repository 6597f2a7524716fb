package protocol

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"twinbox.dev/twinbox/internal/core/merge"
)

// The peer's slips are in memory from their arrival, and on disk from when their bodies are here too. See slips.go.
//
//	Take -> Keep -> spent, in Ready -> Drop
//	Load, at a start, stands for the first two

// Each step looks at all of its account's slips, and each holds a body.
const (
	mostSlipsOfAnAccount = 1024
	mostSlips            = 16384
)

// HeldSlip is one of the peer's. Its table's lock guards it, and it no longer changes once its link has ended.
type HeldSlip struct {
	Account string
	*Slip

	link    uint64 // 0 if an earlier process took it
	came    Moment
	release func() // nil until it is kept
	synced  bool   // the peer has said so
	dropped bool
}

// SlipBox has them all.
type SlipBox struct {
	side  *Side
	count atomic.Int64

	mu       sync.Mutex // it is taken before a table's lock
	link     uint64
	synced   Ticket      // the peer's, on that link
	unsynced []*HeldSlip // those beyond that
}

// Take is for a message that has a slip. It returns nil if there is no room, or the link has ended.
func (b *SlipBox) Take(link uint64, now Moment, m *Message) *HeldSlip {
	b.mu.Lock()
	defer b.mu.Unlock()
	s := b.side
	t := s.tableOf(m.Account).lock()
	defer t.Unlock()
	if !s.on(link) {
		return nil
	}
	if s.contact != linked || len(t.slips[m.Account]) >= mostSlipsOfAnAccount || b.count.Load() >= mostSlips {
		s.link.send(&Signal{Kind: Unkept, Slips: []uint64{m.Slip.Number}})
		return nil
	}
	b.follow(link)
	h := &HeldSlip{Account: m.Account, Slip: m.Slip, link: link, came: now}
	b.add(t, h)
	if h.Ticket <= b.synced {
		b.notice(now, h)
	} else {
		b.unsynced = append(b.unsynced, h)
	}
	return h
}

func (b *SlipBox) follow(link uint64) {
	if b.link != link {
		b.link, b.synced, b.unsynced = link, 0, nil
	}
}

// add needs the table's lock. A step may be reading the list, but not beyond its length.
func (b *SlipBox) add(t *table, h *HeldSlip) {
	put(&t.slips, h.Account, append(t.slips[h.Account], h))
	b.count.Add(1)
}

// notice needs the table's lock, and the slip's link to last.
func (b *SlipBox) notice(now Moment, h *HeldSlip) {
	h.synced = true
	t := b.side.seat(h.Account)
	t.late.hear(t, &Signal{Position: h.Lines.Through()}, now, b.side.answered)
	t.noticed = max(t.noticed, h.Lines.Through())
}

// renewNotices is for a new seat, and needs its table's lock. The peer's next bid renews other notices, but a slip
// may have overtaken the signal that ends a sitting, and so be later than that bid.
func (b *SlipBox) renewNotices(t *seat) {
	for _, h := range b.side.tableOf(t.name).slips[t.name] {
		if h.synced && h.link == b.side.link.id {
			t.noticed = max(t.noticed, h.Lines.Through())
		}
	}
}

// Echo answers the peer's word that its disk has got to a ticket. The driver must have noted that in its Disk.
func (b *SlipBox) Echo(link uint64, now Moment, synced Ticket) {
	b.mu.Lock()
	defer b.mu.Unlock()
	s := b.side
	b.follow(link)
	b.synced = max(b.synced, synced)
	b.unsynced = slices.DeleteFunc(b.unsynced, func(h *HeldSlip) bool {
		if h.Ticket > synced {
			return false
		}
		defer s.tableOf(h.Account).lock().Unlock()
		if s.on(link) {
			b.notice(now, h)
		}
		return true
	})
	b.tell(link, &Signal{Kind: Echo, Position: uint64(synced)})
}

func (b *SlipBox) tell(link uint64, g *Signal) {
	defer b.side.tables[0].lock().Unlock()
	if b.side.on(link) {
		b.side.link.send(g)
	}
}

// Keep says that a slip has been written, and that its body is held. release undoes both, and is called at once if the slip is no longer wanted.
// If its link lasts, the driver owes Receipt, once the write is durable. One that a slow disk has held up until after that
// may have been answered for all the same, so it is late: the driver owes its account a step.
func (b *SlipBox) Keep(h *HeldSlip, release func()) (onLink, late bool) {
	t := b.side.tableOf(h.Account).lock()
	switch ended := !b.side.on(h.link); {
	case !ended && !h.dropped:
		h.release, onLink = release, true
	case ended && h.synced:
		b.add(t, &HeldSlip{Account: h.Account, Slip: h.Slip, synced: true, release: release})
		late = true
	}
	if t.Unlock(); !onLink && !late {
		release()
	}
	return onLink, late
}

// Receipt tells the peer of the slips with these numbers.
func (b *SlipBox) Receipt(link uint64, numbers []uint64) {
	b.tell(link, &Signal{Kind: Kept, Slips: numbers})
}

// Load is for each slip that a process finds on its disk, before any step.
func (b *SlipBox) Load(m *Message, release func()) {
	t := b.side.tableOf(m.Account).lock()
	defer t.Unlock()
	b.add(t, &HeldSlip{Account: m.Account, Slip: m.Slip, release: release, synced: true})
}

// Drop is for Ready.Spent, after the commit.
func (b *SlipBox) Drop(spent []*HeldSlip) {
	if len(spent) == 0 {
		return
	}
	name := spent[0].Account
	t := b.side.tableOf(name).lock()
	for _, h := range spent {
		h.dropped = true
	}
	if len(spent) == len(t.slips[name]) {
		delete(t.slips, name)
	} else {
		t.slips[name] = slices.DeleteFunc(slices.Clone(t.slips[name]), func(h *HeldSlip) bool { return h.dropped })
	}
	t.Unlock()
	b.count.Add(-int64(len(spent)))
	for _, h := range spent {
		if h.release != nil {
			h.release()
		}
	}
}

// Dropped reports whether that has been done.
func (b *SlipBox) Dropped(h *HeldSlip) bool {
	defer b.side.tableOf(h.Account).lock().Unlock()
	return h.dropped
}

// Answered returns those for which the peer may have answered its MTA.
func (b *SlipBox) Answered() (held []*HeldSlip) {
	for i := 0; i < len(b.side.tables) && b.count.Load() > 0; i++ {
		t := b.side.tables[i].lock()
		for _, name := range slices.Sorted(maps.Keys(t.slips)) {
			for _, h := range t.slips[name] {
				if h.mayBeAnswered() {
					held = append(held, h)
				}
			}
		}
		t.Unlock()
	}
	return held
}

// mayBeAnswered is false if it wasn't kept, or its sender has not said that it has synced.
func (h *HeldSlip) mayBeAnswered() bool { return h.release != nil && h.synced }

// Due returns the accounts that need a step for their slips: those of a link that has ended, and those that have waited
// for a lease, as their lines may have overtaken them. A side is not Through before the first kind have had theirs.
func (b *SlipBox) Due(now Moment) (names []string) {
	s := b.side
	for i := 0; i < len(s.tables) && b.count.Load() > 0; i++ {
		t := s.tables[i].lock()
		for _, name := range slices.Sorted(maps.Keys(t.slips)) {
			if h := t.slips[name][0]; !s.on(h.link) || now >= h.came+s.Lease {
				names = append(names, name)
			}
		}
		t.Unlock()
	}
	return names
}

// fileSlips begins each step.
func fileSlips(a *Account) {
	for _, h := range a.place.slips {
		if h.link != 0 && h.link == a.place.link || !h.mayBeAnswered() || h.Lines.MergedBy(&a.Rules) {
			continue
		}
		// An old disk may have a slip whose sender lost it in a crash. The pair then had the MTA's retry, and may have forgotten that by now.
		mail, self := h.Lines.Mail(), &a.Rules.Self
		expired := !a.setting.Trusted && self.Now.Unix() >= mail.Date+int64(self.RetryWindow)
		if !expired && (self.Holds == nil || self.Holds(mail.Content)) {
			a.Rules.Stance, a.Rules.Marked = merge.Following, false
			h.Lines.File(&a.Rules)
		}
	}
}

// spentSlips ends each step. Lines that have overtaken their body spend no slip, as its receipt is still the quickest answer.
func spentSlips(a *Account) (spent []*HeldSlip) {
	for _, h := range a.place.slips {
		if h.link == 0 || h.link != a.place.link || h.Lines.MergedBy(&a.Rules) && !a.Ledger.Lacks(h.Lines.Mail().ID) {
			spent = append(spent, h)
		}
	}
	return spent
}
