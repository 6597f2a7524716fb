package sim

import (
	"slices"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/lab/sim/judge"
)

// reading is how far a process has got with a stream of its peer's.
type reading struct {
	protocol.Reading
	taken  map[judge.Tick]bool // by entry
	needed map[*account]uint64 // how long our log was once it had been
}

// reachable returns the stand-ins that a side can read. Its peer's folder it reads over the link.
func (s *server) reachable() (all []*keeper) {
	all = slices.Clone(s.keepers())
	if peer := s.peer(); len(s.w.standIns.machines) == 0 && s.linked() && peer.running() && peer.link == s.link.far && s.w.blocked == [2]bool{} {
		all = append(all, peer.keepers()...)
	}
	return slices.DeleteFunc(all, func(k *keeper) bool { return s.w.now < k.awayUntil })
}

// tendStandIns is the server's background work. It takes its time, so clients and the rebuild get in before it.
func (s *server) tendStandIns() {
	if s.w.standIns == nil || !s.w.chance(0.25) {
		return
	}
	if k := s.taker(); k != nil {
		s.catchUp(k)
		if len(s.w.standIns.machines) > 0 && s.w.chance(0.1) {
			s.write(k, nil, nil)
		}
	}
	for _, k := range s.reachable() {
		s.dropOwn(k)
		for _, st := range k.streams {
			if st.holdsChanges() {
				s.read(st)
			}
		}
	}
}

func (s *server) read(st *lodgedStream) {
	verdict, r := s.disk.Judge(&st.head, s.linked()), s.readings[st.id]
	if st.head.Side == s.side && s.disk.Epochs.Reached(st.head.Position().Epoch) < st.head.Position().Seq {
		verdict = s.disk.JudgeOwn(&st.head)
	}
	if verdict.Fate == protocol.Unneeded {
		return
	}
	if r == nil || r.Reading != verdict {
		if s.readings == nil {
			s.readings = map[int]*reading{}
		}
		r = &reading{verdict, map[judge.Tick]bool{}, map[*account]uint64{}}
		s.readings[st.id] = r
		s.log("finds stream %d %s", st.id, [...]string{protocol.Orphaned: "orphaned", protocol.Doubtful: "doubtful", protocol.Spent: "spent"}[verdict.Fate])
	}
	switch {
	case verdict.Fate == protocol.Orphaned:
		s.inheritStream(st, r)
	case verdict.Fate == protocol.Doubtful && (s.caughtUp() && s.disk.Fill == merge.Rebuilt || s.disk.PeerGone && s.w.chance(0.02)):
		s.admitStream(st, r)
	}
	if st.head.Side != s.side && (verdict.Fate == protocol.Spent || !r.unfinished(st)) && s.synced.MayDrop(&st.head, s.linked()) {
		s.dropIfOnBoth(st, r.needed)
	}
}

func (r *reading) unfinished(st *lodgedStream) bool {
	for _, e := range st.entries {
		if e.acc != nil && !r.taken[e.at] {
			return true
		}
	}
	return false
}

// inheritStream passes over some entries for now, as a stand-in that withholds them would have it.
func (s *server) inheritStream(st *lodgedStream, r *reading) {
	gathered, index := map[*account][]merge.Lodgment{}, make([]int, len(st.entries))
	for i, e := range st.entries {
		if e.acc != nil && !r.taken[e.at] {
			index[i], gathered[e.acc] = len(gathered[e.acc]), append(gathered[e.acc], e.lodgment())
		}
	}
	for _, lodgments := range gathered {
		merge.LookAhead(lodgments)
	}
	for i, e := range st.entries {
		if e.acc == nil || r.taken[e.at] || s.w.chance(0.03) {
			continue
		}
		l := gathered[e.acc][index[i]]
		s.step(e.acc, func(a *protocol.Account) {
			s.storeBodies(e)
			before := a.Ledger.Seq
			if !a.TakeLodged(r.Reading, &l) {
				return
			}
			s.log("%s: takes %d to %d of stream %d", e.acc.name, l.After.Seq, l.Last().Seq, st.id)
			s.peer().noteLodged(e.acc, l.Changes)
			r.taken[e.at], r.needed[e.acc] = true, a.Ledger.Own
			s.noteRescued(e.acc, a, l.Changes)
			if a.Ledger.Seq > before {
				s.w.stats["inherited_lodgments"]++
				s.w.standIns.brought++
			}
		})
	}
}

