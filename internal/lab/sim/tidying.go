package sim

import (
	"io"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/lab/sim/judge"
)

// These acts each have a world of their own, with two accounts and right clocks. In each, users tidy up one message on both sides,
// and only one number of copies is right at the end. The judge allows for more, as it can't know all that crossed.

// runTidying plays one of them.
func runTidying(seed uint64, trace io.Writer, stats Stats) error {
	w := newWorld(seed, trace, mailbox.Side(seed/10%2), mailbox.A)
	defer w.close()
	return w.guard(func() {
		td := newTidying(w)
		pick(w, []func(){td.moveAlike, td.spareAfterRebuild, td.thereAndBack, td.rivalReturns, td.repeatAfterOutage, td.deleteByPeersUID})()
		w.converge()
		stats["tidyings"] = w.stats["tidyings"]
	})
}

type tidying struct {
	*storm
	own, shared   *account
	first, second *server
	l             letter
	failed        bool // a command was refused, so the outcome says nothing
}

func newTidying(w *world) *tidying {
	st := newStorm(w)
	st.heal()
	st.pace = pace{tick: st.tick, sync: 5 * time.Millisecond, delay: 5 * time.Millisecond}
	td := &tidying{storm: st, own: w.accounts[0], shared: w.accounts[1], first: st.server()}
	td.second = td.first.peer()
	return td
}

func (td *tidying) deliverToBoth() {
	td.l = td.put(td.server(), td.own)
	td.settle()
}

// on runs a command on the letter in a folder.
func (td *tidying) on(s *server, acc *account, folder string, run func(*task, *session, mailbox.UID) error) {
	done := false
	td.do(func(t *task) {
		se, err := t.selectFolder(s, acc, folder, nil)
		done = err == nil && len(se.Entries) > 0 && run(t, se, se.Entries[0].UID) == nil
	})
	td.failed = td.failed || !done
}

func (td *tidying) file(s *server, from, to string) {
	td.on(s, td.own, from, func(t *task, se *session, uid mailbox.UID) error {
		return t.change(s, td.own, se.move([]mailbox.UID{uid}, to))
	})
}

func (td *tidying) give(s *server, from, to *account, folder string) {
	td.on(s, from, mailbox.Inbox, func(t *task, se *session, uid mailbox.UID) error { return t.moveTo(se, from, uid, to, folder) })
}

func (td *tidying) expunge(s *server, acc *account, folder string) {
	td.on(s, acc, folder, func(t *task, se *session, uid mailbox.UID) error {
		uids := []mailbox.UID{uid}
		if err := t.change(s, acc, se.store(uids, mailbox.AddFlags, mailbox.Deleted)); err != nil {
			return err
		}
		return t.change(s, acc, se.expunge(uids))
	})
}

// crossOnlyShared stands for a short link, which brings the second side the shared account's log and not the other's.
func (td *tidying) crossOnlyShared() {
	td.blocked = [2]bool{}
	if td.until(3*leaseLength, td.second.linked) {
		td.second.SetAside(td.own.name, td.second.moment())
		td.sleep(leaseLength / 2)
	}
	td.second.sever()
}

// endsWith lets the sides meet, and counts the copies.
func (td *tidying) endsWith(want int, surplus judge.Promise) {
	td.heal()
	td.finishAllHandoffs()
	if td.failed {
		return
	}
	td.stats["tidyings"]++
	if copies := td.copiesOf(td.own, td.l) + td.copiesOf(td.shared, td.l); copies < want {
		td.fail(judge.Lost, "%s has %d copies, and should have %d", judge.Short(td.l.id), copies, want)
	} else if copies > want {
		td.fail(surplus, "%s has %d copies, and should have %d", judge.Short(td.l.id), copies, want)
	}
}

// moveAlike has one side move the message, and the other delete it by way of a folder and Trash.
func (td *tidying) moveAlike() {
	td.deliverToBoth()
	td.first.sever()
	td.file(td.first, mailbox.Inbox, "Junk")
	via, want := "Junk", 0
	if td.chance(0.5) {
		via, want = "Sent", 1
	}
	td.file(td.second, mailbox.Inbox, via)
	td.file(td.second, via, "Trash")
	td.expunge(td.second, td.own, "Trash")
	td.endsWith(want, judge.Undeleted)
}

