package sim

import (
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/sim/judge"
)

// longChain is another last act. A client copies and expunges new mail in an outage, some seventy times.
// The disk may then be lost in the catch-up, and a backup from some time in the outage turns up.
func (st *storm) longChain() {
	s, acc := st.server(), st.account()
	if !st.begin(acc, "MAIL IS TO BE COPIED TO AND FRO") {
		return
	}
	st.stats["long_chains"]++
	folders := []string{"C0", "C1"}
	for _, name := range folders {
		st.do(func(t *task) { _ = t.change(s, acc, create(name)) }) // the judge knows what came of these
	}
	st.settle()
	s.sever()
	l := st.newLetter(acc, 1000, "")
	st.do(func(t *task) { _ = t.change(s, acc, appendTo(folders[0], l.mail)) })
	copyOn := func(times int) {
		for range times {
			st.do(func(t *task) {
				se, err := t.selectFolder(s, acc, folders[0], nil)
				if err != nil || len(se.Entries) == 0 {
					return
				}
				uids := []mailbox.UID{se.Entries[0].UID}
				if t.change(s, acc, se.copy(uids, folders[1])) == nil && t.change(s, acc, se.store(uids, mailbox.AddFlags, mailbox.Deleted)) == nil {
					_ = t.change(s, acc, se.expunge(uids))
				}
				slices.Reverse(folders)
			})
		}
	}
	copyOn(st.rand.IntN(4))
	old := stranded{s.justOld(), s, st.chance(0.5)}
	had := slices.Contains(old.kvs[acc.index].Contents(), l.mail.Content)
	copyOn(66 + st.rand.IntN(8))
	for range st.rand.IntN(3) {
		s.sendSome(acc, 1+st.rand.IntN(150))()
		acc.judge.Parted(s.side)
		acc.judge.Parted(s.peer().side)
		copyOn(st.rand.IntN(3))
	}
	st.pace = pace{tick: st.tick, sync: 50 * time.Millisecond, delay: 50 * time.Millisecond}
	if st.chance(0.5) {
		st.overhear()
	}
	switch st.rand.IntN(3) {
	case 0:
		st.strand(s)
		st.turnUp(old)
	case 1:
		s.loseDisk(old.backup, witnessKept)
		s.start()
		st.heal()
	default:
		st.heal()
	}
	for _, s := range st.servers {
		if had && !slices.Contains(s.kvs[acc.index].Contents(), l.mail.Content) {
			st.fail(judge.Lost, "%v lacks the mail that was copied", s.side)
		}
	}
}
