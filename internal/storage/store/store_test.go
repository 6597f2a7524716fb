package store_test

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/lab/fakeclock"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/disk/disktest"
	"twinbox.dev/twinbox/internal/storage/store"
)

// Otherwise a peer's disk that lacks what the step took from it would pass for current.
func TestAStepSurvivesOnlyWithThePeersPosition(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	open := func(fs vfs.FS) *store.Store {
		s, err := store.Open(store.Options{FS: fs, Dir: "/data", Witness: "/state/witness", Log: slog.New(slog.DiscardHandler)})
		must(err)
		t.Cleanup(func() { must(s.Close()) })
		return s
	}
	meet := func(s *store.Store, epochs ...uint64) {
		_, err := s.Update(func(d *protocol.Disk) error {
			d.PeerEpochs, d.PeerSeq = epochs, 1
			return nil
		})
		must(err)
	}
	fs := vfs.NewCrashableMem()
	s := open(fs)
	meet(s, 11)
	s.HeardPeer(7)
	account := s.Account("u")
	account.Set([]byte("fact"), nil)
	_, err := account.Commit()
	must(err)
	must(s.DB().Sync()) // the log gets this far, and no further
	if seq := open(fs.CrashClone(vfs.CrashCloneCfg{})).Disk().PeerSeq; seq != 7 {
		t.Errorf("after a crash the peer is at %d", seq)
	}

	meet(s, 11, 12)
	if seq := open(fs.CrashClone(vfs.CrashCloneCfg{})).Disk().PeerSeq; seq != 1 {
		t.Errorf("in its next epoch the peer is at %d", seq)
	}
}

func TestACalmServerHasLittleToReplayAfterACrash(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		fs := disktest.Wrap(vfs.NewMem())
		s, err := store.Open(store.Options{FS: fs, Dir: "/data", Witness: "/state/witness", Log: slog.New(slog.DiscardHandler)})
		must.Succeed(t, err)
		defer s.Close()
		expect := func(when string, flushes int64) {
			t.Helper()
			if m := s.DB().Stats(); m.Flushes != flushes {
				t.Errorf("%s: %d flushes, and %d bytes to replay", when, m.Flushes, m.Unflushed)
			}
		}
		write := func(mebibytes int) {
			for range 10 * mebibytes {
				must.Succeed(t, errors.Join(s.DB().Set([]byte("k"), make([]byte, 100<<10)), s.DB().Sync()))
				time.Sleep(10 * time.Millisecond)
			}
		}
		write(1)
		time.Sleep(time.Minute)
		expect("with a short log", 0)
		write(7)
		expect("while busy", 0)
		fs.SetFull(true)
		time.Sleep(time.Minute)
		expect("on a full disk", 0)
		fs.SetFull(false)
		time.Sleep(time.Minute)
		expect("when calm", 1)
	})
}

// Bug S6. A restored folder has no outbox, so a start refuses a damaged label there.
func TestABackupDoesNotCopyADamagedLabel(t *testing.T) {
	fs := vfs.NewMem()
	options := store.Options{FS: fs, Dir: "/data", Witness: "/state/witness", Log: slog.New(slog.DiscardHandler)}
	s := must.Get(store.Open(options))(t)
	label := must.Get(fs.OpenReadWrite("/data/label", vfs.WriteCategoryUnspecified))(t)
	must.Get(label.WriteAt([]byte("T"), 0))(t)
	must.Succeed(t, label.Close())
	options.Dir = must.Get(s.Checkpoint())(t)
	must.Succeed(t, s.Close())
	must.Succeed(t, must.Get(store.Open(options))(t).Close())
}
