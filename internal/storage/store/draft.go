package store

import (
	"errors"
	"maps"
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/meta"
	"twinbox.dev/twinbox/internal/storage/recovery"
)

var errDraftDamaged = errors.New("the metadata that has just been recovered is damaged too")

// epochs is a list of their ids.
type epochs []uint64

func (e *epochs) Code(c *codec.Coder) { codec.Ints(c, 1, (*[]uint64)(e)) }

func (s *Store) folder() recovery.Folder {
	return recovery.Folder{FS: s.opts.FS, Dir: s.opts.Dir, Log: s.opts.Log}
}

// draft makes new metadata from what can be saved. Package recovery has the steps around that.
func (s *Store) draft(last *frame, seen *protocol.Witness) (err error) {
	s.useFolder(recovery.DraftDir)
	if s.db, err = meta.Open(s.metaOptions(s.path(recovery.DraftDir)), meta.Draft); err != nil {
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
	return errors.Join(s.opts.FS.RemoveAll(s.path(recovery.MergedDir)), s.fs.Retry(s.folder().MarkDraft))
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
	all := newAllCopies()
	r := replayed{copies: all.of}
	whole, err := s.outbox.Replay(func(payload []byte) error {
		var f frame
		if err := codec.Decode(payload, &f); err != nil {
			return err
		}
		for _, c := range f.copies {
			all.add(c)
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
	if err := damaged.copySlips(s.db); err != nil {
		return err
	}
	omission, whole := damaged.omission(saved.end, seen)
	if !whole && saved.whole {
		omission = max(omission, recovery.OmitsConfirmed)
	} else if !whole {
		omission = recovery.OmitsUnconfirmed
	}
	if err := damaged.trouble(); err != nil {
		return err
	}

	if s.volumes.NeedAll(); s.volumes.Err() != nil {
		return s.volumes.Err()
	}
	bodies, err := body.Reindex(s.opts.FS, s.BodyDir(), s.db, s.volumes.Dirs()[1:]...)
	if err != nil {
		return err
	}
	batch := s.db.NewBatch()
	defer batch.Close()
	_ = batch.Set([]byte{meta.RecoveringKey}, omission.Value()) // can't fail without an index
	_ = batch.Set([]byte{meta.ReplayedKey}, codec.Append(nil, &saved.epochs))
	if d := saved.disk; d != nil {
		d.Position().Seq = saved.progress.seq
		d.Recover()
		s.record(batch, &frame{at: *d.Position(), progress: saved.progress, disk: d})
	}
	q := s.Queue()
	s.opts.Log.Warn("saved what could be saved: the peer will be handed what it lacks, and then rebuild this side",
		"unconfirmed_changes", q.Changes, "unconfirmed_messages", q.Messages, "readable_accounts", len(readable), "left_out", omission, "bodies", bodies, "took", time.Since(began).Round(time.Millisecond))
	return s.db.Apply(batch)
}

// Recovering reports whether the metadata was found damaged, and the rebuild that follows has yet to end.
// Until then nobody can say which of the bodies on this disk are still needed.
func (s *Store) Recovering() bool { return s.recovering.Load() }

// HasSetAside reports whether damaged metadata lies in the data folder, for the operator to take note of and delete.
func (s *Store) HasSetAside() bool { return s.setAside.Load() }

func (s *Store) lookForSetAside() {
	there, _ := s.folder().HasSetAside() // it is looked for again in a moment
	s.setAside.Store(there)
}

// LeftOut returns the omission of the recovery that is under way. It is the same at every start for as long as
// the store is Recovering, and recovery.NoOmission from then on: whoever must remember it for longer does so before the sides meet.
func (s *Store) LeftOut() recovery.Omission {
	if !s.Recovering() {
		return recovery.NoOmission
	}
	return s.omission
}
