package store_test

import (
	"fmt"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/store"
)

// Replaced machines, spares and status go by the queue, so it must name each such account once, across pages and restarts.
func TestAccountsThatAwaitBodiesAreDirtyUntilTheirWatermarkRises(t *testing.T) {
	open := func(fs vfs.FS) *store.Store {
		s := must.Get(store.Open(store.Options{FS: fs, Dir: "/data", Witness: "/state/witness", Log: slog.New(slog.DiscardHandler)}))(t)
		t.Cleanup(func() { must.Succeed(t, s.Close()) })
		<-s.Counted()
		return s
	}
	fs := vfs.NewCrashableMem()
	s, one := open(fs), ledger.Tally{Messages: 1}
	for i := range 6000 {
		account := s.Account(fmt.Sprint("u", i))
		if i%2 == 0 {
			account.QueueAwaited(ledger.In, 1, nil, &ledger.Due{Lacking: one})
		}
		if i%3 == 0 {
			account.QueueAwaited(ledger.Out, 1, nil, &ledger.Due{PeerLacks: one})
		}
		if i%5 == 0 {
			account.Queue(nil, &ledger.Due{Lacking: one})
		}
		must.Get(account.Commit())(t)
	}
	expect := func(accounts, lacking, peerLacks int64) {
		t.Helper()
		must.Succeed(t, s.Sync())
		for _, s := range []*store.Store{s, open(fs.CrashClone(vfs.CrashCloneCfg{}))} {
			var listed store.Queue
			for page := must.Get(s.Dirty(""))(t); len(page) > 0; page = must.Get(s.Dirty(page[len(page)-1].Account))(t) {
				for _, q := range page {
					listed.Accounts, listed.Lacking, listed.Messages = listed.Accounts+1, listed.Lacking+q.Lacking.Messages, listed.Messages+q.PeerLacks.Messages
				}
			}
			want, totals := store.Queue{Accounts: accounts, Lacking: lacking, Messages: peerLacks}, s.Queue()
			if listed != want || totals.Lacking != lacking || totals.Messages != peerLacks {
				t.Errorf("the pages have %+v and the totals are %+v, not %+v", listed, totals, want)
			}
		}
	}
	expect(4400, 4200, 2000)
	must.Get(s.RaiseWatermark(ledger.In))(t)
	expect(2800, 1200, 2000)
	must.Get(s.RaiseWatermark(ledger.Out))(t)
	expect(1200, 1200, 0)
}

// Bug V20. A backup goes by this in deciding whether to look for bodies that the disk lacks.
func TestACheckpointKnowsOfTheBodiesThatAnyCatchUpAwaits(t *testing.T) {
	fs := vfs.NewMem()
	s := must.Get(store.Open(store.Options{FS: fs, Dir: "/data", Witness: "/state/witness", Log: slog.New(slog.DiscardHandler)}))(t)
	defer s.Close()
	awaits := func() bool {
		copied := must.Get(store.OpenBackup(fs, must.Get(s.Checkpoint())(t)))(t)
		defer copied.DB().Close()
		return must.Get(copied.AwaitsBodies())(t)
	}
	for catchUp := uint64(1); catchUp <= 3; catchUp++ {
		account := s.Account("u")
		account.QueueAwaited(ledger.In, catchUp, nil, &ledger.Due{Lacking: ledger.Tally{Messages: 1}})
		must.Get(account.Commit())(t)
		during := awaits()
		must.Get(s.RaiseWatermark(ledger.In))(t)
		after := awaits()
		if !during || after {
			t.Errorf("a checkpoint awaits bodies during catch-up %d: %v; and after it: %v", catchUp, during, after)
		}
	}
}
