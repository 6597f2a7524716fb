package sim

import (
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/lab/sim/judge"
)

// readClocks returns the moment, once the side knows what the other clocks say.
func (s *server) readClocks() protocol.Moment {
	now := s.moment()
	s.ReadClocks(now, protocol.Clocks{Boot: now + s.asleep, Day: s.w.now + s.skew})
	return now
}

// suspend is a pause that the monotonic clock misses. Of the other two clocks, only one counts it.
func (s *server) suspend(length time.Duration) {
	s.w.pausedAt[s.side] = s.w.now
	s.pausedUntil, s.wakes, s.uncounted = s.w.now+length, s.w.now+length, s.uncounted+length
	if s.w.chance(0.5) {
		s.asleep, s.skew = s.asleep+length, s.skew-length
	}
	s.log("is suspended until %v", s.wakes)
}

// suspends is a last act. Clients use one side while the other is suspended, and are waiting for that one as it wakes.
func (st *storm) suspends() {
	st.log("MACHINES ARE TO BE SUSPENDED")
	st.folders = []string{mailbox.Inbox}
	for range 3 {
		st.pace = pace{tick: st.tick, delay: 50 * time.Millisecond}
		st.stats["suspends"]++
		st.sleep(leaseLength + st.upTo(leaseLength))
		s, acc := st.server(), st.account()
		s.suspend(leaseLength/2 + st.upTo(4*leaseLength))
		st.blocked[s.side.Peer()] = st.chance(0.7) // its kernel is asleep too, so the end of the link is news to it
		st.do(func(t *task) { _ = t.deliver(s.peer(), acc, st.letter(acc)) })
		st.viewsOn(s.peer())
		st.sleep(s.wakes - st.now - 2*st.tick)
		st.spawn(func(t *task) { _, _ = t.selectFolder(s, acc, mailbox.Inbox, nil) }) // the judge sees what it is shown
		st.sleep(4*st.tick + st.upTo(leaseLength))
		st.heal()
	}
}

// Unheeding is the check that a side which was paused listens for its peer, though it was alone before.
const Unheeding judge.Promise = "a side served alone as soon as it woke"

// checkListened is for a call that was admitted with no regard for the peer.
func (r *request) checkListened() {
	if length := r.pausedUntil - r.w.pausedAt[r.side]; length > leaseLength*3/5 && r.w.now < r.pausedUntil+leaseLength/64 {
		r.w.fail(Unheeding, "%s: after a pause of %v", r.acc.name, length)
	}
}