// spareAfterRebuild has a lost disk leave the message in both accounts. Apart, one user expunges the spare, and another repeats the move.
func (td *tidying) spareAfterRebuild() {
	td.deliverToBoth()
	td.first.sever()
	td.give(td.first, td.own, td.shared, mailbox.Inbox)
	td.crossOnlyShared()
	td.first.loseDisk(backup{drive: td.first.emptyDrive()}, witnessKept)
	td.first.start()
	td.heal()
	td.first.sever()
	td.expunge(td.first, td.shared, mailbox.Inbox)
	td.give(td.second, td.own, td.shared, mailbox.Inbox)
	td.endsWith(1, judge.Doubled)
}

// thereAndBack has one side move the message to the shared account and back, while the other expunges it.
// If that side was shown it in both accounts, its user has deleted only the spare.
func (td *tidying) thereAndBack() {
	td.deliverToBoth()
	td.first.sever()
	td.give(td.first, td.own, td.shared, mailbox.Inbox)
	want := 0
	if td.chance(0.5) {
		td.crossOnlyShared()
		want = 1
	}
	td.give(td.first, td.shared, td.own, mailbox.Inbox)
	td.expunge(td.second, td.own, mailbox.Inbox)
	td.endsWith(want, judge.Undeleted)
}

// rivalReturns has each side move the message back from the shared account, to a folder of its own. Both copies then come to INBOX.
func (td *tidying) rivalReturns() {
	td.deliverToBoth()
	td.give(td.first, td.own, td.shared, mailbox.Inbox)
	td.settle()
	td.finishAllHandoffs()
	td.first.sever()
	td.give(td.first, td.shared, td.own, mailbox.Inbox)
	td.give(td.second, td.shared, td.own, "Trash")
	if td.chance(0.5) {
		td.heal()
	}
	td.file(td.second, "Trash", mailbox.Inbox)
	td.on(td.server(), td.own, mailbox.Inbox, func(*task, *session, mailbox.UID) error { return nil }) // that side's copy keeps its UID
	td.endsWith(2, judge.Doubled)
	td.on(td.server(), td.own, mailbox.Inbox, func(_ *task, se *session, _ mailbox.UID) error {
		if e := se.Entries; len(e) == 2 && e[0].Message.UIDL(e[0].UIDL) == e[1].Message.UIDL(e[1].UIDL) {
			td.fail(judge.WrongMessage, "UIDs %d and %d have one UIDL", e[0].UID, e[1].UID)
		}
		return nil
	})
}

// repeatAfterOutage has a side take the message and delete it while apart, and go down. Over a window later the other takes a repeat.
// That may wait in quarantine only if the first side had been restarted since they met, as its time may then have stood still.
func (td *tidying) repeatAfterOutage() {
	td.first.sever()
	restarted := td.chance(0.5)
	if restarted {
		td.first.crash()
		td.first.start()
	}
	td.l = td.newLetter(td.own, 1000, mailbox.Inbox)
	deliver := func(s *server) {
		td.do(func(t *task) { td.failed = t.deliver(s, td.own, td.l) != nil || td.failed })
	}
	deliver(td.first)
	td.expunge(td.first, td.own, mailbox.Inbox)
	td.first.crash()
	td.sleep(2*td.retryWindow + 4*time.Second)
	if td.failed {
		td.first.start()
		return
	}
	td.l = td.again(td.l)
	td.l.parted = true
	deliver(td.second)
	td.first.start()
	td.heal()
	if !restarted {
		td.endsWith(1, judge.Doubled)
		return
	}
	td.first.step(td.own, func(a *protocol.Account) {
		for _, h := range a.Rules.Quarantined() {
			if td.first.bodies[h.Content] {
				td.own.judge.Quarantined(td.l.id.Parted(h.Date))
			}
		}
	})
}

// deleteByPeersUID has each side show new mail while apart. Afterwards either must know that the other's UID was promoted.
func (td *tidying) deleteByPeersUID() {
	td.first.sever()
	var shown []mailbox.UID
	for _, s := range td.servers {
		td.put(s, td.own)
		td.on(s, td.own, mailbox.Inbox, func(_ *task, _ *session, uid mailbox.UID) error {
			shown = append(shown, uid)
			return nil
		})
	}
	td.heal()
	for _, s := range td.servers {
		s.step(td.own, func(a *protocol.Account) {
			if found := a.Rules.Displaced(a.Ledger.Folder(mailbox.InboxID), shown); !td.failed && len(found) < len(shown) {
				td.fail(judge.Unmerged, "%v would say OK to a change by one of the promoted UIDs %v", s.side, shown)
			}
		})
	}
}
