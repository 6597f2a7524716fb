package directory_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/fleet/directory/directorytest"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/support/trust"
)

// holder is a pair with one account, which may be under a legal hold.
type holder struct {
	directory.Consenter
	held atomic.Bool
}

func (h *holder) ObjectToErasing(context.Context, string) (string, error) {
	if h.held.Load() {
		return "it is held", nil
	}
	return "", nil
}

func (h *holder) TakeHold(context.Context, string) error {
	h.held.Store(true)
	return nil
}

func answerFor(t *testing.T, d *directorytest.Directory, pair string, held bool) *holder {
	h := new(holder)
	h.held.Store(held)
	inBackground(t, func(ctx context.Context) { d.AnswerRequests(ctx, pair, h) })
	return h
}

// startWithKeys has ann on q. Only a pair that has a key is asked anything.
func startWithKeys(t *testing.T) *directorytest.Directory {
	d := start(t)
	for _, pair := range []string{"p", "q"} {
		must.Succeed(t, d.Announce(t.Context(), pair, mailbox.B, []trust.PublicKey{"key"}))
	}
	add(t, d, "ann", "q")
	return d
}

// Bug BH4.
func TestNoAccountIsTakenFromASilentPairUntilThatIsExcused(t *testing.T) {
	d, ctx := startWithKeys(t), t.Context()
	if err := d.Assume(ctx, "ann", "p"); !errors.Is(err, directory.ErrNoAnswer) || must.Get(d.Account(ctx, "ann"))(t).Pair != "q" {
		t.Fatalf("the command says %v", err)
	}
	must.Succeed(t, d.Excuse(ctx, "q"))
	must.Succeed(t, d.Assume(ctx, "ann", "p"))
}

// Bugs BH4 and FF2. Bob had moved to p after the snapshot, and Ann had not.
func TestAnOwnerThatIsNamedDuringARestoreServesNothingWithoutItsHold(t *testing.T) {
	d, ctx := startWithKeys(t), t.Context()
	add(t, d, "bob", "q")
	restore := snapshot(t, d)
	giveTo(t, d, "bob", "p")
	p := newMachine(t, "p", mailbox.A).run(t, d, directory.Linked)
	q := newMachine(t, "q", mailbox.A).run(t, d, directory.Linked)
	p.stop()
	q.stop()
	restore(bump)
	for range 2 {
		must.Succeed(t, errors.Join(d.Assume(ctx, "ann", "p"), d.Assume(ctx, "bob", "p")))
	}

	p.run(t, d, directory.Linked)
	must.Succeed(t, p.Wait(ctx, must.Get(d.Account(ctx, "bob"))(t).Revision))
	if p.Withheld("ann") == nil {
		t.Fatal("the account is served before its last pair has been heard")
	}
	q.run(t, d, directory.Linked)
	newMachine(t, "q", mailbox.B).run(t, d, directory.Linked)
	must.Await(t, "the account that had moved", func() bool { return p.Withheld("bob") == nil })
	if p.Withheld("ann") == nil {
		t.Fatal("the account is served, though its last pair was never asked")
	}

	must.Succeed(t, d.Announce(ctx, "q", mailbox.B, []trust.PublicKey{"key"}))
	owner := answerFor(t, d, "p", false)
	answerFor(t, d, "q", true)
	must.Succeed(t, d.Assume(ctx, "ann", "p"))
	must.Await(t, "the account", func() bool { return p.Withheld("ann") == nil })
	if !owner.held.Load() {
		t.Error("the hold is gone")
	}
}
