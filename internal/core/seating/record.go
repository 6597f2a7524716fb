// Package seating says which two machines are a pair of a fleet. The directory keeps one Record for each pair, and changes it only by
// compare-and-swap, so of two replacements that would each keep another side, one fails. The rules by which disks judge each other
// are protocol's, and stay in force: a record can't tell a snapshot from its original. See journal/pair-record.md.
package seating

import (
	"slices"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// MaxFormer is how many former machines a record remembers.
const MaxFormer = 32

// Record names a pair's machines. The zero value stands for none. Its slice is shared, and so never changed in place.
type Record struct {
	// Pair is the number that the pair's disks have, or 0 until a seated machine has one.
	Pair uint64 `json:"pair,string"`
	// Term rises whenever a seat changes hands. Addresses change within a term.
	Term   uint64   `json:"term"`
	Seats  [2]Seat  `json:"seats"` // a, then b
	Former []Former `json:"former,omitempty"`
	// Hosted says that a healer looks after the pair. Its sides then give a seat only to the host that it is kept for.
	Hosted bool `json:"hosted,omitempty"`
	// Gone is a machine that its peer is to declare gone, or 0. It changes within a term, as that machine may come back and link.
	Gone uint64 `json:"gone,string,omitempty"`
}

// Seat is one side's place in a record.
type Seat struct {
	// Machine is the number in its witness, or 0 while the seat is vacant.
	Machine uint64 `json:"machine,string"`
	// Host is the machine's name, if it has registered one. A vacant seat that has one is kept for that host.
	Host     string   `json:"host,omitempty"`
	Link     string   `json:"link,omitempty"` // where the other side reaches it
	Services Services `json:"services,omitzero"`
}

// Services has a host and a port for each.
type Services struct {
	IMAP  string `json:"imap"`
	LMTP  string `json:"lmtp"`
	Admin string `json:"admin"`
	// A side need not serve these.
	POP3  string `json:"pop3,omitempty"`
	Sieve string `json:"sieve,omitempty"`
	SASL  string `json:"sasl,omitempty"`
}

// Former is a machine that has lost its seat, for good. It may only hand over what it has.
type Former struct {
	Machine uint64 `json:"machine,string"`
	Host    string `json:"host,omitempty"`
}

// Code implements codec.Record.
func (r *Record) Code(c *codec.Coder) {
	codec.Int(c, 1, &r.Pair)
	codec.Int(c, 2, &r.Term)
	codec.Nested(c, 3, &r.Seats[mailbox.A])
	codec.Nested(c, 4, &r.Seats[mailbox.B])
	codec.List(c, 5, &r.Former)
	codec.Bool(c, 6, &r.Hosted)
	codec.Int(c, 7, &r.Gone)
}

// Code implements codec.Record.
func (s *Seat) Code(c *codec.Coder) {
	codec.Int(c, 1, &s.Machine)
	codec.String(c, 2, &s.Host)
	codec.String(c, 3, &s.Link)
	codec.String(c, 4, &s.Services.IMAP)
	codec.String(c, 5, &s.Services.LMTP)
	codec.String(c, 6, &s.Services.Admin)
	codec.String(c, 7, &s.Services.POP3)
	codec.String(c, 8, &s.Services.Sieve)
	codec.String(c, 9, &s.Services.SASL)
}

// Code implements codec.Record.
func (f *Former) Code(c *codec.Coder) {
	codec.Int(c, 1, &f.Machine)
	codec.String(c, 2, &f.Host)
}

// Vacant reports whether the seat waits for a machine.
func (s Seat) Vacant() bool { return s.Machine == 0 }

// Has reports whether a machine is seated as a side. The side may come from a hello.
func (r Record) Has(side mailbox.Side, machine uint64) bool {
	return side <= mailbox.B && machine != 0 && r.Seats[side].Machine == machine
}

// Awaits reports whether there is a record, and a side's seat in it is vacant.
func (r Record) Awaits(side mailbox.Side) bool {
	return side <= mailbox.B && r.Term != 0 && r.Seats[side].Vacant()
}

// IsFormer reports whether a machine has lost its seat.
func (r Record) IsFormer(machine uint64) bool {
	return slices.ContainsFunc(r.Former, func(f Former) bool { return f.Machine == machine })
}

// IsOf reports whether the record may be of the pair that a disk names. 0 stands for a pair that is not known.
func (r Record) IsOf(pair uint64) bool { return r.Pair == 0 || pair == 0 || r.Pair == pair }

// SameTerm reports whether two records differ only in their addresses, if at all.
func (r Record) SameTerm(other Record) bool {
	return r.Term == other.Term && r.Seats[0].Machine == other.Seats[0].Machine && r.Seats[1].Machine == other.Seats[1].Machine
}

// Equal reports whether they don't differ.
func (r Record) Equal(other Record) bool {
	return r.Pair == other.Pair && r.Term == other.Term && r.Seats == other.Seats && slices.Equal(r.Former, other.Former) &&
		r.Hosted == other.Hosted && r.Gone == other.Gone
}

// keptFrom reports whether a side's seat waits for another host than this.
func (r Record) keptFrom(side mailbox.Side, host string) bool {
	seat := r.Seats[side]
	return seat.Vacant() && seat.Host != "" && seat.Host != host
}

// with returns the next term's record, in which a side has another seat.
func (r Record) with(side mailbox.Side, seat Seat) Record {
	if last := r.Seats[side]; !last.Vacant() {
		former := append(slices.Clone(r.Former), Former{last.Machine, last.Host})
		r.Former = former[max(0, len(former)-MaxFormer):]
	}
	r.Term, r.Seats[side] = r.Term+1, seat
	return r
}
