package catchup_test

import (
	"context"
	"io"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/replication/listed"
)

func TestSummariesWaitForTheEndOfACatchUp(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		const messages = 20
		r.Pair()
		r.Part()
		r.Letters("ann", messages, 20_000)
		r.Wire.Limit(100_000)
		r.Wire.Repair()
		r.AwaitLink()
		side, made := r.Sides[rig.B], 0
		side.Listings().Note(listed.Folder{Account: "ann", ID: mailbox.InboxID}, 1, 1)
		ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
		defer cancel()
		side.SummarizeAhead(ctx, func(backend.SummaryKind, io.ReaderAt, int64) string {
			if !side.CatchingUp() {
				made++
			}
			return "a summary"
		})
		if made != messages {
			t.Errorf("%d were made after the catch-up, and not %d", made, messages)
		}
	})
}

// Bug X71.
func TestCostlySummariesKeepToAnEighthOfACore(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		const each, span = time.Second / 8, 5 * time.Minute
		r.Pair()
		r.Letters("ann", 640, 100)
		side, worked := r.Sides[rig.A], time.Duration(0)
		side.Listings().Note(listed.Folder{Account: "ann", ID: mailbox.InboxID}, 1, 1)
		ctx, cancel := context.WithTimeout(context.Background(), span)
		defer cancel()
		side.SummarizeAhead(ctx, func(backend.SummaryKind, io.ReaderAt, int64) string {
			time.Sleep(each)
			worked += each
			return "a summary"
		})
		if worked < span/10 || worked > span/7 {
			t.Errorf("it worked for %v of %v", worked, span)
		}
	})
}
