package sim

import (
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/lab/sim/judge"
)

// New mail that is acknowledged while the peer is silent may be missing on that peer for up to a lease, and may be filed by
// records up to a lease old. The world works out for itself when a peer is silent, from what has crossed.

// questions are the heartbeats and probes that one end of a link has sent.
type questions struct {
	open     []time.Duration // when each left that has had no answer
	answered time.Duration
}

func (q *questions) noteSent(g *protocol.Signal, now time.Duration) {
	if g != nil && (g.Kind == protocol.Heartbeat || g.Kind == protocol.Notice && g.IsProbe()) {
		q.open = append(q.open, now)
	}
}

func (q *questions) noteHeard(g *protocol.Signal, now time.Duration) {
	if len(q.open) > 0 && (g.Kind == protocol.Grant || g.Kind == protocol.Receipt && g.IsProbe()) {
		q.open, q.answered = q.open[1:], now
	}
}

// peerSilent reports whether there is no link, or the peer has answered nothing on it for longer than a client waits for its disk.
func peerSilent(s *server) bool {
	e := s.link
	if e == nil || e.copyOnly || e.abandoned != 0 {
		return true
	}
	least := timing.Wait
	if s.w.isPrompt() {
		least = leaseLength / 40
	}
	least -= least / 16 // clocks run at different rates
	return len(e.questions.open) > 0 && s.w.now >= max(e.questions.open[0], e.questions.answered)+least
}

// isPrompt reports whether the sides have the short wait that a third machine allows. No rule depends on whether it is really there.
func (w *world) isPrompt() bool { return w.seed%29 > 18 }

// unwarned is mail whose excuse has yet to run out.
type unwarned struct {
	until time.Duration
	over  func()
}

// noteUnwarned comes with a delivery's answer.
func (r *request) noteUnwarned(change *judge.Change) {
	if peerSilent(r.server) {
		r.w.stats["deliveries_in_silence"]++
		r.w.unwarned = append(r.w.unwarned, unwarned{r.w.now + leaseLength, change.InSilence()})
	}
}

func (w *world) endExcuses() {
	w.unwarned = slices.DeleteFunc(w.unwarned, func(u unwarned) bool {
		if w.now >= u.until {
			u.over()
		}
		return w.now >= u.until
	})
}

// noteNotice records what a side has been told.
func noteNotice(s *server, g *protocol.Signal) {
	if g.Kind == protocol.Notice && s.linked() {
		acc := s.w.account(g.Account)
		acc.told[s.side] = toldOf{s.process, s.link.far.of, s.link.number, g.Position}
	}
}
