package store

import (
	"errors"
	"io/fs"
	"maps"
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/storage/meta"
)

// Recovery turns a data folder with damaged metadata into an old disk, which the peer then rebuilds:
//
//  1. The damaged store is renamed, and never written to again. One that was set aside earlier is kept inside it.
//  2. A draft is made from what can be read of it, from the outbox, and from the segments.
//  3. The mark is removed, which says that the draft is complete.
//  4. The draft takes the store's name.
//  5. It is adopted, before it serves. Until then it has nothing of its own, and if it is damaged it is simply made again.
//
// After a crash, the mark and the folders that are there say where to go on.
const (
	damagedDir = "meta-damaged" // the store that was last set aside
	draftDir   = "meta-draft"
	mergedDir  = "meta-merged" // the damaged store's tables, while a draft is made without their manifest
	earlierDir = "earlier"     // in damagedDir
	draftFile  = "draft"       // in a draft, until it is adopted
)

var errDraftDamaged = errors.New("the metadata that has just been recovered is damaged too")

// epochs is a list of their ids.
type epochs []uint64

func (e *epochs) Code(c *codec.Coder) { codec.Ints(c, 1, (*[]uint64)(e)) }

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
	if folder := s.opts.FS.PathDir(to); folder != "." {
		if err := disk.SyncDir(s.opts.FS, s.path(folder)); err != nil {
			return err
		}
	}
	return disk.SyncDir(s.opts.FS, s.opts.Dir)
}

// recover comes before the metadata is opened, and does nothing unless that has been found damaged.
func (s *Store) recover(last *frame, seen *protocol.Witness) (marked bool, err error) {
	if marked, err = s.exists(damageFile); err != nil {
		return false, err
	}
	if marked {
		s.opts.Log.Warn("setting the damaged metadata aside, and saving what can be saved: this reads every stored message once", "to", s.path(damagedDir))
		if err := s.putAside(); err != nil {
			return false, err
		}
		disk.DropSpares(s.opts.FS, s.path(damagedDir))
		if err := s.draft(last, seen); err != nil {
			return false, err
		}
		if err := s.unmark(damageFile); err != nil {
			return false, err
		}
	}
	return marked, s.renameIfThere(draftDir, metaDir)
}

// putAside destroys nothing that has served: what an earlier recovery left out may be nowhere else.
func (s *Store) putAside() error {
	fsys := s.opts.FS
	if there, err := s.exists(metaDir); err != nil || !there {
		return err
	}
	isDraft, err := s.exists(fsys.PathJoin(metaDir, draftFile))
	hasEarlier, earlierErr := s.exists(damagedDir)
	switch {
	case err != nil || earlierErr != nil:
		return errors.Join(err, earlierErr)
	case isDraft && hasEarlier:
		return s.renameIfThere(metaDir, draftDir)
	case hasEarlier:
		if err := s.renameIfThere(damagedDir, fsys.PathJoin(metaDir, earlierDir)); err != nil {
			return err
		}
	}
	return s.renameIfThere(metaDir, damagedDir)
}

func (s *Store) adoptDraft() error {
	name := s.opts.FS.PathJoin(metaDir, draftFile)
	if isDraft, err := s.exists(name); err != nil || !isDraft {
		return err
	}
	return s.unmark(name)
}

func (s *Store) draft(last *frame, seen *protocol.Witness) (err error) {
	if err := errors.Join(s.opts.FS.RemoveAll(s.path(draftDir)), s.opts.FS.RemoveAll(s.path(mergedDir))); err != nil {
		return err
	}
	s.useFolder(draftDir)
	if s.db, err = meta.Open(s.metaOptions(s.path(draftDir)), meta.Draft); err != nil {
		return err
	}
	if err = s.fillDraft(last, seen); err == nil {
		err = s.db.Flush()
	}
	err = errors.Join(err, s.db.Close())
	s.db, s.queue, s.bins = nil, queueTotals{}, binTotals{}
	if err != nil {
		return err
	}
	return errors.Join(s.opts.FS.RemoveAll(s.path(mergedDir)), s.fs.Retry(func() error { return s.mark(s.opts.FS.PathJoin(draftDir, draftFile)) }))
}

// replayed is what the outbox says.
type replayed struct {
	copies   map[string][]*ledger.Unconfirmed
	disk     *protocol.Disk
	progress progress
	epochs   epochs
	end      ledger.Position // of the last frame
	whole    bool            // no damage shows in it
}

