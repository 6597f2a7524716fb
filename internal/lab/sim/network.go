package sim

import (
	"errors"
	"io"
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/protocol"
)

// sample is what a side's TCP would say of the link.
func (e *end) sample() protocol.Sample {
	length := e.w.now - e.sampled
	if length < 200*time.Millisecond {
		return protocol.Sample{}
	}
	e.sampled = e.w.now
	s := protocol.Sample{Length: length, Sent: 50, Moved: true}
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

// runBadNetwork has a world of its own, whose storm has those faults too.
func runBadNetwork(seed uint64, trace io.Writer, stats Stats) error {
	w := newWorld(seed, trace, []mailbox.Side{mailbox.Side(seed % 2), mailbox.A}[:1+seed/2%2]...)
	defer w.close()
	return w.guard(func() {
		w.log("THE NETWORK IS TO BE BAD")
		st := newStorm(w)
		st.events = append(st.events, slices.Repeat([]func(){st.stick}, 1+len(st.events)/32)...)
		st.run()
		w.converge()
		stats["abandoned_links"] = w.stats["abandoned_links"]
	})
}
