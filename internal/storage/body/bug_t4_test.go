package body_test

import (
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/body/bodytest"
)

// halfRead makes a store as a recovery leaves it that could not read the last body of a segment. Only a real file can be cut.
func halfRead(t *testing.T) (dir string, last mailbox.ContentID) {
	dir = t.TempDir()
	s := bodytest.Open(t, vfs.Default, dir)
	defer s.Stop()
	s.Pause()
	last = deliverMany(s, 2, 20_000)[1]
	db := s.Options.DB
	lines := must.Get(db.NewIter(&pebble.IterOptions{LowerBound: []byte{'C'}, UpperBound: []byte{'C' + 1}}))(t)
	lines.Last()
	must.Succeed(t, errors.Join(db.Delete(lines.Key(), pebble.Sync), db.Delete(append([]byte{'b'}, last[:]...), pebble.Sync),
		db.Set(append([]byte{'U'}, lines.Key()[1:9]...), nil, pebble.Sync), lines.Close()))
	return dir, last
}

func scrubAll(t *testing.T, s *bodytest.Store) error {
	return s.Scrub(t.Context(), body.ScrubPlace{}, 0, func(body.ScrubPlace, mailbox.ContentID, body.Finding) {})
}

func TestBugT4TheFirstCollectionDoesNotCutWhatAScrubHasJustFound(t *testing.T) {
	dir, last := halfRead(t)
	var opened atomic.Pointer[bodytest.Store]
	s := bodytest.Open(t, vfs.Default, dir, func(o *body.Options) {
		syncAll, scrubOnce := o.Sync, sync.OnceValue(func() error { return scrubAll(t, opened.Load()) })
		o.KeepAll = func() bool { return opened.Load() == nil }
		o.Sync = func() error { return errors.Join(scrubOnce(), syncAll()) }
	})
	opened.Store(s)
	must.Succeed(t, s.Collect(t.Context()))
	must.Succeed(t, s.Get(last))
}

func TestBugT4AnUnreadableFileCanBeTakenAwayAndPutBack(t *testing.T) {
	dir, last := halfRead(t)
	s := bodytest.Open(t, vfs.Default, dir, func(o *body.Options) { o.KeepAll = func() bool { return true } })
	file := s.Segments()[0]
	must.Succeed(t, errors.Join(os.Rename(file, file+".away"), s.CheckFiles(t.Context()), scrubAll(t, s)))
	must.Succeed(t, errors.Join(os.Rename(file+".away", file), scrubAll(t, s)))
	s.Stop()

	s = bodytest.Open(t, vfs.Default, dir)
	must.Succeed(t, s.Collect(t.Context()))
	must.Succeed(t, s.Get(last))
}

func TestBugT4AFileThatIsTakenAwayAsItsScanBeginsKeepsItsMark(t *testing.T) {
	dir, last := halfRead(t)
	var next atomic.Pointer[func()]
	s := bodytest.Open(t, vfs.Default, dir, atNextSync(&next), func(o *body.Options) { o.KeepAll = func() bool { return true } })
	file, taken := s.Segments()[0], errors.New("the file was not scanned")
	take := func() { taken = errors.Join(os.Rename(file, file+".away"), s.CheckFiles(t.Context())) }
	next.Store(&take)
	must.Succeed(t, scrubAll(t, s))
	must.Succeed(t, errors.Join(taken, os.Rename(file+".away", file)))
	s.Stop()

	s = bodytest.Open(t, vfs.Default, dir)
	must.Succeed(t, s.Collect(t.Context()))
	must.Succeed(t, s.Get(last))
}
