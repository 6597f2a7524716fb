package body_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/fakeclock"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/body/bodytest"
	"twinbox.dev/twinbox/internal/storage/meta"
)

func TestSpaceComesBackAfterAGrace(t *testing.T) {
	inBubble(t, func(t *testing.T, s *bodytest.Store) {
		ids := append(deliverMany(s, 300, 20_000), s.Deliver(bodytest.Noise(3<<20)))
		reader, err := s.Read(ids[1])
		must.Succeed(t, err)
		defer reader.Close()
		for i, id := range ids {
			if i%3 != 2 {
				s.Delete(bodytest.Sync, id)
			}
		}
		time.Sleep(2 * time.Second)
		must.Succeed(t, s.Get(ids[0]))

		time.Sleep(10 * time.Second)
		if stored := s.Stats().Bytes; stored > 100*20_000*5/4 {
			t.Errorf("%d bytes are stored", stored)
		}
		expect(t, s.Get(ids[0]), body.ErrMissing)
		if bad := scrub(t, s); bad != nil {
			t.Errorf("lost %v", bad)
		}
		data := make([]byte, 20_000)
		if _, err := reader.ReadAt(data, 0); err != nil || bodytest.ID(data) != ids[1] {
			t.Errorf("an open reader did not survive: %v", err)
		}

		s.Delete(bodytest.Sync, ids...)
		if time.Sleep(10 * time.Second); s.Stats().Bytes != 0 || s.Segments() != nil {
			t.Errorf("left: %+v, %v", s.Stats(), s.Segments())
		}
	})
}

func TestPinsOwnersAndPausesKeepABody(t *testing.T) {
	inBubble(t, func(t *testing.T, s *bodytest.Store) {
		id := s.Deliver(bodytest.Noise(1000))
		survives := func() {
			t.Helper()
			time.Sleep(time.Minute)
			must.Succeed(t, s.Get(id))
		}
		batch := s.Options.DB.NewBatch()
		body.Link(batch, id, nil)
		must.Succeed(t, errors.Join(s.Options.DB.Apply(batch), s.Options.DB.Sync()))
		s.Delete(bodytest.Sync, id)
		survives()

		pin, _ := s.Pin(id)
		clone := pin.Clone()
		pin.Release()
		pin.Release()
		batch = s.Options.DB.NewBatch()
		body.Unlink(batch, id, nil)
		must.Succeed(t, errors.Join(s.Options.DB.Apply(batch), s.Options.DB.Sync()))
		s.Freed(1000)
		survives()

		s.Pause()
		clone.Release()
		survives()
		s.Resume()
		time.Sleep(time.Minute)
		expect(t, s.Get(id), body.ErrMissing)
	})
}

func TestABodyLinkedDuringAPassSurvivesIt(t *testing.T) {
	inBubble(t, func(t *testing.T, s *bodytest.Store) {
		id := s.Deliver(bodytest.Noise(1000))
		s.Delete(bodytest.Sync, id)
		time.Sleep(2 * time.Second)
		pin, _ := s.Pin(id)
		s.Link(bodytest.Sync, id)
		pin.Release()
		time.Sleep(time.Minute)
		must.Succeed(t, s.Get(id))
	})
}

func TestALeakHealsWithoutAHint(t *testing.T) {
	inBubble(t, func(t *testing.T, s *bodytest.Store) {
		pin, err := s.Put(t.Context(), bytes.NewReader(bodytest.Noise(1000)), nil)
		must.Succeed(t, err)
		pin.Release()
		if time.Sleep(61 * time.Minute); s.Stats().Bytes != 0 {
			t.Errorf("left: %+v", s.Stats())
		}
	})
}

// Each user deletes and re-delivers a few bodies, so that they keep dying, reviving and
// moving. A slow disk spreads every pass over many of their steps.
func TestCollectionRacesWithEverything(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		s := bodytest.Open(t, vfs.NewMem(), "", func(o *body.Options) {
			o.FS = errorfs.Wrap(o.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileSyncData || op.Kind == errorfs.OpOpen {
					time.Sleep(time.Duration(rand.IntN(3)) * 250 * time.Millisecond)
				}
				return nil
			}))
		})
		var users sync.WaitGroup
		for range 16 {
			users.Go(func() {
				bodies, linked := [][]byte{bodytest.Noise(100), bodytest.Noise(3000), bodytest.Noise(9000)}, [3]bool{}
				for range 150 {
					time.Sleep(time.Duration(rand.IntN(3)) * time.Second)
					i := rand.IntN(len(bodies))
					id := bodytest.ID(bodies[i])
					if linked[i] {
						must.Succeed(t, s.Get(id))
						s.Delete(bodytest.NoSync, id)
					} else if pin, ok := s.Pin(id); ok {
						time.Sleep(time.Second)
						s.Link(bodytest.NoSync, id)
						pin.Release()
					} else {
						s.Deliver(bodies[i])
					}
					linked[i] = !linked[i]
				}
			})
		}
		users.Wait()
		if stats, bad := s.Stats(), scrub(t, s); bad != nil || stats.Damaged > 0 || stats.Rewritten == 0 {
			t.Errorf("lost %v; %+v", bad, stats)
		}
	})
}

