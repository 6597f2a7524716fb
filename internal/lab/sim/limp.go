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
	for range 20 {
		s, acc := st.server(), st.account()
		st.spawn(func(t *task) {
			began := st.now
			var err error
			if st.chance(0.5) {
				err = t.deliver(s, acc, st.letter(acc))
			} else {
				_, err = t.selectFolder(s, acc, mailbox.Inbox, nil)
			}
			if took := st.now - began; s != slow && (err != nil || took > prompt) {
				st.fail(Disturbed, "%s on %v took %v: %v", acc.name, s.side, took, err)
			}
		})
		st.sleep(st.upTo(300 * time.Millisecond))
	}
	st.until(time.Minute, func() bool { return len(st.tasks) == 0 })
	if slow.slowness = 0; st.links != links {
		st.fail(Disturbed, "%d links ended", st.links-links)
	}
}
