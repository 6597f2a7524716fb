package sim

import (
	"errors"
	"io"
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/lab/sim/judge"
)

// sample is what a side's TCP would say of the link.
func (e *end) sample() protocol.Sample {
	length := e.w.now - e.sampled
	if length < 200*time.Millisecond {
		return protocol.Sample{}
	}
	e.sampled = e.w.now
	s := protocol.Sample{Length: length, Sent: 50, Moved: true}
	if e.w.lossy[e.side] {
		s.Lost = 12
	}
	if e.stuck != 0 {
		s.Stalled = e.w.now - e.stuck
	}
	return s
}

// hangUp follows the Side's ending a link. After it has abandoned one, the connections stay for the peer's answer.
func (s *server) hangUp(why error) {
	e := s.link
	if e.abandoned == 0 || errors.Is(why, protocol.ErrAbandoned) {
		s.unlink(why.Error())
		return
	}
	s.log("abandons link %d: %v", e.number, why)
	s.w.stats["abandoned_links"]++
	s.noteStanding()
	e.copyOnly = false
	s.noteParted()
	s.stepOpen()
}

// stick stops one of a link's connections, for as long as that lasts.
func (st *storm) stick() {
	if s := st.server(); s.process != nil && s.link != nil && s.link.stuck == 0 {
		s.log("A CONNECTION STICKS")
		s.link.stuck = st.now
	}
}

// carries reports whether accounts' messages and bodies cross, on a link of either kind.
func (s *server) carries() bool { return s.linked() || s.link != nil && s.link.copyOnly }

// noteCopyOnly steps the accounts in the queue, once the link has turned out to be copy-only.
func (s *server) noteCopyOnly() {
	e := s.link
	if e.copyOnly || s.CopyOnly() != e.id {
		return
	}
	s.log("link %d is copy-only", e.number)
	s.w.stats["copy_only_links"]++
	e.copyOnly = true
	for _, acc := range s.w.accounts {
		s.needsBodies[acc.index] = true
		if s.kvs[acc.index].Queued() {
			e.uncalled = append(e.uncalled, acc)
		}
	}
}

// pullCopies is pullBodies on a copy-only link, which has no backlog: the server pulls only what the rules call pressing.
func (s *server) pullCopies() {
	peer := s.peer()
	if !peer.running() || peer.link != s.link.far || s.w.blocked != [2]bool{} {
		return
	}
	for _, acc := range s.w.accounts {
		if s.needsBodies[acc.index] && !s.w.chance(s.w.bodyLag) {
			s.step(acc, func(a *protocol.Account) {
				for _, lack := range a.Pressing(s.w.bodiesAtOnce()) {
					s.fetch(acc, a, a.Ledger.Message(lack.Message))
				}
			})
		}
	}
}

// lose has the network lose packets for a while, one way or both.
func (st *storm) lose() {
	st.beginLoss()
	st.after(20*leaseLength, func() { st.lossy = [2]bool{} })
}

func (st *storm) beginLoss() {
	st.lossy = pick(st.world, [][2]bool{{true, true}, {true, false}, {false, true}})
	st.log("THE NETWORK LOSES SOME OF WHAT a, b SEND: %v", st.lossy)
}

// loseSteadily is an act with that fault alone, and clients on one side. Once the
// sides have noticed, none of them may wait, and all of the other side's mail must reach them.
func (st *storm) loseSteadily() {
	st.sleep(leaseLength) // what came before may have begun a silence
	st.settle()
	st.pace, st.folders = pace{tick: 20 * time.Millisecond, bodyLag: 1}, []string{mailbox.Inbox}
	s, acc := st.server(), st.account()
	var sent []mailbox.ID
	exchange := func(t *task) {
		l := st.letter(acc)
		if t.deliver(s.peer(), acc, l) == nil {
			sent = append(sent, l.id)
		}
		se, err := t.selectFolder(s, acc, mailbox.Inbox, nil)
		if err == nil && len(se.Entries) > 0 {
			t.fetch(se, acc, se.Entries[len(se.Entries)-1])
		}
	}
	st.do(exchange) // that is listed without its body, and so will be withdrawn
	st.beginLoss()
	if !st.until(20*leaseLength, func() bool { return s.CopyOnly() != 0 && s.peer().CopyOnly() != 0 }) {
		st.fail(Hindered, "no copy-only link came")
	}
	for range 8 {
		began := st.now
		st.do(exchange)
		if took := st.now - began; took > leaseLength/4 {
			st.fail(Hindered, "%s on %v took %v", acc.name, s.side, took)
		}
		st.bodyLag = 0
		st.sleep(st.upTo(leaseLength))
	}
	st.sleep(5 * leaseLength)
	st.do(func(t *task) {
		se, err := t.selectFolder(s, acc, mailbox.Inbox, nil)
		for _, id := range sent {
			if err != nil || !slices.ContainsFunc(se.Entries, func(e mailbox.Entry) bool { return e.Message == id }) {
				st.fail(Hindered, "%s on %v doesn't show %s (%v)", acc.name, s.side, judge.Short(id), err)
			}
		}
	})
}

// runBadNetwork has a world of its own, whose storm has those faults too.
func runBadNetwork(seed uint64, trace io.Writer, stats Stats) error {
	w := newWorld(seed, trace, []mailbox.Side{mailbox.Side(seed % 2), mailbox.A}[:1+seed/2%2]...)
	defer w.close()
	return w.guard(func() {
		w.log("THE NETWORK IS TO BE BAD")
		st := newStorm(w)
		st.events = append(st.events, slices.Repeat([]func(){st.stick, st.lose, st.lose}, 1+len(st.events)/32)...)
		st.run()
		w.converge()
		if w.failure == nil {
			st.loseSteadily()
			w.converge()
		}
		for _, name := range []string{"abandoned_links", "copy_only_links"} {
			stats[name] = w.stats[name]
		}
	})
}
