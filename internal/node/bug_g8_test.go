package node_test

import (
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/ops/status"
)

func TestBugG8AStartMakesMailOnOneDiskNoYounger(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(*rig){
		"a restart":   func(*rig) {},
		"a recovery":  func(r *rig) { r.markDamaged(r.sides[b].disk) },
		"no metadata": func(r *rig) { r.must(r.sides[b].disk.RemoveAll("/data/meta")) },
	} {
		t.Run(name, func(t *testing.T) {
			story(t, func(r *rig) {
				r.pair()
				r.must(r.send(b, "u0", "safe", 100))
				r.settle()
				time.Sleep(time.Minute)
				r.part()
				delivered := time.Now()
				r.must(r.send(b, "u0", "on one disk", 100))
				time.Sleep(10 * time.Second)
				r.must(r.send(b, "u0", "younger", 100))
				for range 2 { // the second goes by what the first has written
					time.Sleep(10 * time.Second)
					r.stop(b)
					harm(r)
					r.restart(b, r.sides[b].disk)
					r.await("the count", func() bool { return r.sides[b].Status().Backlog.Messages == 2 })

					_, since, err := r.sides[b].Oldest(t.Context())
					if early := delivered.Sub(since); err != nil || early < 0 || early > time.Second {
						t.Errorf("mail of %v has waited since %v, with error %v", delivered, since, err)
					}
					unscanned := status.NewMonitor(r.sides[b].Node, "").Side(false).Backlog
					if age := time.Since(delivered).Seconds(); float64(unscanned.Oldest) < age {
						t.Errorf("after %.1f s, the backlog is %+v", age, unscanned)
					}
				}
			})
		})
	}
}
