package bench

import (
	"cmp"
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/lab/aged"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/lab/wire"
	"twinbox.dev/twinbox/internal/storage/meta"
	"twinbox.dev/twinbox/internal/support/client"
)

func TestAnOldStoreIsRebuiltBackedUpAndVerified(t *testing.T) {
	t.Parallel()
	const old = "old --messages 500 --large 100 --mailboxes 5 --deep 1 --depth 60 --uneven --old-mean 2000 --months 2 --stores old --live 20 --opens 10 --rows "
	together(t, map[string]func(*testing.T){
		"rebuild": passes(old+"rebuild", "old.rebuild.cpu_ms_per_message", "old.rebuild.safe_vs_copy", "old.rebuild.metadata_written_vs_size",
			"old.rebuild.b.peak_rss_mib", "old.rebuild.b.deep_open_samples"),
		"offsite": passes(old+"offsite --duration 1s", "old.offsite.behind_max_s", "old.offsite.sent_vs_stored", "old.offsite.restore.took_vs_copy"),
		"backup": passes(old+"backup,verify", "old.backup.first.took_vs_copy", "old.backup.next.read_vs_first",
			"old.backup.next.restore.took_vs_copy", "old.verify.took_vs_plain_read"),
	})
}

func TestACensusMissesNoChangeToOneMessage(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	r, err := newRig(Options{Server: pairtest.Program(t), Dir: t.TempDir(), Mean: 1, Connections: 2, Patience: time.Minute}, 2, t.Output())
	if err != nil {
		t.Fatal(err)
	}
	defer r.close()
	history := aged.History{Months: 1, Accounts: 2, Messages: 1200} // two fetches for each
	trial := &trialOfStore{oldStore: new(oldStore{Mailboxes: 2}), rig: r, history: history, source: history.Source(), deleted: make([]int, 2)}
	if err := trial.install(ctx); err != nil {
		t.Fatal(err)
	}
	for _, change := range []string{`STORE 513 +FLAGS (\Answered)`, `STORE 600 +FLAGS (\Deleted)`, "EXPUNGE"} {
		before, err := trial.takeCensus(ctx, wire.B)
		err = cmp.Or(err, r.session(wire.B, 1, func(c *client.IMAP) error {
			_, err := do(c, "SELECT INBOX", change)
			return err
		}))
		if err != nil {
			t.Fatal(err)
		}
		if err := trial.checkCensus(ctx, before, inbox.keeps); !errors.Is(err, errWrong) {
			t.Errorf("after %s: %v", change, err)
		}
	}
}

func TestOnlyAResumedSideMayRenumber(t *testing.T) {
	of := func(validity, next uint32, m client.Message) inbox {
		return inbox{client.Folder{Messages: 1, UIDValidity: validity, UIDNext: next}, []imprint{imprintOf(m)}}
	}
	before := of(7, 9, client.Message{UID: 3})
	for name, c := range map[string]struct {
		now      inbox
		sameMail bool
	}{
		"UID":         {of(7, 9, client.Message{UID: 4}), true},
		"UIDVALIDITY": {of(8, 9, client.Message{UID: 3}), true},
		"UIDNEXT":     {of(7, 8, client.Message{UID: 3}), true},
		"date":        {of(7, 9, client.Message{UID: 3, Date: "later"}), false},
		"bytes":       {of(7, 9, client.Message{UID: 3, Body: []byte("x")}), false},
	} {
		if c.now.keeps(before) == nil || (c.now.keepsMail(before) == nil) != c.sameMail {
			t.Errorf("another %s: rebuilt, %v; resumed, %v", name, c.now.keeps(before), c.now.keepsMail(before))
		}
	}
}

func TestWhatIsWrittenOverOldLogsIsCounted(t *testing.T) {
	dir := t.TempDir()
	db, err := meta.Open(meta.Options{FS: vfs.Default, Dir: dir}, meta.AmendCopy)
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	longest := lengths{}
	var want, got int64
	for _, size := range []int64{1e5, 1e5, 1e6, 1e6, 1e6, 1e5, 1e5, 1e5} {
		want += size
		err := errors.Join(db.SyncNote(make([]byte, size)), eachFile(dir, longest.note), db.Set([]byte("k"), nil), db.Sync(), db.Flush())
		if err != nil {
			t.Fatal(err)
		}
	}
	for _, n := range longest {
		got += n
	}
	if got < want || got > want*11/10 {
		t.Errorf("%d bytes were logged, and %d counted", want, got)
	}
}
