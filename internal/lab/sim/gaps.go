package sim

import (
	"time"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/lab/sim/judge"
)

// This file has the act in which the sides meet with no sound disk, and better disks turn up later. The accounts'
// judges waive much once both disks are lost, so it has one of its own that waives nothing: judge.Lineage.

// generation is both sides' machines at a calm moment.
type generation struct {
	number int
	disks  [2]backup
}

type gapAct struct {
	*storm
	judge  *judge.Lineage
	copies []generation // oldest first
}

func (st *storm) gap() {
	st.log("NO DISK IS TO BE SOUND")
	st.stats["gaps"]++
	for _, acc := range st.accounts {
		acc.sessions = nil
	}
	g := &gapAct{storm: st, judge: judge.NewLineage(func(p judge.Promise, text string) { st.fail(p, "%s", text) })}
	for range 3 {
		g.use()
		g.copies = append(g.copies, generation{g.judge.Copied(), [2]backup{st.servers[0].justOld(), st.servers[1].justOld()}})
	}
	s, newMachine := st.server(), st.chance(0.4)
	emptied := witnessKept
	if newMachine {
		emptied = witnessMissing
	}
	switch used := pick(st.world, g.copies); st.rand.IntN(3) {
	case 0: // both start on older copies
		newMachine = false
		s.loseDisk(used.disks[s.side], witnessKept)
		s.peer().loseDisk(used.disks[s.side.Peer()], witnessKept)
		g.judge.Salvaged(used.number)
	case 1: // one does, and the other has nothing
		s.loseDisk(backup{drive: s.emptyDrive()}, emptied)
		s.peer().loseDisk(used.disks[s.side.Peer()], witnessKept)
		g.judge.Salvaged(used.number)
	default: // one is lost while it rebuilds the other
		g.loseSource(s, emptied)
	}
	g.recover()
	for _, side := range st.servers {
		if len(side.disk.Gaps.Open()) == 0 && g.judge.Lacks() {
			st.fail(Unnoticed, "%v knows of no gap, though mail is missing that it can't name", side.side)
		}
		if st.chance(0.5) {
			side.disk.Gaps.Acknowledge() // which must change nothing for the disks that follow
		}
	}
	for i := range 3 {
		g.use()
		from, side := pick(st.world, g.copies), st.server()
		if i == 0 && newMachine && st.chance(0.7) {
			g.haunt(s, from.disks[s.side])
		} else {
			side.loseDisk(from.disks[side.side], witnessKept)
			if st.chance(0.3) {
				g.interrupt(side)
			}
		}
		g.judge.TurnedUp(from.number)
		g.recover()
	}
}

// loseSource replaces the peer's disk, and loses s's own at some point of that rebuild.
func (g *gapAct) loseSource(s *server, f fate) {
	other := s.peer()
	other.loseDisk(backup{drive: other.emptyDrive()}, witnessKept)
	g.pace.sync, g.pace.delay, g.pace.bodyLag = 50*time.Millisecond, 50*time.Millisecond, 0.5
	other.start()
	g.until(time.Minute, func() bool { return other.linked() })
	g.sleep(g.upTo(leaseLength / 2))
	s.loseDisk(backup{drive: s.emptyDrive()}, f)
	g.judge.Salvaged(0)
}

// interrupt takes a disk out while it is handing its mail over, has an empty one rebuilt in its place, and puts it back.
func (g *gapAct) interrupt(s *server) {
	g.pace.sync, g.pace.delay, g.pace.bodyLag = 50*time.Millisecond, 50*time.Millisecond, 0.5
	s.start()
	g.until(time.Minute, s.linked)
	g.sleep(g.upTo(leaseLength / 2))
	taken := s.justOld()
	s.loseDisk(backup{drive: s.emptyDrive()}, witnessKept)
	s.start()
	g.heal()
	s.loseDisk(taken, witnessKept)
}