func (s *Store) replay() (replayed, error) {
	r := replayed{copies: map[string][]*ledger.Unconfirmed{}}
	whole, err := s.outbox.Replay(func(payload []byte) error {
		var f frame
		if err := codec.Decode(payload, &f); err != nil {
			return err
		}
		for _, c := range f.copies {
			r.copies[c.account] = append(r.copies[c.account], c.Unconfirmed)
		}
		if f.at.Epoch != 0 && (f.at.Epoch != r.end.Epoch || f.at.Seq > r.end.Seq) { // a base ends later than the first changes
			r.end = f.at
		}
		if f.at.Epoch != 0 && !slices.Contains(r.epochs, f.at.Epoch) {
			r.epochs = append(r.epochs, f.at.Epoch)
		}
		if f.disk != nil {
			r.disk = f.disk
		}
		if r.disk != nil && r.disk.Position().Epoch == f.at.Epoch {
			r.progress = f.progress
		}
		return nil
	})
	r.whole = whole && r.disk != nil
	return r, err
}

// compare notes what the damaged store's record of the disk says of the outbox, and takes that record if it is the later.
func (r *replayed) compare(d *protocol.Disk, p progress) {
	if d == nil {
		return
	}
	covered := r.disk == nil || d.Epochs.Reached(r.end.Epoch) >= r.end.Seq
	if covered && p.framed > 0 && (d.Position().Epoch != r.end.Epoch || p.framed > r.end.Seq) {
		r.whole = false
	}
	if covered && !r.whole { // as in a backup that has just been restored, which has no outbox
		r.disk, r.progress = d, p
	}
	r.progress.age = max(r.progress.age, p.age) // a side that changes nothing adds no frames
}

// continuedBy reports whether the damaged store, of which d is the record, may know of later changes than the outbox.
// One that never saw the outbox's last epoch can't. It may be what an earlier recovery set aside, if the store that
// followed it has been deleted, and its positions would then pass for confirmations of changes that the peer has never had.
func (r *replayed) continuedBy(d *protocol.Disk) bool {
	if d == nil {
		return !r.whole
	}
	return r.end.Epoch == 0 || d.Epochs.Reached(r.end.Epoch) > 0
}

func (s *Store) fillDraft(last *frame, seen *protocol.Witness) error {
	began := time.Now()
	saved, err := s.replay()
	if err != nil {
		return err
	}
	damaged, err := s.openSalvage(saved.end, seen)
	if err != nil {
		return err
	}
	defer damaged.close()
	if seen != nil && seen.Framed > saved.end.Seq && seen.Epochs[len(seen.Epochs)-1].Epoch == saved.end.Epoch {
		saved.whole = false
	}
	self, reached := damaged.disk()
	continued := saved.continuedBy(self)
	saved.compare(self, reached)
	if last != nil {
		saved.epochs = append(saved.epochs, last.at.Epoch)
	}

	readable := damaged.accounts()
	names := slices.AppendSeq(slices.Collect(maps.Keys(saved.copies)), maps.Keys(readable))
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		var old *ledger.Ledger
		copies := saved.copies[name]
		if readable[name] != nil {
			old = ledger.Open(damaged.account(name, readable[name]), 0)
		}
		if old != nil && continued {
			copies = old.FillGaps(copies)
		}
		kv := s.Account(name)
		l := ledger.Open(kv, 0) // its first step gives it a base
		l.Recover(old, copies, saved.progress.age, began.Unix())
		l.Flush()
		if _, err := kv.Commit(); err != nil {
			return err
		}
	}
	gap, whole := damaged.gap(saved.end, seen)
	if !whole && saved.whole {
		gap = max(gap, GapConfirmed)
	} else if !whole {
		gap = GapUnconfirmed
	}
	if err := damaged.trouble(); err != nil {
		return err
	}

	bodies, err := body.Reindex(s.opts.FS, s.BodyDir(), s.db, s.volumes.Dirs()[1:]...)
	if err != nil {
		return err
	}
	batch := s.db.NewBatch()
	defer batch.Close()
	_ = batch.Set([]byte{meta.RecoveringKey}, gap.value()) // can't fail without an index
	_ = batch.Set([]byte{meta.ReplayedKey}, codec.Append(nil, &saved.epochs))
	if d := saved.disk; d != nil {
		d.Position().Seq = saved.progress.seq
		d.Recover()
		s.record(batch, &frame{at: *d.Position(), progress: saved.progress, disk: d})
	}
	q := s.Queue()
	s.opts.Log.Warn("saved what could be saved: the peer will be handed what it lacks, and then rebuild this side",
		"unconfirmed_changes", q.Changes, "unconfirmed_messages", q.Messages, "readable_accounts", len(readable), "left_out", gap, "bodies", bodies, "took", time.Since(began).Round(time.Millisecond))
	return s.db.Apply(batch)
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
