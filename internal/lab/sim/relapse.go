package sim

import (
	"io"
	"slices"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/lab/sim/judge"
)

// runRelapse has a world of its own, in which a machine goes back to a snapshot with its memory.
func runRelapse(seed uint64, trace io.Writer, stats Stats) error {
	w := newWorld(seed, trace, mailbox.Side(seed%2))
	defer w.close()
	stats["snapshots_with_memory"]++
	return w.guard(func() {
		newStorm(w).relapse()
		w.converge()
	})
}

// relapse takes mail at every stage. Only what a second run takes may end in quarantine, and not in its folder.
func (st *storm) relapse() {
	st.folders = []string{mailbox.Inbox}
	s, acc := st.server(), st.account()
	deliver := func(to *server, letters int) (sent []letter) {
		for range letters {
			l := st.newLetter(acc, 1000, mailbox.Inbox)
			st.do(func(t *task) { _ = t.deliver(to, acc, l) })
			sent = append(sent, l)
		}
		return sent
	}
	st.heal()
	deliver(s, 2)
	st.heal()
	if st.chance(0.5) { // the snapshot has mail that has yet to cross
		s.sever()
		deliver(s, 1)
		st.do(func(t *task) { _ = t.change(s, acc, appendTo(mailbox.Inbox, st.newLetter(acc, 1000, "").mail)) })
	}
	s.backUp()
	snapshot, told := s.backups[0], s.told
	st.heal()
	st.emptyInbox(s.peer(), acc)

	var doubtful []letter
	for range 1 + st.rand.IntN(2) {
		deliver(s, 1+st.rand.IntN(12))
		st.heal()
		s.sever()
		s.loseDisk(snapshot, witnessRolledBack)
		s.start()
		s.disk, s.told = snapshot.synced.Clone(), told // as if it had never stopped
		s.sync()
		doubtful = append(doubtful, deliver(s, st.rand.IntN(4))...)
		for range pick(st.world, []int{0, 500}) { // enough to outrun the first run
			s.sync()
		}
		if st.chance(0.3) {
			s.crash()
			s.start()
		}
		if st.chance(0.3) { // so that it has to be admitted
			s.disk.NoteUse()
		}
		st.blocked = [2]bool{}
		doubtful = append(doubtful, deliver(s, st.rand.IntN(8))...)
		st.heal()
		deliver(s, 2)
		deliver(s.peer(), 1)
		st.heal()
	}
	st.checkQuarantine(acc, doubtful)
}

func (st *storm) emptyInbox(s *server, acc *account) {
	st.do(func(t *task) {
		se, err := t.selectFolder(s, acc, mailbox.Inbox, nil)
		for i := 0; err == nil && i < len(se.Entries); i++ {
			err = t.change(s, acc, se.store([]mailbox.UID{se.Entries[i].UID}, mailbox.AddFlags, mailbox.Deleted))
		}
		if err == nil {
			_ = t.change(s, acc, se.expunge(nil))
		}
	})
}

// checkQuarantine tells the judge which letters both sides keep there. It fails if they keep any but the doubtful ones.
func (st *storm) checkQuarantine(acc *account, doubtful []letter) {
	copies := map[mailbox.ContentID]int{}
	for _, s := range st.servers {
		s.step(acc, func(a *protocol.Account) {
			for _, h := range a.Rules.Quarantined() {
				if !slices.ContainsFunc(doubtful, func(l letter) bool { return l.mail.Content == h.Content }) {
					st.fail(judge.Undeleted, "%v has %s in quarantine", s.side, judge.Short(h.ID))
				}
				if s.bodies[h.Content] {
					copies[h.Content]++
				}
			}
		})
	}
	for _, l := range doubtful {
		switch n := copies[l.mail.Content]; {
		case n > len(st.servers), n > 0 && st.servers[0].kvs[acc.index].Linked(l.id):
			st.fail(judge.Doubled, "%s in quarantine", judge.Short(l.id))
		case n == len(st.servers):
			acc.judge.Quarantined(l.id)
		}
	}
}
