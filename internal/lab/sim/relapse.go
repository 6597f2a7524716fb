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
	return w.guard(func() { newStorm(w).relapse() })
}

// relapse takes mail at every stage. Each message that was acknowledged must end on both sides, in its folder or in quarantine.
func (st *storm) relapse() {
	st.folders = []string{mailbox.Inbox}
	s, acc := st.server(), st.account()
	want := map[mailbox.ContentID]bool{}
	deliver := func(to *server, letters int) {
		for range letters {
			l := st.newLetter(acc, 1000, mailbox.Inbox)
			st.do(func(t *task) {
				if t.deliver(to, acc, l) == nil {
					want[l.mail.Content] = true
				}
			})
		}
	}
	st.heal()
	deliver(s, 2)
	st.heal()
	s.backUp()
	snapshot, told := s.backups[0], s.told

	st.waive(judge.Mail) // the judge knows of no quarantine, so the end of this act takes its place
	for range 1 + st.rand.IntN(2) {
		deliver(s, 1+st.rand.IntN(12))
		st.heal()
		s.sever()
		s.loseDisk(snapshot, witnessRolledBack)
		s.start()
		s.disk, s.told = snapshot.synced.Clone(), told // as if it had never stopped
		s.sync()
		deliver(s, st.rand.IntN(4))
		for range pick(st.world, []int{0, 500}) { // enough to outrun the first run
			s.sync()
		}
		st.blocked = [2]bool{}
		deliver(s, st.rand.IntN(8))
		st.heal()
		deliver(s, 2)
		deliver(s.peer(), 1)
		st.heal()
	}

	s.peer().step(acc, func(a *protocol.Account) {
		for _, h := range a.Rules.Quarantined() {
			if !s.bodies[h.Content] || !s.peer().bodies[h.Content] {
				st.fail(NotSafe, "%s in quarantine", judge.Short(h.ID))
			}
			delete(want, h.Content)
		}
	})
	for _, s := range st.servers {
		views := st.viewsOn(s)
		for content := range want {
			if !slices.ContainsFunc(views, func(v *judge.View) bool {
				return slices.ContainsFunc(v.Entries, func(e mailbox.Entry) bool { return e.Content == content })
			}) {
				st.fail(judge.Lost, "after a snapshot with its memory, %v has a message neither in a folder nor in quarantine", s.side)
			}
		}
	}
}
