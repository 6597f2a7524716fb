package sim

import (
	"math"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/lab/sim/judge"
)

// admit is the operator's answer to a side that has been turned away as a spare, and the visit that follows.
func (s *server) admit() {
	host := s.peer()
	if !host.running() || host.disk.Receive(&s.disk, false) != protocol.StandBy {
		return
	}
	if host.doubted && s.heard > host.copied && s.disk.Receive(&host.disk, false) == protocol.StandBy {
		return // each turns the other away, and the operator knows which was rolled back
	}
	if !host.disk.MayServe() { // an old disk has no other peer to hope for, and admits nobody until it is resumed
		host.resume()
	}
	s.log("IS ADMITTED")
	s.w.stats["admitted_spares"]++
	s.unlink("it was turned away")
	host.unlink("it has turned a spare away")
	if !s.doubted && !s.resumed && !(s.likeAClone && s.disk.Used.Epoch != 0) {
		s.w.fail(Stuck, "%v is turned away, though it was neither rolled back nor resumed", s.side)
	}
	all, doubtful := s.disk.MayHaveMoreThan(&host.disk), s.disk.MayOnlyLagBehind(&host.disk)
	if all {
		s.log("OFFERS ALL ITS MAIL, doubtful=%v", doubtful)
	}
	s.disk.StandBy()
	for _, acc := range s.w.accounts {
		var logged, stored, tree []merge.Change
		s.step(acc, func(a *protocol.Account) {
			if !all || doubtful {
				logged, _ = a.Rules.LoggedMail(a.Ledger.Stored, math.MaxInt)
			}
			if all {
				stored, _, _ = a.Rules.MailFrom(mailbox.ID{}, math.MaxInt, doubtful)
			}
		})
		host.step(acc, func(a *protocol.Account) {
			a.Want(false)
			host.adopt(acc, a, logged)
			host.adopt(acc, a, stored)
			tree = a.Rules.TreeFacts()
		})
		s.step(acc, func(a *protocol.Account) { a.Rules.Disown(tree) })
		acc.judge.Disowned(s.side)
	}
	host.sync()
	s.disk.Yield(&host.disk, s.w.rand.Uint64()|1, protocol.Admitted)
	s.doubted, s.likeAClone = false, false
}

// adopt takes what it picks of the mail that its peer offers, with the bodies.
func (s *server) adopt(acc *account, a *protocol.Account, offered []merge.Change) {
	var picked []merge.Change
	for i, pick := range a.Rules.Picks(offered) {
		if pick == 0 {
			continue
		}
		ch := offered[i]
		picked = append(picked, ch)
		if s.peer().bodies[ch.Message.Content] {
			s.bodies[ch.Message.Content] = true
		}
		if a.Rules.WouldAdopt(&ch) {
			acc.adopted[ch.Message.ID] = true
		}
	}
	a.Rules.Adopt(picked)
}

// drill starts a copy of a side in its place, once all the mail has been deleted there, and the folders changed. The pair must keep both.
func (st *storm) drill() {
	st.log("A SPARE IS TO BE DRILLED ON")
	st.stats["drills"]++
	s, acc := st.server(), st.account()
	snapshot := s.justOld()
	st.do(func(t *task) { _ = t.deliver(s, acc, st.letter(acc)) }) // so that the peer can tell the copy
	st.settle()
	before := st.placesOn(s.peer())
	s.sever()
	s.loseDisk(snapshot, witnessRolledBack)
	s.start()
	s.disk.NoteUse()
	for _, acc := range st.accounts {
		s.wreck(acc)
	}
	precious := st.newLetter(acc, 1000, "INBOX")
	st.do(func(t *task) { _ = t.deliver(s, acc, precious) })
	st.heal()
	for _, s := range st.servers {
		after := st.placesOn(s)
		for where := range before {
			if !after[where] {
				st.fail(judge.Lost, "after a drill, %v lacks %s in %s", s.side, judge.Short(where.message), where.folder)
			}
		}
		if !s.kvs[acc.index].Linked(precious.id) {
			st.fail(judge.Lost, "%v lacks what the spare handed over", s.side)
		}
	}
}

type place struct {
	account, folder string
	message         mailbox.ID
}

func (st *storm) placesOn(s *server) map[place]bool {
	st.viewsOn(s)
	places := map[place]bool{}
	for _, acc := range st.accounts {
		s.step(acc, func(a *protocol.Account) {
			for _, f := range a.Rules.Tree() {
				for _, e := range a.Ledger.Entries(f, 1, mailbox.MaxUID) {
					places[place{acc.name, f.Name, e.Message}] = true
				}
			}
		})
	}
	return places
}

// wreck goes behind the judges' backs, so that they excuse no loss.
func (s *server) wreck(acc *account) {
	kv := s.kvs[acc.index]
	a := merge.Account{Ledger: ledger.Open(kv, s.disk.Base)}
	a.Begin(s.self())
	a.Stance = merge.Apart
	highest := map[string]mailbox.Ref{}
	for _, n := range a.Ledger.Names() {
		highest[n.Fact.Name] = n.Fact.Highest
	}
	_ = a.Rename("INBOX", "Drill") // each may be refused, as a client's may
	for _, f := range a.Tree() {
		if s.w.chance(0.3) {
			_ = a.Rename(f.Name, "Drill "+f.Name)
		} else {
			_ = a.Delete(f.Name)
		}
	}
	for _, n := range a.Ledger.Names() {
		if was := highest[n.Fact.Name]; was.Validity != 0 && was != n.Fact.Highest {
			acc.judge.NameRaised(n.Fact.Name) // a client may have seen the folder made anew here, so the pair must follow
		}
	}
	a.Ledger.Flush()
	if err := kv.Commit(); err != nil {
		s.w.fail(Records, "%s on the spare: %v", acc.name, err)
	}
	s.sync()
}
