package faults_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/chaos"
	"twinbox.dev/twinbox/internal/lab/history"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
)

// Release 1.2.0 sends proposals from a slow disk. Both sides crash with some under way, and one or both come back upgraded.
func TestAnUpgradeAfterACrashAmongProposals(t *testing.T) {
	t.Parallel()
	old := pairtest.LastRelease(t)
	for name, upgraded := range map[string][]history.Side{"the first to die": {a}, "the other": {b}, "both": {a, b}} {
		t.Run(name, func(t *testing.T) {
			s := newSceneWith(t, func(p *pair.Pair) error {
				for _, server := range p.Servers() {
					server.Program, server.SlowSyncs = old, pair.SlowSyncs{All: 10 * time.Millisecond}
				}
				return nil
			})
			crash := func() (startA, startB chaos.Repair) {
				var senders sync.WaitGroup
				answered, enough := atomic.Int32{}, make(chan struct{})
				for i := range 4 * accounts {
					senders.Go(func() {
						for s.Deliver(history.Sides()[i/accounts%2], s.Accounts[i%accounts], inbox, s.NewMessage()) == nil {
							if answered.Add(1) == 200 {
								close(enough)
							}
						}
					})
				}
				ended := make(chan struct{})
				go func() { senders.Wait(); close(ended) }()
				select {
				case <-enough:
				case <-ended:
					t.Fatal("the deliveries failed before the crash")
				}
				startA, startB = s.Kill(a), s.Kill(b)
				<-ended
				return startA, startB
			}
			startA, startB := crash()
			for _, side := range upgraded {
				s.Server(side).Program = pairtest.Program(t)
			}
			s.relink(startB, startA)
			s.relink(crash()) // and with two releases, or with slips
			t.Log(s.finish())
		})
	}
}
