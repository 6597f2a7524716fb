package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/lab/sim/judge"
)

// quiet reports whether the sides are linked, and have nothing left to do.
func (w *world) quiet() bool { return w.agreed() && len(w.tasks) == 0 && !w.standInsBusy() }

// agreed is quiet, but for the clients.
func (w *world) agreed() bool {
	for _, s := range w.servers {
		if !s.running() || !s.caughtUp() || s.link.far.closed || len(s.Aside()) > 0 || s.disk.Fill != merge.Rebuilt || len(s.unsynced) > 0 ||
			slices.ContainsFunc(s.link.queue, func(f frame) bool { return f.acc != nil }) {
			return false
		}
		for i, a := range s.open {
			if s.kvs[i].Queued() || s.findable(i) || a != nil && !a.Idle() {
				return false
			}
		}
	}
	return true
}

// findable reports whether an account has a message that counts as lost, though a disk has its body.
func (s *server) findable(account int) bool {
	kv := s.kvs[account]
	found := s.w.stats["lost_bodies"] > 0 && slices.ContainsFunc(ledger.Open(kv, 0).AllLost(), func(id mailbox.ID) bool {
		return s.bodies[kv.Content(id)] || s.peer().bodies[kv.Content(id)]
	})
	s.needsBodies[account] = s.needsBodies[account] || found
	return found
}

func (w *world) settle() {
	if !w.until(30*leaseLength, w.quiet) {
		w.fail(Stuck, "not after %v", 30*leaseLength)
	}
}

// do runs a task to its end.
func (w *world) do(run func(*task)) {
	t := w.spawn(run)
	w.until(time.Minute, func() bool { return t.done })
}

// converge ends the faults, and checks where the pair ends up.
func (w *world) converge() {
	w.log("THE FAULTS END")
	w.blocked, w.pace = [2]bool{}, pace{tick: 40 * time.Millisecond}
	for _, s := range w.servers {
		if s.process == nil {
			s.start()
		}
		if s.slowness = 0; s.link != nil { // a narrow link widens
			for i := range s.link.queue {
				s.link.queue[i].due = min(s.link.queue[i].due, w.now+leaseLength/2)
			}
			s.link.free = 0
		}
	}
	w.sleep(3 * leaseLength) // a pause, and the lapse that follows, could end a scrub
	w.settle()
	w.noteRestored()
	w.finishAllHandoffs()
	for _, acc := range w.accounts {
		for _, s := range w.servers {
			if w.failure == nil && (acc.damaged || w.chance(0.3)) {
				w.join(acc)
				s.check(acc)
				w.settle()
			}
		}
		acc.unscrubbed = false
		w.noteRest()
		w.checkFiltering(acc)
		if w.failure == nil && w.seed%3 == 0 && len(ledger.Open(w.servers[0].kvs[acc.index], 0).AllLost()) == 0 {
			w.move(acc)
		}
		w.do(func(t *task) { acc.judge.Converged(w.copyOf(t, w.servers[0], acc), w.copyOf(t, w.servers[1], acc)) })
		w.compareFacts(acc)
		acc.judge.ConvergedScripts(w.servers[0].scriptsOf(acc), w.servers[1].scriptsOf(acc))
		acc.judge.ConvergedRights(ledger.Open(w.servers[0].kvs[acc.index], 0).AllAccess(), ledger.Open(w.servers[1].kvs[acc.index], 0).AllAccess())
	}
	w.settle()
	w.leapt += 2 * w.retryWindow
	for _, s := range w.servers {
		if w.failure == nil {
			s.ageWas += 2 * w.window()
			s.work()
			for _, acc := range w.accounts {
				s.step(acc, func(a *protocol.Account) { s.inspect(acc, a) })
			}
		}
	}
}

// compareFacts finds what no view shows: mail that one side has kept without a number, or a move that only one knows of.
func (w *world) compareFacts(acc *account) {
	var facts [2][]string
	for side, s := range w.servers {
		for _, m := range ledger.Open(copyKV(s.kvs[acc.index]), 0).Recount() {
			if !m.Gone || m.Unheard != 0 {
				facts[side] = append(facts[side], fmt.Sprint(judge.Short(m.ID), m.Gone, m.Lost()))
			}
			if !m.Gone {
				facts[side] = append(facts[side], fmt.Sprint(m.Folder, m.FlagsOn(), m.Moves))
			}
		}
	}
	if !slices.Equal(facts[0], facts[1]) && !acc.judge.Waived(judge.Mail) {
		w.fail(judge.Different, "the facts of %s: a has %v, b has %v", acc.name, facts[0], facts[1])
	}
}

