package sim

import (
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/sim/judge"
)

// What follows a message to another account: the peer's changes of its flags, and its UIDL on the way back.

// onLetter runs a command on a letter in INBOX, and reports whether that succeeded.
func (st *storm) onLetter(s *server, acc *account, l letter, run func(*task, *session, mailbox.Entry) error) (done bool) {
	st.do(func(t *task) {
		se, err := t.selectFolder(s, acc, mailbox.Inbox, nil)
		if err != nil {
			return
		}
		i := slices.IndexFunc(se.Entries, func(e mailbox.Entry) bool { return e.Content == l.mail.Content })
		done = i >= 0 && run(t, se, se.Entries[i]) == nil
	})
	return done
}

// flagWhileMoved has one side change a message's flags, while the other moves it to another account, and perhaps back.
// The sides then hear each other in part, and either may crash.
func (st *storm) flagWhileMoved() {
	origin, mover := st.account(), st.server()
	at, next := origin, st.another(origin)
	if !st.begin(at, "FLAGS ARE TO FOLLOW") || !st.begin(next, "TO "+next.name) {
		return
	}
	l := st.put(st.server(), at)
	st.settle()
	var first, last mailbox.Entry
	store := func(s *server, op mailbox.FlagOp, flags ...string) bool {
		return st.onLetter(s, origin, l, func(t *task, se *session, e mailbox.Entry) error {
			first = e
			return t.change(s, origin, se.store([]mailbox.UID{e.UID}, op, flags...))
		})
	}
	done := store(st.server(), mailbox.AddFlags, mailbox.Seen, mailbox.Draft)
	st.settle()
	st.pace = pace{tick: st.tick, sync: 50 * time.Millisecond, delay: 50 * time.Millisecond}
	mover.sever()
	done = store(mover.peer(), mailbox.SetFlags, mailbox.Answered, mailbox.Deleted, mailbox.Draft) && done
	for range 1 + st.rand.IntN(3) {
		done = done && st.onLetter(mover, at, l, func(t *task, se *session, e mailbox.Entry) error { return t.moveTo(se, at, e.UID, next, mailbox.Inbox) })
		at, next = next, at
	}
	for range st.rand.IntN(4) {
		st.overhear()
		s := st.server()
		st.do(func(t *task) { t.finishHandoffs(s, st.account()) })
		if st.chance(0.3) {
			s.crash()
			s.start()
		}
	}
	st.heal()
	st.finishAllHandoffs()
	if !done {
		return
	}
	st.stats["flags_followed"]++
	st.onLetter(st.server(), at, l, func(_ *task, _ *session, e mailbox.Entry) error {
		last = e
		return nil
	})
	if !slices.Equal(last.Flags, []string{mailbox.Answered, mailbox.Draft}) {
		st.fail(judge.Unmerged, "%s has come to %s with the flags %v", judge.Short(l.id), at.name, last.Flags)
	}
	if kept := last.Message.UIDL(last.UIDL) == first.Message.UIDL(first.UIDL); kept != (at == origin) {
		st.fail(judge.Renumbered, "%s has come from %s to %s with the UIDL %s", judge.Short(l.id), origin.name, at.name, last.Message.UIDL(last.UIDL))
	}
}
