package main

import (
	"context"
	"fmt"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"twinbox.dev/twinbox/internal/lab/sim"
)

type simCommand struct {
	Seeds    uint64  `default:"10000" help:"How many seeds to play."`
	First    uint64  `default:"1" help:"The first of them."`
	Replay   *uint64 `placeholder:"SEED" help:"Play only this seed, and print all that happens."`
	Workers  int     `help:"How many to play at once (default: one for each core)."`
	Failures int     `default:"10" help:"Stop after this many have failed."`
}

func (c *simCommand) Run(ctx context.Context) error {
	if c.Replay != nil {
		_, err := sim.Run(*c.Replay, os.Stdout)
		return err
	}
	if c.Workers <= 0 {
		c.Workers = runtime.GOMAXPROCS(0)
	}
	debug.SetGCPercent(sim.GCPercent)
	total, played, failed := sim.Stats{}, 0, 0
	start, reported := time.Now(), time.Now()
	sim.RunMany(ctx, c.First, c.Seeds, c.Workers, func(stats sim.Stats, failure *sim.Failure) bool {
		played++
		for name, n := range stats {
			total[name] += n
		}
		if failure != nil {
			failed++
			fmt.Println(failure)
		}
		if time.Since(reported) > 10*time.Second {
			reported = time.Now()
			fmt.Fprintf(os.Stderr, "%d of %d seeds\n", played, c.Seeds)
		}
		return failed < c.Failures
	})
	var counts strings.Builder
	for _, name := range slices.Sorted(maps.Keys(total)) {
		fmt.Fprintf(&counts, " %s=%d", name, total[name])
	}
	fmt.Printf("seeds=%d failed=%d seconds=%.0f%s\n", played, failed, time.Since(start).Seconds(), &counts)
	if failed > 0 {
		return fmt.Errorf("%d seeds broke a promise; see one with: twinlab sim --replay SEED", failed)
	}
	return ctx.Err()
}
