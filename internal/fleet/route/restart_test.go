package route

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"twinbox.dev/twinbox/internal/fleet/directory"
)

// Bug FR6.
func TestALoginWaitsForASideOnlyJustAfterTheLastHasGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPairHealth([2]directory.Side{}, func() {})
		h := &health{log: slog.New(slog.DiscardHandler), pairs: map[string]*pairHealth{"p": p}}
		h.note("p", p, 0, down)
		h.note("p", p, 1, down)
		time.AfterFunc(probeEvery, func() { h.note("p", p, 0, alone) })
		h.awaitSide(t.Context(), "p")
		if now, _ := h.pair("p"); !now.inUse[0] {
			t.Error("it has not waited for the next probe")
		}
		h.note("p", p, 0, down)
		time.Sleep(time.Minute)
		began := time.Now()
		if h.awaitSide(t.Context(), "p"); time.Since(began) > 0 {
			t.Error("it has waited for a pair that is down")
		}
	})
}
