package body_test

import (
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/body/bodytest"
	"twinbox.dev/twinbox/internal/storage/iosched"
	"twinbox.dev/twinbox/internal/storage/segment"
)

// cachingFS counts the requests that one segment would cost a disk behind a page cache.
type cachingFS struct {
	vfs.FS
	mu       sync.Mutex
	cached   [][2]int64
	requests int
}

func (fs *cachingFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, opts...)
	if err != nil || !strings.HasSuffix(name, ".seg") {
		return file, err
	}
	return cachingFile{file, fs}, nil
}

// since returns how many there have been, and empties the cache.
func (fs *cachingFS) since() (requests int) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	requests, fs.requests, fs.cached = fs.requests, 0, nil
	return requests
}

type cachingFile struct {
	vfs.File
	fs *cachingFS
}

func (f cachingFile) Prefetch(offset, length int64) error {
	fs := f.fs
	fs.mu.Lock()
	defer fs.mu.Unlock()
	for at := offset; at < offset+length; {
		i := slices.IndexFunc(fs.cached, func(c [2]int64) bool { return c[0] <= at && at < c[1] })
		if i < 0 {
			fs.cached, fs.requests = append(fs.cached, [2]int64{at, offset + length}), fs.requests+1
			break
		}
		at = fs.cached[i][1]
	}
	return nil
}

func (f cachingFile) ReadAt(p []byte, offset int64) (int, error) {
	_ = f.Prefetch(offset, int64(len(p)))
	return f.File.ReadAt(p, offset)
}

// oneSegment stores so many bodies of a size in one segment, on a disk that seeks.
func oneSegment(t *testing.T, n, size int) (s *bodytest.Store, fs *cachingFS, ids []mailbox.ContentID) {
	t.Setenv(iosched.Override, "true")
	fs = &cachingFS{FS: vfs.NewMem()}
	s = bodytest.Open(t, fs, "")
	for range n {
		ids = append(ids, s.Deliver(bodytest.Noise(size)))
	}
	if len(s.Segments()) != 1 {
		t.Fatalf("they are in %d segments", len(s.Segments()))
	}
	fs.since()
	return s, fs, ids
}

func TestABodyCostsADiskThatSeeksOneRequest(t *testing.T) {
	s, fs, ids := oneSegment(t, 2, 900<<10)
	must.Succeed(t, s.Get(ids[1]))
	if n := fs.since(); n != 1 {
		t.Errorf("it took %d", n)
	}
}

func TestOnlyAClientThatReadsNeighboursInOrderIsReadAheadOf(t *testing.T) {
	s, fs, ids := oneSegment(t, 20, 90<<10)
	for _, id := range slices.Backward(ids) {
		must.Succeed(t, s.Get(id))
	}
	if n := fs.since(); n != len(ids) {
		t.Errorf("backwards they took %d requests", n)
	}
	for _, id := range ids[5:] {
		must.Succeed(t, s.Get(id))
	}
	if n := fs.since(); n > 7 {
		t.Errorf("in order they took %d requests", n)
	}
}

func TestBackgroundRunsAreLongOnADiskThatSeeks(t *testing.T) {
	s, _, ids := oneSegment(t, 20, 90<<10)
	hints, loaded := make([]segment.Location, len(ids)), 0
	runs := s.Plan(ids, hints)
	rest := s.LoadRun(runs[0], func() {}, func(sound []body.Loaded) { loaded += len(sound) })
	if len(runs) != 1 || loaded != len(ids) || rest != nil {
		t.Errorf("the first of %d runs had %d bodies, and lacked %d", len(runs), loaded, len(rest))
	}
	if urgent := body.PlanUrgent(s.Store, ids, hints); len(urgent) < 4 {
		t.Errorf("for a client there are only %d runs", len(urgent))
	}
}
