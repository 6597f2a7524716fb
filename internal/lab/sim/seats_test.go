package sim

import (
	"flag"
	"testing"
)

var seatSeeds = flag.Uint64("seat-seeds", 2000, "how many seeds TestSeats plays")

// These runs are short, so they get more seeds than TestSeeds gives them.
func TestSeats(t *testing.T) {
	for seed := range *seatSeeds {
		seed += *firstSeed
		if err := runSeats(seed, nil, Stats{}); err != nil {
			t.Errorf("%v\nsee it with: go run ./cmd/twinlab sim --replay %d", err, seed)
		}
	}
}
