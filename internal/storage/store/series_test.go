package store

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/must"
)

const longBacklog = 60_000

// withLongBacklog returns a store whose outbox has been renewed with one account's.
func withLongBacklog(t *testing.T) *Store {
	s := must.Get(Open(Options{FS: vfs.NewMem(), Dir: "/data", Witness: "/state/witness", Log: slog.New(slog.DiscardHandler)}))(t)
	t.Cleanup(func() { must.Succeed(t, s.Close()) })
	must.Await(t, "the outbox to be renewed", s.outbox.inStep.Load)
	kv := s.Account("ann")
	l := ledger.Open(kv, 0)
	for n := range longBacklog {
		id := mailbox.ID{1, byte(n >> 8), byte(n)}
		l.PutFact(mailbox.Message{ID: id, Folder: mailbox.InboxID, Content: mailbox.ContentID{1}}, 0)
		l.Append(ledger.Change{Own: true, Message: id, Creates: true, To: mailbox.InboxID}, 1)
		if n%1000 == 999 {
			l.Flush()
			must.Get(kv.Commit())(t)
		}
	}
	must.Succeed(t, s.renewOutbox())
	return s
}

func wantBacklogInOutbox(t *testing.T, s *Store) {
	t.Helper()
	must.Succeed(t, s.SyncCopies())
	var copied ledger.Copied
	for _, u := range must.Get(s.replay())(t).copies["ann"] {
		copied.Add(u)
	}
	if !copied.IsAllOf(s.Account("ann")) {
		t.Error("the outbox lacks some of the backlog")
	}
}

// Bug LX1.
func TestALongBacklogIsCopiedInPages(t *testing.T) {
	s := withLongBacklog(t)
	wantBacklogInOutbox(t, s)
	s.outbox.renewing <- struct{}{}
	defer func() { <-s.outbox.renewing }()
	s.outbox.inStep.Store(false) // as at a start
	kv := s.Account("ann")
	if kv.NeedsWholeCopy() {
		t.Error("the first step would copy all of it")
	}
	must.Succeed(t, s.Sync())
	if n := len(must.Get(s.replay())(t).copies["ann"]); n < 2*longBacklog/1024 {
		t.Errorf("the renewal and the first step have made %d pages in all", n)
	}
	wantBacklogInOutbox(t, s)
}

// Bug LX1.
func TestASeriesThatIsCutShortVoidsNoEarlierCopy(t *testing.T) {
	s := withLongBacklog(t)
	for u := range ledger.CopyInPages(s.Account("ann")) {
		s.outbox.add(accountCopy{account: "ann", Unconfirmed: u, more: true}, true)
		break
	}
	wantBacklogInOutbox(t, s)
}
