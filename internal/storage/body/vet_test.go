package body_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/lab/fakeclock"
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
		s.Link(bodytest.Sync, bodytest.ID(data))
		s.Delete(bodytest.Sync, bodytest.ID(data))
		must.Succeed(t, s.Collect(t.Context()))
		abandon(t, s, data)
		must.Succeed(t, s.Collect(t.Context()))
		expect(t, s.Get(bodytest.ID(data)), body.ErrMissing)
	})
}

func TestInAnyOrderOfEventsJustTheLinkedBodiesStay(t *testing.T) {
	for seed := range uint64(8) {
		fakeclock.Test(t, func(t *testing.T) {
			disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(seed, 0))
			s := bodytest.Open(t, disk, "")
			var texts [8][]byte
			var linked [len(texts)]bool
			for i := range texts {
				texts[i] = bodytest.Noise(100 << i)
			}
			for range 60 {
				i := random.IntN(len(texts))
				switch random.IntN(8) {
				case 0:
					s.Deliver(texts[i])
					linked[i] = true
				case 1, 2:
					abandon(t, s, texts[i])
				case 3, 4: // perhaps before its body has come
					s.Link(bodytest.NoSync, bodytest.ID(texts[i]))
					s.Delete(bodytest.Sync, bodytest.ID(texts[i]))
					linked[i] = false
				case 5:
					s.Seal()
				case 6:
					must.Succeed(t, s.Collect(t.Context()))
				case 7:
					s.Pause()
					disk = disk.CrashClone(vfs.CrashCloneCfg{})
					s.Stop()
					s = bodytest.Open(t, disk, "")
				}
			}
			must.Succeed(t, s.Collect(t.Context()))
			for i, text := range texts {
				err := s.Get(bodytest.ID(text))
				if linked[i] != (err == nil) {
					t.Errorf("seed %d: body %d is linked: %v, and reading it gives the error %v", seed, i, linked[i], err)
				}
			}
		})
	}
}
