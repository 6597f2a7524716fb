package sim

import (
	"errors"
	"slices"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/core/seating"
)

const maxBoxes = 7

func (h *hall) play() {
	a, b := h.build(protocol.Disk{Side: mailbox.A}), h.build(protocol.Disk{Side: mailbox.B})
	h.must(h.meet(a, b))
	h.tendAll()
	h.snapshots = []seating.Record{h.Record}
	var events []func()
	for _, kind := range []struct {
		odds   float64
		weight int
		event  func()
	}{
		{1, 12, h.onOne(h.tend)}, {0.7, 4, h.onOne(h.read)}, {1, 4, h.onOne(func(m *box) { h.write(m.host, &m.draft) })},
		{1, 14, h.onTwo(func(a, b *box) { _ = h.meet(a, b) })}, {0.9, 4, h.onOne(h.finishRebuild)}, {1, 4, h.onOne(h.part)},
		{0.5, 2, h.onTwo(h.visit)}, {0.5, 2, h.onTwo(func(a, b *box) { h.visit(b, a) })}, {0.6, 3, h.onOne(h.serve)},
		{1, 3, h.addBox}, {0.5, 1, h.onOne(h.boot)}, {0.3, 1, h.onOne(h.destroy)}, {0.3, 1, h.onOne(h.loseDisk)}, {0.2, 1, h.onOne(h.loseWitness)},
		{0.4, 1, h.onOne(h.backUp)}, {0.7, 3, h.onOne(func(m *box) { m.deaf = !m.deaf })}, {0.6, 1, h.restoreDirectory},
		{0.5, 2, h.planVacancy}, {1, 2, h.vacate},
	} {
		if h.chance(kind.odds) {
			events = append(events, slices.Repeat([]func(){kind.event}, kind.weight)...)
		}
	}
	for range 400 {
		pick(h.world, events)()
	}
	h.log("THE FAULTS END")
	if h.failure == nil && h.mend() {
		h.race()
		h.dismissAll()
	}
}

func (h *hall) onOne(do func(*box)) func() { return func() { do(pick(h.world, h.boxes)) } }

// onTwo picks a machine of side a, and one of b.
func (h *hall) onTwo(do func(a, b *box)) func() {
	return func() {
		x, y := pick(h.world, h.boxes), pick(h.world, h.boxes)
		if x.disk.Side < y.disk.Side {
			do(x, y)
		} else if y.disk.Side < x.disk.Side {
			do(y, x)
		}
	}
}

func (h *hall) serve(m *box) {
	if m.peer == nil && m.disk.MayServe() {
		m.disk.NoteUse()
		m.sync()
	}
}

// oldDisk returns an empty one, or a backup.
func (h *hall) oldDisk(side mailbox.Side) protocol.Disk {
	if len(h.backups) > 0 {
		if backup := pick(h.world, h.backups).Clone(); backup.Side == side {
			backup.FindOld()
			return backup
		}
	}
	return protocol.Disk{Side: side}
}

func (h *hall) addBox() {
	if len(h.boxes) < maxBoxes {
		h.build(h.oldDisk(mailbox.Side(h.rand.IntN(2))))
	}
}

func (h *hall) backUp(m *box) {
	if m.disk.MayServe() && m.disk.Refilled() {
		h.backups = append(h.backups, m.disk.Clone())
	}
}

func (h *hall) destroy(m *box) {
	if h.part(m); len(h.boxes) > 1 {
		h.log("%s IS DESTROYED", m.host)
		h.boxes = slices.DeleteFunc(h.boxes, func(other *box) bool { return other == m })
	}
}

func (h *hall) loseDisk(m *box) {
	h.log("%s LOSES ITS DISK", m.host)
	m.disk, m.harmed = h.oldDisk(m.disk.Side), true
	h.boot(m)
}

func (h *hall) loseWitness(m *box) {
	h.log("%s LOSES ITS WITNESS", m.host)
	m.witness, m.harmed = nil, true
	h.boot(m)
}

func (h *hall) restoreDirectory() {
	h.restore(pick(h.world, h.snapshots))
	h.log("THE DIRECTORY GOES BACK to term %d", h.Term)
}

func (h *hall) planVacancy() {
	side := mailbox.Side(h.rand.IntN(2))
	if next, err := h.Vacate(side, ""); err == nil {
		h.order = draft{duty: seating.ToBegin, record: next, side: side, revision: h.revision}
	}
}

