package body_test

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/fakeclock"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/body/bodytest"
)

// inBubble runs a test on a store in memory, with a clock that only moves when all is idle.
func inBubble(t *testing.T, test func(t *testing.T, s *bodytest.Store)) {
	fakeclock.Test(t, func(t *testing.T) { test(t, bodytest.Open(t, vfs.NewMem(), "")) })
}

func expect(t *testing.T, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Fatalf("got %v, want %v", err, want)
	}
}

func scrub(t *testing.T, s *bodytest.Store) (bad []mailbox.ContentID) {
	t.Helper()
	must.Succeed(t, s.Scrub(t.Context(), body.ScrubPlace{}, nil, func(_ body.ScrubPlace, id mailbox.ContentID, found body.Finding) {
		if found != body.Fine {
			bad = append(bad, id)
		}
	}))
	slices.SortFunc(bad, func(a, b mailbox.ContentID) int { return bytes.Compare(a[:], b[:]) })
	return bad
}

func deliverMany(s *bodytest.Store, n, size int) (ids []mailbox.ContentID) {
	for range n {
		ids = append(ids, s.Deliver(bodytest.Noise(size)))
	}
	return ids
}

func TestBodiesOfAnySizeSurviveARestart(t *testing.T) {
	dir := t.TempDir()
	s := bodytest.Open(t, vfs.Default, dir)
	sizes := map[mailbox.ContentID]int64{}
	for _, size := range []int{0, 1, 30_000, 500_000, body.Small + 1, 5 << 20} {
		sizes[s.Deliver(bodytest.Noise(size))] = int64(size)
	}
	s.Stop()
	if _, err := s.Put(t.Context(), bytes.NewReader(nil), nil); err == nil {
		t.Error("a closed store took a body")
	}
	s = bodytest.Open(t, vfs.Default, dir)
	for id, size := range sizes {
		must.Succeed(t, s.Get(id))
		if pin, ok := s.Pin(id); !ok || pin.Size() != size {
			t.Errorf("a body of %d bytes is held as %v", size, pin)
		}
	}
	expect(t, s.Get(bodytest.ID([]byte("never stored"))), body.ErrMissing)
}

func TestTheSameBytesAreStoredOnce(t *testing.T) {
	s := bodytest.Open(t, vfs.NewMem(), "")
	small, large := bodytest.Noise(100_000), bodytest.Noise(3<<20)
	var senders sync.WaitGroup
	for range 4 {
		senders.Go(func() { s.Deliver(small); s.Deliver(large) })
	}
	senders.Wait()
	if stored := s.Stats().Bytes; stored > int64(len(small)+len(large))+10_000 {
		t.Errorf("%d bytes are stored", stored)
	}
}

func TestEarlyRecordIsWhatImportTakes(t *testing.T) {
	here, there := bodytest.Open(t, vfs.NewMem(), ""), bodytest.Open(t, vfs.NewMem(), "")
	data := bodytest.Noise(20_000)
	_, err := here.Put(t.Context(), bytes.NewReader(data), func(id mailbox.ContentID, record []byte) {
		expect(t, here.Get(id), body.ErrMissing)
		_, err := there.Import(body.Loaded{ID: bodytest.ID(nil), Bytes: record}, true)
		expect(t, err, body.ErrDamaged)
		_, err = there.Import(body.Loaded{ID: id, Bytes: record}, true)
		must.Succeed(t, err)
	})
	must.Succeed(t, err)
	must.Succeed(t, there.Get(bodytest.ID(data)))
}

func TestSlowSendersBlockNobodyAndLeaveNothing(t *testing.T) {
	inBubble(t, func(t *testing.T, s *bodytest.Store) {
		var senders []*io.PipeWriter
		part := bodytest.Noise(body.Small - 100_000)
		for range 40 { // more than there is memory for
			r, w := io.Pipe()
			go s.Put(t.Context(), r, nil)
			w.Write(part)
			senders = append(senders, w)
		}
		if s.Stats().Bytes == 0 {
			t.Error("nothing was spooled to disk")
		}
		must.Succeed(t, s.Get(s.Deliver(bodytest.Noise(1000))))
		time.Sleep(2 * time.Hour) // collection must leave the unfinished alone
		senders[39].Close()
		synctest.Wait()
		must.Succeed(t, s.Get(bodytest.ID(part)))
		for _, w := range senders {
			w.CloseWithError(io.ErrUnexpectedEOF)
		}
		if synctest.Wait(); len(s.Segments()) != 2 {
			t.Errorf("segments: %v", s.Segments())
		}
	})
}

