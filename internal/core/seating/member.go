package seating

import (
	"errors"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Member is a machine that has a side's configuration, as it sees itself. It may be seated, former, or neither.
type Member struct {
	Side   mailbox.Side
	Own    Seat   // what it would have in its seat
	Pair   uint64 // the one that its disk or witness names, or 0
	Held   Record // on its disk
	Active bool   // it is in service
	Sound  bool   // see Report
	// Resumed is the operator's word that its peer is gone, and that the pair goes on from this disk, sound or not.
	Resumed bool

	// Linked is its peer's machine, while they are. PeerHolds says that the peer's release holds records.
	Linked    uint64
	PeerHolds bool
	// Caller is a machine that it has just met, and would have linked with if that had had a seat.
	Caller Seat
	// HasLinked is the last machine that this process has been linked with, or 0. A clone never has.
	HasLinked uint64
	// LastPeer is the machine that it last linked with, or 0 if it has declared that gone.
	LastPeer uint64
	// Seeks says that only a record can tell it where its peer is.
	Seeks bool
}

// Takes reports whether the directory's record is to replace the one on the disk. No other source counts.
func (m Member) Takes(r Record) bool {
	return r.Term != 0 && r.Term >= m.Held.Term && r.IsOf(m.Pair) && (!r.Equal(m.Held) || m.Active && r.IsFormer(m.Own.Machine))
}

// Speaks reports whether the machine may write to the directory in its side's name, while that has this record.
func (m Member) Speaks(r Record) bool {
	return r.Term >= m.Held.Term && (r.Term == 0 || r.Has(m.Side, m.Own.Machine))
}

// Declares reports whether the machine is to declare its peer gone. The record must be fresh from the directory, and have been taken.
// If the machine that it names had yet to link, that falls on its predecessor.
func (m Member) Declares(e Entry) bool {
	named := e.Gone == m.LastPeer || e.Has(m.Side.Peer(), e.Gone) && e.IsFormer(m.LastPeer)
	return e.Gone != 0 && named && m.Linked == 0 && m.Active && e.Equal(m.Held) && e.Has(m.Side, m.Own.Machine) && !e.Doubted
}

// Duty says what a machine is to write.
type Duty uint8

// The duties. All but ToReport replace the record.
const (
	None       Duty = iota
	ToRestore       // the directory has lost the machine's term. The entry is then Doubted.
	ToBegin         // a new term, which ends any doubt
	ToRegister      // addresses, which leave a doubt as it is
	ToReport
)

// Next returns one write, which must fail if the entry's record has changed. The machine must first store any record that it Takes.
func (m Member) Next(e Entry) (Duty, Record, Report) {
	duty, r := m.change(e)
	report := Report{m.Own.Machine, e.Term, m.Sound, m.Linked != 0}
	if duty == None && e.Term != 0 && m.Active && e.SameTerm(m.Held) && m.Speaks(e.Record) && e.Reports[m.Side] != report {
		duty = ToReport
	}
	return duty, r, report
}

func (m Member) change(e Entry) (Duty, Record) {
	r, seated := e.Record, e.Has(m.Side, m.Own.Machine)
	switch {
	case !r.IsOf(m.Pair):
	case r.Term < m.Held.Term:
		if m.Held.Has(m.Side, m.Own.Machine) || m.Held.IsFormer(m.Own.Machine) {
			return ToRestore, m.Held
		}
	case !r.SameTerm(m.Held):
	case r.Term == 0:
		return m.found()
	case seated && m.Refusal(e) == nil:
		return ToBegin, r.with(m.Side.Peer(), m.Caller)
	case !m.Active:
	case seated:
		return m.register(r)
	case !e.Settled(), r.keptFrom(m.Side, m.Own.Host), r.IsFormer(m.Own.Machine):
	case r.empty(), r.Has(m.Side.Peer(), m.Linked) && !m.PeerHolds: // nobody else can seat it
		return ToBegin, r.with(m.Side, m.Own)
	}
	return None, r
}

// Why a seated machine doesn't give its caller the other seat. ErrDoubted is one more.
var (
	ErrNoCaller  = errors.New("no new machine is calling")
	ErrKept      = errors.New("the vacant seat is kept for another host")
	ErrNotKept   = errors.New("the pair runs on hosts, and only the healer gives its seats away")
	ErrOtherHost = errors.New("this machine's seat is registered for another host, so it may be a clone")
	// ErrPeerLinked lasts until the other side has been asked to report again, and has not said the same.
	ErrPeerLinked = errors.New("the seated peer says that it is linked with another machine of this one's number, so this may be a clone")
	ErrNoSurvivor = errors.New("this side lacks some of the pair's mail, so it does not give up its peer by itself")
)

// Refusal returns one of those, or nil.
func (m Member) Refusal(e Entry) error {
	other := m.Side.Peer()
	switch {
	case m.Linked != 0, m.Caller.Vacant(), e.Has(other, m.Caller.Machine), e.IsFormer(m.Caller.Machine):
		return ErrNoCaller
	case !e.Settled():
		return ErrDoubted
	case e.keptFrom(other, m.Caller.Host):
		return ErrKept
	case e.Hosted && (!e.Awaits(other) || e.Seats[other].Host == ""):
		return ErrNotKept
	case !m.Sound && !m.Resumed && !e.Awaits(other):
		return ErrNoSurvivor
	case e.Awaits(other), m.HasLinked == e.Seats[other].Machine:
	case e.Seats[m.Side].Host != "" && e.Seats[m.Side].Host != m.Own.Host:
		return ErrOtherHost
	case e.Reported(other) && e.Reports[other].Linked:
		return ErrPeerLinked
	}
	return nil
}

// found gives a pair its first record. A new one that can't link without it begins with one seat.
func (m Member) found() (Duty, Record) {
	r := Record{Pair: m.Pair, Term: 1}
	r.Seats[m.Side], r.Seats[m.Side.Peer()].Machine = m.Own, m.Linked
	if m.Active && (m.Linked != 0 && m.PeerHolds || m.Seeks && m.Pair == 0) {
		return ToBegin, r
	}
	return None, Record{}
}

// register moves a seat to another host only on a link: a clone has the original's number.
func (m Member) register(r Record) (Duty, Record) {
	next := r
	if host := r.Seats[m.Side].Host; m.Linked != 0 || host == "" || host == m.Own.Host {
		next.Seats[m.Side] = m.Own
	}
	if r.Pair == 0 {
		next.Pair = m.Pair
	}
	if next.Equal(r) {
		return None, r
	}
	return ToRegister, next
}
