package sim

import (
	"flag"
	"runtime"
	"slices"
	"strings"
	"testing"
)

var seeds = flag.Uint64("seeds", 200, "how many seeds TestSeeds plays")

func TestSeeds(t *testing.T) {
	total := Stats{}
	RunMany(t.Context(), 1, *seeds, runtime.GOMAXPROCS(0), func(stats Stats, failure *Failure) bool {
		for name, n := range stats {
			total[name] += n
		}
		if failure != nil {
			t.Errorf("%v\nsee it with: go run ./cmd/twinlab sim --replay %d", failure, failure.Seed)
		}
		return failure == nil
	})
	for _, name := range append([]string{"deliveries", "commands", "swaps", "linked_reads", "alone_reads", "partings", "interests_given_up", "reads_beside_a_silent_peer", "deliveries_in_silence", "cuts", "crashes", "lost_disks", "unearthed_disks", "twins", "watermarks", "bodies_left_out",
		"unmounted_disks", "harmless_losses", "declarations", "replaced_machines", "crossings", "repeats", "filters", "posts",
		"reads_ahead", "withdrawals", "lost_bodies", "limping_disks", "late_disks", "disks_lost_in_moves", "gaps", "doubles", "long_chains", "prefixes", "shared_twins", "drafted_verdicts", "outbox_recoveries", "suspends", "flags_followed", "same_moves", "tidyings", "ended_alike", "imports", "abandoned_links", "copy_only_links", "drills", "admitted_spares", "snapshots", "long_snapshots", "oversized_snapshots", "rehearsed_rebuilds", "bin_records_crossed", "slips", "receipted_deliveries", "filed_slips", "loaded_slips",
		"raises", "registered_raises", "outrun_folders", "fences_granted", "fences_refuted", "fences_silent", "upgrades"}, slices.Concat(standInStats, seatStats, recordStats)...) {
		if total[name] == 0 && !t.Failed() {
			t.Errorf("the runs had no %s", name)
		}
	}
}

func TestSeedReplays(t *testing.T) {
	for seed := range uint64(10) {
		var first, second strings.Builder
		_, _ = Run(seed, &first)
		_, _ = Run(seed, &second)
		if first.String() != second.String() {
			t.Errorf("seed %d gave two different runs", seed)
		}
	}
}