func (s *server) noteLodged(acc *account, changes []merge.Change) {
	for _, ch := range changes {
		if ch.Message != nil {
			acc.judge.Lodged(s.side, ch.Message.ID, ch.Message.Gone)
		}
		if ch.Folder != nil {
			acc.judge.ToldFolder(ch.Folder.ID)
		}
	}
}

func (s *server) noteRescued(acc *account, a *protocol.Account, changes []merge.Change) {
	for _, ch := range changes {
		if ch.Message == nil {
			continue
		}
		if m := a.Ledger.Message(ch.Message.ID); m != nil {
			for _, double := range m.Doubles {
				acc.unsentRescues[double.ID.Rescued()] = true
			}
		}
		if m := a.Ledger.Message(ch.Message.ID.Rescued()); m != nil {
			acc.unsentRescues[m.ID] = true
			if m.Gone && m.Disposal == mailbox.Doubled && m.DroppedFor == (mailbox.ID{}) && m.LastMove() != 0 {
				acc.unsentRescues[m.ID.Rescued()] = true
				acc.judge.TakenBack(ch.Message.ID)
			}
			if !ch.Message.Gone {
				acc.judge.RescueFollowed(ch.Message.ID, ch.Message.Folder)
			}
			if !m.Gone && !s.bodies[m.Content] && s.collected[m.Content] {
				acc.judge.Collected(s.side.Peer(), ch.Message.ID)
			}
		}
	}
}

func (s *server) storeBodies(e entry) {
	for _, id := range e.bodies {
		s.bodies[id] = true
	}
}

// admitStream is the operator's answer to a doubtful stream.
func (s *server) admitStream(st *lodgedStream, r *reading) {
	if !r.unfinished(st) {
		return
	}
	s.w.stats["admitted_streams"]++
	s.w.standIns.brought++
	for _, acc := range s.w.accounts {
		var changes []merge.Change
		var taken []judge.Tick
		for _, e := range st.entries {
			if e.acc == acc {
				s.storeBodies(e)
				changes, taken = append(changes, e.lodgment().Changes...), append(taken, e.at)
			}
		}
		s.step(acc, func(a *protocol.Account) {
			before := a.Ledger.Seq
			if !a.AdoptLodged(r.Reading, changes) {
				return
			}
			s.log("%s: ADMITS stream %d", acc.name, st.id)
			s.noteAdopted(acc, a, before, changes)
			for _, i := range taken {
				r.taken[i], r.needed[acc] = true, a.Ledger.Own
			}
		})
	}
}

func (s *server) noteAdopted(acc *account, a *protocol.Account, since uint64, changes []merge.Change) {
	for _, ch := range changes {
		if ch.Message == nil {
			continue
		}
		if ch.Message.Gone {
			acc.judge.ToldGone(ch.Message.ID)
			continue
		}
		if m := a.Ledger.Message(ch.Message.ID); m != nil && m.Origin > since {
			acc.adopted[m.ID] = true
		}
		if a.Ledger.Message(ch.Message.ID.Quarantined()) != nil {
			acc.judge.Quarantined(ch.Message.ID)
		}
	}
}

// standInsBusy reports whether a linked pair has yet to read or drop some stream. One that stayed for good would hold up erasure.
func (w *world) standInsBusy() bool {
	return w.standIns != nil && slices.ContainsFunc(slices.Concat(w.servers[0].keepers(), w.servers[1].keepers()), func(k *keeper) bool {
		return slices.ContainsFunc(k.streams, (*lodgedStream).holdsChanges)
	})
}

// noteRestored follows the end of the faults.
func (w *world) noteRestored() {
	if w.standIns == nil {
		return
	}
	for _, acc := range w.accounts {
		acc.judge.Restored()
	}
}

func (w *world) broughtBack() int {
	if w.standIns == nil {
		return 0
	}
	return w.standIns.brought
}
