package sim

import (
	"errors"
	"io"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/core/seating"
)

// The usual storm and acts, with mail and its judge, for a pair that has a record. seats.go has the world with more machines than two.

// records is the directory, and what the two servers remember for it.
type records struct {
	registry
	callers [2]seating.Seat
	refused int // meetings, since the record last changed
}

var recordStats = []string{"seated_callers", "overruled_records", "live_vacancies"}

func runWithRecords(seed uint64, trace io.Writer, stats Stats) error {
	w := newSeedWorld(seed, trace)
	defer w.close()
	w.records = new(records)
	w.log("THE PAIR HAS A RECORD")
	err := w.guard(func() {
		st := newStorm(w)
		if st.playActs(); w.failure == nil {
			vacateLive(st)
			w.converge()
		}
	})
	for _, name := range recordStats {
		stats[name] += w.stats[name]
	}
	return err
}

func (r *records) member(s *server) seating.Member {
	m := protocol.MemberOf(&s.disk)
	if m.Caller = r.callers[s.side]; s.linked() {
		m.Linked = s.disk.PeerMachine
	}
	return m
}

// tend waits while a meeting has the disk's record. The operator puts a former machine back at once, as in turnedAway.
func (r *records) tend(s *server) {
	if r == nil || s.met() && !s.linked() || !s.w.chance(0.3) {
		return
	}
	if r.member(s).Takes(r.Record) {
		s.log("takes term %d", r.Term)
		if protocol.TakeRecord(&s.disk, r.Record) {
			s.leave("it has a new record")
		}
		if s.disk.Service == protocol.Unseated {
			if !s.blind {
				s.w.fail(Usurped, "%v has lost its seat, though it never lost its witness", s.side)
			}
			s.disk.Reinstate(s.w.rand.Uint64() | 1)
			s.doubted = false
		}
		s.sync()
	}
	if d := r.draftFor(r.member(s)); r.commit(d) && d.duty == seating.ToBegin {
		s.log("begins term %d", r.Term)
		r.refused = 0
		if r.callers[s.side] = (seating.Seat{}); r.Term > 1 {
			s.w.stats["seated_callers"]++
		}
	}
}

// keptApart reports whether it is the record that has refused a meeting. The operator overrules it only if neither side has both a seat and its mail.
func (r *records) keptApart(s *server, why error) bool {
	if !errors.Is(why, protocol.ErrCaller) && !errors.Is(why, protocol.ErrOtherTerm) && !errors.Is(why, protocol.ErrNoSeat) {
		return false
	}
	if errors.Is(why, protocol.ErrCaller) {
		r.callers[s.side].Machine = s.link.far.hello.Machine
	}
	lost := map[mailbox.Side]string{}
	for _, one := range s.w.servers {
		if !one.running() || r.Has(one.side, one.disk.Machine) && r.member(one).Sound {
			return true
		}
		if !r.Has(one.side, one.disk.Machine) && !r.Awaits(one.side) {
			lost[one.side] = ""
		}
	}
	if r.refused++; r.refused > 4 && len(lost) > 0 {
		next, _ := r.Overrule(lost, 0) // there is a record
		r.commit(draft{duty: seating.ToBegin, record: next, revision: r.revision})
		r.refused = 0
		s.w.stats["overruled_records"]++
		s.log("THE OPERATOR VACATES %v", lost)
	}
	return true
}

// vacateLive takes the seat of a machine that is only cut off. It hands over before there is any successor.
func vacateLive(st *storm) {
	s, r := st.server(), st.records
	host := s.peer()
	st.until(10*leaseLength, func() bool { return r.Reported(host.side) && r.Reports[host.side].Sound })
	s.sever()
	st.clients()
	next, err := r.Vacate(s.side, "")
	if err != nil {
		st.fail(Stuck, "%v's seat can't be vacated: %v", s.side, err)
		return
	}
	st.log("THE SEAT OF %v IS VACATED", s.side)
	st.stats["live_vacancies"]++
	ghost := s.justOld()
	s.loseDisk(backup{drive: s.emptyDrive()}, witnessMissing)
	r.commit(draft{duty: seating.ToBegin, record: next, revision: r.revision})
	st.until(10*leaseLength, func() bool { return host.disk.Record.Term == r.Term })
	if err := ghost.synced.Start(st.rand.Uint64()|1, ghost.witness); err != nil || !host.disk.Replaces(&ghost.synced) {
		st.fail(Unnoticed, "%v does not know the former machine", host.side)
	}
	for _, acc := range st.accounts {
		acc.judge.HandedOver(s.side, ghost.copied)
		host.inherit(acc, ghost)
	}
	st.clients()
	s.start()
	st.heal()
	st.clients()
}
