package store

import (
	"errors"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/disk"
)

// Recovery turns a data folder with damaged metadata into an old disk, which the peer then rebuilds:
//
//  1. The damaged store is renamed, and never written to again.
//  2. A draft is made from what can be read of it, from the outbox, and from the segments.
//  3. The mark is removed, which says that the draft is complete.
//  4. The draft takes the store's name.
//
// After a crash, the mark and the folders that are there say where to go on.
const (
	damagedDir = "meta-damaged" // the store that was last set aside
	draftDir   = "meta-draft"
)

func (s *Store) exists(name string) (bool, error) {
	_, err := s.opts.FS.Stat(s.path(name))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// renameIfThere replaces whatever has the new name.
func (s *Store) renameIfThere(from, to string) error {
	if there, err := s.exists(from); err != nil || !there {
		return err
	}
	if err := s.opts.FS.RemoveAll(s.path(to)); err != nil {
		return err
	}
	if err := s.opts.FS.Rename(s.path(from), s.path(to)); err != nil {
		return err
	}
	return disk.SyncDir(s.opts.FS, s.opts.Dir)
}

// recover comes before the metadata is opened, and does nothing unless that has been found damaged.
func (s *Store) recover() error {
	marked, err := s.exists(damageFile)
	if err != nil {
		return err
	}
	if marked {
		s.opts.Log.Warn("setting the damaged metadata aside, and saving what can be saved: this reads every stored message once", "to", s.path(damagedDir))
		if err := s.renameIfThere(metaDir, damagedDir); err != nil {
			return err
		}
		disk.DropSpares(s.opts.FS, s.path(damagedDir))
		if err := s.draft(); err != nil {
			return err
		}
		if err := s.unmark(damageFile); err != nil {
			return err
		}
	}
	return s.renameIfThere(draftDir, metaDir)
}

func (s *Store) draft() (err error) {
	if err := s.opts.FS.RemoveAll(s.path(draftDir)); err != nil {
		return err
	}
	s.useFolder(draftDir)
	o := s.pebbleOptions()
	o.DisableWAL = true // a crash starts it afresh, and a full disk has no room to spare
	if s.db, err = pebble.Open(s.path(draftDir), o); err != nil {
		return err
	}
	if err = s.fillDraft(); err == nil {
		err = s.db.Flush()
	}
	err = errors.Join(err, s.db.Close())
	s.db, s.queue = nil, queueTotals{}
	return err
}

// replayed is what the outbox says.
type replayed struct {
	copies   map[string][]*ledger.Unconfirmed
	disk     *protocol.Disk
	progress progress
}

func (s *Store) replay() (replayed, error) {
	r := replayed{copies: map[string][]*ledger.Unconfirmed{}}
	err := s.outbox.Replay(func(payload []byte) error {
		var f frame
		if err := codec.Decode(payload, &f); err != nil {
			return err
		}
		for _, c := range f.copies {
			r.copies[c.account] = append(r.copies[c.account], c.Unconfirmed)
		}
		if f.disk != nil {
			r.disk = f.disk
		}
		if r.disk != nil && r.disk.Position().Epoch == f.at.Epoch {
			r.progress = f.progress
		}
		return nil
	})
	return r, err
}

func (s *Store) fillDraft() error {
	began := time.Now()
	saved, err := s.replay()
	if err != nil {
		return err
	}
	damaged, err := openSalvage(s.opts, s.path(damagedDir))
	if err != nil {
		return err
	}
	defer damaged.close()
	if d, p := damaged.disk(); saved.disk == nil { // as in a backup that has just been restored
		saved.disk, saved.progress = d, p
	} else {
		saved.progress.age = max(saved.progress.age, p.age) // a side that changes nothing adds no frames
	}

	readable := damaged.accounts()
	names := slices.AppendSeq(slices.Collect(maps.Keys(saved.copies)), maps.Keys(readable))
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		var old *ledger.Ledger
		if readable[name] {
			old = ledger.Open(damaged.account(name), 0)
		}
		kv := s.Account(name)
		l := ledger.Open(kv, 0) // its first step gives it a base
		l.Recover(old, saved.copies[name], saved.progress.age, began.Unix())
		l.Flush()
		if _, err := kv.Commit(); err != nil {
			return err
		}
	}
	if err := damaged.trouble(); err != nil {
		return err
	}

	bodies, err := body.Reindex(s.opts.FS, s.BodyDir(), s.db)
	if err != nil {
		return err
	}
	batch := s.db.NewBatch()
	defer batch.Close()
	_ = batch.Set([]byte{recoveringKey}, GapConfirmed.value(), nil) // can't fail without an index
	if d := saved.disk; d != nil {
		d.FindOld()
		d.Position().Seq = saved.progress.seq
		s.record(batch, &frame{at: *d.Position(), progress: saved.progress, disk: d})
	}
	q := s.Queue()
	s.opts.Log.Warn("saved what could be saved: the peer will be handed what it lacks, and then rebuild this side",
		"unconfirmed_changes", q.Changes, "unconfirmed_messages", q.Messages, "readable_accounts", len(readable), "bodies", bodies, "took", time.Since(began).Round(time.Millisecond))
	return batch.Commit(pebble.NoSync)
}

// Recovering reports whether the metadata was found damaged, and the rebuild that follows has yet to end.
// Until then nobody can say which of the bodies on this disk are still needed.
func (s *Store) Recovering() bool { return s.recovering.Load() }

// HasSetAside reports whether damaged metadata lies in the data folder, for the operator to take note of and delete.
func (s *Store) HasSetAside() bool { return s.setAside.Load() }

func (s *Store) lookForSetAside() {
	there, _ := s.exists(damagedDir) // it is looked for again in a moment
	s.setAside.Store(there)
}
