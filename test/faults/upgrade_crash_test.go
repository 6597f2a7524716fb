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

// Release 1.2.0 sends proposals from a slow disk, and lists them. Both sides crash with some under way, and come back upgraded.
func TestAnUpgradeAfterACrashAmongProposals(t *testing.T) {
	t.Parallel()
	upgradeAfterACrash(t, pairtest.Build(t, pairtest.Release1_2), map[string][]history.Side{"both": {a, b}})
}

func TestAnUpgradeAfterACrashAmongSlips(t *testing.T) {
	t.Parallel()
	upgradeAfterACrash(t, pairtest.LastRelease(t), map[string][]history.Side{"the first to die": {a}, "the other": {b}, "both": {a, b}})
}

// upgradeAfterACrash has, for each case, the sides that come back upgraded.
func upgradeAfterACrash(t *testing.T, old string, cases map[string][]history.Side) {
	for name, upgraded := range cases {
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
			s.relink(crash()) // and with two releases, or with this one
			t.Log(s.finish())
		})
	}
}
