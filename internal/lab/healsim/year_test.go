package healsim

import (
	"flag"
	"fmt"
	"testing"
	"time"
)

var (
	years = flag.Uint64("years", 0, "how many years of 60 hosts to play; each takes most of a minute")
	rack  = flag.Int("rack", 10, "with -years, how many hosts fail with a rack")
)

func TestYears(t *testing.T) {
	for seed := uint64(1); seed <= *years; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			tally, failure := Year(seed, *rack, nil)
			pages := 0
			for _, n := range tally.Pages {
				pages += n
			}
			t.Logf("%d pages %v; healed after %v; %v", pages, tally.Pages, tally.Healed, tally.Counts)
			if failure != nil || pages > 12 {
				t.Errorf("%d pages; %v", pages, failure)
			}
		})
	}
}

func TestTwentySidesOfTenTerabytesAreHealedWithinFiveHours(t *testing.T) {
	w := newWorld(1, nil, yearHosts, yearPairs, pairBytes)
	for _, h := range w.hosts {
		peers := map[*host]bool{}
		for p, m := range h.copies {
			peers[p.last[m.side.Peer()].host] = true
		}
		if len(h.copies) < 19 || len(h.copies) > 21 || len(peers) != len(h.copies) {
			t.Errorf("%s has %d sides, with peers on %d hosts", h.name, len(h.copies), len(peers))
		}
	}
	sides, began := len(w.hosts[7].copies), w.now
	w.destroy(w.hosts[7])
	w.watch = func() {
		if len(w.plan.Pages) > 0 {
			t.Fatal(w.plan.Pages)
		}
	}
	for w.pass(4 * time.Hour); w.broken() > 0 && w.now.Sub(began) < 5*time.Hour; {
		w.pass(time.Minute)
	}
	t.Logf("two copies after %v", w.now.Sub(began))
	w.expect(t, map[string]int{"seeds": sides, "seatings": sides, "most incoming": 1, "declarations": 0})
}

func BenchmarkPlan(b *testing.B) {
	w := newWorld(1, nil, yearHosts, yearPairs, pairBytes)
	b.Run("at rest", func(b *testing.B) {
		for f := w.view(); b.Loop(); {
			f.Plan(w.now)
		}
	})
	b.Run("a site is lost", func(b *testing.B) {
		for _, h := range w.site("east") {
			w.destroy(h)
			h.wish.Lost, h.wasLost = true, true
		}
		w.pass(time.Minute)
		for f := w.view(); b.Loop(); {
			f.Plan(w.now)
		}
	})
}
