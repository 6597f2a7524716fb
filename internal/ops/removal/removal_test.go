package removal_test

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/node/nodetest"
	"twinbox.dev/twinbox/internal/ops/removal"
	"twinbox.dev/twinbox/internal/replication/replica"
)

// register is what one side knows of one removed account.
type register struct {
	removal.Register // for what is never called
	mu               sync.Mutex
	record           auth.Removed
}

func (r *register) change(change func(*auth.Removed)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change(&r.record)
}

func (r *register) Removed() (all []auth.Removed) {
	r.change(func(record *auth.Removed) { all = append(all, *record) })
	return all
}

func (r *register) Note(_ context.Context, account auth.Removed) error {
	r.change(func(record *auth.Removed) { record.Notes = account.Notes })
	return nil
}

func (*register) Renamed() []auth.Removed { return nil }

// Bug L13. The old account is erased. Its name may have been reused on the other side, whose news is slower than the late mail.
func TestLateMailIsKeptThoughHomeHasYetToHearOfTheReuse(t *testing.T) {
	t.Parallel()
	const key = "first@x"
	for _, reused := range []bool{true, false} {
		var nodes [2]*node.Node
		nodes[mailbox.A], nodes[mailbox.B] = nodetest.Pair(t)
		home, other := nodes[mailbox.Home(key)], nodes[mailbox.Home(key).Peer()]
		erased := auth.Removed{Name: key, Key: key, At: time.Now(), Erased: true, Notes: auth.Notes{Next: 1, Emptied: true}}
		ours, theirs := &register{record: erased}, &register{record: erased}
		reuse := func(r *auth.Removed) { r.Reused = erased.At }
		if reused {
			theirs.change(reuse)
		}
		log := slog.New(slog.DiscardHandler)
		keeper := removal.NewKeeper(home, ours, time.Hour, log)
		removal.NewKeeper(other, theirs, time.Hour, log)

		late := mailbox.Message{ID: mailbox.ID{1}, Folder: mailbox.InboxID, Delivered: true, Arrived: 2, Date: 1, Losses: 1} // lost, so that no body is waited for
		must.Succeed(t, home.Install(t.Context(), key, func(a replica.Installer) error {
			a.(*merge.Account).Inherit([]merge.Change{{Position: ledger.Position{Epoch: 1, Seq: 1}, Creates: true, Message: &late}})
			return nil
		}))
		must.Succeed(t, keeper.Pass(t.Context()))
		if reused {
			ours.change(reuse)
			must.Succeed(t, keeper.Pass(t.Context()))
		}
		var kept bool
		must.Succeed(t, home.Peek(key, func(l *ledger.Ledger) { kept = l.Message(late.ID) != nil }))
		if warned := len(keeper.Troubles()) > 0; kept != reused || warned != reused {
			t.Errorf("reused=%v, but kept=%v and warned=%v", reused, kept, warned)
		}
	}
}

func (r *register) Erase(context.Context, auth.Removed) error {
	r.change(func(record *auth.Removed) { record.Erased = true })
	return nil
}

// Bug UP8.
func TestAHoldThatHomeLacksStopsKeepRemoved(t *testing.T) {
	t.Parallel()
	const key = "first@x"
	for _, held := range []bool{true, false} {
		var nodes [2]*node.Node
		nodes[mailbox.A], nodes[mailbox.B] = nodetest.Pair(t)
		home, other := nodes[mailbox.Home(key)], nodes[mailbox.Home(key).Peer()]
		must.Succeed(t, other.Change(t.Context(), key, func(a replica.Editor) error { // with no line in the log
			a.(*merge.Account).Ledger.PutNote(mailbox.Note{NoteKey: mailbox.NoteKey{Kind: mailbox.LegalHold}, Exists: held, Changed: 2}, 0, 0)
			return nil
		}))
		due := auth.Removed{Name: key, Key: key, At: time.Now().Add(-2 * time.Hour), Notes: auth.Notes{Next: 1, Seen: 1}}
		ours, log := &register{record: due}, slog.New(slog.DiscardHandler)
		removal.NewKeeper(other, &register{record: due}, time.Hour, log)
		must.Succeed(t, removal.NewKeeper(home, ours, time.Hour, log).Pass(t.Context()))
		if erased := ours.Removed()[0].Erased; erased == held {
			t.Errorf("held=%v, and erased=%v", held, erased)
		}
	}
}
