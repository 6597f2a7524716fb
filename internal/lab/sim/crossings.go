package sim

import (
	"fmt"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

// crossings is another second act. Both sides move, mark and delete the same few
// messages, and make and rename the same new folder, while they hear each other in part or not at all.
func (st *storm) crossings() {
	st.log("MOVES AND DELETIONS ARE TO CROSS")
	for round := range 3 {
		st.pace = pace{tick: st.tick, sync: 50 * time.Millisecond, delay: 50 * time.Millisecond}
		st.stats["crossings"]++
		acc, name := st.account(), fmt.Sprint("C", round)
		st.folders = []string{name, name, name + "a", name + "b", name + "new"}
		for _, folder := range st.folders[1:4] {
			st.do(func(t *task) { _ = t.change(st.server(), acc, create(folder)) }) // the judge knows what came of these
		}
		for range 2 {
			st.do(func(t *task) { _ = t.deliver(st.server(), acc, st.newLetter(acc, 1000, name)) })
		}
		st.server().sever()
		if st.chance(0.5) {
			st.jumpClock() // so that the later move can have the lower stamp
		}
		for spells := 1 + st.rand.IntN(2); spells > 0; spells-- {
			for range 2 + st.rand.IntN(8) {
				st.do(func(t *task) { st.tidy(t, st.server(), acc) })
			}
			if spells > 1 {
				st.overhear()
			}
		}
		st.heal()
		for range st.rand.IntN(4) {
			st.do(func(t *task) { st.tidy(t, st.server(), acc) })
		}
	}
}

// tidy is one client's turn.
func (st *storm) tidy(t *task, s *server, acc *account) {
	name := st.folder()
	se, err := t.selectFolder(s, acc, name, nil)
	var commands []command
	switch {
	case err != nil:
		commands = []command{create(name), appendTo(name, st.letter(acc).mail), rename(name, fmt.Sprint(name, st.rand.IntN(3)))}
		commands = commands[:1+st.rand.IntN(len(commands))]
	case len(se.Entries) > 0:
		uids := []mailbox.UID{se.Entries[0].UID}
		move, mark := se.move(uids, st.folder()), se.store(uids, mailbox.AddFlags, mailbox.Deleted)
		commands = pick(st.world, [][]command{{move}, {move}, {move}, {mark}, {mark, se.expunge(uids)}, {mark, se.expunge(uids)}, {remove(name)}})
	}
	for i := 0; i < len(commands) && t.change(s, acc, commands[i]) == nil; i++ {
	}
}

// noteTold lets the judge know what the peer may come to know of.
func (s *server) noteTold(acc *account, changes []merge.Change) {
	for _, ch := range changes {
		if m := ch.Message; m != nil && m.Gone {
			acc.judge.ToldGone(m.ID)
		} else if m != nil {
			acc.judge.Told(s.side, m.ID)
		}
		if ch.Passage != nil {
			acc.judge.Passed(s.side, ch.Passage.Message)
		}
		if ch.Folder != nil {
			acc.judge.ToldFolder(ch.Folder.ID)
		}
	}
}
