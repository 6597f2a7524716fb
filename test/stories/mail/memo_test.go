package mail_test

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/frontend/sieve"
	"twinbox.dev/twinbox/internal/frontend/sieve/filter"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/node"
)

// lingering lets other runs begin before one's outcome is filed.
type lingering struct{ backend.Filter }

func (l lingering) Run(ctx context.Context, c backend.Case) (mailbox.Filing, error) {
	defer time.Sleep(time.Millisecond)
	return l.Filter.Run(ctx, c)
}

const keepsOnlyTheFirst = `require "duplicate"; if duplicate :uniqueid "same" { discard; }`

func lingeringPair(r *rig.Rig, script string) {
	opts := filter.Options{Site: sieve.Site{Relay: true}, Log: slog.New(slog.DiscardHandler)}
	r.Tweak = func(o *node.Options) { o.Filter = lingering{must.Get(filter.New(opts))(r.T)} }
	r.Pair()
	r.Must(r.Sides[a].PutScript(r.T.Context(), staleAccount, "main", script))
	r.Must(r.Sides[a].ActivateScript(r.T.Context(), staleAccount, "main"))
	r.Settle()
}

// Bug LM3.
func TestOnlyOneOfSeveralMessagesAtOnceIsTheFirst(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		script        string
		sides         []int
		kept, replies int
	}{
		"duplicate on one side":   {keepsOnlyTheFirst, []int{a, a, a}, 1, 0},
		"duplicate on both sides": {keepsOnlyTheFirst, []int{a, b, a, b}, 1, 0},
		"vacation":                {`require "vacation"; vacation "Away.";`, []int{a, b}, 2, 1},
	} {
		for _, trip := range []time.Duration{0, 80 * time.Millisecond} {
			t.Run(fmt.Sprint(name, " at ", trip), func(t *testing.T) {
				rig.Story(t, func(r *rig.Rig) {
					lingeringPair(r, c.script)
					r.Wire.SetRoundTrip(trip)
					var senders sync.WaitGroup
					for i, side := range c.sides {
						senders.Go(func() {
							if err := offerTo(r, side, fmt.Sprint(i)); err != nil {
								r.T.Error(err)
							}
						})
					}
					senders.Wait()
					r.Settle()
					_, kept, err := rig.Inbox(r.T.Context(), r.Sides[a].Node, staleAccount)
					replies := must.Get(r.Sides[a].Posts(backend.PostID{}))(r.T)
					if err != nil || len(kept) != c.kept || len(replies) != c.replies {
						r.T.Errorf("%d messages are kept (%v), and %d answered", len(kept), err, len(replies))
					}
				})
			})
		}
	}
}

func TestAPeerThatConcedesNoMemoDefersNoMail(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		lingeringPair(r, keepsOnlyTheFirst)
		r.Wire.HoldUpAllButSignals(b, time.Minute)
		r.Promptly("the delivery", func() error { return offerTo(r, a, "first") })
	})
}
