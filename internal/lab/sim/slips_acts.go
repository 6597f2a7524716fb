package sim

import (
	"io"
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// runForgetting is a storm of its own, in which sides often lose power between a slip and its sync, or its merge.
func runForgetting(seed uint64, trace io.Writer, stats Stats) error {
	w := newWorld(seed, trace, mailbox.Side(seed%2))
	defer w.close()
	return w.guard(func() {
		st := newStorm(w)
		st.log("SLIPS ARE TO BE LEFT OVER")
		st.sync = max(st.sync, 50*time.Millisecond)
		st.events = append(st.events, slices.Repeat([]func(){st.forget, func() { strike(st) }}, 1+len(st.events)/16)...)
		st.run()
		w.converge()
		stats["filed_slips"] += w.stats["filed_slips"]
		stats["loaded_slips"] += w.stats["loaded_slips"]
	})
}

// forget lets a side's disk hang while its clients make changes, and then crashes it. The bodies that were not on record go too.
func (st *storm) forget() {
	s, acc := st.server(), st.account()
	if !st.until(4*leaseLength, func() bool { return s.running() && s.caughtUp() && len(s.unsynced) == 0 }) {
		return
	}
	var se *session
	st.do(func(t *task) { se, _ = t.selectFolder(s, acc, st.folder(), nil) }) // without a session there is only mail
	if !s.running() {
		return
	}
	s.syncAt = st.now + leaseLength
	for range 1 + st.rand.IntN(3) {
		if se == nil || se.View == nil || len(se.Entries) == 0 || st.chance(0.6) {
			st.attemptBoth(s, acc)
		} else {
			op, flag := pick(st.world, []mailbox.FlagOp{mailbox.AddFlags, mailbox.RemoveFlags}), pick(st.world, []string{mailbox.Seen, mailbox.Deleted})
			st.change(s, acc, se.store([]mailbox.UID{pick(st.world, se.Entries).UID}, op, flag))
		}
		st.sleep(st.upTo(leaseLength / 8))
	}
	for range st.rand.IntN(3) {
		st.spawn(func(t *task) { st.tidy(t, s.peer(), acc) })
	}
	st.sleep(st.upTo(leaseLength / 2))
	s.crash()
	s.dropUnusedBodies()
	st.restart(s)
}

// attemptBoth is an MTA that tries one side, and may try the other without waiting for the answer.
func (st *storm) attemptBoth(first *server, acc *account) {
	l := st.letter(acc)
	if st.chance(0.7) { // even in a run that seldom pushes
		first.peer().bodies[l.mail.Content] = true
	}
	st.spawn(func(t *task) { _ = t.deliver(first, acc, l) }) // the judge knows what came of it
	if st.chance(0.6) {
		st.after(2*leaseLength, func() { st.attempt(acc, l) })
	}
}

// strike has something befall the pair as soon as a delivery has been answered.
func strike(st *storm) {
	s, acc := st.server(), st.account()
	if !st.until(4*leaseLength, func() bool { return s.running() && s.linked() }) {
		return
	}
	l, peer := st.letter(acc), s.peer()
	st.do(func(t *task) {
		if t.deliver(s, acc, l) != nil || peer.process == nil {
			return
		}
		if len(peer.backups) < 4 && st.chance(0.3) {
			peer.backUp()
		}
		if st.chance(0.5) {
			peer.crash()
			st.restart(peer)
		} else if st.chance(0.5) {
			peer.sever()
		}
		if !peer.lost && st.chance(0.3) {
			s.loseDisk(backup{drive: s.emptyDrive()}, witnessKept)
			st.restart(s)
		}
	})
}