func (h *hall) vacate() {
	side := h.order.side
	if !h.write("the operator", &h.order) {
		return
	}
	h.stats["vacated_seats"]++
	unharmed := !slices.ContainsFunc(h.boxes, func(m *box) bool { return m.harmed })
	if survivor := h.seated(side.Peer()); unharmed && len(h.backups) == 0 && survivor != nil && !survivor.disk.Refilled() {
		h.fail(Abandoned, "%s is not rebuilt", survivor.host)
	}
}

// tendAll lets every machine do all that it has to.
func (h *hall) tendAll() {
	for range 4 {
		for _, m := range h.boxes {
			m.deaf = false
			h.tend(m)
		}
	}
}

func (h *hall) sides(x, y *box) (a, b *box) {
	if x.disk.Side == mailbox.A {
		return x, y
	}
	return y, x
}

// join expects two machines to link with no word from the operator.
func (h *hall) join(x, y *box) bool {
	var err error
	for range 3 {
		if x.peer != y {
			err = h.meet(h.sides(x, y))
		}
		h.tendAll()
	}
	h.finishRebuild(x)
	if h.tendAll(); x.peer != y {
		h.fail(Stuck, "%s and %s don't link: %v", x.host, y.host, err)
	}
	return h.failure == nil
}

// mend gives a sound machine that has a seat a new peer, if there is such a one. Only a doubt about the record may need the operator.
func (h *hall) mend() bool {
	h.tendAll()
	for side := range mailbox.Side(2) {
		survivor := h.seated(side)
		if survivor == nil || !survivor.disk.MayServe() || !survivor.disk.Refilled() || !survivor.member().Speaks(h.Record) {
			continue
		}
		h.part(survivor)
		if _, err := h.Vacate(side.Peer(), ""); errors.Is(err, seating.ErrDoubted) {
			h.order = draft{duty: seating.ToBegin, revision: h.revision}
			h.order.record, _ = h.Overrule(map[mailbox.Side]string{side.Peer(): ""}, 1000)
			h.write("the operator", &h.order)
			h.writeOff(survivor)
		}
		return h.join(survivor, h.build(protocol.Disk{Side: side.Peer()}))
	}
	return false
}

// writeOff is for an operator who overrules a restored record, and so may go back to a machine that was replaced (docs/limits.md, 5).
// That is no fork only if no disk is left that could serve for the couples since.
func (h *hall) writeOff(survivor *box) {
	for since := range h.linked {
		if !slices.ContainsFunc(h.boxes, func(m *box) bool { return m.stems[since] && m.disk.MayServe() }) {
			survivor.stems[since] = true
		}
	}
}

// race has a successor call while its predecessor is still linked. Its seat is kept for it, and it needs no admission.
func (h *hall) race() {
	side := mailbox.Side(h.rand.IntN(2))
	survivor, stranger, successor := h.seated(side.Peer()), h.build(protocol.Disk{Side: side}), h.build(protocol.Disk{Side: side})
	h.visit(successor, survivor)
	next, err := h.Vacate(side, successor.host)
	if err != nil {
		h.fail(Stuck, "a linked pair's seat can't be vacated: %v", err)
		return
	}
	last := survivor.peer
	h.write("the operator", &draft{duty: seating.ToBegin, record: next, revision: h.revision})
	h.read(survivor)
	h.serve(last)
	if h.visit(last, survivor); last.disk.Service != protocol.Replaced {
		h.fail(Stuck, "%s is not dismissed", last.host)
	}
	_ = h.meet(h.sides(survivor, stranger))
	if h.tendAll(); !h.Awaits(side) {
		h.fail(Usurped, "%s has taken the seat that was kept for %s", stranger.host, successor.host)
	}
	h.join(survivor, successor)
}

// dismissAll has each former machine find the pair by the record, and hand over.
func (h *hall) dismissAll() {
	for _, m := range h.boxes {
		if h.failure != nil || !h.IsFormer(m.disk.Machine) || m.disk.Service == protocol.StandingBy || m.harmed {
			continue
		}
		host := h.seated(m.disk.Side.Peer())
		if m.disk.Record.Seats[host.disk.Side].Link != host.member().Own.Link {
			h.fail(Stuck, "%s can't find %s", m.host, host.host)
		}
		if h.visit(m, host); m.disk.Service != protocol.Replaced {
			h.fail(Stuck, "%s can't hand over to %s", m.host, host.host)
		}
	}
}
