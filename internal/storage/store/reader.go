package store

import (
	"bytes"
	"slices"

	"github.com/cespare/xxhash/v2"

	"twinbox.dev/twinbox/internal/storage/meta"
)

// Reader is iterators that the steps of neighbouring accounts use in turn. Each keeps its place in all of Pebble's
// levels, where a new one would first have to find each table, its index and its block again.
//
// It sees every commit that had ended when it was made, and perhaps no later one. It is not safe for concurrent use.
type Reader struct {
	s               *Store
	finder, scanner *meta.Iterator // each is nil until it is needed
	scanning        bool           // a visitor that scans too can't have the scanner
	borrower
}

// borrower is what a Reader knows of the step that is using it. A kind is the first byte of one of the account's keys.
type borrower struct {
	written [256]bool  // by kind; those must be read through the step's own batch
	keys    [1024]bool // the same by a hash of the key, for lookups
	noted   int        // how many of that batch's bytes this accounts for
}

// NewReader returns one that must be closed soon, as it keeps Pebble from freeing memory and disk.
func (s *Store) NewReader() *Reader { return &Reader{s: s} }

// Close comes once no step uses the reader.
func (r *Reader) Close() {
	for _, it := range [...]*meta.Iterator{r.finder, r.scanner} {
		if it != nil {
			_ = it.Close() // the step that met an error has reported it
		}
	}
}

// Borrow has a step read through r until Return, which must come before another borrows that. The account must have had no commit since r was made.
func (a *Account) Borrow(r *Reader) { a.loan, r.borrower = r, borrower{noted: meta.HeaderLen} }

// Return ends Borrow.
func (a *Account) Return() { a.loan = nil }

func (b *borrower) wrote(key []byte) *bool { return &b.keys[xxhash.Sum64(key)%uint64(len(b.keys))] }

// mayGetBorrowed reports whether there is a reader that is right about a key.
func (a *Account) mayGetBorrowed(key []byte) bool {
	a.noteWrites()
	return a.loan != nil && !*a.loan.wrote(key)
}

// mayScanBorrowed is the same for the kinds from first to last.
func (a *Account) mayScanBorrowed(first, last byte) bool {
	a.noteWrites()
	return a.loan != nil && !slices.Contains(a.loan.written[first:int(last)+1], true)
}

// noteWrites goes by the batch itself, so that no way of writing to it can be overlooked.
func (a *Account) noteWrites() {
	if a.loan == nil || a.batch == nil || a.batch.Len() <= a.loan.noted {
		return
	}
	writes := meta.Writes(a.batch.Bytes()[a.loan.noted:])
	a.loan.noted = a.batch.Len()
	for len(writes) > 0 {
		how, key, _, err := writes.Next()
		if err != nil || how == meta.KindDeleteRange {
			a.Return()
			return
		}
		rest, ours := bytes.CutPrefix(key, a.key[:a.prefix])
		if ours && len(rest) > 0 {
			a.loan.written[rest[0]], *a.loan.wrote(rest) = true, true
		}
	}
}

func (a *Account) getBorrowed(key []byte) []byte {
	value, err := a.loan.get(a.full(key))
	a.check(err)
	return value
}

func (r *Reader) get(key []byte) (value []byte, err error) {
	if r.finder == nil {
		r.finder, err = r.s.db.NewFinder()
		if err != nil {
			return nil, err
		}
	}
	value, _ = r.finder.Find(key)
	return value, r.finder.Error()
}

func (r *Reader) scan(bounds meta.Span, walk func(*meta.Iterator)) (err error) {
	if r.scanner == nil {
		r.scanner, err = r.s.db.NewIter(bounds)
		if err != nil {
			return err
		}
	}
	r.scanner.SetSpan(bounds)
	r.scanning = true
	walk(r.scanner)
	r.scanning = false
	return r.scanner.Error()
}
