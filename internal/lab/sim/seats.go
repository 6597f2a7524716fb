package sim

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/core/seating"
	"twinbox.dev/twinbox/internal/lab/sim/judge"
)

// A fork takes four machines, so the pair's record has a world of its own, with any number of them and no mail. Any two may meet,
// any may be cut off from the directory for good, every write may rest on an old read, and the directory may be restored.
// seats_acts.go has the acts.

// Its checks.
const (
	Forked    judge.Promise = "two pairs have linked"
	Usurped   judge.Promise = "a machine that has no seat passed for its side"
	Abandoned judge.Promise = "a seat was vacated beside no whole copy"
)

// registry is the directory's part for one pair.
type registry struct {
	seating.Entry
	revision int // of the record
}

// draft is a write that rests on an earlier read.
type draft struct {
	duty     seating.Duty
	record   seating.Record
	side     mailbox.Side
	report   seating.Report
	revision int
}

// commit is the compare-and-swap.
func (r *registry) commit(d draft) bool {
	switch {
	case d.duty == seating.None, d.revision != r.revision:
		return false
	case d.duty == seating.ToReport:
		r.Reports[d.side] = d.report
		return true
	case d.duty != seating.ToRegister:
		r.Doubted = d.duty == seating.ToRestore
	}
	r.Record, r.revision = d.record, r.revision+1
	return true
}

func (r *registry) draftFor(m seating.Member) draft {
	if errors.Is(m.Refusal(r.Entry), seating.ErrPeerLinked) { // it asks, and gets no answer in time
		r.Reports[m.Side.Peer()].Linked = false
	}
	duty, record, report := m.Next(r.Entry)
	return draft{duty, record, m.Side, report, r.revision}
}

// restore goes back to an earlier record. No report from before counts.
func (r *registry) restore(to seating.Record) {
	*r = registry{seating.Entry{Record: to, Doubted: true}, r.revision + 1}
}

// couple is two machines' numbers, a's first.
type couple [2]uint64

// box is a machine.
type box struct {
	host    string
	disk    protocol.Disk
	witness *protocol.Witness
	peer    *box // while they are linked
	caller  seating.Seat
	draft   draft
	deaf    bool            // it can't reach the directory
	harmed  bool            // it has lost its disk, or has been told to go on without a sound one
	stems   map[couple]bool // all that have linked in its past, or in that of a machine that it has linked with
}

// hall is that world.
type hall struct {
	*world
	registry
	boxes     []*box
	built     int
	backups   []protocol.Disk
	snapshots []seating.Record
	order     draft // the operator's
	linked    map[couple]bool
}

func runSeats(seed uint64, trace io.Writer, stats Stats) error {
	h := &hall{world: newWorld(seed, trace), linked: map[couple]bool{}}
	defer h.close()
	err := h.guard(h.play)
	for _, name := range seatStats {
		stats[name] += h.stats[name]
	}
	return err
}

var seatStats = []string{"seatings", "vacated_seats", "records_written_back", "lost_swaps", "dismissals_by_record"}

func (h *hall) build(disk protocol.Disk) *box {
	h.built++
	m := &box{host: fmt.Sprint(disk.Side, h.built), disk: disk, stems: map[couple]bool{}}
	h.boxes = append(h.boxes, m)
	h.boot(m)
	return m
}

func (h *hall) boot(m *box) {
	h.part(m)
	m.disk, m.caller, m.draft = m.disk.Clone(), seating.Seat{}, draft{}
	h.must(m.disk.Start(h.rand.Uint64()|1, m.witness))
	if m.disk.Pair == 0 {
		m.disk.Hear(protocol.Testimony{Pair: h.Pair})
	}
	m.sync()
	h.log("%s starts, as %x, holding term %d", m.host, m.disk.Machine, m.disk.Record.Term)
}

func (m *box) sync() {
	m.disk.Position().Seq++
	m.witness = new(m.disk.Witness())
}

func (h *hall) part(m *box) {
	if m.peer != nil {
		m.peer.peer, m.peer = nil, nil
	}
}

func (m *box) member() seating.Member {
	member := protocol.MemberOf(&m.disk)
	member.Own.Host, member.Own.Link, member.Caller = m.host, m.host+":7000", m.caller
	if m.peer != nil {
		member.Linked = m.disk.PeerMachine
	}
	return member
}

// read has a machine take the record, and make up its mind.
func (h *hall) read(m *box) {
	if m.deaf {
		return
	}
	if m.member().Takes(h.Record) {
		h.log("%s takes term %d", m.host, h.Term)
		if protocol.TakeRecord(&m.disk, h.Record) {
			h.part(m)
		}
		m.sync()
	}
	seated := h.Has(m.disk.Side, m.disk.Machine)
	switch {
	case h.Term != 0 && !seated && m.member().Speaks(h.Record):
		h.fail(Usurped, "%s speaks for its side", m.host)
	case h.IsFormer(m.disk.Machine) && m.disk.Record.Term == h.Term && m.disk.TakesMail():
		h.fail(Usurped, "%s has read that it is former, and takes mail", m.host)
	case m.peer != nil && m.disk.Record.IsFormer(m.peer.disk.Machine):
		h.fail(Usurped, "%s stays linked with %s", m.host, m.peer.host)
	}
	m.draft = h.draftFor(m.member())
}

