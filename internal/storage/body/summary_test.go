package body_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/storage/body/bodytest"
)

func wantSummaries(t *testing.T, s *bodytest.Store, kind backend.SummaryKind, ids []mailbox.ContentID, want ...string) {
	t.Helper()
	if got := s.Summaries(kind, ids); !slices.Equal(got, want) {
		t.Errorf("kind %d: got %q, want %q", kind, got, want)
	}
}

func TestSummariesOutlastARestart(t *testing.T) {
	fs := vfs.NewMem()
	s := bodytest.Open(t, fs, "")
	ids := []mailbox.ContentID{s.Deliver(bodytest.Noise(100)), s.Deliver(bodytest.Noise(100)), {1}}
	s.Summarize(1, ids[0], "one")
	s.Summarize(2, ids[0], "two")
	s.Summarize(1, ids[1], strings.Repeat("x", backend.MaxSummary+1))
	s.Summarize(1, ids[2], "of a body that isn't here, so that nothing would ever collect it")
	for range 2 {
		wantSummaries(t, s, 1, ids, "one", "", "")
		wantSummaries(t, s, 2, ids, "two", "", "")
		s.Stop()
		s = bodytest.Open(t, fs, "")
	}
}

func TestSummariesGoWithTheirBody(t *testing.T) {
	inBubble(t, func(t *testing.T, s *bodytest.Store) {
		ids := []mailbox.ContentID{s.Deliver(bodytest.Noise(100)), s.Deliver(bodytest.Noise(100))}
		for _, kind := range []backend.SummaryKind{0, 255} {
			s.Summarize(kind, ids[0], "erased")
			s.Summarize(kind, ids[1], "kept")
		}
		s.Delete(pebble.Sync, ids[0])
		time.Sleep(time.Minute)
		s.Summarize(0, ids[0], "erased, but a slow reader had it open")
		wantSummaries(t, s, 0, ids, "", "kept")
		wantSummaries(t, s, 255, ids, "", "kept")

		all, err := s.Options.DB.NewIter(nil)
		must.Succeed(t, err)
		defer all.Close()
		for all.First(); all.Valid(); all.Next() {
			if strings.Contains(string(all.Value()), "erased") {
				t.Errorf("%q is still stored", all.Value())
			}
		}
	})
}
