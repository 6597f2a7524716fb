package replica

import (
	"errors"
	"fmt"
	"sync/atomic"

	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/core/seating"
)

var errNewTerm = errors.New("the pair's record no longer names both machines")

// Seating is a replica's part in its pair's record. Whoever talks to the fleet's directory drives it.
type Seating struct {
	r          *Replica
	caller     atomic.Pointer[caller]
	peerIsLone atomic.Bool // at the last meeting
	changed    chan struct{}
}

// caller is a machine that only lacked a seat, at the last meeting.
type caller struct {
	seat seating.Seat
	at   protocol.Moment
}

// Member returns how the machine stands.
func (s *Seating) Member() seating.Member {
	r := s.r
	linked := r.state.Load().carrying() != nil // first: the disk then has that link's meeting, or a later one
	d := r.store.Disk()
	m := protocol.MemberOf(&d)
	m.Own, m.Own.Machine = r.opts.Seat, d.Machine
	if linked {
		m.Linked, m.PeerHolds = d.PeerMachine, m.PeerHolds && !s.peerIsLone.Load()
	}
	if c := s.caller.Load(); c != nil && r.now()-c.at < 2*r.timing.Lease {
		m.Caller = c.seat
	}
	return m
}

// DeclarePeerGone is the replica's.
func (s *Seating) DeclarePeerGone() error { return s.r.DeclarePeerGone() }

// Changed receives after most changes of that.
func (s *Seating) Changed() <-chan struct{} { return s.changed }

func (s *Seating) ring() {
	select {
	case s.changed <- struct{}{}:
	default:
	}
}

// Take stores the directory's record, and ends a link that it doesn't allow.
func (s *Seating) Take(record seating.Record) error {
	r := s.r
	if !r.enlist() {
		return r.ctx.Err()
	}
	defer r.workers.Done()
	r.diskMu.Lock()
	defer r.diskMu.Unlock()
	was, parts := r.store.Disk(), false
	now, err := r.changeDisk(func(d *protocol.Disk) error {
		parts = protocol.TakeRecord(d, record)
		return nil
	})
	if err != nil {
		return err
	}
	if l := r.conn.Load(); parts && l != nil {
		go l.leave(errNewTerm)
	}
	if !now.Record.SameTerm(was.Record) {
		r.log.Info("stored the pair's record", "term", now.Record.Term, "seated", now.Record.Has(now.Side, now.Machine))
	}
	if now.Service != was.Service {
		r.log.Error(replacedAdvice)
	}
	return nil
}

// noteMeeting takes the outcome of one. If the record has kept the machines apart, it returns that, with what to do.
func (s *Seating) noteMeeting(theirs *protocol.Hello, outcome error) error {
	defer s.ring()
	switch {
	case outcome == nil:
		s.caller.Store(nil)
		s.peerIsLone.Store(theirs.Lone)
	case errors.Is(outcome, protocol.ErrCaller):
		c := &caller{theirs.Seat, s.r.now()}
		c.seat.Machine = theirs.Machine
		s.caller.Store(c)
		return outcome
	case errors.Is(outcome, protocol.ErrNoSeat):
		return fmt.Errorf("%w: the other side's status says why; if both of the pair's machines are gone, see `twinbox pair vacate`", outcome)
	case errors.Is(outcome, protocol.ErrOtherTerm):
		return outcome
	}
	return nil
}
