package sim

import (
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/lab/sim/judge"
)

// This file has the last acts, in which a disk turns up long after another has taken its place.

// stranded is a disk that has been taken out of a side.
type stranded struct {
	backup
	side    *server
	machine bool // its machine went with it
}

// strand gives a side an empty disk, and has that rebuilt.
func (st *storm) strand(s *server) stranded {
	old := stranded{s.justOld(), s, st.chance(0.5)}
	s.loseDisk(backup{drive: s.emptyDrive()}, map[bool]fate{true: witnessMissing}[old.machine])
	s.start()
	st.heal()
	return old
}

// turnUp puts the disk back, or boots its machine.
func (st *storm) turnUp(old stranded) {
	st.settle()
	s := old.side
	if !old.machine {
		s.loseDisk(old.backup, witnessKept)
		s.start()
		st.heal()
		return
	}
	for _, acc := range st.accounts {
		acc.judge.HandedOver(s.side, old.copied)
		s.peer().inherit(acc, old.backup)
	}
	st.settle()
}

// begin readies a last act, and reports whether the earlier ones have left it a pair that can be judged.
func (st *storm) begin(acc *account, act string) bool {
	for _, acc := range st.accounts {
		acc.sessions = nil // their withdrawn numbers have expired
	}
	for _, s := range st.servers {
		s.sync() // or a crash would undo the leap of its age
	}
	if acc.judge.Waived(judge.Changes|judge.Mail) || acc.damaged || len(ledger.Open(st.servers[0].kvs[acc.index], 0).AllLost()) > 0 {
		return false
	}
	st.log("%s", act)
	return true
}

// put delivers a letter to INBOX, and returns it.
func (st *storm) put(s *server, acc *account) letter {
	l := st.newLetter(acc, 1000, mailbox.Inbox)
	st.do(func(t *task) { _ = t.deliver(s, acc, l) })
	return l
}

// take moves a letter out of INBOX, or deletes it if there is no target. It reports whether that was acknowledged.
func (st *storm) take(s *server, acc *account, l letter, to string) (done bool) {
	st.do(func(t *task) {
		se, err := t.selectFolder(s, acc, mailbox.Inbox, nil)
		if err != nil {
			return
		}
		i := slices.IndexFunc(se.Entries, func(e mailbox.Entry) bool { return e.Content == l.mail.Content })
		if i < 0 {
			return
		}
		if uids := []mailbox.UID{se.Entries[i].UID}; to != "" {
			done = t.change(s, acc, se.move(uids, to)) == nil
		} else {
			done = t.change(s, acc, se.store(uids, mailbox.AddFlags, mailbox.Deleted)) == nil && t.change(s, acc, se.expunge(uids)) == nil
		}
	})
	return done
}

// turnUpLate has a disk come back after restarts and rebuilds. What only it has must be kept, and nothing that was deleted since.
func (st *storm) turnUpLate() {
	s, acc := st.server(), st.account()
	if !st.begin(acc, "A DISK IS TO TURN UP LATE") {
		return
	}
	st.stats["late_disks"]++
	saved, dropped := st.put(s, acc), st.put(s, acc)
	st.settle()

	// This one crosses, but the disk never hears that it has.
	crossed := st.newLetter(acc, 1000, mailbox.Inbox)
	st.do(func(t *task) {
		if _, err := t.selectFolder(s, acc, mailbox.Inbox, nil); err == nil {
			st.blocked[s.peer().side], s.peer().bodies[crossed.mail.Content] = true, true
			_ = t.change(s, acc, appendTo(mailbox.Inbox, crossed.mail)) // the judge knows what came of it
		}
	})
	s.sever()
	st.sleep(2 * leaseLength)
	st.clients()
	precious := st.put(s, acc)
	had := s.kvs[acc.index].Linked(precious.id)
	moved := st.take(s, acc, saved, "Sent") && st.take(s.peer(), acc, saved, "")
	st.take(s, acc, dropped, "Sent")
	moved = moved && s.kvs[acc.index].Linked(saved.id) && ledger.Open(s.kvs[acc.index], 0).Message(saved.id).LastMove() != 0
	old := st.strand(s)

	late := st.take(st.server(), acc, dropped, "")
	deleted := st.take(st.server(), acc, crossed, "")
	for range st.rand.IntN(12) {
		st.settle()
		if side := st.server(); st.chance(0.15) {
			side.loseDisk(backup{drive: side.emptyDrive()}, witnessKept)
		} else {
			side.crash()
		}
		for _, side := range st.servers {
			if side.process == nil {
				side.start()
			}
		}
		st.heal()
		st.put(s, acc)
	}
	st.settle()
	st.sleep(st.retryWindow + 2*time.Second)
	st.turnUp(old)
	if old.machine && st.chance(0.5) { // what has been handed over is not taken again, by whichever disk
		st.take(st.server(), acc, precious, "")
		st.settle()
		had = false
		host := s.peer()
		host.loseDisk(backup{drive: host.emptyDrive()}, witnessKept)
		host.start()
		st.heal()
		st.turnUp(old)
	}
	for _, s := range st.servers {
		switch kv := s.kvs[acc.index]; {
		case had && !kv.Linked(precious.id):
			st.fail(judge.Lost, "%v lacks what only the late disk had", s.side)
		case moved && !kv.Linked(saved.id.Rescued()):
			st.fail(judge.Unrescued, "%v lacks what the late disk had moved", s.side)
		case late && kv.Linked(dropped.id.Rescued()), deleted && slices.Contains(kv.Contents(), crossed.mail.Content):
			st.fail(judge.Undeleted, "%v has what was deleted after the rebuild", s.side)
		}
	}
}

// loseDiskInMove takes home's disk out with a step of a move that has not crossed. The move starts again, and the disk then turns up.
func (st *storm) loseDiskInMove() {
	acc := st.account()
	if !st.begin(acc, "A DISK IS TO BE LOST IN A MOVE") {
		return
	}
	st.stats["disks_lost_in_moves"]++
	home := st.servers[mailbox.Home(acc.name)]
	gone := st.newLetter(acc, 1000, mailbox.Inbox)
	st.do(func(t *task) { _ = t.deliver(home, acc, gone) })
	st.join(acc)
	state, step := home.snapshot(acc), vacate
	if st.chance(0.5) {
		st.install(acc, home, step)
		st.settle()
		step = func(a *protocol.Account) {
			source := merge.Account{Ledger: ledger.Open(copyKV(state.kv), home.disk.Base), Self: state.self}
			parcel, _ := source.Pack(a.Rules.Outline())
			_ = a.Rules.Mirror(parcel) // the copy is given up anyway
		}
	}
	st.install(acc, home, func(a *protocol.Account) {
		st.blocked = [2]bool{true, true}
		step(a)
	})
	home.sever()
	home.sync()
	old := st.strand(home)
	if !st.bring(acc, home, state) {
		st.fail(Mismoved, "%s", acc.name)
	}
	st.take(st.server(), acc, gone, "")
	st.clients()
	st.settle()
	before := home.peer().kvs[acc.index].Links()
	st.turnUp(old)
	for _, s := range st.servers {
		if after := s.kvs[acc.index].Links(); after != before {
			st.fail(Mismoved, "%s had %d messages, and with the late disk %v has %d", acc.name, before, s.side, after)
		}
	}
}
