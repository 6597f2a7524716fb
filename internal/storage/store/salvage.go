package store

import (
	"bytes"
	"log/slog"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/storage/meta"
	"twinbox.dev/twinbox/internal/storage/recovery"
)

// salvage is a store that has been set aside, opened for what can still be read of it.
type salvage struct {
	*Store       // nil if there is none
	doubted bool // something may be missing from it, or out of date, though every read succeeds
}

// openSalvage changes nothing in the damaged store.
func (s *Store) openSalvage(end ledger.Position, seen *protocol.Witness) (salvage, error) {
	fsys, dir := s.opts.FS, s.path(recovery.DamagedDir)
	names, err := disk.ListIfThere(fsys, dir)
	if err != nil {
		return salvage{}, err
	}
	logs, err := meta.ReadLogs(fsys, dir)
	if err != nil {
		return salvage{}, err
	}
	tables := meta.TablesAmong(names)
	damaged, err := s.openPatched(logs)
	switch {
	case err == nil && !damaged.overlooks(tables, end, seen):
		return damaged, nil
	case err == nil:
		damaged.close()
	case !meta.IsDamage(err):
		return salvage{}, err
	}
	if len(tables)+len(logs) == 0 {
		s.opts.Log.Warn("nothing is left of the damaged metadata, so only the peer has what it had confirmed")
		return salvage{}, nil
	}
	s.opts.Log.Warn("the manifest of the damaged metadata can't be relied on: reading its tables without it", "tables", len(tables))
	return s.openMerged(tables, logs)
}

func (s *Store) newSalvage(fsys vfs.FS, dir string) salvage {
	damaged := newStore(Options{FS: fsys, Dir: dir, Log: slog.New(slog.DiscardHandler)})
	damaged.readOnly = true
	return salvage{Store: damaged}
}

// openPatched has Pebble open the store, with all that can be read of its logs.
func (s *Store) openPatched(logs []meta.LogFile) (damaged salvage, err error) {
	damaged = s.newSalvage(s.opts.FS, s.path(recovery.DamagedDir))
	damaged.doubted = !meta.Unbroken(logs)
	damaged.db, err = meta.OpenPatched(damaged.metaOptions(s.path(recovery.DamagedDir)), logs)
	return damaged, err
}

// overlooks reports whether the manifest seems to end too early. A table that it doesn't know of may be obsolete, or unfinished.
// But not if it may have replaced one that is missing, or is the latest of all while the history is incomplete.
func (s salvage) overlooks(tables []string, end ledger.Position, seen *protocol.Witness) bool {
	replacement, latestOfAll := s.db.Overlooks(tables)
	return replacement || latestOfAll && !s.complete(end, seen)
}

// openMerged copies all that the tables and logs say into a new database.
func (s *Store) openMerged(tables []string, logs []meta.LogFile) (merged salvage, err error) {
	merged = s.newSalvage(disk.ForPebble(disk.Options{FS: s.opts.FS, Dir: s.path(recovery.MergedDir), Ballast: body.Ballast(s.opts.FS, s.BodyDir()), Log: s.opts.Log}), s.path(recovery.MergedDir))
	merged.doubted = true
	o := merged.metaOptions(s.path(recovery.MergedDir))
	o.Log, o.Fatal = s.opts.Log, s.wedge
	if merged.db, err = meta.Open(o, meta.Scratch); err != nil {
		return salvage{}, err
	}
	if err := merged.db.Merge(s.opts.FS, s.path(recovery.DamagedDir), tables, logs); err != nil {
		merged.close()
		return salvage{}, err
	}
	return merged, nil
}

func (s salvage) close() {
	if s.Store != nil {
		_ = s.db.Close() // it was only read
	}
}

// omission comes after all has been read. It returns the omission that the store had from a recovery of its own, and whether
// the store is known to have been read whole.
func (s salvage) omission(end ledger.Position, seen *protocol.Witness) (inherited recovery.Omission, whole bool) {
	if s.Store == nil {
		return recovery.NoOmission, false
	}
	whole = s.complete(end, seen) && !s.doubted && s.Err() == nil
	return s.LeftOut(), whole
}

// complete reports whether the store's history has no gap, and reaches the outbox's end and the witness's.
func (s salvage) complete(end ledger.Position, seen *protocol.Witness) bool {
	if s.readSelf() != nil || s.checkChain() != nil || seen == nil || len(seen.Epochs) == 0 {
		return false
	}
	witnessed := seen.Epochs[len(seen.Epochs)-1]
	return s.Store.disk.Epochs.Reached(end.Epoch) >= end.Seq && s.Store.disk.Epochs.Reached(witnessed.Epoch) >= witnessed.Seq
}

// trouble returns an error that a later attempt might not meet.
func (s salvage) trouble() error {
	if s.Store == nil || s.Err() == nil || meta.IsDamage(s.Err()) {
		return nil
	}
	return s.Err()
}

func (s salvage) disk() (*protocol.Disk, progress) {
	if s.Store == nil {
		return nil, progress{}
	}
	d, p, _ := s.readDisk() // without it, this is an empty disk
	return d, p
}

// accounts returns those that have a key that can be read, each with what its keys begin with.
// The shelves speak for themselves, as one damaged table may have said where thousands of accounts are.
func (s salvage) accounts() map[string][]byte {
	found := map[string][]byte{}
	if s.Store == nil {
		return found
	}
	s.around().EachPrefix(meta.AccountKey, 0, func(name string, _ []byte) {
		prefix, err := s.locate(s.db.Reader, name)
		if found[name] = prefix; err != nil {
			s.failRead(err)
		}
	})
	s.around().EachPrefix(meta.ShelfKey, len(shelf{}), func(name string, prefix []byte) {
		other := found[name]
		if other == nil || other[0] != meta.ShelfKey || bytes.Compare(prefix, other) > 0 {
			found[name] = prefix
		}
	})
	delete(found, "") // the shelves' plates
	return found
}

// copySlips keeps those that can be read. Each may be the second copy of an acknowledged delivery, and no outbox has it.
func (s salvage) copySlips(to *meta.DB) (err error) {
	if s.Store != nil {
		s.around().Scan(meta.Under(meta.SlipKey), func(key, record []byte) bool {
			err = to.Set(key, record)
			return err == nil
		})
	}
	return err
}

func (s salvage) around() recovery.Reader { return recovery.Reader{DB: s.db, Failed: s.failRead} }

func (s salvage) account(name string, prefix []byte) ledger.KV {
	a := &Account{s: s.Store, name: name}
	a.usePrefix(prefix)
	return salvagedAccount{a, s.around()}
}

type salvagedAccount struct {
	*Account
	from recovery.Reader
}

// Scan implements ledger.KV, but for the keys that can't be read.
func (a salvagedAccount) Scan(from, to []byte, visit func(key, value []byte) bool) {
	prefix := a.key[:a.prefix]
	keys := meta.Span{From: slices.Concat(prefix, from), To: slices.Concat(prefix, to)}
	a.from.Scan(keys, func(key, value []byte) bool { return visit(key[a.prefix:], value) })
}
