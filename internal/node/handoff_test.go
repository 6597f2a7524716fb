package node_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/node"
)

const source, target = "ann", "bob"

// barrier is a gate that can be shut for the target account.
type barrier struct{ shut atomic.Bool }

func (g *barrier) Open(account string) bool { return account != target || !g.shut.Load() }

func (g *barrier) Await(context.Context, string) error { return backend.ErrMoved }

func (g *barrier) Forgot(_, _ string) bool { return false }

// moveHalfWay has side a take a message out of the source account, and then find the target shut on both sides.
func moveHalfWay(r *rig) *barrier {
	gate := new(barrier)
	r.tweak = func(o *node.Options) { o.Gate = gate }
	r.pair()
	r.must(r.send(a, source, "report", 10))
	before, err := r.look(a, source)
	r.must(err)
	from, to := r.sides[a].Open(source), r.sides[a].Open(target)
	defer from.Close()
	defer to.Close()
	ctx := backend.WithWatcher(r.t.Context(), func([]mailbox.Deed) { gate.shut.Store(true) })
	_, err = from.MoveTo(ctx, before.Ref, []mailbox.UID{before.messages[0].UID}, backend.Destination{Account: to, Name: mailbox.Inbox, Watcher: func([]mailbox.Deed) {}})
	if !errors.Is(err, backend.ErrMoved) || !errors.Is(err, backend.ErrUnconfirmed) {
		r.t.Fatalf("the MOVE ended with %v", err)
	}
	return gate
}

// awaitOnlyIn waits until a side shows the message in one account, and neither counts anything else.
func (r *rig) awaitOnlyIn(side int, account, other string) {
	r.t.Helper()
	r.await("the message", func() bool {
		shown, err := r.look(side, account)
		here, _ := r.sides[side].Usage(account)
		there, _ := r.sides[side].Usage(other)
		return err == nil && len(shown.messages) == 1 && here.Messages+there.Messages == 1
	})
}

func TestThePeerFinishesAMoveBetweenAccountsWhoseSideIsLost(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		gate := moveHalfWay(r)
		r.stop(a)
		gate.shut.Store(false)
		r.await("side b to show it", func() bool {
			shown, err := r.look(b, target)
			return err == nil && len(shown.messages) == 1
		})
		r.restart(a, vfs.NewCrashableMem())
		r.awaitOnlyIn(a, target, source)
	})
}

func TestMailGoesBackIfItsTargetAccountHasLeftThePair(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		moveHalfWay(r)
		for _, account := range []string{source, target} {
			ctx, cancel := context.WithTimeout(r.t.Context(), time.Second)
			if r.sides[b].AwaitHandoffs(ctx, account) == nil {
				t.Errorf("%s could be moved to another pair without the message", account)
			}
			cancel()
		}
		r.must(r.sides[mailbox.Home(target)].Install(r.t.Context(), target, func(a *merge.Account) error {
			a.Vacate()
			return nil
		}))
		r.awaitOnlyIn(a, source, target)
		r.awaitOnlyIn(b, source, target)
	})
}
