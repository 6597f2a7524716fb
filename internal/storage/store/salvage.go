package store

import (
	"bytes"
	"log/slog"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/protocol"
)

// salvage reads around the damage in a store that has been set aside. A key that Pebble returns
// has its latest value, since a read fails if any table that might hold a later one is unreadable.
// There is no telling where a damaged stretch ends, so each range is read from both of its ends.
type salvage struct{ *Store }

// openSalvage gives an empty one if the store can't be opened at all.
func openSalvage(o Options, dir string) (salvage, error) {
	var err error
	// The options are not needed. Without its logs a store is only older.
	for _, hidden := range [][]string{{"OPTIONS-"}, {"OPTIONS-", ".log"}} {
		s := newStore(Options{FS: patched{unlocked{o.FS}, hidden}, Dir: dir, Log: slog.New(slog.DiscardHandler)})
		s.readOnly = true
		po := s.pebbleOptions()
		po.DisableConsistencyCheck = true // a table that is missing spoils only its own keys
		if s.db, err = openPebble(dir, po); err == nil {
			return salvage{s}, nil
		} else if !isDamage(err) {
			return salvage{}, err
		}
	}
	o.Log.Warn("nothing can be read of the damaged metadata, so only the peer has what it had confirmed", "err", err.Error())
	return salvage{}, nil
}

// patched gives Pebble a folder's list without the names that have a hidden part, and with
// markers of the lowest rank, which stand in for any that have been deleted.
type patched struct {
	vfs.FS
	hidden []string
}

func (p patched) List(dir string) ([]string, error) {
	names, err := p.FS.List(dir)
	names = slices.DeleteFunc(names, func(name string) bool {
		return slices.ContainsFunc(p.hidden, func(part string) bool { return strings.Contains(name, part) })
	})
	manifests := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !strings.HasPrefix(name, "MANIFEST-") })
	if len(manifests) > 0 {
		names = append(names, "marker.manifest.000000."+slices.Max(manifests), "marker.format-version.000000."+pebbleFormat.String())
	}
	return names, err
}

func (s salvage) close() {
	if s.Store != nil {
		_ = s.db.Close() // it was only read
	}
}

// trouble returns an error that a later attempt might not meet.
func (s salvage) trouble() error {
	if s.Store == nil || s.Err() == nil || isDamage(s.Err()) {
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

// accounts returns those that have a key that can be read.
func (s salvage) accounts() map[string]bool {
	found := map[string]bool{}
	if s.Store == nil {
		return found
	}
	note := func(key []byte) string {
		name, _, _ := bytes.Cut(key[1:], []byte{0})
		found[string(name)] = true
		return string(name)
	}
	if s.walk(prefixBounds(accountKey), (*pebble.Iterator).First, func(it *pebble.Iterator) bool { return it.SeekGE(after(accountKey, note(it.Key()))) }) != nil {
		_ = s.walk(prefixBounds(accountKey), (*pebble.Iterator).Last, func(it *pebble.Iterator) bool {
			return it.SeekLT(append(append([]byte{accountKey}, note(it.Key())...), 0))
		}) // it ends at the damage too
	}
	return found
}

// walk calls start, and then step for as long as that leaves the iterator at a key.
func (s salvage) walk(bounds *pebble.IterOptions, start, step func(*pebble.Iterator) bool) error {
	it, err := s.db.NewIter(bounds)
	if err != nil {
		return err
	}
	for ok := start(it); ok; ok = step(it) {
	}
	return it.Close()
}

func (s salvage) account(name string) ledger.KV { return salvagedAccount{s.Account(name), s} }

type salvagedAccount struct {
	*Account
	from salvage
}

// Scan implements ledger.KV, but for the keys that can't be read.
func (a salvagedAccount) Scan(from, to []byte, visit func(key, value []byte) bool) {
	prefix := a.key[:a.prefix]
	bounds := &pebble.IterOptions{LowerBound: slices.Concat(prefix, from), UpperBound: slices.Concat(prefix, to)}
	var last []byte
	err := a.from.walk(bounds, (*pebble.Iterator).First, func(it *pebble.Iterator) bool {
		last = append(last[:0], it.Key()...)
		return visit(it.Key()[a.prefix:], it.Value()) && it.Next()
	})
	if a.check(err); err == nil {
		return
	}
	var beyond [][2][]byte
	_ = a.from.walk(bounds, (*pebble.Iterator).Last, func(it *pebble.Iterator) bool {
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
