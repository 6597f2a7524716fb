package sim

import (
	"fmt"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// doubles is another last act. Each side files one delivery under an identity of its own, in twins or
// in one folder. Clients then use both copies while the sides hear each other in part, and so race with the drop.
func (st *storm) doubles() {
	acc := st.account()
	if !st.begin(acc, "MAIL IS TO BE DOUBLED") {
		return
	}
	for round := range 3 {
		st.pace = pace{tick: st.tick, sync: 50 * time.Millisecond, delay: 50 * time.Millisecond}
		st.stats["doubles"]++
		name := fmt.Sprint("D", round)
		st.folders = []string{name, name, name, name + "a", name + "b"}
		st.do(func(t *task) { _ = t.change(st.server(), acc, create(name+"a")) }) // the judge knows what came of these
		twins := st.chance(0.6)
		if twins {
			st.makeTwins(acc, name, 0)
		} else {
			st.do(func(t *task) { _ = t.change(st.server(), acc, create(name)) })
			st.server().sever()
		}
		st.fileTwice(acc, name, !twins || st.chance(0.3))
		for range 1 + st.rand.IntN(3) {
			st.sortSome(acc, 3)
			if st.chance(0.3) {
				st.overhear()
			} else {
				st.crossInPart(acc)
			}
		}
		st.sortSome(acc, 6)
		if s := st.server(); round == 2 && st.chance(0.3) {
			old := st.strand(s)
			st.sortSome(acc, 3)
			st.turnUp(old)
		}
		st.heal()
		st.sortSome(acc, 2)
	}
}

// crossInPart stands for a link that ends when some of each side's log has crossed. Clients are at work meanwhile.
func (st *storm) crossInPart(acc *account) {
	var arrivals []func()
	for _, s := range st.servers {
		arrivals = append(arrivals, s.sendSome(acc, 1+st.rand.IntN(12)))
	}
	st.sortSome(acc, 4)
	for side, arrive := range arrivals {
		arrive()
		acc.judge.Parted(mailbox.Side(side))
	}
}

// sortSome gives up to so many clients a turn.
func (st *storm) sortSome(acc *account, most int) {
	for range st.rand.IntN(most + 1) {
		st.do(func(t *task) { st.sort(t, st.server(), acc) })
	}
}

// fileTwice has both sides take a letter. If it is for user+Folder@, only one runs a script.
func (st *storm) fileTwice(acc *account, folder string, plus bool) {
	l, plain := st.newLetter(acc, 1000, folder), st.server()
	want := mailbox.Filing{Copies: []mailbox.Copy{{Folder: folder}}}
	if plus {
		want.For.Detail = folder
	}
	for _, s := range st.servers {
		if l.script = nil; !plus || s != plain {
			l.script = func() mailbox.Filing { return want }
		}
		st.do(func(t *task) { _ = t.deliver(s, acc, l) }) // the MTA loses the reply
	}
}

// sort is one client's turn.
func (st *storm) sort(t *task, s *server, acc *account) {
	se, err := t.selectFolder(s, acc, st.folder(), nil)
	if err != nil || len(se.Entries) == 0 {
		return
	}
	uids := []mailbox.UID{pick(st.world, se.Entries).UID}
	set, unset := se.store(uids, mailbox.AddFlags, mailbox.Flagged), se.store(uids, mailbox.RemoveFlags, mailbox.Flagged)
	mark, unmark := se.store(uids, mailbox.AddFlags, mailbox.Deleted), se.store(uids, mailbox.RemoveFlags, mailbox.Deleted)
	move := se.move(uids, st.folder())
	commands := pick(st.world, [][]command{{set}, {unset}, {set, unset}, {mark}, {unmark}, {unmark, mark}, {move}, {move}, {mark, se.expunge(uids)},
		{mark, se.expunge(uids)}, {se.copy(uids, st.folder())}, {rename(se.Name, st.folder())}})
	for i := 0; i < len(commands) && t.change(s, acc, commands[i]) == nil; i++ {
	}
}
