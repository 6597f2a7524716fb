package body_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/body/bodytest"
)

func TestABackupKnowsOfAMissingFileBeforeTheFilesAreChecked(t *testing.T) {
	disk := vfs.NewMem()
	s := bodytest.Open(t, disk, "")
	gone := s.Deliver(bodytest.Noise(body.Small + 1))
	file := s.Segments()[0]
	s.Deliver(bodytest.Noise(100))
	s.Stop()
	must.Succeed(t, disk.Remove(file))

	s = bodytest.Open(t, disk, "")
	if ids, err := s.Unfilled(t.Context(), s.Options.Index); err != nil || !slices.Equal(ids, []mailbox.ContentID{gone}) {
		t.Errorf("it would fetch %v (%v), not %v", ids, err, gone)
	}
}

// Bug T3.
func TestABodyThatCameEarlyIsNotHeldOnceItsFileHasGone(t *testing.T) {
	inBubble(t, func(t *testing.T, s *bodytest.Store) {
		s.Pause() // as in a catch-up
		data, peer := bodytest.Noise(1000), bodytest.Open(t, vfs.NewMem(), "")
		must.Get(peer.Put(t.Context(), bytes.NewReader(data), func(id mailbox.ContentID, record []byte) {
			must.Get(s.Import(body.Loaded{ID: id, Bytes: record}, false))(t).Release()
		}))(t)
		must.Succeed(t, s.Options.FS.Remove(s.Segments()[0]))
		must.Succeed(t, s.CheckFiles(t.Context()))
		if _, ok := s.Pin(bodytest.ID(data)); ok {
			t.Error("the peer would be told that it is on this disk")
		}
	})
}

// Bug T3.
func TestAFileThatCollectionMissesFirstIsListed(t *testing.T) {
	inBubble(t, func(t *testing.T, s *bodytest.Store) {
		id := s.Deliver(bodytest.Noise(1000))
		s.Delete(bodytest.Sync, s.Deliver(bodytest.Noise(100_000)))
		must.Succeed(t, s.Options.FS.Remove(s.Segments()[0]))
		must.Succeed(t, s.Collect(t.Context()))
		must.Succeed(t, s.CheckFiles(t.Context()))
		if !s.Listed(id) {
			t.Error("the body has gone, and nothing says so")
		}
	})
}
