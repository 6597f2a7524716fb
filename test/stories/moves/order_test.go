package moves_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/node"
)

func deliverNumbered(r *rig.Rig, account string, n int) {
	for i := range n {
		r.Must(rig.Deliver(r.T.Context(), r.Sides[a].Node, account, fmt.Sprintf("Subject: %d\r\n\r\n", i)))
	}
}

// Bug CL9.
func TestAMoveThatTheWorkersFinishKeepsItsOrderAndIsWeighed(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		gate, ctx := new(barrier), r.T.Context()
		var weighed atomic.Bool
		r.Tweak = func(o *node.Options) {
			o.Gate = gate
			o.Filling = func(ctx context.Context, filled string) context.Context {
				return backend.WithScale(ctx, func(account string, before, after int64) {
					weighed.CompareAndSwap(false, filled == target && account == target && after > before)
				})
			}
		}
		r.Pair()
		deliverNumbered(r, source, 1100) // more than a worker takes at once
		status, before, err := rig.Inbox(ctx, r.Sides[a].Node, source)
		r.Must(err)
		var uids []mailbox.UID
		for _, m := range before {
			uids = append(uids, m.UID)
		}
		from, to := r.Sides[a].Open(source), r.Sides[a].Open(target)
		defer from.Close()
		defer to.Close()
		shutting := backend.WithWatcher(ctx, func([]mailbox.Deed) { gate.shut.Store(true) })
		_, err = from.MoveTo(shutting, status.Ref, uids, backend.Destination{Account: to, Name: mailbox.Inbox, Watcher: func([]mailbox.Deed) {}})
		if !errors.Is(err, backend.ErrUnconfirmed) {
			r.T.Fatalf("the MOVE ended with %v", err)
		}
		gate.shut.Store(false)
		r.Await("the mail", func() bool {
			used, _ := r.Sides[b].Usage(target)
			return used.Messages == int64(len(before))
		})
		_, after, err := rig.Inbox(ctx, r.Sides[b].Node, target)
		if err != nil || !slices.EqualFunc(before, after, func(x, y rig.Shown) bool { return x.Text == y.Text }) {
			r.T.Errorf("the order has changed (%v)", err)
		}
		if !weighed.Load() {
			r.T.Error("nobody could have warned the owner")
		}
	})
}

// Bug CL10.
func TestALargeMoveSaysWhereItsMailWentThoughAPartWasExpunged(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		deliverNumbered(r, source, 385)
		mover := rig.RunCommands(r, a, source, "SELECT INBOX")
		rig.RunCommands(r, a, source, "SELECT INBOX", `UID STORE 385 +FLAGS (\Deleted)`, "EXPUNGE")
		if answer := mover.Ask("UID MOVE 1:* Trash"); !strings.Contains(answer, " 1:384 1:384]") {
			r.T.Errorf("the answer begins %.80q", answer)
		}
	})
}
