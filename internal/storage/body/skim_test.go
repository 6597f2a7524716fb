package body_test

import (
	"bytes"
	"io"
	"maps"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/fakeclock"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/body/bodytest"
)

func TestSkimmingServesNothingDamaged(t *testing.T) {
	s := bodytest.Open(t, vfs.NewMem(), "")
	var bodies [][]byte
	var ids []mailbox.ContentID
	for _, size := range []int{1000, 100_000, 3 << 20, 1000, 100_000, 100_000} {
		bodies = append(bodies, bodytest.Noise(size))
		ids = append(ids, s.Deliver(bodies[len(bodies)-1]))
	}
	s.Flip(bodies[3][500:600])
	s.Flip(bodies[4][90_000:][:20])
	s.Flip(bodies[5][90_000:][:20])
	expect(t, s.Get(ids[5]), body.ErrDamaged)
	ids = append(ids, ids[0], mailbox.ContentID{1})
	sound := map[int]bool{}
	s.Skim(ids, func(i int, r io.ReaderAt) bool {
		got, err := io.ReadAll(io.NewSectionReader(r, 0, 1<<40))
		if sound[i] = err == nil; !bytes.HasPrefix(bodies[i%6], got) || sound[i] && bodytest.ID(got) != ids[i] {
			t.Errorf("body %d was read with the wrong bytes", i)
		}
		return true
	})
	if want := map[int]bool{0: true, 1: true, 2: true, 3: false, 4: false, 6: true}; !maps.Equal(sound, want) {
		t.Errorf("got %v, want %v", sound, want)
	}
}

// slowFS makes each read take a while, and counts the bytes that are read ahead.
type slowFS struct {
	vfs.FS
	delay, ahead atomic.Int64
}

type slowFile struct {
	vfs.File
	fs *slowFS
}

func (fs *slowFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return slowFile{file, fs}, nil
}

func (f slowFile) ReadAt(p []byte, offset int64) (int, error) {
	time.Sleep(time.Duration(f.fs.delay.Load()))
	return f.File.ReadAt(p, offset)
}

func (f slowFile) Prefetch(_, length int64) error {
	f.fs.ahead.Add(length)
	return nil
}

func TestSkimmingReadsAheadOnlyFromASlowDisk(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		fs := &slowFS{FS: vfs.NewMem()}
		s := bodytest.Open(t, fs, "")
		ids := deliverMany(s, 10, 1000)
		for _, delay := range []time.Duration{0, time.Millisecond} {
			fs.delay.Store(int64(delay))
			s.Skim(ids, func(int, io.ReaderAt) bool { return true })
			if n := fs.ahead.Load(); (n >= 9*1000) != (delay > 0) {
				t.Errorf("with reads of %v, %d bytes were read ahead", delay, n)
			}
		}
	})
}

func TestReadingAheadGivesWayOnlyBesideABacklog(t *testing.T) {
	inBubble(t, func(t *testing.T, s *bodytest.Store) {
		ids := deliverMany(s, 2, 1000)
		givesWay := func() bool {
			began := time.Now()
			defer s.Throttle().Live(began.Add(-time.Second))()
			s.ReadAhead(ids)
			return time.Since(began) > 0
		}
		before := givesWay()
		s.Throttle().Bulk(1)()
		during := givesWay()
		time.Sleep(time.Second)
		if got := []bool{before, during, givesWay()}; !slices.Equal(got, []bool{false, true, false}) {
			t.Errorf("before, during and after a backlog: %v", got)
		}
	})
}
