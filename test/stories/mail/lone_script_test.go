package mail_test

import (
	"errors"
	"log/slog"
	"testing"

	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/frontend/sieve"
	"twinbox.dev/twinbox/internal/frontend/sieve/filter"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/node"
)

func pairWithScript(r *rig.Rig, script string) {
	opts := filter.Options{Site: sieve.Site{Relay: true, MaxRedirects: 4}, Log: slog.New(slog.DiscardHandler)}
	r.Tweak = func(o *node.Options) { o.Filter = must.Get(filter.New(opts))(r.T) }
	r.Pair()
	r.Must(r.Sides[a].PutScript(r.T.Context(), staleAccount, "main", script))
	r.Must(r.Sides[a].ActivateScript(r.T.Context(), staleAccount, "main"))
	r.Settle()
}

// Bug K4.
func TestALoneSideKeepsAsDeletedWhatAScriptLeavesInNoFolder(t *testing.T) {
	t.Parallel()
	for script, kept := range map[string]int{"discard;": 2, `redirect "old@example.net";`: 1} {
		rig.Story(t, func(r *rig.Rig) {
			pairWithScript(r, script)
			r.Must(offerTo(r, b, "linked"))
			r.Part()
			r.Must(offerTo(r, b, "apart"))
			r.Must(offerTo(r, b, "apart"))
			r.Rejoin()
			r.Settle()
			rig.ExpectMessages(r, script, staleAccount, 0)
			awaitSafe(r)
			r.WantBinned(script, staleAccount, kept, kept)
		})
	}
}

// Bug K4.
func TestALoneSideDefersWhatAScriptWouldDestroyForGood(t *testing.T) {
	t.Parallel()
	for script, want := range map[string]error{"discard;": nil, `require "reject"; reject "no";`: backend.Rejection("no")} {
		rig.Story(t, func(r *rig.Rig) {
			r.KeepDeleted = 0
			pairWithScript(r, script)
			r.Part()
			if err := offerTo(r, b, "offer"); !errors.Is(err, merge.ErrUnverified) {
				r.T.Errorf("%s, apart: %v", script, err)
			}
			r.Must(r.Sides[b].DeclarePeerGone())
			if err := offerTo(r, b, "offer"); !errors.Is(err, want) {
				r.T.Errorf("%s, with the peer gone: %v", script, err)
			}
		})
	}
}