func (h *hall) write(who string, d *draft) (done bool) {
	before := h.Record
	switch done = h.commit(*d); {
	case !done && d.duty == seating.ToBegin:
		h.stats["lost_swaps"]++
	case done && d.duty == seating.ToRestore:
		h.stats["records_written_back"]++
	case done && d.duty == seating.ToBegin:
		h.stats["seatings"]++
	}
	if done && d.duty != seating.ToReport {
		h.log("%s writes %+v", who, h.Record)
		h.snapshots = append(h.snapshots, before)
	}
	*d = draft{}
	return done
}

func (h *hall) tend(m *box) {
	h.read(m)
	h.write(m.host, &m.draft)
}

// meet returns what side a's machine has made of it.
func (h *hall) meet(a, b *box) error {
	if a.peer != nil || b.peer != nil || a.disk.Service.Former() || b.disk.Service.Former() {
		return errors.New("one looks for no link")
	}
	both, hellos := [2]*box{a, b}, [2]protocol.Hello{a.disk.Hello(dayOne), b.disk.Hello(dayOne)}
	var errs [2]error
	for i, m := range both {
		other := &hellos[1-i]
		met, err := protocol.Meet(hellos[i], *other)
		switch errs[i] = err; {
		case err == nil:
			m.disk, m.caller = met, seating.Seat{}
		case errors.Is(err, protocol.ErrCaller):
			m.caller = both[1-i].member().Own
		case errors.Is(err, protocol.ErrReplaced):
			m.disk.Retire(&other.Disk)
		case errors.Is(err, protocol.ErrRefused) && m.disk.MustStandBy(&other.Disk, false):
			m.disk.StandBy()
		}
		m.sync()
	}
	h.log("%s meets %s: %v; %v", a.host, b.host, errs[0], errs[1])
	if (errs[0] == nil) != (errs[1] == nil) {
		h.fail(Stuck, "%s and %s disagree: %v; %v", a.host, b.host, errs[0], errs[1])
	} else if errs[0] == nil {
		h.link(a, b)
	}
	return errs[0]
}

// link goes by who has linked with whom, and not by any record.
func (h *hall) link(a, b *box) {
	now := couple{a.disk.Machine, b.disk.Machine}
	a.peer, b.peer, a.stems[now], h.linked[now] = b, a, true, true
	maps.Copy(a.stems, b.stems)
	if b.stems = maps.Clone(a.stems); len(a.stems) != len(h.linked) {
		h.fail(Forked, "%s and %s have linked, and know nothing of another two that have", a.host, b.host)
	}
}

func (h *hall) finishRebuild(m *box) {
	if m.peer == nil {
		return
	}
	for _, one := range [...]*box{m, m.peer} {
		if one.disk.Fill != merge.Rebuilt {
			one.disk.FinishRebuild()
			one.sync()
		}
	}
}

func (h *hall) visit(visitor, host *box) {
	if visitor.peer != nil {
		return
	}
	linked := host.peer != nil
	reception := host.disk.Receive(&visitor.disk, linked)
	h.log("%s visits %s: %d", visitor.host, host.host, reception)
	switch reception {
	case protocol.Dismissed:
		if protocol.RecordedAsFormer(&host.disk, &visitor.disk) {
			h.stats["dismissals_by_record"]++
		}
		visitor.disk.Retire(&host.disk)
	case protocol.StandBy:
		if linked && !host.disk.HasKnocked(&visitor.disk) && !host.disk.HasMet(&visitor.disk) {
			host.disk.NoteKnock(&visitor.disk)
		}
		if visitor.disk.MustStandBy(&host.disk, linked) {
			visitor.disk.StandBy()
		}
	}
	if visitor.sync(); reception != protocol.NoObjection && visitor.disk.Record.IsFormer(host.disk.Machine) && visitor.disk.Record.Term >= host.disk.Record.Term {
		h.fail(Usurped, "%s, which is former, turns %s away", host.host, visitor.host)
	}
}

// seated returns the machine that has a side's seat, if it still exists.
func (h *hall) seated(side mailbox.Side) *box {
	if i := slices.IndexFunc(h.boxes, func(m *box) bool { return h.Has(side, m.disk.Machine) }); i >= 0 {
		return h.boxes[i]
	}
	return nil
}

func (h *hall) must(err error) {
	if err != nil {
		h.fail(Stuck, "%v", err)
	}
}
