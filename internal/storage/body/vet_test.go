package body_test

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/body/bodytest"
)

// abandon stores a body for which no message comes.
func abandon(t *testing.T, s *bodytest.Store, data []byte) {
	must.Get(s.Put(t.Context(), bytes.NewReader(data), nil))(t).Release()
}

func TestABodyThatNoMessageCameForGoesFromAnySegment(t *testing.T) {
	inBubble(t, func(t *testing.T, s *bodytest.Store) {
		for _, sealed := range []bool{false, false, true, true} {
			kept, refused := s.Deliver(bodytest.Noise(10_000)), bodytest.Noise(100)
			abandon(t, s, refused)
			if sealed {
				s.Seal()
			}
			must.Succeed(t, s.Collect(t.Context()))
			must.Succeed(t, s.Get(kept))
			expect(t, s.Get(bodytest.ID(refused)), body.ErrMissing)
		}
	})
}

func TestABodyThatComesAfterItsMessageHasGoneIsCollected(t *testing.T) {
	inBubble(t, func(t *testing.T, s *bodytest.Store) {
		data := bodytest.Noise(100)
		s.Link(pebble.Sync, bodytest.ID(data))
		s.Delete(pebble.Sync, bodytest.ID(data))
		must.Succeed(t, s.Collect(t.Context()))
		abandon(t, s, data)
		must.Succeed(t, s.Collect(t.Context()))
		expect(t, s.Get(bodytest.ID(data)), body.ErrMissing)
	})
}
