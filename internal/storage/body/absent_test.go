package body_test

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/body/bodytest"
)

func TestARefillPassesOverOnlyBodiesThatSeemToBeHere(t *testing.T) {
	fs := vfs.NewMem()
	s := bodytest.Open(t, fs, "data")
	var offered []mailbox.ContentID
	for range 200 {
		offered = append(offered, s.Deliver(bodytest.Noise(100)))
	}
	newer := []mailbox.ContentID{bodytest.ID([]byte("one")), bodytest.ID([]byte("two"))}
	offered = slices.Insert(offered, 100, newer...)
	expectInRefill := func(when string, want []mailbox.ContentID) {
		must.Succeed(t, s.Refill(t.Context(), func() error {
			must.Await(t, "the filter", s.FilterComplete)
			if got := s.WorthFetching(offered); !slices.Equal(got, want) {
				t.Errorf("%s, %d are worth fetching, want %d", when, len(got), len(want))
			}
			return nil
		}))
	}
	if got := s.WorthFetching(offered); len(got) != len(offered) {
		t.Errorf("in a catch-up, only %d are worth a look", len(got))
	}
	s.Stop()
	s = bodytest.Open(t, fs, "data")
	expectInRefill("with a backup", newer)

	s.Stop()
	for _, path := range s.Segments() {
		must.Succeed(t, fs.Remove(path))
	}
	s = bodytest.Open(t, fs, "data")
	expectInRefill("with only its metadata", offered)
}
