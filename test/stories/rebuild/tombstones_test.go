package rebuild_test

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/replication/replica"
)

func keepTombstones(r *rig.Rig, keep time.Duration) {
	r.Tweak = func(o *node.Options) { o.RetryWindow, o.KeepTombstones, o.KeepDeleted = 10*time.Second, keep, 0 }
}

func wantTombstones(r *rig.Rig, when string, want int) {
	r.T.Helper()
	for side, s := range r.Sides {
		var got int
		r.Must(s.Peek("u0", func(l *ledger.Ledger) { got = len(slices.Collect(l.AllExpunged)) }))
		if got != want {
			r.T.Errorf("%s, side %d has %d tombstones, want %d", when, side, got, want)
		}
	}
}

func TestTombstonesStayForTheirTimeAndAtLeastARetryWindow(t *testing.T) {
	t.Parallel()
	for keep, lasts := range map[time.Duration]time.Duration{time.Minute: time.Minute, time.Second: 10 * time.Second} {
		rig.Story(t, func(r *rig.Rig) {
			keepTombstones(r, keep)
			r.Pair()
			r.Must(r.Send(a, "u0", "old", 100))
			rig.SaveDraft(r, "draft")
			time.Sleep(2 * time.Minute) // the time counts from the deletion
			deleteDraft(r, "draft")
			rig.RunCommands(r, a, "u0", `STORE 1:* +FLAGS (\Deleted)`, "EXPUNGE")
			time.Sleep(lasts - 2*time.Second)
			wantTombstones(r, "just before the end", 2)
			time.Sleep(10 * time.Second)
			wantTombstones(r, "after it", 0)
		})
	}
}

// Bug BK1. The copies are several retry windows apart.
func TestTheOlderSidesCopyRevivesNothing(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		keepTombstones(r, time.Hour)
		r.Pair()
		rig.SaveDraft(r, "deleted")
		rig.SaveDraft(r, "kept")
		r.Settle()
		older := r.Image(b, 100)
		deleteDraft(r, "deleted")
		time.Sleep(time.Minute)
		newer := r.Image(a, 100)
		r.Restore(a, newer)
		r.Restore(b, older)
		r.Start(a)
		r.Start(b)
		r.Settle()
		rig.ExpectDrafts(r, "after the restore", "kept")
	})
}

// Bug RT2.
func TestOldMailThatOutlivedARebuildLeavesNoTombstone(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		keepTombstones(r, 0)
		r.Pair()
		r.Must(r.Send(a, "u0", "old", 100))
		time.Sleep(2 * time.Minute)
		r.Must(r.Send(a, "u0", "recent", 100))
		r.Settle()
		r.Stop(b)
		r.Stop(a) // it must remember when it last had all of b's changes
		r.Start(a)
		time.Sleep(time.Minute)
		r.Restart(b, vfs.NewCrashableMem())
		r.Settle()
		rig.RunCommands(r, a, "u0", `STORE 1:* +FLAGS (\Deleted)`, "EXPUNGE")
		time.Sleep(time.Minute)
		wantTombstones(r, "long after the deletion", 1)
	})
}

// Bug GR1. No deleted mail is kept, so only the tombstone shows that the image's mail is no second run's.
func TestAnImageFromAnOutageQuarantinesNothingThatWasDeletedSince(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		keepTombstones(r, time.Hour)
		r.Pair()
		r.Part()
		r.Must(r.Send(a, "u0", "deleted", 100))
		image := r.Image(a, 100)
		r.Rejoin()
		r.Settle()
		rig.RunCommands(r, a, "u0", `STORE 1 +FLAGS (\Deleted)`, "EXPUNGE")
		time.Sleep(time.Minute)
		r.Restart(a, image)
		r.Settle()
		rig.ExpectMessages(r, "on the image", "u0", 0)
		r.Must(r.Sides[b].Look(r.T.Context(), "u0", func(account replica.Reader) {
			if q := account.Quarantined(); len(q) > 0 {
				r.T.Errorf("quarantine has %v", q)
			}
		}))
	})
}
