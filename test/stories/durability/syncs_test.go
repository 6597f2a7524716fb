package durability_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/node"
)

// series is how many syncs of each kind an answer waits for, one after another. The ring counts as metadata.
type series struct{ bodies, metadata, outbox int }

// Each kind of sync takes ten times as long as the last, and on the fake clock nothing else takes as long as the
// quickest. So the digits of a call's time are its series.
const (
	outboxSync   = 100 * time.Microsecond
	metadataSync = 10 * outboxSync
	bodySync     = 10 * metadataSync
)

func timeSyncs(_ int, op errorfs.Op) error {
	switch {
	case rig.IsSync(op) && strings.Contains(op.Path, "/outbox/"):
		time.Sleep(outboxSync)
	case rig.Syncs(op, rig.Metadata):
		time.Sleep(metadataSync)
	case rig.Syncs(op, rig.Bodies):
		time.Sleep(bodySync)
	}
	return nil
}

// quickest times a few calls, since a sync that some timer has started may be in the way of one.
func quickest(r *rig.Rig, call func(i int) error) time.Duration {
	r.T.Helper()
	quickest := time.Hour
	for i := range 5 {
		time.Sleep(130 * time.Millisecond)
		began := time.Now()
		r.Must(call(i))
		quickest = min(quickest, time.Since(began))
	}
	return quickest
}

func wantSeries(r *rig.Rig, what string, want series, call func(i int) error) {
	r.T.Helper()
	quickest := quickest(r, call)
	got := series{int(quickest / bodySync), int(quickest % bodySync / metadataSync), int(quickest % metadataSync / outboxSync)}
	if got != want {
		r.T.Errorf("%s waits for %+v (%v), want %+v", what, got, quickest, want)
	}
}

// docs/internals.md has this table. A sync less may lose mail, and a sync more slows every client.
func TestSyncsInSeries(t *testing.T) {
	for _, c := range []struct {
		name            string
		side            int
		alone           bool
		delivery, store series
	}{
		{name: "on the leader", side: a, delivery: series{0, 1, 0}, store: series{0, 2, 0}},
		{name: "on the follower", side: b, delivery: series{0, 1, 0}, store: series{0, 3, 0}},
		{name: "alone", side: a, alone: true, delivery: series{0, 1, 1}, store: series{0, 1, 1}},
	} {
		t.Run(c.name, func(t *testing.T) {
			rig.Story(t, func(r *rig.Rig) {
				rig.Stock(r)
				account := rig.AccountAt(a)
				if c.alone {
					r.Part()
				}
				client := r.LoginAt(c.side, account)
				r.Inject(timeSyncs)
				wantSeries(r, "a delivery", c.delivery, func(i int) error { return r.Send(c.side, account, fmt.Sprint("new ", i), 1000) })
				wantSeries(r, "a STORE", c.store, func(i int) error { return client.Do(fmt.Sprintf("STORE 1 +FLAGS (k%d)", i)) })
			})
		})
	}
}

// The peer's first sync would be of no use to the delivery, and the second would have to wait for it.
func TestAFactThatOvertakesItsBodyCostsNoSync(t *testing.T) {
	const sync, peersWrite = 1500 * time.Microsecond, 2000 * time.Microsecond
	for _, size := range []int{1000, 1100 << 10} {
		rig.Story(t, func(r *rig.Rig) {
			rig.Stock(r)
			var slowed atomic.Int32
			r.Inject(func(side int, op errorfs.Op) error {
				switch {
				case rig.Syncs(op, rig.Metadata):
					time.Sleep(sync)
				case side == b && op.Kind == errorfs.OpFilePreallocate && strings.HasSuffix(op.Path, rig.Bodies):
					slowed.Add(1)
					time.Sleep(peersWrite)
				}
				return nil
			})
			took := time.Hour
			for i := range 5 {
				// A body is written only to memory, unless it waits for room. A backup seals the segment, so that even a small one does.
				r.Must(r.Sides[b].Backup(r.T.Context(), node.IfListed, func(*node.Copy) error { return nil }))
				time.Sleep(130 * time.Millisecond)
				began, before := time.Now(), slowed.Load()
				r.Must(r.Send(a, rig.AccountAt(a), fmt.Sprint("new ", i), size))
				if slowed.Load() > before {
					took = min(took, time.Since(began))
				}
			}
			if took < peersWrite+sync || took >= 3*sync {
				t.Errorf("a delivery of %d bytes took %v, want the peer's write and one sync: %v", size, took, peersWrite+sync)
			}
		})
	}
}