func TestATornTailIsCutOff(t *testing.T) {
	for _, torn := range []int64{0, 1, 10_000} {
		fakeclock.Test(t, func(t *testing.T) {
			dir := t.TempDir()
			s := bodytest.Open(t, vfs.Default, dir)
			ids := deliverMany(s, 50, 20_000)
			last, err := s.Put(t.Context(), bytes.NewReader(bodytest.Noise(100)), nil)
			must.Succeed(t, err)
			s.Link(bodytest.Sync, last.Content())
			ids = append(ids, last.Content())
			path, end := filepath.Join(s.Options.Dir, last.At.Segment.String()), last.At.Offset+last.At.Length
			last.Release()
			s.Stop()
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			must.Succeed(t, err)
			_, err = file.WriteAt(bytes.Repeat([]byte{1}, int(torn)), end)
			padded := (end + torn + 4095) &^ 4095
			must.Succeed(t, errors.Join(err, file.Truncate(padded), file.Close()))

			s = bodytest.Open(t, vfs.Default, dir)
			time.Sleep(time.Minute)
			if torn == 0 {
				end = padded // a segment that is whole stays as the last backup has it
			}
			info, err := os.Stat(path)
			must.Succeed(t, err)
			if info.Size() != end || s.Stats().Bytes != end {
				t.Errorf("with %d bytes torn, the segment has %d and counts as %d; want %d", torn, info.Size(), s.Stats().Bytes, end)
			}
			for _, id := range ids {
				must.Succeed(t, s.Get(id))
			}
		})
	}
}

// Pin and Put ask a filter before the index, and the first pass fills that.
func TestBodiesAreKnownWheneverTheyCame(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := vfs.NewMem()
		s := bodytest.Open(t, fs, "")
		pinned := bodytest.Noise(1000)
		all := [][]byte{bodytest.Noise(1000)}
		s.Deliver(all[0])
		s.Stop()
		s = bodytest.Open(t, fs, "")
		pin, err := s.Put(t.Context(), bytes.NewReader(pinned), nil)
		must.Succeed(t, err)
		defer pin.Release()
		all = append(all, pinned)
		for second := range 40 {
			if s.Freed(s.Stats().Bytes); second%7 == 6 {
				s.Pause() // which cuts a pass short
				s.Resume()
			}
			before := s.Stats().Bytes
			for i, data := range all {
				held, ok := s.Pin(bodytest.ID(data))
				if held.Release(); !ok {
					t.Fatalf("body %d is unknown after %d s", i, second)
				}
			}
			if s.Deliver(all[0]); s.Stats().Bytes > before {
				t.Fatalf("a body was stored again after %d s", second)
			}
			all = append(all, bodytest.Noise(1000))
			s.Deliver(all[len(all)-1])
			time.Sleep(time.Second)
		}
	})
}

// halfRead makes a store as a recovery leaves it that could not read the last body of a segment. Only a real file can be cut.
func halfRead(t *testing.T) (dir string, last mailbox.ContentID) {
	dir = t.TempDir()
	s := bodytest.Open(t, vfs.Default, dir)
	defer s.Stop()
	s.Pause()
	last = deliverMany(s, 2, 20_000)[1]
	db := s.Options.DB
	lines := must.Get(db.NewIter(meta.Span{From: []byte{'C'}, To: []byte{'C' + 1}}))(t)
	lines.Last()
	must.Succeed(t, errors.Join(errors.Join(db.Delete(lines.Key()), db.Sync()), errors.Join(db.Delete(append([]byte{'b'}, last[:]...)), db.Sync()),
		errors.Join(db.Set(append([]byte{'U'}, lines.Key()[1:9]...), nil), db.Sync()), lines.Close()))
	return dir, last
}

func scrubAll(t *testing.T, s *bodytest.Store) error {
	return s.Scrub(t.Context(), body.ScrubPlace{}, nil, func(body.ScrubPlace, mailbox.ContentID, body.Finding) {})
}

// Bug T4.
func TestTheFirstCollectionDoesNotCutWhatAScrubHasJustFound(t *testing.T) {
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

// Bug T4.
func TestAnUnreadableFileCanBeTakenAwayAndPutBack(t *testing.T) {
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

// Bug T4.
func TestAFileThatIsTakenAwayAsItsScanBeginsKeepsItsMark(t *testing.T) {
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

// A backup would copy the new file.
func TestARestartDoesNotRewriteASmallSegmentForItsPadding(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		s := bodytest.Open(t, vfs.Default, dir)
		deliverMany(s, 5, 50)
		before := s.Seal()
		s.Stop()
		must.Succeed(t, os.Truncate(filepath.Join(s.Options.Dir, before[0].String()), 4096)) // as a write past the cache leaves it

		s = bodytest.Open(t, vfs.Default, dir)
		must.Succeed(t, s.Collect(t.Context()))
		if after := s.Seal(); !slices.Contains(after, before[0]) {
			t.Errorf("%v has become %v", before, after)
		}
	})
}
