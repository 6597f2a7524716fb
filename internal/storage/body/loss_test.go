package body_test

import (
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
	if ids, err := s.Unfilled(t.Context(), s.Options.DB); err != nil || !slices.Equal(ids, []mailbox.ContentID{gone}) {
		t.Errorf("it would fetch %v (%v), not %v", ids, err, gone)
	}
}
