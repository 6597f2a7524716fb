package offsite

import (
	"slices"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/must"
)

// Bug BU4. The round waits for its turn to fetch, as it does behind the other side's uploads.
func TestAPointHasMailThatIsDeletedBeforeItsRoundFetchesIt(t *testing.T) {
	to := new(inMemory)
	s := newSite(t, to)
	must.Succeed(t, s.start())
	s.deliver(3 << 20)
	must.Succeed(t, s.takeRound(0))
	s.deliver(3 << 20)
	reserves := s.reserves.Load()
	want, before := slices.Clone(s.inbox), s.nodes[0].Status().Bodies.Bytes
	for range cap(s.follower.fetching) {
		s.follower.fetching <- struct{}{}
	}
	ended := make(chan error)
	go func() { ended <- s.takeRound(0) }()
	must.Await(t, "the round to reserve its bodies", func() bool { return s.reserves.Load() > reserves })
	s.deleteOldest()
	s.deleteOldest()
	must.Await(t, "the older one to be collected", func() bool { return s.nodes[0].Status().Bodies.Bytes < before*3/4 })
	<-s.follower.fetching
	must.Succeed(t, <-ended)
	if got := must.Get(s.restore(to, 0, time.Time{}))(t); !slices.Equal(got, want) {
		t.Errorf("the point has %d messages, and lacks the bytes of one: %v", len(got), slices.Contains(got, ""))
	}
}
