package sim

import (
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// unearth is a second act, for what a storm is too short to reach: a disk that is put back after
// another has stood in for it for over a retry window. It holds attempts at deliveries that were deleted since.
func (st *storm) unearth() {
	st.log("A DISK IS TO BE UNEARTHED")
	st.stats["unearthed_disks"]++
	s, acc := st.server(), st.account()
	letters := []letter{st.letter(acc), st.letter(acc), st.letter(acc), st.letter(acc)}
	attempt := func(on *server, odds float64) {
		for _, l := range letters {
			if st.chance(odds) {
				st.do(func(t *task) { _ = t.deliver(on, acc, l) }) // the MTA loses the reply, if there is one
			}
		}
	}
	replace := func(s *server, b backup) {
		s.loseDisk(b, witnessKept)
		s.start()
	}
	outlast := func() { st.sleep(st.retryWindow + 2*time.Second) }

	spare := pick(st.world, []backup{{drive: s.emptyDrive()}, s.justOld()})
	attempt(st.server(), 0.3)
	st.deleteSome(acc, letters)
	st.settle()
	s.sever()
	if st.chance(0.3) {
		replace(s, spare) // it has forgotten even what it had confirmed
	}
	attempt(s, 0.8)
	buried := s.justOld()
	replace(s, spare)
	attempt(st.server(), 0.3)
	if st.chance(0.3) {
		outlast() // before the peer knows of any loss
	}
	st.heal()
	attempt(st.server(), 0.5)
	if st.chance(0.5) {
		outlast()
	}
	st.deleteSome(acc, letters)
	st.settle()
	if st.chance(0.2) {
		replace(s.peer(), backup{drive: s.peer().emptyDrive()})
		st.heal()
	}
	outlast()
	replace(s, buried)
}

// deleteSome deletes about half of the letters, wherever they were filed.
func (st *storm) deleteSome(acc *account, letters []letter) {
	st.deleteSomeOn(st.server(), acc, letters)
}

func (st *storm) deleteSomeOn(s *server, acc *account, letters []letter) {
	for _, l := range letters {
		if st.chance(0.5) {
			continue
		}
		st.do(func(t *task) {
			for _, name := range []string{l.folder, mailbox.Inbox} {
				se, err := t.selectFolder(s, acc, name, nil)
				if err != nil {
					continue
				}
				if i := slices.IndexFunc(se.Entries, func(e mailbox.Entry) bool { return e.Content == l.mail.Content }); i >= 0 {
					uids := []mailbox.UID{se.Entries[i].UID}
					_ = t.change(s, acc, se.store(uids, mailbox.AddFlags, mailbox.Deleted)) // the judge knows what came of them
					_ = t.change(s, acc, se.expunge(uids))
				}
			}
		})
	}
}
