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
	first, last, trace := uint64(1), *seeds, io.Writer(nil)
	if *only != 0 {
		first, last, trace = *only, *only, os.Stdout
	}
	total, broken := map[string]int{}, map[Promise]int{}
	for seed := first; seed <= last; seed++ {
		counts, failure := Storm(seed, trace)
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
	for _, name := range []string{"seatings", "declarations", "retirements", "wipes", "healed", "pages for no_survivor", "pages for unsettled"} {
		if total[name] == 0 && *only == 0 {
			t.Errorf("the storms had no %s", name)
		}
	}
}