func TestDamageIsNeverServedOrReliedOn(t *testing.T) {
	s := bodytest.Open(t, vfs.NewMem(), "")
	for _, size := range []int{100_000, 3 << 20} {
		data := bodytest.Noise(size)
		id := s.Deliver(data)
		s.Flip(data[90_000:][:20])
		old, err := s.Read(id)
		must.Succeed(t, err)
		s.Deliver(data) // nobody has noticed the damage yet
		_, err = old.ReadAt(make([]byte, 1), 90_000)
		expect(t, errors.Join(err, old.Close()), body.ErrDamaged)
		if _, ok := s.Pin(id); !ok {
			t.Error("damage to the old copy was blamed on the new")
		}
		must.Succeed(t, s.Get(id))

		s.Flip(data[90_000:][:20])
		expect(t, s.Get(id), body.ErrDamaged)
		if _, ok := s.Pin(id); ok {
			t.Error("a damaged body was held")
		}
		_, err = s.Read(id)
		expect(t, err, body.ErrDamaged)
		s.Deliver(data)
		must.Succeed(t, s.Get(id))
	}
}

func TestAnOnlyCopyIsKeptThoughDamaged(t *testing.T) {
	inBubble(t, func(t *testing.T, s *bodytest.Store) {
		data := bodytest.Noise(10_000)
		id, sound, dead := s.Deliver(data), s.Deliver(bodytest.Noise(10_000)), s.Deliver(bodytest.Noise(500_000))
		undo := s.Flip(data[:20])
		s.Delete(bodytest.Sync, dead)
		time.Sleep(time.Minute)
		expect(t, s.Get(id), body.ErrDamaged)
		must.Succeed(t, s.Get(sound))
		undo()
		must.Succeed(t, s.Get(id))
		if _, ok := s.Pin(id); !ok {
			t.Error("a copy that reads well again still counts as damaged")
		}
	})
}

func TestScrubReportsWhatIsWantedAndLost(t *testing.T) {
	inBubble(t, func(t *testing.T, s *bodytest.Store) {
		inLostFile := s.Deliver(bodytest.Noise(3 << 20))
		must.Succeed(t, s.Options.FS.Remove(s.Segments()[0]))
		deliverMany(s, 1500, 10)
		damaged, deleted, neverStored := bodytest.Noise(1000), bodytest.Noise(1000), bodytest.ID([]byte("elsewhere"))
		s.Deliver(damaged)
		s.Flip(damaged[:20])
		s.Delete(bodytest.Sync, s.Deliver(deleted))
		s.Flip(deleted[:20])
		s.Link(bodytest.Sync, neverStored)

		want := []mailbox.ContentID{inLostFile, bodytest.ID(damaged), neverStored}
		slices.SortFunc(want, func(a, b mailbox.ContentID) int { return bytes.Compare(a[:], b[:]) })
		if got := scrub(t, s); !slices.Equal(got, want) {
			t.Errorf("got %v, want %v", got, want)
		}
		for _, id := range want {
			if _, ok := s.Pin(id); ok {
				t.Errorf("%v would not be fetched again", id)
			}
		}
		start := time.Now()
		must.Succeed(t, s.Scrub(t.Context(), body.ScrubPlace{}, func(bytes int64) { time.Sleep(time.Duration(bytes) * time.Second >> 20) }, func(body.ScrubPlace, mailbox.ContentID, body.Finding) {}))
		if took := time.Since(start); took < 3*time.Second {
			t.Errorf("a paced scrub took %v", took)
		}
	})
}
