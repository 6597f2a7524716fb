package mail_test

import (
	"log/slog"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/frontend/sieve"
	"twinbox.dev/twinbox/internal/frontend/sieve/filter"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/replication/replica"
)

func TestADuplicateIsKeptAsDeletedMailAndForgottenAfterTheSitesPeriod(t *testing.T) {
	t.Parallel()
	for test, site := range map[string]sieve.Site{
		`duplicate :uniqueid "1"`:               {DuplicatePeriod: time.Minute},
		`duplicate :uniqueid "1" :seconds 9999`: {DuplicateMaxPeriod: time.Minute},
	} {
		rig.Story(t, func(r *rig.Rig) {
			opts := filter.Options{Site: site, Log: slog.New(slog.DiscardHandler)}
			r.Tweak = func(o *node.Options) { o.Filter = must.Get(filter.New(opts))(r.T) }
			r.Pair()
			ctx := r.T.Context()
			r.Must(r.Sides[a].PutScript(ctx, staleAccount, "main", `require "duplicate"; if `+test+` { discard; }`))
			r.Must(r.Sides[a].ActivateScript(ctx, staleAccount, "main"))
			r.Must(offerTo(r, a, "invoice"))
			r.Must(offerTo(r, b, "discarded"))
			r.Must(offerTo(r, a, "discarded")) // the MTA's retry
			time.Sleep(65 * time.Second)
			r.Must(offerTo(r, a, "corrected"))
			rig.ExpectMessages(r, test, staleAccount, 2)
			r.WantBinned(test, staleAccount, 1, 1)
			r.Must(r.Sides[a].Change(ctx, staleAccount, undeleting(r.BinOf(a, staleAccount))))
			rig.ExpectMessages(r, "after undelete", staleAccount, 3)
		})
	}
}

func undeleting(deleted []ledger.Binned) func(replica.Editor) error {
	return func(account replica.Editor) error {
		_, _, err := account.Returner(merge.AllKnown).Undelete(&deleted[0], "")
		return err
	}
}
