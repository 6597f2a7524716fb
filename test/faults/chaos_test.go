package faults_test

import (
	"fmt"
	"slices"
	"testing"

	"twinbox.dev/twinbox/internal/lab/chaos"
)

// Between them the seeds play each fault once, but for those that need root, and those of other tests.
func TestChaos(t *testing.T) {
	t.Parallel()
	const seeds = 4
	var faults [seeds][]string
	for i, name := range slices.DeleteFunc(chaos.Faults(), func(name string) bool {
		return slices.Contains(slices.Concat(chaos.FileFaults(), chaos.StandInFaults()), name)
	}) {
		if !chaos.NeedsVolumes(name) {
			faults[i%seeds] = append(faults[i%seeds], name)
		}
	}
	for i := range seeds {
		t.Run(fmt.Sprint("seed ", i+1), func(t *testing.T) {
			s := newScene(t)
			plan := chaos.Plan{Traffic: chaos.Traffic{Seed: uint64(i + 1), Pace: pace}, Faults: faults[i]}
			t.Log(plan.Faults, "\n", s.judge(s.Run(t.Context(), plan)))
		})
	}
}

func TestDamagedAndDeletedFilesLoseNothingUnderLoad(t *testing.T) {
	s := newScene(t)
	plan := chaos.Plan{Traffic: chaos.Traffic{Seed: 5, Pace: pace}, Faults: chaos.FileFaults()}
	t.Log(s.judge(s.Run(t.Context(), plan)))
}
