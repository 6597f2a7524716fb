package sim

import (
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// limp is a second act with one fault only: a disk whose syncs take most of a lease. No link may end, nobody
// may be alone, nothing may be renumbered, and the healthy side's clients must not wait for that disk.
func (st *storm) limp() {
	st.sleep(leaseLength) // what came before may have begun a silence, or left a side alone
	st.settle()
	st.log("A DISK IS TO LIMP")
	st.stats["limping_disks"]++
	slow, links := st.server(), st.links
	st.pace, slow.slowness = pace{tick: 20 * time.Millisecond}, leaseLength*3/4
	st.folders = []string{mailbox.Inbox}
	const prompt = 600 * time.Millisecond
	marked := map[*account]time.Duration{} // when the slow side's mark was last live
	pass := func(limit time.Duration, done func() bool) {
		st.until(limit, func() bool {
			for _, acc := range st.accounts {
				if slow.kvs[acc.index].Marked() {
					marked[acc] = st.now
				}
			}
			return done()
		})
	}
	for range 20 {
		s, acc := st.server(), st.account()
		st.spawn(func(t *task) {
			began, limit := st.now, prompt
			var err error
			if st.chance(0.5) {
				err = t.deliver(s, acc, st.letter(acc))
			} else {
				_, err = t.selectFolder(s, acc, mailbox.Inbox, nil)
				if marked[acc] > began { // a reader waits for UIDs that the slow side has shown (docs/limits.md, 4)
					limit += slow.slowness
				}
			}
			if took := st.now - began; s != slow && (err != nil || took > limit) {
				st.fail(Disturbed, "%s on %v took %v: %v", acc.name, s.side, took, err)
			}
		})
		pass(st.upTo(300*time.Millisecond), func() bool { return false })
	}
	pass(time.Minute, func() bool { return len(st.tasks) == 0 })
	if slow.slowness = 0; st.links != links {
		st.fail(Disturbed, "%d links ended", st.links-links)
	}
}
