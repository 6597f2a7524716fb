package sieve

import (
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/chaos"
	"twinbox.dev/twinbox/internal/lab/history"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
)

func TestFilteredMailUnderLoadAndFaults(t *testing.T) {
	t.Parallel()
	const accounts, seed = 1, 1
	filters := must.Get(chaos.NewFilters())(t)
	defer filters.Close()
	lab := must.Get(chaos.NewLab(pairtest.Start(t, pair.Options{Users: accounts + 1, Config: filters.Config()}), accounts, seed))(t)
	lab.Extras = []chaos.Extra{filters}
	must.Succeed(t, lab.Prepare(t.Context()))
	must.Succeed(t, lab.Run(t.Context(), chaos.Plan{Traffic: chaos.Traffic{Seed: seed, Pace: 100 * time.Millisecond}, Faults: []string{"reset", "kill"}}))
	if report := must.Get(lab.Check(history.Options{}))(t); len(report.Broken()) > 0 {
		t.Error(report)
	}
	t.Log(filters.Summary())
}
