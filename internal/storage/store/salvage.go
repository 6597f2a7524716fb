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
)

// salvage reads around the damage in a store that has been set aside. A key that Pebble returns
// has its latest value, since a read fails if any table that might hold a later one is unreadable.
// There is no telling where a damaged stretch ends, so each range is read from both of its ends.
type salvage struct {
	*Store       // nil if there is none
	doubted bool // something may be missing from it, or out of date, though every read succeeds
}

// openSalvage changes nothing in the damaged store.
func (s *Store) openSalvage(end ledger.Position, seen *protocol.Witness) (salvage, error) {
	fsys, dir := s.opts.FS, s.path(damagedDir)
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
	damaged = s.newSalvage(s.opts.FS, s.path(damagedDir))
	damaged.doubted = !meta.Unbroken(logs)
	damaged.db, err = meta.OpenPatched(damaged.metaOptions(s.path(damagedDir)), logs)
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
	merged = s.newSalvage(disk.ForPebble(disk.Options{FS: s.opts.FS, Dir: s.path(mergedDir), Ballast: body.Ballast(s.opts.FS, s.BodyDir()), Log: s.opts.Log}), s.path(mergedDir))
	merged.doubted = true
	o := merged.metaOptions(s.path(mergedDir))
	o.Log, o.Fatal = s.opts.Log, s.wedge
	if merged.db, err = meta.Open(o, meta.Scratch); err != nil {
		return salvage{}, err
	}
	if err := merged.db.Merge(s.opts.FS, s.path(damagedDir), tables, logs); err != nil {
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

// gap comes after all has been read. It returns the gap that the store had from a recovery of its own, and whether
// the store is known to have been read whole.
func (s salvage) gap(end ledger.Position, seen *protocol.Witness) (inherited Gap, whole bool) {
	if s.Store == nil {
		return NoGap, false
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
	s.eachPrefix(meta.AccountKey, 0, func(name string, _ []byte) {
		prefix, err := s.locate(s.db.Reader, name)
		if found[name] = prefix; err != nil {
			s.failRead(err)
		}
	})
	s.eachPrefix(meta.ShelfKey, len(shelf{}), func(name string, prefix []byte) {
		other := found[name]
		if other == nil || other[0] != meta.ShelfKey || bytes.Compare(prefix, other) > 0 {
			found[name] = prefix
		}
	})
	delete(found, "") // the shelves' plates
	return found
}

// eachPrefix goes through one kind of keys, in which so many bytes come between the first and the account's name.
func (s salvage) eachPrefix(kind byte, between int, visit func(name string, prefix []byte)) {
	note := func(key []byte) (upToName []byte) {
		name, _, _ := bytes.Cut(key[1+between:], []byte{0})
		end := 1 + between + len(name)
		visit(string(name), bytes.Clone(key[:end+1]))
		return bytes.Clone(key[:end])
	}
	forwards := func(it *meta.Iterator) bool { return it.SeekGE(append(note(it.Key()), 1)) }
	backwards := func(it *meta.Iterator) bool { return it.SeekLT(append(note(it.Key()), 0)) }
	if s.walk(meta.Under(kind), (*meta.Iterator).First, forwards) != nil {
		_ = s.walk(meta.Under(kind), (*meta.Iterator).Last, backwards) // it ends at the damage too
	}
}

// walk calls start, and then step for as long as that leaves the iterator at a key.
func (s salvage) walk(bounds meta.Span, start, step func(*meta.Iterator) bool) error {
	it, err := s.db.NewIter(bounds)
	if err != nil {
		return err
	}
	for ok := start(it); ok; ok = step(it) {
	}
	err = it.Close()
	if err != nil {
		s.failRead(err)
	}
	return err
}

func (s salvage) account(name string, prefix []byte) ledger.KV {
	a := &Account{s: s.Store, name: name}
	a.usePrefix(prefix)
	return salvagedAccount{a, s}
}

type salvagedAccount struct {
	*Account
	from salvage
}

// Scan implements ledger.KV, but for the keys that can't be read.
func (a salvagedAccount) Scan(from, to []byte, visit func(key, value []byte) bool) {
	prefix := a.key[:a.prefix]
	bounds := meta.Span{From: slices.Concat(prefix, from), To: slices.Concat(prefix, to)}
	var last []byte
	err := a.from.walk(bounds, (*meta.Iterator).First, func(it *meta.Iterator) bool {
		last = append(last[:0], it.Key()...)
		return visit(it.Key()[a.prefix:], it.Value()) && it.Next()
	})
	if a.check(err); err == nil {
		return
	}
	var beyond [][2][]byte
	_ = a.from.walk(bounds, (*meta.Iterator).Last, func(it *meta.Iterator) bool {
		if bytes.Compare(it.Key(), last) <= 0 {
			return false
		}
		beyond = append(beyond, [2][]byte{bytes.Clone(it.Key()[a.prefix:]), bytes.Clone(it.Value())})
		return it.Prev()
	}) // it ends at the damage too
	for _, item := range slices.Backward(beyond) {
		if !visit(item[0], item[1]) {
			return
		}
	}
}