// copyOf reads all of an account, as its roaming clients do.
func (w *world) copyOf(t *task, s *server, acc *account) (c judge.Copy) {
	names, subscribed, err := t.list(s, acc)
	c.Subscribed = subscribed
	for _, name := range names {
		var cache *judge.Cache
		if len(acc.roamers) > 0 {
			cache = acc.roamers[(uint64(s.side)+w.seed/8)%2].cache(name)
		}
		var se *session
		if se, err = t.selectFolder(s, acc, name, cache); err != nil {
			break
		}
		if c.Views = append(c.Views, se.View); cache != nil {
			acc.judge.CheckCache(cache, se.View)
		}
	}
	if err != nil {
		w.fail(Stuck, "%s on %v: %v", acc.name, s.side, err)
	}
	return c
}

// inspect checks an idle account's records, once every retry window has ended.
func (s *server) inspect(acc *account, a *protocol.Account) {
	kv, live := s.kvs[acc.index], len(a.Ledger.AllLost())
	for _, f := range a.Ledger.Folders() {
		entries, index := a.Ledger.Entries(f, 0, mailbox.MaxUID), a.Ledger.Index(f)
		var want [3]uint32
		var size int64
		for _, e := range entries {
			if size += e.Size; !s.bodies[e.Content] {
				s.w.fail(NotSafe, "%s on %v: %s", acc.name, s.side, judge.Short(e.Message))
			}
			for set, in := range [...]bool{ledger.All: true, ledger.Unseen: !slices.Contains(e.Flags, mailbox.Seen), ledger.Deleted: slices.Contains(e.Flags, mailbox.Deleted)} {
				if in && index[set].Contains(uint32(e.UID)) {
					want[set]++
				}
			}
			if m := a.Ledger.Message(e.Message); m == nil || !kv.Linked(m.ID) || !slices.Equal(m.Places, []ledger.Place{{Folder: f.ID(), UID: e.UID}}) {
				s.w.fail(Records, "%s on %v: entry %d of %s has the message %+v", acc.name, s.side, e.UID, f.Name, m)
			}
		}
		for set, count := range [...]uint32{ledger.All: f.Messages, ledger.Unseen: f.Unseen, ledger.Deleted: f.Deleted} {
			if want[set] != count || index[set].GetCardinality() != uint64(count) || size != f.Size || f.Holds-f.Lost != int64(len(entries)) {
				s.w.fail(Records, "%s on %v: the counts of %+v don't fit %s", acc.name, s.side, f, judge.List(entries))
			}
		}
		if f.Name == "" && (len(entries) > 0 || f.Fact.Exists) || f.Name != "" && f.Name != f.Fact.Name {
			s.w.fail(Records, "%s on %v: the view of %+v doesn't fit its fact", acc.name, s.side, f)
		}
		live += len(entries)
	}
	if kv.Links() != live || a.Ledger.Messages != int64(live) {
		s.w.fail(Records, "%s on %v shows %d messages, counts %d, and holds %d bodies", acc.name, s.side, live, a.Ledger.Messages, kv.Links())
	}
	if kv.Shares() != len(a.Ledger.AllAccess()) {
		s.w.fail(Records, "%s on %v lists %d entries of the access lists %v", acc.name, s.side, kv.Shares(), a.Ledger.AllAccess())
	}
	a.Ledger.Flush()
	log, records := len(kv.Keys(string(ledger.LogKey))), len(kv.Keys(string(ledger.MessageKey)))
	for _, m := range a.Ledger.Recount() {
		if m.Gone && len(m.Places) == 0 && s.mayKeep(acc, m) {
			records--
		}
	}
	for _, key := range kv.Keys(string(ledger.RepeatKey)) {
		if a.Ledger.Repeat(mailbox.ID([]byte(key[1:]))) == nil {
			records++
		}
	}
	if left := a.Ledger.AllOmissions(); int64(len(left)) != a.Ledger.Omissions || len(left) > 0 && s.disk.Birth+s.disk.PeerBirth == 0 {
		s.w.fail(Leftovers, "%s on %v counts %d omissions, and has %v", acc.name, s.side, a.Ledger.Omissions, left)
	}
	if log > 0 || records > live || len(a.Ledger.Promotions()) > 0 {
		s.w.fail(Leftovers, "%s on %v has %d changes, %d tombstones and %d promotions", acc.name, s.side, log, records-live, len(a.Ledger.Promotions()))
	}
}

// mayKeep reports whether a tombstone has cause to last for good.
func (s *server) mayKeep(acc *account, m *ledger.Message) bool {
	switch {
	case m.Unheard != 0: // a lost disk may have moved it
		return acc.unheard[m.ID]
	case !m.Pinned:
		return false
	case acc.adopted[m.ID]: // that spare, or a copy of it, may offer it again
		return true
	case acc.unsentRescues[m.ID], acc.movedPins[m.ID]: // and so may that disk
		return true
	case m.Delivered: // a lost disk may have another attempt
		return s.w.serials[cmp.Or(m.Repeats, m.ID)] <= s.w.exposed
	}
	for id := range acc.unheard { // a lost disk has moved it, and a copy of that disk must not rescue it again
		if id.Rescued() == m.ID {
			return true
		}
	}
	return s.disk.Salvaged && acc.made[m.ID] <= s.w.exposed // a disk from before the gap may offer it
}
