package node_test

// The copies that a script files are known by their rank among that side's folders, and not by their folders. If an MTA's
// retry reaches a side that files it differently, one identity means the Archive copy on one side and the INBOX copy on the other.
// A user who then deletes the message from INBOX destroys the copy in Archive, and the one in INBOX comes back.

import (
	"log/slog"
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/frontend/backend"
	"twinbox.dev/twinbox/internal/frontend/sieve/filter"
	"twinbox.dev/twinbox/internal/lab/isolate"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/server/node"
)

func TestBugK5DeletingAFilteredMessageFromInboxTakesThatCopyAndNoOther(t *testing.T) {
	if isolate.KnownBug(t) {
		return
	}
	t.Parallel()
	for _, bothHaveTheScript := range []bool{true, false} {
		name := map[bool]string{true: "control: both sides have the script", false: "the script was made while apart"}[bothHaveTheScript]
		t.Run(name, func(t *testing.T) {
			story(t, func(r *rig) {
				r.tweak = func(o *node.Options) {
					o.Filter = must.Get(filter.New(filter.Options{Log: slog.New(slog.DiscardHandler)}))(r.t)
				}
				r.pair()
				ctx := r.t.Context()
				if !bothHaveTheScript {
					r.part()
				}
				var scripts backend.ScriptStore = r.sides[a].Node
				r.must(scripts.PutScript(ctx, "u0", "main", `require ["fileinto", "mailbox"]; fileinto :create "Archive"; keep;`))
				r.must(scripts.ActivateScript(ctx, "u0", "main"))
				r.part()

				r.must(deliver(ctx, r.sides[a].Node, "u0", "Subject: contract\r\n\r\n")) // its 250 is lost
				r.must(deliver(ctx, r.sides[b].Node, "u0", "Subject: contract\r\n\r\n"))
				status, messages, err := inbox(ctx, r.sides[b].Node, "u0")
				r.must(err)
				h := r.sides[b].Open("u0")
				defer h.Close()
				r.must(h.Remove(ctx, status.Ref, []mailbox.UID{messages[0].UID}))

				r.rejoin()
				r.settle()
				for folder, want := range map[string]int{mailbox.Inbox: 0, "Archive": 1} {
					_, messages, err := readFolder(ctx, r.sides[a].Node, "u0", folder)
					if r.must(err); len(messages) != want {
						t.Errorf("%s has %d messages, want %d", folder, len(messages), want)
					}
				}
			})
		})
	}
}
