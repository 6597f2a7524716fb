package status

import (
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/core/healing"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/replication/lodging"
	"twinbox.dev/twinbox/internal/replication/replica"
)

// Seat is how a machine stands with its pair's record. See healing.Copy.
type Seat struct {
	Machine uint64 `json:"machine,string"`
	Term    uint64 `json:"term"`
	Sound   bool   `json:"sound"`
	Unused  bool   `json:"unused"`
}

func seatOf(d *protocol.Disk, s replica.Status) Seat {
	m := protocol.MemberOf(d)
	if m.Held.Term == 0 {
		return Seat{}
	}
	return Seat{Machine: m.Own.Machine, Term: m.Held.Term, Sound: m.Active && (m.Sound && !d.Gaps.Incomplete || m.Resumed), Unused: m.Pair == 0 && s.Backlog.Changes+s.Backlog.Messages == 0}
}

// Copy returns what a host's agent reports of a side that has answered it.
func (m *Monitor) Copy(grace time.Duration) healing.Copy {
	s := m.Side(false)
	c := s.copy(grace, m.node.Status().Lease)
	d := m.node.Disk()
	c.Born, c.Unmet = d.Birth+1, d.Awaits != 0 && s.Backlog.Changes+s.Backlog.Messages == 0
	c.SetAilments(s.ailments(m.node.WaitsForRoom()))
	return c
}

// leastToPage is more than a new machine takes to link, however short the grace.
const leastToPage = time.Minute

func (s Side) copy(grace, lease time.Duration) healing.Copy {
	c := healing.Copy{State: healing.Running, Bytes: s.Stored, Version: s.Version,
		Machine: s.Seat.Machine, Term: s.Seat.Term, Sound: s.Seat.Sound, Unused: s.Seat.Unused,
		Broken: s.RefillStuck, PeerGone: s.PeerGone, Retired: s.Retired, PeerRetired: s.PeerRetired, MayWipe: s.MayWipe}
	if s.Side == mailbox.B.String() {
		c.Side = mailbox.B
	}
	switch {
	case s.Linked && s.CaughtUp:
		c.Peer = healing.Safe
	case s.Linked:
		c.Peer = healing.Linked
	case s.CopyOnly:
		c.Peer = healing.CopyOnly
	case s.For >= seconds(grace-lease): // a link ends a lease after its last word
		c.Peer, c.LongApart = healing.Unheard, s.For >= seconds(max(grace, leastToPage))
		c.Overdue = s.For >= seconds(max(2*grace, leastToPage))
	}
	if s.Linked && !s.CaughtUp {
		c.Gives, c.Awaits = s.Backlog.Messages > 0, s.Awaited > 0
	}
	// A busy peer may lag for hours, by less than a stop hands over.
	c.Ahead = s.Linked && (s.PeerBehind > seconds(lease) || s.Backlog.Messages > 0 && s.Backlog.Oldest > exposedAfter)
	if in := s.StandIn; in != nil {
		c.Lodges = slices.ContainsFunc(in.Places, func(p lodging.PlaceStatus) bool { return !p.Local })
		c.Unread, c.Unreached = len(in.Unheard) > 0 || len(in.Kept) > 0 && in.Unread != "", in.Unreached
		c.Leaving, c.OldKey = in.Leaving, slices.ContainsFunc(in.Places, func(p lodging.PlaceStatus) bool { return p.OldKey })
		c.Lacks, c.PeerWrites = in.PeerLodged, time.Since(in.PeerWrote) < grace/2
	}
	return c
}

func (s Side) ailments(waitsForRoom bool) map[healing.Ailment]bool {
	return map[healing.Ailment]bool{
		healing.Hung:       s.DiskStalls() && !waitsForRoom,
		healing.Diskless:   s.noVolume(),
		healing.Full:       s.DiskFull || s.DiskStalls() && waitsForRoom,
		healing.Stranded:   s.lacksOnlyCopy(),
		healing.Damaged:    s.DamagedBodies > 0,
		healing.Unready:    s.Unready != "",
		healing.Unroutable: s.Finds("route"),
	}
}
