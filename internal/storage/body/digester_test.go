package body_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/body/bodytest"
	"twinbox.dev/twinbox/internal/storage/iosched"
	"twinbox.dev/twinbox/internal/storage/segment"
)

// makeDigests gives each body one summary, of its size, and counts how often. It goes on until stop.
func makeDigests(t *testing.T, s *bodytest.Store, busy bool) (made *atomic.Int32, stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	made = new(atomic.Int32)
	running.Go(func() {
		body.MakeDigests(ctx, s.Store, func(text io.ReaderAt, size int64) map[backend.SummaryKind]string {
			made.Add(1)
			n, _ := io.Copy(io.Discard, io.NewSectionReader(text, 0, size))
			return map[backend.SummaryKind]string{1: fmt.Sprint("size ", n)}
		}, func() bool { return busy })
	})
	time.Sleep(time.Minute)
	return made, func() {
		cancel()
		running.Wait()
	}
}

// recordOf returns a body as the peer would send it.
func recordOf(t *testing.T, s *bodytest.Store, data []byte) (r body.Loaded) {
	pin := must.Get(s.Put(t.Context(), bytes.NewReader(data), func(id mailbox.ContentID, record []byte) {
		r = body.Loaded{ID: id, Bytes: bytes.Clone(record)}
	}))(t)
	pin.Release()
	s.Freed(1)
	time.Sleep(2 * time.Hour) // for collection to take it
	return r
}

func TestBodiesGetTheirSummariesHoweverTheyArrive(t *testing.T) {
	t.Setenv(iosched.Override, "true")
	inBubble(t, func(t *testing.T, s *bodytest.Store) {
		pushed, pulled := recordOf(t, s, bodytest.Noise(200)), recordOf(t, s, bodytest.Noise(300))
		_, stop := makeDigests(t, s, true) // so no sweep helps
		defer stop()
		ids := []mailbox.ContentID{s.Deliver(bodytest.Noise(100)), pushed.ID, pulled.ID, s.Deliver(bodytest.Noise(3 << 20))}
		pins := append(must.Get(s.ImportRun([]body.Loaded{pulled}, pulled.Bytes, false))(t), must.Get(s.Import(pushed, true))(t))
		s.Link(bodytest.Sync, pushed.ID, pulled.ID)
		body.ReleaseAll(pins)
		time.Sleep(time.Second)
		wantSummaries(t, s, 1, ids, "size 100", "size 200", "size 300", "size 3145728")
		wantSummaries(t, s, 2, ids, "", "", "", "")

		s.Delete(bodytest.Sync, ids...)
		time.Sleep(time.Minute)
		if left := storedWith(t, s, "size "); left != nil {
			t.Errorf("%q have outlasted their mail", left)
		}
	})
}

func TestASweepSummarizesOlderMailOnce(t *testing.T) {
	t.Setenv(iosched.Override, "true")
	inBubble(t, func(t *testing.T, s *bodytest.Store) {
		ids := []mailbox.ContentID{s.Deliver(bodytest.Noise(100)), s.Deliver(bodytest.Noise(3 << 20))}
		for _, want := range []int32{2, 0} {
			made, stop := makeDigests(t, s, false)
			if stop(); made.Load() != want {
				t.Errorf("it parsed %d bodies, want %d", made.Load(), want)
			}
			wantSummaries(t, s, 1, ids, "size 100", "size 3145728")
		}
	})
}

func TestASeedKeepsTheSummariesOfTheBodiesThatItHas(t *testing.T) {
	t.Setenv(iosched.Override, "true")
	inBubble(t, func(t *testing.T, s *bodytest.Store) {
		ids := []mailbox.ContentID{s.Deliver(bodytest.Noise(100)), s.Deliver(bodytest.Noise(2000))}
		_, stop := makeDigests(t, s, false)
		stop()
		seed := bodytest.Open(t, vfs.NewMem(), "")
		defer seed.Stop()
		must.Succeed(t, body.CopyIndex(t.Context(), s.Options.Index, seed.Options.DB, func(at segment.Location) bool { return at.Length < 1000 }))
		wantSummaries(t, seed, 1, ids, "size 100", "")
	})
}

func TestAServerOnFastDisksSummarizesNothingUnasked(t *testing.T) {
	t.Setenv(iosched.Override, "false")
	inBubble(t, func(t *testing.T, s *bodytest.Store) {
		_, stop := makeDigests(t, s, false)
		defer stop()
		id := s.Deliver(bodytest.Noise(100))
		time.Sleep(2 * time.Hour)
		wantSummaries(t, s, 1, []mailbox.ContentID{id}, "")
	})
}
