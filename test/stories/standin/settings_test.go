package standin_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/ops/status"
	"twinbox.dev/twinbox/internal/replication/lodging"
)

// Bug OG12.
func TestAStandInThatOnlyTheLostSideListsIsNotPassedOver(t *testing.T) {
	for _, wayOut := range []string{"the setting", "admit"} {
		t.Run(wayOut, func(t *testing.T) {
			tell(t, func(s *story) {
				forgotten, tweak := true, s.Tweak
				s.Tweak = func(o *node.Options) {
					if tweak(o); o.Side == b && forgotten {
						o.StandIns.Machines = nil
					}
				}
				s.alone()
				s.deliverToAll(a, "lodged")
				next := s.destroy(a)
				s.boot(b)
				s.Restart(a, next)
				s.AwaitLink()
				for range 100 {
					if time.Sleep(100 * time.Millisecond); s.Sides[b].StandIn().Allows(lodging.Destroy) == nil {
						s.T.Fatal("b's guard has ended")
					}
				}
				kept := s.status(a).Kept
				if p := s.health(); p.Health != status.Critical || len(kept) != 1 {
					s.T.Fatalf("status says %v", p.Problems)
				}
				if wayOut == "admit" {
					s.Sides[a].StandIn().Admit(kept[0].Machine, lodging.TrustAll)
				} else {
					forgotten = false
					s.boot(b)
				}
				time.Sleep(time.Minute)
				s.rest()
				if s.Converge(); !strings.Contains(s.mailOf(b).names(), "lodged") {
					s.T.Errorf("b has %s", s.mailOf(b).names())
				}
			}, third)
		})
	}
}

// Bug OG13.
func TestAStandInThatAReloadHasTakenOutLeavesNoWarning(t *testing.T) {
	tell(t, func(s *story) {
		var name atomic.Value
		name.Store("third")
		tweak := s.Tweak
		s.Tweak = func(o *node.Options) {
			tweak(o)
			o.StandIns.Machines[0].NameNow = func() string { return name.Load().(string) }
		}
		s.Pair()
		s.thirds[0].away.Store(true)
		time.Sleep(15 * time.Second)
		name.Store("")
		time.Sleep(rig.Bound)
		if p := s.health(); p.Health != status.OK {
			s.T.Errorf("status says %v", p.Problems)
		}
	}, both)
}
