package healsim

import (
	"flag"
	"io"
	"os"
	"testing"
)

var (
	seeds = flag.Uint64("seeds", 400, "how many storms to play")
	only  = flag.Uint64("seed", 0, "play only this storm, and print what happens")
)

func TestStorms(t *testing.T) {
	play(t, Storm, "seatings", "declarations", "retirements", "wipes", "healed", "pages for no_survivor", "pages for unsettled")
}

// Bugs FH2, FH5, FH10, FH11, PB1, PB11, US10, US11 and XS4.
func TestIllHosts(t *testing.T) {
	play(t, Illness, "seatings", "retirements", "stops allowed", "pages for ailing", "pages for overdue")
}

func play(t *testing.T, one func(uint64, io.Writer) (map[string]int, *Failure), mustHave ...string) {
	first, last, trace := uint64(1), *seeds, io.Writer(nil)
	if *only != 0 {
		first, last, trace = *only, *only, os.Stdout
	}
	total, broken := map[string]int{}, map[Promise]int{}
	for seed := first; seed <= last; seed++ {
		counts, failure := one(seed, trace)
		for name, n := range counts {
			total[name] += n
		}
		if failure != nil {
			if broken[failure.Promise]++; broken[failure.Promise] <= 3 {
				t.Errorf("seed %d: %v", seed, failure)
			}
		}
	}
	t.Log(total, broken)
	for _, name := range mustHave {
		if total[name] == 0 && *only == 0 {
			t.Errorf("the storms had no %s", name)
		}
	}
}
