package node_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/node"
)

func TestARepeatIsNewMailOnceTheRetryWindowIsOver(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		const window = time.Minute
		r.tweak = func(o *node.Options) { o.RetryWindow = window }
		r.pair()
		sendAndFind := func(side, want int) {
			t.Helper()
			r.must(deliver(r.t.Context(), r.sides[side].Node, "u0", "the daily report\n"))
			if _, messages, err := inbox(r.t.Context(), r.sides[1-side].Node, "u0"); err != nil || len(messages) != want {
				t.Fatalf("got %d messages (%v), want %d", len(messages), err, want)
			}
		}
		began := time.Now()
		sendAndFind(a, 1)
		time.Sleep(window / 2)
		r.restore(b, vfs.NewCrashableMem()) // a new disk neither starts the window again, nor cuts it short
		r.start(b)
		r.settle()
		time.Sleep(time.Until(began.Add(window)))
		sendAndFind(b, 1)
		time.Sleep(3 * time.Second) // ages are whole seconds
		sendAndFind(b, 2)
		sendAndFind(a, 2)
		for side := range r.sides {
			if got := r.sides[side].Status().Duplicates; got != 1 {
				t.Errorf("side %d counts %d duplicates, want 1", side, got)
			}
		}
	})
}

// The 250 lets the MTA drop its copy, which may be the only sound one.
func TestARetrySuppliesABodyThatItsSideLacks(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		r.pair()
		r.must(r.send(a, "u0", "retried", 2000))
		r.settle()
		r.stop(b)
		r.damageBody(a, "u0", "retried")
		time.Sleep(bound)
		r.must(r.send(a, "u0", "retried", 0))
		afterPowerLoss := r.image(a, 0)
		r.stop(a)
		r.restart(a, afterPowerLoss)
		time.Sleep(bound)
		r.must(r.read(a, "u0"))
	})
}
