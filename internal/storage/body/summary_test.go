package body_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/fakeclock"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/body/bodytest"
	"twinbox.dev/twinbox/internal/storage/meta"
)

func inbox(kind backend.SummaryKind) body.Series { return body.NewSeries("ann", mailbox.InboxID, kind) }

func entryOf(id mailbox.ContentID) mailbox.Entry {
	return mailbox.Entry{Content: id, Date: int64(int8(id[1]))}
}

func entriesOf(ids ...mailbox.ContentID) (entries []mailbox.Entry) {
	for _, id := range ids {
		entries = append(entries, entryOf(id))
	}
	return entries
}

// storedWith returns the stored values that have a text, in the order of their keys.
func storedWith(t *testing.T, s *bodytest.Store, text string) (values []string) {
	all := must.Get(s.Options.DB.NewIter(meta.Span{}))(t)
	defer all.Close()
	for all.First(); all.Valid(); all.Next() {
		if strings.Contains(string(all.Value()), text) {
			values = append(values, string(all.Value()))
		}
	}
	return values
}

func wantSummaries(t *testing.T, s *bodytest.Store, kind backend.SummaryKind, ids []mailbox.ContentID, want ...string) {
	t.Helper()
	if got := s.Summaries(inbox(kind), entriesOf(ids...)); !slices.Equal(got, want) {
		t.Errorf("kind %d: got %q, want %q", kind, got, want)
	}
}

func TestSummariesOutlastARestart(t *testing.T) {
	fs := vfs.NewMem()
	s := bodytest.Open(t, fs, "")
	ids := []mailbox.ContentID{s.Deliver(bodytest.Noise(100)), s.Deliver(bodytest.Noise(100)), {1}}
	s.Summarize(inbox(1), entryOf(ids[0]), "one")
	s.Summarize(inbox(2), entryOf(ids[0]), "two")
	s.Summarize(inbox(1), entryOf(ids[1]), strings.Repeat("x", backend.MaxSummary+1))
	s.Summarize(inbox(1), entryOf(ids[2]), "of a body that isn't here, so that nothing would ever collect it")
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
			s.Summarize(inbox(kind), entryOf(ids[0]), "erased")
			s.Summarize(inbox(kind), entryOf(ids[1]), "kept")
		}
		s.Summarize(body.NewSeries("bob", 7, 1), entryOf(ids[0]), "erased in another account")
		s.GatherSummaries(body.NewSeries("ann", 7, 255), entriesOf(ids...))
		s.Delete(bodytest.Sync, ids[0])
		time.Sleep(time.Minute)
		s.Summarize(inbox(0), entryOf(ids[0]), "erased, but a slow reader had it open")
		wantSummaries(t, s, 0, ids, "", "kept")
		wantSummaries(t, s, 255, ids, "", "kept")

		if left := storedWith(t, s, "erased"); left != nil {
			t.Errorf("%q are still stored", left)
		}
	})
}

// Bug X70.
func TestTheSummariesOfFormat5LeaveTheDiskThoughTheirMailStays(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		const kinds, size = 200, 4 << 10
		fs := vfs.NewMem()
		s := bodytest.Open(t, fs, "")
		id := s.Deliver(bodytest.Noise(100))
		for kind := range byte(kinds) {
			must.Succeed(t, s.Options.DB.Set(slices.Concat([]byte("m"), id[:], []byte{kind}), append(bodytest.Noise(size), "of format 5"...)))
		}
		s.Stop()
		s = bodytest.Open(t, fs, "")
		s.StoreSummary(inbox(1), entryOf(id), "of format 6")
		time.Sleep(time.Minute)
		wantSummaries(t, s, 1, []mailbox.ContentID{id}, "of format 6")
		if n, bytes := len(storedWith(t, s, "of format 5")), s.Options.DB.Stats().TableBytes; n > 0 || bytes > kinds*size/10 {
			t.Errorf("%d are left, and the tables take %d bytes", n, bytes)
		}
	})
}

func TestAFoldersSummariesLieTogetherAndFollowItsMail(t *testing.T) {
	s := bodytest.Open(t, vfs.NewMem(), "")
	folders := [2]body.Series{inbox(1), body.NewSeries("ann", 7, 1)}
	var entries []mailbox.Entry
	var all []string
	for i := range 6 {
		entries, all = append(entries, mailbox.Entry{Content: s.Deliver(bodytest.Noise(100)), Date: int64(i)}), append(all, fmt.Sprint("summary ", i))
		s.StoreSummary(folders[i%2], entries[i], all[i])
	}
	wantOrder := func(want string) {
		t.Helper()
		if got := strings.ReplaceAll(strings.Join(storedWith(t, s, "summary "), ""), "summary ", ""); got != want {
			t.Errorf("they lie in the order %s, not %s", got, want)
		}
	}
	wantOrder("024135")
	unknown := entryOf(s.Deliver(bodytest.Noise(100)))
	lacking := s.GatherSummaries(folders[1], []mailbox.Entry{unknown, entries[5], entries[2], unknown})
	if len(lacking) != 1 || lacking[0].Content != unknown.Content {
		t.Errorf("%v lack one", lacking)
	}
	wantOrder("041235")
	if got := s.Summaries(folders[1], entries); !slices.Equal(got, all) {
		t.Errorf("with copies from another folder: %q", got)
	}
}
