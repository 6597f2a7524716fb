package status

import (
	"time"

	"twinbox.dev/twinbox/internal/replication/replica"
)

// count adds the mail that is in no backlog to the counts of what is on one disk.
func (s *Side) count(e replica.Exposure) {
	if b := &s.Backlog; e.Held.Messages > 0 {
		b.Messages, b.Bytes = b.Messages+e.Held.Messages, b.Bytes+e.Held.Bytes
		b.Oldest = max(b.Oldest, seconds(time.Since(e.HeldSince)))
	}
	if s.Linked && !e.DeletedSince.IsZero() {
		s.DeletedFor = seconds(time.Since(e.DeletedSince))
	}
	if s.Linked && e.Damaged > 0 { // without a link they count as lost
		s.Awaited, s.DamagedFor = s.Awaited+e.Damaged, seconds(time.Since(e.DamagedSince))
	}
	if s.Linked { // without a link they have a finding of their own
		s.Awaited, s.DamagedFor = s.Awaited+s.RefillMessages, max(s.DamagedFor, s.RefillFor)
	}
}

// agreeOnSafety is for two sides that have both answered. Only one of them may know that some mail is on one disk.
func agreeOnSafety(sides [2]Side) [2]Side {
	if a, b := &sides[0], &sides[1]; a.Linked && b.Linked && a.CaughtUp != b.CaughtUp {
		a.CaughtUp, a.SafeAfter, b.CaughtUp, b.SafeAfter = false, 0, false, 0
	}
	return sides
}

func (s *Side) liveMailIsSafe() bool { return s.CaughtUp || s.OnlyDeletedLeft }

// judgeDeleted is for a pair that has only deleted mail left. The sides may just be comparing theirs, so it goes by the counts too.
func (p *Pair) judgeDeleted() {
	for side, s := range p.Sides {
		if peer := p.Sides[1-side]; s.DeletedFor > exposedAfter && peer.Deleted.Messages > s.Deleted.Messages {
			p.note(Critical, "live mail has caught up, but side %s has had the only copy of some deleted mail for %v", peer.Side, s.DeletedFor)
			return
		}
	}
	p.note(Warning, "live mail has caught up, but some deleted mail may not be on both disks yet")
}
