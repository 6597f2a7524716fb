package agent_test

import (
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/hosts"
	"twinbox.dev/twinbox/internal/lab/must"
)

// Bug GV6.
func TestALostStandInIsNotWaitedForThoughNoHostCanTakeItsPlace(t *testing.T) {
	s := found(t, 4)
	s.addPair("p1")
	s.awaitOK("p1")
	a, _ := s.sidesOf("p1")
	standIn := s.hosts[s.order("p1").StandIn]
	standIn.stop()
	a.lose()
	standIn.lose()
	s.await(hosts.AllSafe(a.name))
	must.Await(t, "the guard to end", func() bool {
		said := s.tell("status", "--pair", "p1")
		return strings.Contains(said, "doing without its stand-in") && !strings.Contains(said, "Meanwhile erasures")
	})
}
