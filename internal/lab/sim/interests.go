package sim

import (
	"io"
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/core/protocol"
)

// hasInterests reports whether the sides tell each other which accounts their clients use. With a peer of 1.2.0 they don't.
func (w *world) hasInterests() bool { return w.seed%31 > 3 }

func giveUpInterests(s *server) {
	for _, name := range s.Interests.Unused(s.moment()) {
		s.step(s.w.account(name), func(a *protocol.Account) { s.Interests.GiveUp(a) })
	}
}

// failovers is a storm in which each account's clients keep to one side for a while, and most faults are over within a lease.
type failovers struct {
	*storm
	keepsTo map[*account]*server
}

// runFailovers has a world of its own.
func runFailovers(seed uint64, trace io.Writer, stats Stats) error {
	const ms = time.Millisecond
	w := newSeedWorld(seed, trace)
	defer w.close()
	return w.guard(func() {
		st := failovers{newStorm(w), map[*account]*server{}}
		w.delay, w.fragile, w.perByte = pick(w, []time.Duration{0, 20 * ms, 50 * ms}), 0, 0
		st.usersSide, st.events = func(acc *account) *server { return st.keepsTo[acc] }, nil
		for _, kind := range []struct {
			weight int
			event  func()
		}{
			{8, st.deliver}, {8, st.read}, {8, st.roam}, {4, st.store}, {4, st.swap}, {2, st.delete}, {2, st.move}, {1, st.create}, {1, st.rename},
			{2, st.evict}, {4, st.blip}, {2, st.failOver}, {st.rand.IntN(2), st.reset}, {st.rand.IntN(2), st.pause}, {st.rand.IntN(2), st.crash}, {st.rand.IntN(2), st.slowDisk},
		} {
			st.events = append(st.events, slices.Repeat([]func(){kind.event}, kind.weight)...)
		}
		for _, acc := range w.accounts {
			st.keepsTo[acc] = st.server()
		}
		st.until(10*leaseLength, st.quiet)
		st.rage()
		w.converge()
		for _, name := range []string{"partings", "interests_given_up", "reads_beside_a_silent_peer", "deliveries_in_silence"} {
			stats[name] += w.stats[name]
		}
	})
}

func (st failovers) failOver() {
	acc := st.account()
	st.keepsTo[acc] = st.keepsTo[acc].peer()
}

func (st failovers) blip() {
	if st.blocked != [2]bool{} {
		return
	}
	st.blocked = pick(st.world, [][2]bool{{true, true}, {true, true}, {true, false}, {false, true}})
	st.log("the network loses what a, b send: %v", st.blocked)
	st.after(leaseLength*5/4, func() {
		st.log("the network heals")
		st.blocked = [2]bool{}
	})
}
