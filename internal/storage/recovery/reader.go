package recovery

import (
	"bytes"
	"slices"

	"twinbox.dev/twinbox/internal/storage/meta"
)

// A Reader reads around the damage in a database that has been set aside. A key that Pebble returns
// has its latest value, since a read fails if any table that might hold a later one is unreadable.
// There is no telling where a damaged stretch ends, so each range is read from both of its ends.
type Reader struct {
	DB *meta.DB
	// Failed is told of each read that has.
	Failed func(error)
}

// EachPrefix goes through one kind of keys, in which so many bytes come between the first and the account's name.
func (r Reader) EachPrefix(kind byte, between int, visit func(name string, prefix []byte)) {
	note := func(key []byte) (upToName []byte) {
		name, _, _ := bytes.Cut(key[1+between:], []byte{0})
		end := 1 + between + len(name)
		visit(string(name), bytes.Clone(key[:end+1]))
		return bytes.Clone(key[:end])
	}
	forwards := func(it *meta.Iterator) bool { return it.SeekGE(append(note(it.Key()), 1)) }
	backwards := func(it *meta.Iterator) bool { return it.SeekLT(append(note(it.Key()), 0)) }
	if r.walk(meta.Under(kind), (*meta.Iterator).First, forwards) != nil {
		_ = r.walk(meta.Under(kind), (*meta.Iterator).Last, backwards) // it ends at the damage too
	}
}

// walk calls start, and then step for as long as that leaves the iterator at a key.
func (r Reader) walk(bounds meta.Span, start, step func(*meta.Iterator) bool) error {
	it, err := r.DB.NewIter(bounds)
	if err != nil {
		return err
	}
	for ok := start(it); ok; ok = step(it) {
	}
	err = it.Close()
	if err != nil {
		r.Failed(err)
	}
	return err
}

// Scan visits, in order, the keys of a span that can be read.
func (r Reader) Scan(keys meta.Span, visit func(key, value []byte) bool) {
	var last []byte
	err := r.walk(keys, (*meta.Iterator).First, func(it *meta.Iterator) bool {
		last = append(last[:0], it.Key()...)
		return visit(it.Key(), it.Value()) && it.Next()
	})
	if err == nil {
		return
	}
	var beyond [][2][]byte
	_ = r.walk(keys, (*meta.Iterator).Last, func(it *meta.Iterator) bool {
		if bytes.Compare(it.Key(), last) <= 0 {
			return false
		}
		beyond = append(beyond, [2][]byte{bytes.Clone(it.Key()), bytes.Clone(it.Value())})
		return it.Prev()
	}) // it ends at the damage too
	for _, item := range slices.Backward(beyond) {
		if !visit(item[0], item[1]) {
			return
		}
	}
}