// use has clients add, move and delete mail, on a pair that has no faults.
func (g *gapAct) use() {
	for range 1 + g.rand.IntN(4) {
		pick(g.world, []func(){g.deliver, g.copy, g.copy})()
	}
	g.clients()
	g.settle()
	g.judge.Used(g.shown())
	for range g.rand.IntN(4) {
		g.deleteOne()
	}
	g.settle()
	g.judge.Used(g.shown())
	if g.chance(0.3) {
		g.sleep(g.retryWindow + 2*time.Second)
	}
	for _, s := range g.servers {
		s.collect()
	}
}

func (g *gapAct) deleteOne() {
	s, acc := g.server(), g.account()
	g.do(func(t *task) {
		if se, err := t.selectFolder(s, acc, g.folder(), nil); err == nil && len(se.Entries) > 0 {
			e := pick(g.world, se.Entries)
			_ = t.change(s, acc, se.store([]mailbox.UID{e.UID}, mailbox.AddFlags, mailbox.Deleted)) // the next look tells what came of them
			_ = t.change(s, acc, se.expunge([]mailbox.UID{e.UID}))
		}
	})
}

// recover starts the sides, interrupts them some times, and judges what they end up with.
func (g *gapAct) recover() {
	g.pace = pace{tick: g.tick, sync: 50 * time.Millisecond, delay: 50 * time.Millisecond, fragile: pick(g.world, []float64{0, 0.15}), bodyLag: 0.5}
	for left := g.rand.IntN(4); ; left-- {
		for _, s := range g.servers {
			if s.process == nil {
				s.start()
			}
		}
		if left == 0 {
			break
		}
		g.sleep(g.upTo(leaseLength))
		g.onRunning(pick(g.world, []func(*server){(*server).crash, (*server).collect}))
	}
	g.heal()
	g.judge.Recovered(g.shown())
}

// haunt boots a replaced machine, which hands over all that it has to.
func (g *gapAct) haunt(s *server, ghost backup) {
	host, disk := s.peer(), ghost.survivor(nothing)
	if err := disk.synced.Start(g.rand.Uint64()|1, ghost.witness); err != nil || !host.disk.Replaces(&disk.synced) || host.disk.Replaces(&s.disk) {
		g.fail(Unnoticed, "%v can't tell its peer from the machine that it replaced", host.side)
	}
	disk.synced.Retire(&host.disk)
	for _, acc := range g.accounts {
		kv := disk.kvs[acc.index]
		a := merge.Account{Ledger: ledger.Open(kv, disk.synced.Base)}
		a.Begin(merge.Self{Side: s.side, Epoch: disk.synced.Position().Epoch, Base: disk.synced.Base, Now: s.timeOfDay(), Age: disk.synced.Age, Births: disk.synced.Births})
		a.Ledger.Flush()
		if err := kv.Commit(); err != nil {
			g.fail(Records, "%s on the replaced machine: %v", acc.name, err)
		}
		host.inherit(acc, backup{drive: disk})
		for _, id := range ledger.Open(host.kvs[acc.index], 0).AllLost() {
			if content := host.kvs[acc.index].Content(id); disk.bodies[content] {
				host.bodies[content] = true
			}
		}
	}
	disk.synced.NoteOffered(disk.synced.Late)
	for _, side := range g.servers {
		side.disk.KeepCopy(&disk.synced)
		side.sync()
	}
}

// shown returns the messages that a side shows, of all accounts, and those that it names as lost.
func (g *gapAct) shown() (ids, lost []judge.Letter) {
	s := g.server()
	for _, acc := range g.accounts {
		g.do(func(t *task) {
			for _, v := range g.copyOf(t, s, acc).Views {
				for _, e := range v.Entries {
					ids = append(ids, judge.Letter{Account: acc.name, ID: e.Message})
				}
			}
		})
		for _, id := range ledger.Open(s.kvs[acc.index], 0).AllLost() {
			lost = append(lost, judge.Letter{Account: acc.name, ID: id})
		}
	}
	return ids, lost
}
