package sim

import (
	"io"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/sim/judge"
)

// runSameMove has a world of its own, with three accounts.
func runSameMove(seed uint64, trace io.Writer, stats Stats) error {
	w := newWorld(seed, trace, mailbox.A, mailbox.B, mailbox.A)
	defer w.close()
	return w.guard(func() {
		newStorm(w).sameMove(w.accounts[0], w.accounts[1], w.accounts[2])
		w.converge()
		stats["same_moves"] = w.stats["same_moves"]
	})
}

// sameMove has both sides move a message to another account. In between, the second hears of the first one's
// copy, but not that the original has gone. Its user moves that copy on, to another folder or a third account.
func (st *storm) sameMove(from, to, third *account) {
	st.heal()
	first := st.server()
	second, l := first.peer(), st.put(st.server(), from)
	give := func(s *server, from, to *account) bool {
		return st.onLetter(s, from, l, func(t *task, se *session, e mailbox.Entry) error { return t.moveTo(se, from, e.UID, to, mailbox.Inbox) })
	}
	st.settle()
	st.pace = pace{tick: st.tick, sync: 5 * time.Millisecond, delay: 5 * time.Millisecond}
	first.sever()
	give(first, from, to)

	st.blocked = [2]bool{}
	if st.until(3*leaseLength, second.linked) {
		second.SetAside(from.name, second.moment())
		st.sleep(st.upTo(leaseLength / 2))
	}
	second.sever()
	var movedOn bool
	if st.chance(0.5) {
		movedOn = give(second, to, third)
	} else {
		movedOn = st.onLetter(second, to, l, func(t *task, se *session, e mailbox.Entry) error {
			return t.change(second, to, se.move([]mailbox.UID{e.UID}, "Junk"))
		})
	}
	if give(second, from, to) && movedOn {
		st.stats["same_moves"]++
	}

	st.heal()
	st.finishAllHandoffs()
	switch copies := st.copiesOf(from, l) + st.copiesOf(to, l) + st.copiesOf(third, l); {
	case copies == 0:
		st.fail(judge.Lost, "%s is in no account", judge.Short(l.id))
	case copies > 1:
		st.fail(judge.Doubled, "the same move has made %d copies of %s", copies, judge.Short(l.id))
	}
}
