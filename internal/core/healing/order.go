package healing

import (
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/seating"
)

// Pair is all that the directory has of a pair that runs on hosts.
type Pair struct {
	Name  string
	Order Order
	// Entry needs no reports: the hosts' count.
	Entry   seating.Entry
	Move    Move
	Discard Discard
}

func (p Pair) discards(host string) bool {
	return p.Discard == Discard{host, p.Entry.Term} && p.Entry.Seats[mailbox.A].Host != host && p.Entry.Seats[mailbox.B].Host != host
}

// Order is the healer's word on one pair. Neither pairs nor hosts can write it.
type Order struct {
	// Hosts are where the sides are to run: a, then b.
	Hosts [2]string `json:"hosts"`
	Seed  Seed      `json:"seed,omitzero"`
	// StandIn is the third host that stores what a side's peer has not confirmed, or "".
	StandIn string `json:"stand_in,omitempty"`
	// LastStandIn is the one before it. The sides go on reading that, as either may not have left it yet.
	LastStandIn string `json:"last_stand_in,omitempty"`
	// Unread says that a side was lost, and that the stand-ins have not been read since. The sides forget that when they restart.
	Unread bool `json:"unread,omitempty"`
	// Former names the hosts that had a side by an earlier order, and may still have it. Each may have the pair's present key, to hand over.
	Former []string `json:"former,omitempty"`
	// Told names the last few hosts that were given the key, and are entrusted no more. It counts against their share.
	Told []string `json:"told,omitempty"`
	// Drop names hosts whose seed, or unused or discarded machine, the pair was safe without.
	Drop []string `json:"drop,omitempty"`
	// Healed has the times of the last two seatings that no person asked for, the later one last.
	Healed [2]time.Time `json:"healed,omitzero"`
}

// Seed is a copy of the other side that is being made, to become this one.
type Seed struct {
	Host string       `json:"host"` // "" if there is none
	Side mailbox.Side `json:"side"`
	// Retire is the machine that is to make way for it now, in a planned move, or 0.
	Retire uint64 `json:"retire,string,omitempty"`
}

// Equal reports whether two orders don't differ.
func (o Order) Equal(other Order) bool {
	return o.Hosts == other.Hosts && o.Seed == other.Seed && o.StandIn == other.StandIn && o.LastStandIn == other.LastStandIn && o.Unread == other.Unread &&
		slices.Equal(o.Former, other.Former) && slices.Equal(o.Told, other.Told) &&
		slices.Equal(o.Drop, other.Drop) && o.Healed[0].Equal(other.Healed[0]) && o.Healed[1].Equal(other.Healed[1])
}

// Entrusts reports whether a host may be given the pair's key and its credential for the directory.
func (o Order) Entrusts(host string) bool {
	return host != "" && (o.Seed.Host == host || slices.Contains(o.Hosts[:], host))
}

// Task is what an agent is to do about one pair, until its next Task differs.
type Task struct {
	Do   Action
	Side mailbox.Side
	// From is the host of the other side, which has the pair's key. It is "" for side a of a new pair, which makes one.
	From string
}

// Action is a kind of Task.
type Action uint8

// The actions.
const (
	// Rest runs nothing, and keeps what there is.
	Rest Action = iota
	// Follow takes a seed, or goes on with one, and keeps it fresh.
	Follow
	// Start stops any seed, notes durably that the copy is now a side, and runs it. With no seed it starts empty.
	Start
	// Serve keeps the side running, seated or not.
	Serve
	// Retire is Serve, and asks the side to retire until it has.
	Retire
	// Wipe stops the copy, and deletes it, witness and all. The Copy that led to it must be from the last moment.
	Wipe
)

func (a Action) String() string {
	return [...]string{"rest", "follow", "start", "serve", "retire", "wipe"}[a]
}

// Task says what a host is to do, given the copy that it has of the pair, or the zero one.
// For a pair that the directory doesn't have, or while that is away, use the zero Pair or the last that was read.
func (p Pair) Task(host string, c Copy) Task {
	o, r := p.Order, p.Entry.Record
	dropped := slices.Contains(o.Drop, host) && !p.Entry.Doubted
	if c.State != None && !c.State.IsSeed() {
		t := Task{Do: Serve, Side: c.Side}
		switch seated := r.Has(c.Side, c.Machine); {
		case dropped && p.discards(host) && !c.Lends:
			t.Do = Wipe
		case c.State != Running:
		case c.MayWipe && r.IsFormer(c.Machine), c.Unused && dropped && !seated:
			t.Do = Wipe
		case seated && o.Seed.Retire == c.Machine && !p.Entry.Doubted:
			t.Do = Retire
		}
		return t
	}
	for side := range mailbox.Side(2) {
		t := Task{Side: side, From: o.Hosts[side.Peer()]}
		switch {
		case c.State != None && c.Side != side:
			continue
		case o.Hosts[side] == host && r.Awaits(side) && r.Seats[side].Host == host:
			if t.Do = Start; side == mailbox.A && r.Term == 1 {
				t.From = ""
			}
			return t
		case o.Seed.Host == host && o.Seed.Side == side:
			t.Do = Follow
			return t
		}
	}
	if c.State != None && dropped {
		return Task{Do: Wipe, Side: c.Side}
	}
	return Task{Side: c.Side}
}

// Fleet is the directory at one moment. Its maps are by name.
type Fleet struct {
	Hosts map[string]Host
	Pairs map[string]Pair
	// Ended has, for each pair that was removed, the two machines that said that they had no mail left.
	Ended map[string][2]uint64
}

// Task is Pair.Task, for any name.
func (f Fleet) Task(pair, host string, c Copy) Task {
	if ended := f.Ended[pair]; c.State == Running && c.Machine != 0 && ended[c.Side] == c.Machine {
		return Task{Do: Wipe, Side: c.Side}
	}
	t := f.Pairs[pair].Task(host, c)
	if t.Do == Wipe && c.MayWipe && !f.Pairs[pair].discards(host) { // its seeds go first, on its receipt
		if _, found := f.find(pair, func(seed Copy) bool { return seed.isSeedOf(c) }); found {
			t.Do = Serve
		}
	}
	return t
}

// HasGivenUp reports whether a host has been called lost, or removed.
func (f Fleet) HasGivenUp(host string) bool {
	h, found := f.Hosts[host]
	return host != "" && (!found || h.isLost())
}
