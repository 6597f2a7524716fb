package seating

import (
	"errors"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Why a seat can't be vacated.
var (
	ErrNoRecord = errors.New("the pair has no record yet: it gets one when its sides are linked, and both have a release later than 1.2.0")
	ErrDoubted  = errors.New("the directory was restored, and the pair's sides have not both confirmed its record since, so it may name a machine that was replaced")
	ErrNoOther  = errors.New("the other side's seat is vacant, so no machine would be left")
	ErrUnsound  = errors.New("the other side has not reported that it holds the pair's record, and every account")
)

// Entry is all that the directory has of one pair's machines.
type Entry struct {
	Record
	// Doubted says that the term began before a restore of the directory, or was written back after one. A later one may have been lost.
	Doubted bool
	// Reports leaves out any from before a restore.
	Reports [2]Report
}

// Report is a seated machine's word on itself.
type Report struct {
	Machine uint64 `json:"machine,string"`
	Term    uint64 `json:"term"`  // of the record on its disk
	Sound   bool   `json:"sound"` // that disk has every account, for all that it knows
	// Linked is no word on now: the machine may have died since.
	Linked bool `json:"linked,omitempty"`
}

// Reported reports whether a side's machine has said that it holds this record.
func (e Entry) Reported(side mailbox.Side) bool {
	report := e.Reports[side]
	return e.Has(side, report.Machine) && report.Term == e.Term
}

// Settled reports whether a seat may change hands. Each later term was held by one of this one's machines, which would not report this one.
func (e Entry) Settled() bool { return !e.Doubted || e.Reported(mailbox.A) && e.Reported(mailbox.B) }

// Vacate returns the next record, in which a side's machine is former. Its seat is kept for a host, unless that is "".
func (e Entry) Vacate(side mailbox.Side, host string) (Record, error) {
	other := side.Peer()
	switch {
	case e.Term == 0:
		return e.Record, ErrNoRecord
	case !e.Settled():
		return e.Record, ErrDoubted
	case e.Seats[other].Vacant():
		return e.Record, ErrNoOther
	case !e.Reported(other) || !e.Reports[other].Sound:
		return e.Record, ErrUnsound
	}
	return e.with(side, Seat{Host: host}), nil
}

// Overrule is Vacate on the operator's word alone, for one side or both. Its term is above any that a restore may have lost,
// if least is, so that no machine writes one of those back. Two vacant seats are open to any pair's disks.
func (e Entry) Overrule(hosts map[mailbox.Side]string, least uint64) (Record, error) {
	if e.Term == 0 && len(hosts) < len(e.Seats) {
		return e.Record, ErrNoRecord
	}
	r := e.Record
	for side := range mailbox.Side(2) {
		if host, named := hosts[side]; named {
			r = r.with(side, Seat{Host: host})
		}
	}
	if r.empty() {
		r.Pair, r.Hosted = 0, false // what is left to go on from is for a person to say
	}
	r.Term = max(r.Term, least)
	return r, nil
}

func (r Record) empty() bool { return r.Seats[mailbox.A].Vacant() && r.Seats[mailbox.B].Vacant() }
