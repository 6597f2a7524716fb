package sim

import (
	"fmt"
	"math"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/core/protocol"
)

// twins is another second act. Two folders get one name, and clients go on using
// them while the sides hear each other only in part, so that their commands race with the merge.
func (st *storm) twins() {
	st.log("FOLDERS ARE TO BE TWINS")
	for round := range 3 {
		st.pace = pace{tick: st.tick, sync: 50 * time.Millisecond, delay: 50 * time.Millisecond}
		st.stats["twins"]++
		acc, name := st.account(), fmt.Sprint("T", round)
		st.folders = []string{name, name, name, name + "a", name + "b", mailbox.Inbox}
		st.makeTwins(acc, name, 7)
		for range 1 + st.rand.IntN(3) {
			st.jumpClock() // so that a merge's stamp can be above that of a later command
			unheard := st.overhear()
			for range 1 + st.rand.IntN(4) {
				st.do(func(t *task) { st.meddle(t, pick(st.world, []*server{unheard.peer(), st.server()}), acc) })
			}
		}
		st.heal()
	}
}

// makeTwins has one side delete a folder and make another of its name, while the peer keeps or makes the first. Up to so many letters come to them.
func (st *storm) makeTwins(acc *account, name string, letters int) {
	s := st.server()
	run := func(on *server, c command) {
		st.do(func(t *task) { _ = t.change(on, acc, c) }) // the judge knows what came of it
	}
	if st.chance(0.5) {
		run(s, create(name))
	}
	run(s, create(name+"c")) // the peer must know of it, or renaming it would be creating it
	s.sever()
	run(s, create(name))
	run(s, remove(name))
	if st.chance(0.7) {
		run(s, create(name))
	} else { // then the two don't merge, but conflict
		run(s, rename(name+"c", name))
	}
	run(s.peer(), create(name))
	for range st.rand.IntN(letters + 1) {
		st.do(func(t *task) { _ = t.deliver(st.server(), acc, st.newLetter(acc, 1000, name)) })
	}
	if st.chance(0.5) {
		s.tellOneWay(acc)
	}
}

// tellOneWay has the peer store and confirm our log, as on a link that ends while the peer's own is still behind a backlog.
// Only a folder that the peer has confirmed keeps its id when it is renamed, and so races with a merge.
func (s *server) tellOneWay(acc *account) { s.sendSome(acc, math.MaxInt)() }

// sendSome is tellOneWay for a link that ends after so many lines. They are on their way until arrive is called.
func (s *server) sendSome(acc *account, lines int) (arrive func()) {
	var changes []merge.Change
	var through uint64
	s.step(acc, func(a *protocol.Account) { changes, through = a.Rules.ChangesAfter(a.Ledger.Stored, lines) })
	s.sync()
	s.noteTold(acc, changes)
	return func() {
		peer := s.peer()
		peer.step(acc, func(a *protocol.Account) { a.Rules.Merge(changes) })
		peer.sync()
		s.step(acc, func(a *protocol.Account) { a.Ledger.Confirm(through) })
	}
}

// overhear brings up a link for a moment, and returns the side whose words it soon lost.
func (st *storm) overhear() *server {
	st.blocked = [2]bool{}
	st.until(3*leaseLength, func() bool { return st.servers[0].linked() && st.servers[1].linked() })
	if st.chance(0.3) {
		st.sleep(st.upTo(100 * time.Millisecond))
	}
	s := st.server()
	st.blocked[s.side] = true
	st.sleep(st.upTo(leaseLength))
	s.sever()
	return s
}

// meddle is one client's turn.
func (st *storm) meddle(t *task, s *server, acc *account) {
	se, err := t.selectFolder(s, acc, st.folder(), nil)
	if err != nil {
		_ = t.change(s, acc, create(st.folder()))
		return
	}
	commands := []command{rename(se.Name, st.folder()), rename(se.Name, st.folder()), remove(se.Name), appendTo(se.Name, st.letter(acc).mail)}
	if len(se.Entries) > 0 {
		move := se.move([]mailbox.UID{pick(st.world, se.Entries).UID}, st.folder())
		commands = append(commands, move, move, move, move)
	}
	_ = t.change(s, acc, pick(st.world, commands))
}
