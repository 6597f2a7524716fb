package body_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/body/bodytest"
)

func TestAnIndexThatIsReadInStretchesIsReportedWholeAndInOrder(t *testing.T) {
	s := bodytest.Open(t, vfs.NewMem(), "")
	ids, batch := []mailbox.ContentID{{0, 0, 1}, {0xff, 0xff, 0xff}}, s.Options.DB.NewBatch()
	for i := range 3000 {
		ids = append(ids, bodytest.ID(fmt.Append(nil, i)))
	}
	for _, id := range ids {
		body.Link(batch, id, bodytest.Noise(2000)) // so that the index takes some megabytes
	}
	must.Succeed(t, s.Options.DB.Apply(batch))
	must.Succeed(t, s.Options.DB.Flush())
	slices.SortFunc(ids, func(a, b mailbox.ContentID) int { return bytes.Compare(a[:], b[:]) })
	for _, want := range [][]mailbox.ContentID{ids, ids[1700:]} {
		var got []mailbox.ContentID
		must.Succeed(t, s.Scrub(t.Context(), body.ScrubPlace{ID: want[0]}, nil, func(_ body.ScrubPlace, id mailbox.ContentID, _ body.Finding) { got = append(got, id) }))
		if !slices.Equal(got, want) {
			t.Errorf("%d bodies were reported, and not these %d", len(got), len(want))
		}
	}
}
