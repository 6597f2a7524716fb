package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/storage/journal"
	"twinbox.dev/twinbox/internal/storage/meta"
)

// ErrDamaged means that the metadata can't be trusted, and that the next Open will recover from that. It
// should be in a new process, as there is no telling what Pebble's goroutines are doing in this one.
var ErrDamaged = errors.New("the metadata is damaged")

// failRead is Fail for an error in reading the metadata. If that is damage, it leaves word for the next start.
func (s *Store) failRead(err error) {
	if !meta.IsDamage(err) || s.readOnly {
		s.Fail(fmt.Errorf("reading the metadata in %s: %w", s.opts.Dir, err))
		return
	}
	s.stop(err, func() error {
		s.opts.Log.Error("the metadata is damaged", "dir", s.path(metaDir), "err", err.Error()) // as an error, Pebble's would come with a stack
		if markErr := s.folder().MarkDamaged(); markErr != nil {
			return fmt.Errorf("the metadata in %s is damaged (%w), and can't be set aside: %w", s.opts.Dir, err, markErr)
		}
		return fmt.Errorf("%w in %s: %w", ErrDamaged, s.opts.Dir, err)
	})
}

// Pebble opens without complaint when a log is cut short or missing, or the manifest is. What that
// takes from the end of its history shows against the outbox. For what it takes from the middle
// there is a chain: each sync writes a key, and deletes that of the sync before. So a gap leaves a
// key too many or, if it goes back to the beginning, takes the anchor that a new store gets.

// extendChain is part of each sync.
func (s *Store) extendChain(batch *meta.Batch, at ledger.Position) {
	// None of these can fail without an index.
	if s.chained == (ledger.Position{}) {
		_ = batch.Set([]byte{meta.ChainKey}, nil)
	} else {
		_ = batch.SingleDelete(journal.SyncKey(s.chained))
	}
	_ = batch.Set(journal.SyncKey(at), nil)
	s.chained = at
}

// checkChain comes once the disk's record has been read.
func (s *Store) checkChain() error {
	var want []string
	if len(s.disk.Epochs) > 0 {
		s.chained = *s.disk.Position()
		want = []string{string(rune(meta.ChainKey)), string(journal.SyncKey(s.chained))}
	}
	have, err := page(s, []byte{meta.ChainKey}, []byte{meta.ChainKey + 1}, func(it *meta.Iterator) (string, error) {
		defer it.Next()
		return string(it.Key()), nil
	})
	if err == nil && !slices.Equal(have, want) {
		return errors.New("part of its history is missing: a log or the manifest has been cut short or deleted")
	}
	return cmp.Or(err, s.checkShelves())
}

// checkEnd compares the end of Pebble's history with the outbox's last frame, if there is one.
func (s *Store) checkEnd(last *frame, seen *protocol.Witness) error {
	if last == nil && len(s.disk.Epochs) == 0 && s.outbox.HadBase() && !s.Recovering() { // a base follows a sync
		return errors.New("it is empty or missing, though the outbox shows that it has been used")
	} else if len(s.disk.Epochs) == 0 && IsBackup(s.opts.FS, s.opts.Dir) && !s.Recovering() {
		return errors.New("it is empty or missing, though the folder was restored from a backup")
	} else if last == nil {
		return nil
	}
	var replayed epochs
	if _, err := s.read([]byte{meta.ReplayedKey}, &replayed); err != nil || slices.Contains(replayed, last.at.Epoch) {
		return err // a recovery has made of those frames all that can be made
	}
	// Earlier releases synced the two side by side, so a crash could leave Pebble one sync behind, unless the witness had been told of it.
	reached := s.disk.Epochs.Reached(last.at.Epoch)
	witnessed := seen != nil && seen.Epochs.Reached(last.at.Epoch) >= last.at.Seq
	if reached < last.at.Seq && (last.follows || witnessed || reached+1 < last.at.Seq) {
		return errors.New("its latest changes are missing: a log has been cut short or deleted")
	}
	return nil
}

// behind reports whether the metadata has lost syncs that its witness knows of, and this is the first start to see that.
func (s *Store) behind(seen *protocol.Witness) bool {
	if seen == nil || len(seen.Epochs) == 0 || len(s.disk.Epochs) == 0 {
		return false
	}
	if own := s.disk.Position(); own.Seq < seen.Epochs.Reached(own.Epoch) {
		return true
	}
	witnessed := seen.Epochs[len(seen.Epochs)-1]
	return s.disk.Pair != 0 && s.disk.Fill != merge.Old && s.disk.Epochs.Reached(witnessed.Epoch) < witnessed.Seq
}

// checkBehind tells an old disk from one that has been damaged where checkEnd can't see it. An old disk has a log, of which
// Pebble reads all, and an outbox that is whole. Otherwise only a recovery can save the rest, or say what is lost.
func (s *Store) checkBehind(last *frame, seen *protocol.Witness) error {
	if !s.behind(seen) {
		return nil
	}
	// A backup has no outbox, and copied its last log as that grew. A draft has no log.
	if restored, err := s.exists(backupFile); err != nil || restored {
		return err
	}
	if isDraft, err := s.folder().IsDraft(); err != nil || isDraft {
		return err
	}
	// Without volumes it may as well pass for an old disk, which heals too. With them that would be refused.
	outboxCurrent := last != nil && last.at.Epoch == seen.Epochs[len(seen.Epochs)-1].Epoch && last.at.Seq >= seen.Framed
	if outboxCurrent && s.volumes.HaveMail() && !s.volumes.Replaced() && !s.knownOld() {
		return errors.New("its latest changes are missing, though the outbox is up to date: a log has been cut short or deleted")
	}
	logs, err := meta.ReadLogs(s.opts.FS, s.path(metaDir))
	if err != nil {
		return err
	}
	if i := slices.IndexFunc(logs, func(l meta.LogFile) bool { return l.Holed || l.Torn }); i >= 0 {
		return fmt.Errorf("part of the log %s can't be read", logs[i].Name)
	}
	whole, err := s.outbox.Replay(func([]byte) error { return nil })
	if err == nil && (!whole || len(logs) == 0) {
		return errors.New("its latest changes are missing, and a log or the outbox has been damaged or deleted")
	}
	return err
}
